# Requests from before the loop defeated every recovery

Found by a model that wrote none of the code, testing the resilient loop. Case: `request_from_before_loop_defeats_recovery`.

**How it showed.** Ten passes failed in a row.

**Cause.** They belonged to a world that stayed revoked.

**Fix.** The loop refuses them as it starts.

**Test.** `a_request_from_before_the_loop_is_refused` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** Such programs must make them inside.
