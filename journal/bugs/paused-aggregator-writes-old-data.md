# A paused aggregator wrote old data over what the others had saved since

Found by a model that wrote none of the code, testing files.

**How it showed.** Up to 39,296 values of each rank went back by a step, with status 0.

**Cause.** The fence looked only for ranks that were left out, and nobody had voted.

**Fix.** An aggregator, and rank 0 in a resize, holds a lock from before it gets data. A rank whose call has failed is refused the file while that stays. Where locks are local to a machine, that is not seen.

**Test.** `a_file_is_refused_while_an_aggregator_of_a_failed_write_has_old_data_in_hand` in [file_losses.rs](../../tests/suite/files_and_windows/file_losses.rs).

**Cost.** One more lock for each aggregator in each collective write.
