# A struct type built by appending took the square of its fields in memory

Case: `appended_struct_type_takes_quadratic_memory`.

**How it showed.** `next = struct(previous, field)`, 6,000 times, took 0.96 GB in each rank.

**Cause.** Beyond a depth of 32, a shape copies the parts of the one that it contains, to keep walks shallow. Each step copied all earlier fields, and all steps stay alive for `MPI_Type_get_contents`.

**Fix.** Copied parts are bundled in eights, and bundles in eights again, so a step copies a few dozen parts.

**Test.** `a_shape_that_grows_at_either_end_stays_short_and_in_order` in `crates/os/src/scatter/tests.rs`.

**Cost.** A part of a shape has 64 bytes, and had 56. Fields that are themselves nested over 32 deep are not bundled.

**Attacked.** A second reader only read it, and found nothing. A bundle is made only below the depth of 32, so the bound on depth holds.
