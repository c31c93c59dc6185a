# Each return to the disk cost one more image of memory

Found by a model that wrote none of the code, testing the resilient loop. Case: `each_disk_rollback_leaks_an_image`.

**How it showed.** After eight, a rank held 12 times its array.

**Cause.** The file was read into new memory, while the old images' stayed idle.

**Fix.** It is read into one of those.

**Test.** In [memory.rs](../../crates/checkpoint/src/memory.rs).

**Cost.** None known.
