# A buffer of a `block` that began an OpenMP region did not compile

Found by a model that wrote none of the code, testing Fortran. It was a regression.

**How it showed.** The plug-in could not make out the buffer in the parse tree.

**Cause.** gfortran 12 prints such a block's statements after its end.

**Fix.** That block's names last until the directive ends.

**Test.** `the_buffers_of_a_block_that_is_a_directives_body_are_known`.
