# An error waited behind those of other communicators

Case: `error_queues_behind_other_notices`.

**How it showed.** Sixteen nodes revoked 6,400 communicators of pairs. The world's error, a second later, took 29 s.

**Cause.** Every notice went to every node of the job, at 30 packets a second. A full table took no more until its oldest had been passed on, so full neighbours waited for each other until their notices expired.

**Fix.** A notice goes only among its communicator's nodes, and not back to where it came from. If one of them does not answer for 0.75 s, the whole job carries it round the broken link.
Beyond the budget, notices go as fast as they are acknowledged. The limit of 4,096 now holds only for the view, and not for passing them on.

**Test.** The first two in crates/agent/src/tests/error_broadcasts.rs. The next two hold what flooding gave for free.

**Cost.** Protocol: a notice lists its nodes, and an answer lists the notices that it took. A revocation that must go round a broken link is 0.75 s later. While there are thousands of notices, a node sends more than its budget.
A node holds up to 65,536 of about 100 bytes, and its view shows 2,048 new ones a second.

**Attacked.** Notices no longer crossed [a last link](errors-missed-the-last-link.md). And an error still came after 13.5 s behind 25,000 others (simulated), since both a rank's report and the view
were first come, first served. One that a stalled rank asks about now goes ahead in both (`when_a_rank_has_just_revoked_25000_other_groups` in crates/sim/tests/sim/links/faults_in_a_row.rs, and the test of 30,000 in notices.rs).
A node that held 65,536 took no more until those expired. It now drops those that it has shown and passed on, and so takes 2,048 a second. An error behind a long queue for that room is still late, which is a known issue. Pushing a node's own notice at once was only read: it costs one more ping for each neighbour.
