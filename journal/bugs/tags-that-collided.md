# Partitioned messages whose tags differed by a multiple of 2^29 failed

Case: `partitioned_tags_that_differ_collide`.

**How it showed.** Two partitioned messages with the tags 0 and 2^29, made in opposite orders at their two ends, ended the job.

**Cause.** The library's own tags had 31 bits for four purposes, so the program's tags were folded into 29. The tags of
`MPI_Comm_create_group` and `MPI_Intercomm_create` were folded too.

**Fix.** Inside the library a tag has 64 bits, for which a frame's header always had room. Nothing is folded, and the check for a
collision is gone. `MPI_TAG_UB` and the Rust API are as they were.

**Test.** `partitioned_messages_match_by_all_the_bits_of_their_tags` in `crates/sim/tests/sim/messages/matching.rs`, which failed before the fix.

**Cost.** The library's own tags have other values on the wire. A posted receive takes 8 bytes more. Speed was not measured.

**Attacked.** A second reader confirmed that the changes to `compounds.rs` and `messages.rs` of the simulator's tests are only casts, which draw the same random numbers. The case was rerun.
