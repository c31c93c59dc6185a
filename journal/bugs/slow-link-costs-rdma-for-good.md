# A link that was slow for a while cost RDMA for good

Found by a model that wrote none of the code, testing libfabric. Case: `slow_link_costs_rdma_for_good`.

**How it showed.** After 45 s at 1 Mbit/s, most processes had given up their devices.

**Cause.** A jam of 1.2 s renewed the device, which abandons it if receives have begun. The third time is the last.

**Fix.** A device is renewed only within 2 minutes of a peer's failure, or after a jam of that length.

**Test.** `test_a_link_that_is_slow_for_a_while_costs_no_error_and_no_device` in [test_libfabric.py](../../tests/network/test_libfabric.py). It fails in 2 runs of 6 without the fixes.

**Cost.** Buffers that a peer holds which is silent, but not yet left out, come back later. Other peers' data goes by TCP meanwhile. Abandoned devices still never close.
