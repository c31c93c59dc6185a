# With gfortran 16, a name for `(cells%salt)` sends wrong data

Found by [the matrix](../../tests/fortran/matrix), in its form `associated_bracketed_parts`. It is open.

**How it shows.** After `associate (x => (cells%salt))`, a blocking send of `x` gives wrong data with status 0, or crashes.

**Cause.** That version gives the name the descriptor of the whole cells.

**Tried.** Refusing a selector in parentheses did nothing: the parse tree equals that of `associate (x => cells%salt)`, which is common and right.
At run time the call equals one that passes `cells`. Only the generated code differs, which the plug-in does not parse.
