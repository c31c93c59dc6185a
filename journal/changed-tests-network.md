# A test that changed with the table of rolls

| Test | Change | Why |
|---|---|---|
| `the_last_living_sharer_gives_a_segment_back`, in shoal/src/shm/tests.rs | A sharer now writes to the segment | It watched the page that attaching took, and attaching takes none now. The assertions are the same: memory is held until the last living sharer has gone, and no longer |
