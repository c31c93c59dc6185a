# A nonblocking call on `cells%depth` ends the job if another buffer costs its file the C descriptors

Found by a model that wrote none of the code, testing the fixes to Fortran. It is open, and [its test](../../tests/known/unrelated_buffer_costs_a_file_its_c_descriptors) is expected to fail. 8e622f71 refuses the call too.

**Cause.** A file has one form of the modules for all its calls. Only C descriptors serve that call, and they [do not suit](../../docs/fortran.md#buffers) a dummy `type(*) :: x(:)`.

**Why it stays.** With C descriptors, such a file [gave a wrong sum](assumed_type_dummy_of_a_packed_array_sums_wrongly.md). A choice for each call was not tried. Moving either call to another file avoids it.
