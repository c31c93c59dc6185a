# After a recovery a stream stood at its file's end, and too early

Cases: `stream_is_not_written_from_its_place`, `output_stream_is_moved_before_its_first_use`.

**Found by** a model that wrote none of the code.

**How it showed.** The repeated steps' lines came twice. A model that asked `ftell` for its header's end wrote its records behind a hole. Both had status 0.

**Cause.** A writer at its file's end was saved as "the end", and was moved as the loop began, before the model's own set-up.

**Fix.** The offset is saved, and is restored at the first protect. See [the design](../output-after-a-commit.md).

**Test.** The first two in [places.rs](../../tests/suite/recovery/places.rs).

**Cost.** A line that such a stream gets just after a commit is now overwritten, if the next steps write it too. Before, that line stayed and the others came twice.
