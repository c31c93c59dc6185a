# The handler of SIGPIPE was visible after `MPI_Finalize`

Found by a model that wrote none of the code, testing the launchers. Case: `sigpipe_handler_is_not_hidden`. A regression of 4b6b257f.

**How it showed.** Code that ignores SIGPIPE only if that is at its default was killed by it.

**Cause.** The stand-ins for `sigaction` and `signal` did not hide that handler.

**Fix.** They show the default, and a program that puts the default back puts back the handler.

**Test.** `a_finalized_program_sees_the_default_for_sigpipe_and_can_put_it_back` in [witnesses.rs](../../tests/suite/launch/witnesses.rs).

**Cost.** None known. As with SIGTERM, a program that loads the library by `dlopen` still sees the handler.
