# A later fault started the ten seconds afresh

Cases: `error_late_after_two_faults`, `error_takes_over_10s_after_three_faults`.

**How it showed.** A link broke, and 6 s later its ends were cut off. The rest had their error after 13 s. A rank stopped, then its node, and then the observers paused for 3 s: 10.6 s.

**Cause.** Only a link's ends timed it, and they said nothing until they were sure. A process was listed only after 2 s. And all but 1.5 s of an observer's own pause never counted as another's silence.

**Fix.** A status lists the links whose probes have been failing for about a second, and other nodes count on from there if the lister goes quiet. A process is listed after 1.2 s.
A pause of under 7.2 s counts in full against the nodes that are still unheard 3 s after it.

**Test.** crates/sim/tests/sim/links/faults_in_a_row.rs moves the later faults through the whole time.

**Cost.** Protocol: a status has a new list, and statuses change more often on a lossy network or a crowded machine. If a whole job is suspended for 1.5 to 7.2 s, its nodes must now resume within 3 to 5.7 s of each other, where 5.7 s was always enough.

**Attacked.** Links that fail only data [are now listed too](stuck-data-was-not-listed.md). The shorter patience after a suspension [gave false alarms among hundreds of nodes](suspended-job-resumed-unevenly.md), and now grows with the job.
A second fault that comes before the listing has spread still starts the time afresh, which among hundreds of nodes takes too long. That is a known issue. To list a link at its first lost probe would change
every node's status all the time on a lossy network, and to probe more often would pass even the raised budget of packets. Neither was tried.

**Among hundreds of nodes.** A link was probed every 2.5 s, and its first repeats were slow. So it was listed up to 6 s after it broke, and a partition before then started the time afresh. The listing must have spread after 2.7 s.
Now a collective's links are probed every 1.5 s. One that used to answer within a tick is repeated every 0.2 s until it is listed, if the node has at most 8 unanswered. A slow, full or lossy network so keeps its slow repeats.
The repeats to a suspect also slow down only if its silence explains their failing.

Among 256 agents, a link was cut at four points in its period, and a node was cut off 2.4 to 5.5 s later (simulated). If that was the prober or a bystander, the fault was known after at most 9.3 s.
If it was the link's other end, it was at most 10.3 s. The tests are in [delays.rs](../../crates/agent/src/tests/delays.rs). The cost is up to two more probes of a link that has just stopped answering, and [the shorter period](news-took-six-hops.md).

Three cases are left, each with a test that is expected to fail.

- The other end's silence explains probes that began to fail under 2 s before it. By the constants that ends after up to 10.9 s. With less than 2 s, a node that loses power behind queues would be taken for a broken link, since its heartbeats look younger by their time in transit.
- Where repeats stay slow it takes up to 14 s, by the constants. Quick ones would there multiply the probes of a link that is already full.
- A link that is only sounded takes 10.4 s. To count its listing half a second sooner would make an error of a link that is stuck for 6.3 s and heals, if its end then pauses for 2 s. That was calculated, and not tried.

**Attacked again** (simulated). After its four quick tries a link was not tried until 3 s had passed, so one that healed stayed listed. If its prober then paused, the others counted on and blamed the link.
Now a listed link is tried every 0.4 s. That costs up to five more probes of a link that has just stopped answering. `but_a_link_that_has_healed_is_not_blamed_when_its_prober_pauses` fails without it.

| False alarms among 256 agents in a stalled collective | Runs | Slow repeats | Quick ones | Now |
|---|--:|--:|--:|--:|
| One node's TCP is out for 1 s, and the job is then suspended for 2 to 7 s | 8 | 0 | 4 | 0 |
| It is out for 0.8 or 2 s, and two nodes then pause for 2 or 3.5 s | 12 | 0 | 0 | 0 |
| The same, for 4.5 or 5.5 s | 12 | 0 | 4 | 1 |

In the one that is left, the outage of 2 s and the pause of 5.5 s together are longer than a link is given. The others cannot tell that from a broken link whose prober is lost.

`nor_is_it_if_the_pause_begins_as_it_heals` stages it, and is expected to fail. The alarm came at two of four points in the probes' period.
One mend was tried: to count on only from a listing of 2.2 s or more, and leave the rest to the prober's silence. That ended this alarm. But a broken link whose prober was then cut off took up to 10.5 s and not 9.3,
and `also_by_a_node_that_is_cut_off_before_the_prober_says_so` failed, so it was not kept (all simulated).

A second mend was tried: to count a listing as broken after 8.2 s, and not 7.8. The staged alarm then came at none of four points, but a pause of 6 s brought it back at two.
It also put every such error off by 0.4 s: from 9.3 to 9.7 s, and from 11.0 to 11.4 s where a hop takes 0.1 to 0.2 s (all simulated). So it only moves the line, and was not kept.
Until the prober wakes, the others have heard the very same as if the link were broken and the prober lost. Only the link's other end could know better, by probing it too.
That was not tried: its probe would pass a link that loses only large packets, or blocks dials in one direction, and would then put a real error off.

**The quick repeats stay, since the old bug was worse.** This alarm needs an outage and then a pause of the one node that probes, and that pause is within 1.7 s of being an error by itself.
Without them, any broken link among hundreds of nodes that a partition followed within 6 s had its error late, after up to 15 s.
