# A receive refused a message that fitted its section, if that ended inside an element

Found by a model that wrote none of the code, testing the fixes to Fortran and Python. It was a regression, never released.

**How it showed.** A row of 6 reals, with a count of two records of 4, failed to receive 6 reals.

**Cause.** `reach::cut` rounded the count down to whole elements.

**Fix.** If the count must be cut, a datatype that only repeats a predefined one is replaced by that one.

**Test.** `a_blocking_call_that_reaches_beyond_a_section_with_gaps_fails`.

**Still open.** Other derived datatypes are still cut to whole elements: `tests/known/overstated_receive_is_cut_to_whole_elements`. A longer copy would need the binding to raise the truncation itself, which was not tried. The cut stays, since without it the call [overran its copy](blocking_call_overruns_its_copy.md).
