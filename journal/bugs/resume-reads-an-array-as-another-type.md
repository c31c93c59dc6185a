# An array was resumed as another type

Found by a model that wrote none of the code, testing the resilient loop. Case: `resume_reads_an_array_as_another_type`.

**How it showed.** A sum that had become a double got the old integer's bits, with status 0.

**Cause.** An image had only names and sizes.

**Fix.** Version 2 of the format adds each array's basic type, and a job that resumes compares it.

**Test.** `an_array_is_not_resumed_as_another_type` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** The first release cannot read version 2. Version 1 and structs of mixed types are compared by size alone.
