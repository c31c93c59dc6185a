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

**Its high numbers.** A socket that the program put on one of those still got the data. libfabric's imports of the calls that read, write, accept, shut down and close now lead to the same file,
which first compares the number's inode with that of the socket that libfabric made. The provider gets `EBADF`, and the channel connects again.
`nor_does_it_touch_a_socket_that_the_program_puts_in_the_place_of_a_connection` failed before. That costs one `fstat` for each use of a socket, and nothing on an adapter's path for data.

**Still open.** A thread or signal handler can [replace the number between the check and the use](../../tests/known/descriptor_replaced_between_two_calls). No library can prevent all such races: the kernel gives each new socket the lowest free number,
and another thread can replace that before the next system call. A provider that is a library of its own has its own imports, and is neither moved nor checked.
