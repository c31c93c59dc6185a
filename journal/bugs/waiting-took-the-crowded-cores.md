# Waiting took most of a crowded machine

**Found by** a model that wrote none of the code, timing the main job on real machines.

**How it showed.** With 64 ranks to a core, a step cost a rank six times its computing, and service threads took up to a third of all cores.

**Cause.** A caller yielded for up to 50 ms and then left its wait to the service thread, whose timers rang while the caller queued for its core. The longer times for such cores applied only beyond a long hop.

**Fix.** [A waiter sleeps by itself](../one-sleeper.md), and the timers allow for the queue whatever the hop.

**Tests.** Both in [waiting.rs](../../tests/suite/messages/waiting.rs). Before, the service thread woke 180 times in 40 steps, and 130 times for 50 messages.

**Cost.** From 16 ranks to a core, background progress starts up to 64 ms later.
