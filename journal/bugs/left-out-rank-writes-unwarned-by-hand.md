# In a recovery by hand, a rank that woke overwrote the result

Cases: `left_out_rank_overwrites_the_result`.

**Found by** a model that wrote none of the code.

**How it showed.** Leg 3 replaced leg 10, with status 0.

**Cause.** The gate was off, since it would have kept errors from a rank that is cut off.

**Fix.** It is on, and lets calls pass. See [the gate by hand](../gate-by-hand.md).

**Test.** `a_recovery_by_hand_has_the_gate_too` in [gate.rs](../../tests/suite/recovery/gate.rs), and `a_rank_that_recovers_by_hand_gets_its_error_while_it_is_cut_off`.

**Cost.** 3.5 s for a recovery from silence, and two threads and a few nanoseconds a call in such programs.
