# Waits of over a second for a core had a healthy link taken for broken

**Found by** the trials of [storms of resets](storms-of-resets.md), in simulation.

**How it showed.** Both ends sent, and kept waiting 1.5 to 3 s for a core. One dead connection then broke the link in 32 runs of 2,000, resets in 3 of 500, and losses on a slow link in 8 of 2,000.

**Cause.** Each wait counted a second against the link, so a repair had about seven turns. Waits were excused only for short frames on slow links.

**Fix.** Once one wait has lasted a second, each step of a handshake gives the waits back, whatever the frames and the link. A cut link passes no handshake, so its report is as before.
Excusing shorter waits too was tried: three tests of size limits were then late.

**Test.** Three tests in the channels' crowded_cores.rs were expected to fail, and now pass: those whose names end in `between_long_waits` and `between_waits`.

**Cost.** On such cores, a link that drops large packets and has no way round is reported up to 20 s later. Many of those reports were late already. An error with no fault is the worse.
