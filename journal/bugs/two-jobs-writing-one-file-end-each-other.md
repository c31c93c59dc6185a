# Jobs that wrote their own parts of one file ended each other

Cases: `two_jobs_writing_one_file_end_each_other`.

**Found by** a model that wrote none of the code, testing files.

**How it showed.** Two of three members of an ensemble ended with "a program has locked the whole file".

**Cause.** An aggregator locks a byte that is made of its communicator's number and its process. Jobs that make the same calls have the same numbers.

**Fix.** The job's random id goes into that byte too.

**Test.** `two_jobs_write_their_own_parts_of_one_file` in [file_company.rs](../../tests/suite/files_and_windows/file_company.rs).

**Cost.** None.
