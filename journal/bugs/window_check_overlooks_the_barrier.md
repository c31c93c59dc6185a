# The commit asked for a barrier that was there

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** A valid model was refused if a nonblocking collective overlapped its barrier, or if `MPI_Comm_create_from_group` stood for that.

**Cause.** [The new check](lone_restore_undoes_an_access.md) counted nonblocking collectives, which ranks may start in different orders, and overlooked that call.

**Fix.** Neither is counted, and both clear a rank of suspicion.

**Test.** `such_an_access_is_refused_even_if_its_origin_restores_nothing`, with `OVERLAPS`, in [rollback.rs](../../tests/suite/recovery/rollback.rs).
