# Two files of ECMWF's FIAT do not compile

Found by a model that wrote none of the code, testing Fortran. It is open, and [its test](../../tests/known/associate_name_for_a_dummy_is_refused) is expected to fail. 8e622f71 refuses the same two files.

**How it shows.** `mpl_gatherv_mod.F90` and `mpl_scatterv_mod.F90` are refused for "an associate name that may have gaps". They pass such a name for a dummy of assumed shape, in calls without an interface.

**Cause.** gfortran passes that name as if it had no gaps. So the call is right only if no caller passes any, which FIAT tests for at run time.

**Why it stays.** The plug-in cannot see the callers, and the library gets [only the first address](flags-by-hand.md). To accept the call would let a caller with gaps move the wrong elements, with success.
The error names the remedy, which is to give the call an interface.
