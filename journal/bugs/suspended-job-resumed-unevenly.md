# A large job that was suspended for a few seconds blamed the nodes that resumed last

Cases: none. It was caused by [the fix for faults in a row](faults-in-a-row.md).

**How it showed** (simulated, with a tenth of all packets lost). A job of 100 or 512 nodes was suspended for 5 or 7 s, and its nodes resumed within 2 s of each other. Healthy nodes were taken for silent.

**Cause.** A node that woke listened for 3 s before its suspension counted against the unheard. Among hundreds of nodes, gossip takes over a second of that.

**Fix.** It listens 0.3 s longer for each doubling of the job beyond 8 nodes: 4.8 s among 512 or 1,000.

**Test.** `agent::tests::suspensions`.

**Cost.** In a large job, a node that was itself paused finds another's silence up to 1.8 s later. As a rule it is told sooner, by a member that kept running.

**Tried for halves that take turns, and not kept** (simulated). A node that wakes dates a heartbeat by the oldest question that it answers. To let the answer to a later question correct that date
left 5 false alarms in 1,000 runs of `the_halves_of_a_job_may_take_turns`, where there are 15, and 18 in 40 for a job that is suspended again at once. All that were left have another cause.
In its first turn after waking, a node lists a process that has only slept with it. Others count on from that status if no newer one reaches them. To list it later would put off the error for one that has really stopped.
It was [mended another way](taking-turns.md).
