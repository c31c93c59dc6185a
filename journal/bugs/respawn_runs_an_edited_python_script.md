# A respawned rank ran an edited Python script

**Found by** a model that wrote none of the code, testing spares and launchers.

**How it showed.** `./forecast` was edited before a crash. The total was 110, where the old script gives 90 and the new 180.

**Cause.** Only a name that ended in `.py` counted as a script.

**Fix.** Python's arguments are parsed for its script, or for a module of `-m` in the working directory or `PYTHONPATH`. The text is read once, in `MPI_Init`.

**Test.** `a_respawned_process_must_have_the_same_python_script_whatever_its_name` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Cost.** None.

**Still open.** Imported modules are not compared, nor is a script with a relative name that changes directory before `MPI_Init`.
