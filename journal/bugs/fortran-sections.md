# Requests on Fortran sections had stale data

Cases: `fortran_section_loses_data`, `fortran_partitioned_section_sends_stale_data`.

**How it showed.** With a section such as `a(1, :)`, every call succeeded, but a partitioned send carried the step before. A receive that
was freed, or a request that C completed, never reached the array.

**Cause.** Such a request worked on a copy, which only Fortran's own `Start`, `Wait` and `Test` filled and emptied.

**Fix.** A request has no copy. The bindings pass a [section address](../../crates/mpi/src/section_address.rs), of which the C library makes a
scattered region in the section itself. The table of copies and all that followed requests are gone. Data that reaches beyond
the section is now an error.

**Test.** [requests.f90](../../tests/fortran/requests.f90).

**Cost.** One more comparison for each buffer of a C call. A derived type on a section takes time for each of its runs. Neither was
measured. A profiler in C that reads the buffer of such a call faults.

**Attacked.** A second reader compared 32 calls on sections with the same calls on dense arrays: `alltoallw`, neighbourhood calls, intercommunicators,
persistent requests, user operations and derived types, with forward, reversed and two-dimensional sections, in four sizes and four layouts. None differed.

**A flaky test.** `requests.f90` read a freed receive's buffer after a synchronous send and a barrier. Such a send ends once it is matched, and the barrier can overtake its data.
Repeated 2,000 times in each run, the step failed in 15 of 22 runs. It now waits for a later message with the same tag, and then failed in none of 5.
