# A rank that had its final error hung on a child that its warden had stopped

Cases: `rank_by_hand_hangs_on_its_stopped_child`.

**Found by** a model that wrote none of the code, testing [the gate by hand](../gate-by-hand.md), which had caused it.

**How it showed.** `pclose` never returned, and `gzip` had written nothing.

**Cause.** Descendants stayed stopped for as long as the lease had lapsed, though the warned thread ran free.

**Fix.** They run once a warned thread has made no call for 0.4 s, and stop again at its next. Waking them at the error itself was rejected, since a recipe repeats its agree for minutes.

**Test.** `a_rank_that_recovers_by_hand_gets_its_error_while_it_is_cut_off` in [gate.rs](../../tests/suite/recovery/gate.rs).

**Cost.** A child may write while its warned rank dawdles between two calls.
