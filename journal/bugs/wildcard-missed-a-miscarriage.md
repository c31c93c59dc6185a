# A receive from any rank hung on a member that never got the group

No case: seed 5000360014241 of the simulator found it, with small tables.

**How it showed.** A broken link failed a split for one member only. Another waited for its message in a receive from any rank, and the third waited for that one. Both hung.

**Cause.** Such a member does not know the group's name, so it speaks only when asked. A receive from any rank asked only the next member that might send, and that one was alive.

**Fix.** After 30 s it also asks every node in turn, 5 s each.

**Test.** `a_receive_from_any_rank_hears_of_a_member_that_never_got_the_group`, in `crates/sim/tests/miscarriages.rs`.

**Cost.** A node with such a receive asks one more node at a time, for as long as it waits. If the link to that node is broken, the receive may now fail.

**What is left.** The error is late: up to 43 minutes among 512 nodes, if no other call needs that member. To ask all at once would cost every idle server a round of the job.
`it_does_so_in_ten_seconds`, beside the test, is expected to fail.
