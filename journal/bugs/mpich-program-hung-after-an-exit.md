# A program of MPICH's hung when a rank exited with 0

Cases: `mpich_program_hangs_after_a_rank_stops`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** One rank called `exit(0)` between two barriers, and the other waited for ever.

**Cause.** An exit in start-up did not count as unfinalized, and for another library's program start-up never ends.

**Fix.** It counts, unless the program is Shoal's or the job was asked to end. To count it only after a barrier of PMI's did not help, since MPICH passes none on one node.

**Test.** `a_rank_of_another_library_that_exits_with_0_unfinalized_ends_the_job` in [faults.rs](../../crates/cli/tests/launcher/faults.rs).
