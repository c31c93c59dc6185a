# A spare was refused for an input that nobody had

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** With `--machines` and `/dev/null` for every input, the loop failed when the spare for rank 0 read its own.

**Cause.** A launcher on another machine had to assume that rank 0 had an input.

**Fix.** [Rank 0 now says so](spare_for_rank_0_reads_empty_input.md), in start-up and in the ticket.

**Test.** `a_spare_on_another_machine_may_read_its_empty_input_if_rank_0_had_none` in [spares.rs](../../tests/suite/recovery/spares.rs).
