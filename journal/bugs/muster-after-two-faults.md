# A partition started a muster's ten seconds afresh

No case: seed 5000200015701 of the simulator found it, with small tables.

**How it showed.** A link broke between two members of an `MPI_Comm_create_group`. A third was cut off just before their notice reached it, and had its error after 14 s.

**Cause.** [The mend for faults in a row](faults-in-a-row.md) held only stalled collectives against the links that silent nodes had listed as failing. A muster is made of messages.

**Fix.** A stalled muster is held against them too.

**Test.** `when_a_member_of_a_muster_is_cut_off_while_a_link_elsewhere_is_broken`, in `crates/sim/tests/sim/links/faults_in_a_row.rs`.

**Cost.** Like a collective, such a muster may fail for a broken link among its parent's nodes that it does not need.

**Attacked.** A `_from_group` call was still late once any earlier failure had closed the job's group. And it failed for a broken link between one of its members and an outsider, which closes that group too.
The muster now holds such links against its own members' nodes, and takes no accusation from another node. That also ends the cost above for links to outsiders.
Both tests follow the first in `in_a_row.rs`, and failed before.
