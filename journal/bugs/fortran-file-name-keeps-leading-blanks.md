# A Fortran file name kept its leading blanks

Found by a model that wrote none of the code, testing Fortran. Case: `fortran_file_name_keeps_leading_blanks`.

**How it showed.** Records for `'   7.dat'` went to another file than under MPICH.

**Cause.** Only the strings of infos were stripped at both ends.

**Fix.** File names are too.

**Test.** [files.f90](../../tests/fortran/files.f90) opens a file with blanks before its name, and deletes it without them.

**Cost.** A file that has such a name from an earlier run is opened as `'./   7.dat'`.
