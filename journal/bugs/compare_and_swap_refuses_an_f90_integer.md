# `MPI_Compare_and_swap` refused an integer of a selected kind

Found by a model that wrote none of the code, testing one-sided calls.

**How it showed.** The type of `MPI_Type_create_f90_integer` gave `MPI_ERR_TYPE`.

**Cause.** Only named types passed for predefined.

**Fix.** That type is taken too.

**Test.** `an_integer_of_a_selected_kind_can_be_compared_and_swapped`, in `tests/suite/files_and_windows/one_sided_completion.rs`.
