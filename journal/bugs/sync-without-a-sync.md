# Sync and close succeeded without syncing

Found by a model that wrote none of the code, testing files.

**How it showed.** The aggregator of a write died. The survivors opened the file again, synced and closed it, and a copy of the device had no such file.

**Cause.** A rank synced only what it had itself changed through that handle.

**Fix.** `is_dirty` is deleted. Every rank syncs a writable file each time, and rank 0 syncs its name once for each handle, in the folder that holds it by then.

**Test.** `a_sync_covers_data_and_a_name_that_others_have_left_unsynced` in tests/suite/files_and_windows/file_losses.rs.

**Cost.** An `fsync` on each rank for each sync and close, where only writers made one.
