# A job with other arguments resumed a checkpoint

Found by a model that wrote none of the code, testing the resilient loop. Case: `resume_accepts_other_arguments`.

**How it showed.** `rate=7` went on from `rate=1`, since `strtok` had cut both to `rate`.

**Cause.** The arguments were read when the loop began.

**Fix.** They are copied before `main`. A checkpoint of the first release may match either form.

**Test.** `arguments_are_compared_as_they_were_before_the_program_parsed_them` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** None known.
