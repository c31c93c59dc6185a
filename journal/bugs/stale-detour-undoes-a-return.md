# A stale detour undid the return to the direct path

Found by `test_transposes_fall_back_to_tcp_and_return_when_the_path_heals`, which failed now and then on a crowded machine.

**How it showed.** Within 20 ms of "carries data again" came "now goes by TCP", in 8 of 120 runs (measured, at a load of about 150).

**Cause.** A process that returns resets its old connection, and greets on the new one. If the reset came first, the peer followed its node's advice, and tried the detour again.
The two hellos then crossed with equal generations. Even the one that lost changed the advice, and doubled the wait before the next return.

**Fix.** A return outranks a detour that crosses it, a hello that loses changes no advice, and a return ends the channel's trials. Then none of 120 runs showed it.

**Test.** `they_go_back_only_once`, in `crates/transport/src/channel/tests/detours.rs`.

**Cost.** None.
