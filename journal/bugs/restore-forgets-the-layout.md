# A restore forgot an array's order and type

Found by a model that wrote none of the code. Case: `python_restore_forgets_order_and_byte_order`.

**How it showed.** A field was in Fortran's order at step 0, and in C's after a crash. Its bytes came back scrambled, and the check, which compares bytes, passed.

**Cause.** Python kept orders and types in the process, and each pass is a new one. The library compared types only between jobs.

**Fix.** The image's table of types has NumPy's type and order too, under hidden names, and is compared in every pass.

**Test.** `an_array_is_not_restored_as_another_type_or_in_another_order` in [given.rs](../../tests/suite/recovery/given.rs).

**Cost.** The job fails and keeps its checkpoint. To permute the array would give other bytes than the record has, which the check would refuse.
