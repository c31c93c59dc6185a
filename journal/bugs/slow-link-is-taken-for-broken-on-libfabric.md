# On libfabric, a slow link was taken for broken

Found by a model that wrote none of the code, testing libfabric. Case: `slow_link_is_taken_for_broken_on_libfabric`.

**How it showed.** At 1 Mbit/s, 10 jobs of 12 had an error that none had on TCP.

**Cause.** Progress shows only in whole messages, so only TCP can serve such a link. But on a full link the fallback was a last resort, and each standby went back to libfabric, where its handshake waited behind old messages.

**Fix.** The fallback begins after 2.4 s, full link or not. While it lasts, new connections decline RDMA, and it ends only once the link has no queue.

**Test.** `test_a_link_that_is_slow_for_a_while_costs_no_error_and_no_device` in [test_libfabric.py](../../tests/network/test_libfabric.py). It fails in 2 runs of 6 without the fixes.

**Cost.** A slow link's data goes by TCP, with a warning.
