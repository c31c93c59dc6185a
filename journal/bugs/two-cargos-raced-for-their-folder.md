# Two builds raced to make their folder

**How it showed.** One run of CI in a fresh clone, of about twenty, failed at once: Cargo found "No such file or directory" for a temporary folder beside `target/sim`.

**Cause.** `make test` starts several Cargos side by side. Each makes a missing folder under a temporary name, and then renames that. One had just made `target` as the parent of `target/sim`, when another renamed its own onto that empty folder.
That is inferred from the message, and was not traced.

**Fix.** `make test` makes `target` before it starts them, so none has to.

**Test.** None in the project, since the race is Cargo's.

**Cost.** None.
