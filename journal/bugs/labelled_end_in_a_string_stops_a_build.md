# `; 10 end if` in a comment or a continued string stopped a build

**Found by** a model that wrote none of the code, trying [the fix](plug_in_refuses_a_label_after_a_semicolon.md) that caused it. No release had it.

**How it showed.** "gfortran fails to print the parse tree", for a valid file that also had a labelled `end if`.

**Cause.** The plug-in parts lines at such text. It knows neither comments of fixed form nor continued strings.

**Fix.** It first tries a copy in which no line is parted.

**Test.** `the_first_text_keeps_comments_of_fixed_form_and_continued_strings` in [printable.rs](../../crates/mpi/fortran/plugin/src/printable.rs). It was seen to fail without the fix.

**Cost.** One more run of gfortran for a file with a labelled end after a semicolon.

## Still open

Such a file [is refused](../../tests/known/labelled_end_in_a_string_stops_a_build) if a continued string has that text too. It compiled at 8e622f71.
