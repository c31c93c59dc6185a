# After a replacement, two messages named the wrong thing

Found by a model that wrote none of the code, testing the fixes to spares.

**How it showed.** "rank 9 crashed at" gave a former spare's process number. `shoal status` listed a working host as `SILENT` after a respawn.

**Cause.** The number was noted before the spare had a rank. A respawned process is a new node with the name of the one that died.

**Fix.** The rank is noted once it is known. The list leaves out a failed node whose host answers for another.

**Test.** `the_last_line_of_a_former_spare_gives_its_rank` and `a_host_whose_process_was_respawned_is_not_called_silent`, in `tests/suite/diagnosis/debugging.rs`.
