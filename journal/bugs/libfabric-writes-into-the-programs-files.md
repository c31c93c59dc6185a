# libfabric wrote a byte into a file that had taken one of its descriptors

Found by a model that wrote none of the code, testing descriptors. Case: `libfabric_writes_into_the_programs_files`.

**How it showed.** On `ofi:tcp`, a program put a file on a number from 6 to 25 with `dup2`. For 5 of those the file got a byte, and the status was 0.

**Cause.** The provider wakes itself by writing to sockets that it makes on the lowest free numbers.

**Fix.** [All numbers below 512](../../crates/os/src/libfabric/descriptors.rs), or a quarter of the soft limit, are taken while a provider opens. Its descriptors are noted then, unless the program has other threads.
If one stands for something else when the device is closed, the job fails.

**Test.** `the_provider_writes_to_no_file_that_the_program_puts_on_a_low_descriptor` and `a_job_fails_if_it_has_replaced_a_descriptor_of_the_providers` failed before.

**Cost.** About 3,000 system calls for each device that is opened; not measured.

**Its connections.** A software provider makes those later, inside any poll, and a socket that the program had put on such a low number got its data.
libfabric's imports of `socket` and `accept` now [lead to functions](../../crates/os/src/libfabric/sockets.rs) that move each one as high. `nor_does_it_make_its_connections_there` failed before. That costs four system calls for each connection.

**Still open.** A program that puts a socket on one of those high numbers [gets the data](../../tests/known/libfabric_sends_to_the_programs_socket). No number is safe from `dup2` below the limit on files,
and a check before each `send` would leave the same race as Shoal's own descriptors have. A provider that is a library of its own keeps low numbers.
