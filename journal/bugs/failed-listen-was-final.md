# A process that could not listen again stayed deaf

**Found by** a model that wrote none of the code, reading it.

**How it showed** (simulated only). A process with no file left resets its callers by shutting its listeners down and opening them again. If that failed, every later connect was refused.

**Cause.** The error was dropped. So was that of binding the port again, after which `listen` would have taken some other port.

**Fix.** Both errors are returned, and every tick tries again.

**Test.** `a_process_that_could_not_listen_again_after_a_shortage_keeps_trying` in the channels' shortages.rs. No test makes the real `bind` fail.

**Cost.** None.
