# A partition started a muster's ten seconds afresh

No case: seed 5000200015701 of the simulator found it, with small tables.

**How it showed.** A link broke between two members of an `MPI_Comm_create_group`. A third was cut off just before their notice reached it, and had its error after 14 s.

**Cause.** [The mend for faults in a row](faults-in-a-row.md) held only stalled collectives against the links that silent nodes had listed as failing. A muster is made of messages.

**Fix.** A stalled muster is held against them too.

**Test.** `when_a_member_of_a_muster_is_cut_off_while_a_link_elsewhere_is_broken`, in `crates/sim/tests/in_a_row.rs`.

**Cost.** Like a collective, such a muster may fail for a broken link among its parent's nodes that it does not need.
