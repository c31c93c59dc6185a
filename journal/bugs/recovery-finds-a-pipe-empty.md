# A recovery found the pipe of its settings empty

Found by a model that wrote none of the code. Case: `recovery_finds_its_settings_pipe_empty`.

**How it showed.** The model read its settings from `<(sed ... template)`. After a fault the survivors took their defaults, and the job ended on 600 for 897, with status 0.

**Cause.** Each model inherited the keeper's pipe, which the first had read to its end. Only standard input was fed.

**Fix.** Later passes get a tripwire in place of each such pipe, and a read fails the job. A drain is refused if one has carried anything. Nothing tells the keeper whether the first model has read it.

**Test.** `so_is_one_that_reads_another_inherited_pipe_again` in [given.rs](../../tests/suite/recovery/given.rs).

**Cost.** Such a job does not outlive a fault. Feeding those pipes like standard input would let it, and was not built.
