# A new pass forgot `shoal suspend-timeouts`

**Found by** a model that wrote none of the code.

**How it showed.** After a recovery, a stopped model was declared failed in 7.2 s. During one, the command could fail.

**Cause.** The suspension was a word of the model's job, which is new in each pass.

**Fix.** A keeper's heartbeat publishes its own, and the model's takes over each new value. Only the keepers must answer the command.

**Test.** `a_new_pass_keeps_the_timeouts_suspended` in [keepers.rs](../../tests/suite/recovery/keepers.rs).

**Cost.** Two loads in each heartbeat.
