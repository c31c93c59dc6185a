# A bad link to a rank in an exit handler was not found

Case: seed 29031 of the audit.

**How it showed.** A long send waited for a receiver that had called `exit(0)` with a request pending, and computed in a handler. The link dropped large packets, and the sender had no error for 15 s.

**Cause.** The receiver's engine [stood still](../../crates/shoal/src/progress/standstill.rs) until the handler's first call, and so left the sender's hellos unread. That is how a busy peer looks.

**Fix.** With a status of 0, any first call would have let the requests go on. So they now go on at once, if every one has a copy and [seals](sealed-collectives.md) vouch for it.

**Test.** `requests_go_on_while_a_handler_computes_if_the_status_is_0` in [requests_at_exit.rs](../../tests/suite/messages/requests_at_exit.rs) fails without the fix. Seed 29031 has its error after 8.4 s (measured, one run).

**Cost.** None measured. The others may now get the exact data of a rank that exits with 0 and never finalizes, where they got an error.

**After a failing exit** the engine still stands still. There the waiting node's [test of the link](link-unseen-while-its-peer-computes.md) finds the fault: after 8.8 s, where it took 28 (measured, one run).
`so_is_one_that_brings_no_large_packets_to_a_peer_that_stands_still` in the channels' link_tests.rs holds that.

**Attacked.** A second reader looked for a request that goes on at once while it still uses the program's memory, or with data that no seal vouches for, and found none.
That was by reading and by the tests of `exiting.rs`. No new program was written for it, and seed 29031 was not run again. [The seals](sealed-collectives.md) had an attack of their own.
