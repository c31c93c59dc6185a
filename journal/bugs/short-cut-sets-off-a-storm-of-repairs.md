# A short cut set off a storm of repairs, which ended the job

Found by a model that wrote none of the code.

**How it showed.** One of 16 hosts, with ports of 2,500 packets a second, was cut off for 5 s in a transpose. Over 15,000 connects followed, and then "the link is broken".

**Cause.** Every channel, test and check counted the outage against its link, and connected again and again. That flood filled the healed port.

**Fix.** A stall neither counts nor sets off repairs while its node is silent. See [the design](../stalled-machines.md).

**Test.** `a_job_outlives_stalls_and_cuts_of_six_seconds` in [stalled_machines.rs](../../crates/sim/tests/sim/links/stalled_machines.rs).

**Cost.** A broken link is reported up to 1.9 s later if one of its ends is silent meanwhile.
