# A later fault started the ten seconds afresh

Cases: `error_late_after_two_faults`, `error_takes_over_10s_after_three_faults`.

**How it showed.** A link broke, and 6 s later its ends were cut off. The rest had their error after 13 s. A rank stopped, then its node, and then the observers paused for 3 s: 10.6 s.

**Cause.** Only a link's ends timed it, and they said nothing until they were sure. A process was listed only after 2 s. And all but 1.5 s of an observer's own pause never counted as another's silence.

**Fix.** A status lists the links whose probes have been failing for about a second, and other nodes count on from there if the lister goes quiet. A process is listed after 1.2 s.
A pause of under 7.2 s counts in full against the nodes that are still unheard 3 s after it.

**Test.** crates/sim/tests/in_a_row.rs moves the later faults through the whole time.

**Cost.** Protocol: a status has a new list, and statuses change more often on a lossy network or a crowded machine. If a whole job is suspended for 1.5 to 7.2 s, its nodes must now resume within 3 to 5.7 s of each other, where 5.7 s was always enough.

**Attacked.** Links that fail only data [are now listed too](stuck-data-was-not-listed.md). The shorter patience after a suspension [gave false alarms among hundreds of nodes](suspended-job-resumed-unevenly.md), and now grows with the job.
A second fault that comes before the listing has spread still starts the time afresh, which among hundreds of nodes takes too long. That is a known issue. To list a link at its first lost probe would change
every node's status all the time on a lossy network, and to probe more often would pass even the raised budget of packets. Neither was tried.
