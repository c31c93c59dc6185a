# A receiver with no file left hung the job

Case: `receiver_out_of_files_hangs`.

**How it showed.** A rank whose program had used up its descriptors could not accept a connection. Both ends waited for ever.

**Cause.** The dial lay in the kernel's queue, which to the sender looks like a busy peer. Nothing gave up an idle connection either.

**Fix.** When `accept` or a dial finds no file, the table counts as full until the next sweep. So the connections used least recently
make way, as they do at the table's own limit. If no answered connection is left to make way, the process warns once, naming
`ulimit -n`, and resets all who wait, by shutting its listeners down and listening again. That needs no descriptor. The senders then
report a broken link within the usual time.

**Test.** The first four tests of `crates/transport/src/channel/tests/shortages.rs`.

**Cost.** A process that is down to one file reconnects at every change of peer or lane. The error itself names the link, and only the
warning names the limit.

**Attacked.** A second reader read the fix and ran its case again, and found nothing. No variant was tried.
