# After an outage the spares got no time to be heard

Cases: `spares_get_no_time_after_an_outage`.

**Found by** a model that wrote none of the code, testing a record of faults under load.

**How it showed.** A rank died in an outage, and the spares' port came back 3 s after the others. The job ended at once with "0 spares are left".

**Cause.** An eviction gives every node 7.2 s from the end of an outage. The search for spares passed over a silent node at once.

**Fix.** It reports a shortage only when no silent node of spares has that excuse any more.

**Test.** `after_an_outage_spares_have_as_long_to_be_heard_as_other_nodes` in [delays.rs](../../crates/agent/src/tests/delays.rs).

**Cost.** Just after an outage, a true shortage is reported up to 7.2 s later.
