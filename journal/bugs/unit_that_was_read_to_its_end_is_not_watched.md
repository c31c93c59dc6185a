# A unit that a pass has read to its end is not watched after a recovery

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/unit_that_was_read_to_its_end_is_not_watched) is expected to fail. No fix has been tried.

**Kind:** wrong answer with status 0. The program breaks the rule to rewind, which Shoal promises to catch.

**Promise:** docs/recovery.md, of a unit from before the loop that passes have read and not written: "A pass that reads on meets the end, and its commit fails." The known issue covers only a stream that is then closed or rewound.

**What happens:** a table is opened before the loop with Fortran's default `action`, which is read and write. Each pass reads it to its end. After a crash the survivors read nothing, while the spare reads all. There is no line of advice and no error. The result is 200 for 300: 4 runs of 4.

**Control:** with `action='read'` the commit fails, as promised.

**Cause** (read): `park_moved` in crates/os/src/bookmarks.rs takes any writable file whose offset equals its size for output, even if its size and time have not changed.

**Suggested fix:** after `sync_all`, a file whose size and time are as at the start of the loop is input.

**Last release:** gives the same result, and had no such check.
