# A thread that reused a closed number got `MPI_File_write_at`'s data in its own file

Found by a model that wrote none of the code, testing descriptors. Case: `racing_thread_gets_shoals_write_in_its_file`.

**How it showed.** A thread kept putting its file on a number that it had closed. Within 5 s that file held data meant for another, with status 0.

**Cause.** The number that `open` returned was replaced before it had been moved above the limit.

**Fix.** After the move, the descriptor must be the file that the name leads to. If not, it is opened again, since another process may just have renamed it. A second opening for mapping is held against the first.

**Test.** `a_program_that_replaces_a_descriptor_as_a_file_is_opened_gets_none_of_its_data` failed before. A signal that comes as `open` returns stands for the thread.

**Cost.** Two system calls for each rank that opens a file.

**What no library can mend.** Linux makes every descriptor on the lowest free number, and has no call that uses one only if it is still the same. A new socket has no name to be held against.
So such a thread can still replace one, as it can one of `fopen`'s. The same goes for a `dup2` onto one of Shoal's numbers within 0.4 ms of raising the limit: reading the limit before each use would only shorten that gap.
