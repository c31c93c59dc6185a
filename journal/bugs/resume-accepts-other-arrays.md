# A program with one more array resumed a checkpoint that lacked it

Found by a model that wrote none of the code, testing the resilient loop. Case: `resume_accepts_other_arrays`.

**How it showed.** The new sum started from 0 at step 50.

**Cause.** Any unknown name was taken for an array that is protected late.

**Fix.** A job's folder records a hash of its executable, and another build is refused such a name. The first release recorded none, so its checkpoints resume, and Shoal names the array.

**Test.** `only_the_build_that_wrote_a_checkpoint_may_name_an_array_that_it_lacks` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** A rebuilt program that protects an array late cannot resume from before that. A change that is only in a shared library or an imported module goes unseen.
