# Another user could queue files on the job's local sockets

Case: `other_user_hangs_job_by_doorbell`.

**How it showed.** One datagram to a doorbell hung the job, with no error.

**Cause.** Any user can write to an abstract socket, and attach a file whose last close takes an hour. Dropping it put the service
thread to sleep. The meeting place of start-up had the same hole: it refused a stranger only after accepting him. Its name was also the
same on every machine, so a stranger could read it on one and take it on another.

**Fix.** A socket filter drops whatever lacks a secret tag, in the sender's system call. Each doorbell has its own tag. The meeting
place is now a datagram socket with such a filter, to which a guest passes one end of a socket pair. Its name covers the kernel's boot
and the network namespace. The check of the peer's user has gone, since nobody without the secret gets that far.

**Test.** `nothing_from_a_stranger_who_knows_the_name_is_queued` in `doorbell.rs`, and
`a_stranger_who_knows_the_name_can_queue_neither_a_call_nor_a_file` in `meeting.rs`.

**Cost.** One more HMAC for each ring of a doorbell (not measured). A sandbox that has no socket filters has [another guard](sandbox-left-sockets-open.md).

**Attacked.** A second reader read the fix and ran its case again, and found nothing. No variant was tried.
