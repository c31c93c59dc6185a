# libfabric wrote a byte into a file that had taken one of its descriptors

Found by a model that wrote none of the code, testing descriptors. Case: `libfabric_writes_into_the_programs_files`.

**How it showed.** On `ofi:tcp`, a program put a file on a number from 6 to 25 with `dup2`. For 5 of those the file got a byte, and the status was 0.

**Cause.** The provider wakes itself by writing to sockets that it makes on the lowest free numbers.

**Fix.** [All numbers below 512](../../crates/os/src/libfabric/descriptors.rs), or a quarter of the soft limit, are taken while a provider opens. Its descriptors are noted then, unless the program has other threads.
If one stands for something else when the device is closed, the job fails.

**Test.** `the_provider_writes_to_no_file_that_the_program_puts_on_a_low_descriptor` and `a_job_fails_if_it_has_replaced_a_descriptor_of_the_providers` failed before.

**Cost.** About 3,000 system calls for each device that is opened; not measured.

**Still open.** A software provider makes its connections later, inside any poll, on the lowest free numbers. It uses them by `send`, which a file refuses, but [a socket of the program's gets the data](../../tests/known/libfabric_sends_to_the_programs_socket).
libfabric does not tell of these descriptors or of their closing, so a changed number looks like a connection that it has made again. Taking the low numbers round every poll would cost a thousand system calls a message.
