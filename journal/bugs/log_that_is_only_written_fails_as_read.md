# A write of no characters was taken for a read

Found by a model that wrote none of the code, testing [the watch on units](parked_unit_that_is_rewound_at_its_end.md), which had caused it.

**How it showed.** A log's only statement between a recovery and the next commit wrote an empty string. The commit failed with "a read has found nothing".

**Cause.** Any statement that did not reach the file counted as a read after the end.

**Fix.** That holds only for a unit that stood after its end at the recovery.

**Test.** `a_write_of_no_characters_is_no_read` in [streams.rs](../../tests/suite/recovery/streams.rs), whose job was seen to fail without the fix.

**Cost.** None. A pass that finds the end of its log by reading on to it is still refused, since one that wants those records makes the same calls. It must rewind first.
