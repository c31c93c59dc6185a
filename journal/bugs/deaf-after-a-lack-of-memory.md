# A short lack of kernel memory left a rank deaf

Found by a model that wrote none of the code, testing the real system.

**How it showed.** It took no more connections.

**Cause.** A listener was added to one epoll set and not the other. Neither was recorded, so each later try failed with EEXIST.

**Fix.** Each set's events are recorded as they change.

**Test.** `a_change_that_fails_half_way_can_be_repeated` in [poller.rs](../../crates/transport/src/tcp/poller.rs).

**Cost.** None.
