# With libfabric, `MPI_Init` could free the environment under another thread

Found by a model that wrote none of the code, reading the manual's caveats.

**How it showed.** A pointer into the list of variables, such as `getenv` holds while it searches, led to freed memory after `MPI_Init`.

**Cause.** Providers are configured through the environment, and `setenv` moves its list as that grows.

**Fix.** A new list takes the old one's place in one store, and none is freed. A thread that changes the environment meanwhile is still at fault, as it is beside any `getenv`.

**Test.** `start_up_frees_no_environment_that_another_thread_may_be_reading` failed before.
