# No Fortran file compiled with `-march=native`

Found by a model that wrote none of the code, testing Fortran. It was a regression.

**How it showed.** `f951` did not recognize `--param=--param=l1-cache-size=32`.

**Cause.** The driver gives `--param` and its value as two words. `f951` joins them in the second, and the plug-in passed on both.

**Fix.** It drops the first.

**Test.** `a_file_compiles_for_this_machines_processor`.
