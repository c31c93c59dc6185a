# A section of reals was refused as one of strings

Found by a model that wrote none of the code, testing Fortran. Case: `real_section_is_taken_for_strings`.

**How it showed.** It was enough that another type had a `character(:)` component of the same name.

**Cause.** Components were recorded by their bare names.

**Fix.** The type of each reference is followed by [the plug-in](../fortran-buffers.md#the-plug-in).

**Test.** `valid_calls_that_look_like_refused_ones_work` in [fortran.rs](../../tests/suite/interface/fortran.rs).
