# Each return to the disk cost one more image of memory

Found by a model that wrote none of the code, testing the resilient loop. Case: `each_disk_rollback_leaks_an_image`.

**How it showed.** After eight, a rank held 12 times its array.

**Cause.** The file was read into new memory, while the old images' stayed idle.

**Fix.** It is read into one of those.

**Test.** `a_file_is_read_into_the_memory_that_is_given` in [disk.rs](../../crates/checkpoint/src/disk.rs).

**Cost.** None known.
