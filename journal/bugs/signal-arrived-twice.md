# A signal to every process reached each rank twice

Case: `signal_to_all_arrives_twice`, a variant of [`signal_to_all_kills_ranks`](launcher-signals.md).

**How it showed.** SIGUSR1 went to every process of a job, as `scancel --signal=USR1` sends it. A handler with `SA_RESETHAND` was gone when the launcher's copy came,
and the rank died in its checkpoint.

**Cause.** The launcher passed on every signal. It could not learn from its own processes whether the ranks had it too, since `killall shoal` reaches all of those and no rank.

**Fix.** It asks a process that is not its own. Each keeper has a [sentinel](../../crates/cli/src/launch/proxy/sentinel.rs): an idle shell that is the ranks' sibling, and reports each signal that it gets.
If it got the same signal from 5 s before the launcher to 0.25 s after, that goes only to processes in another session or cgroup. In every doubt, as when there is no shell, the signal is
passed on, since a lost warning is worse than a repeated one.

The first reproduction signalled a rank and its ancestors, and no other process. No batch system does that, and to the launcher it is the same as `killall shoal`.
Whoever picks out the ranks and the launcher in such a way still sends two, so it [stays open](../../tests/known/signal_to_rank_and_launcher_arrives_twice/README.md).

**Test.** `a_signal_to_every_process_reaches_each_rank_once_and_a_later_one_to_the_launcher_is_not_lost`, which fails if the sentinel is not heeded, and
`a_signal_to_the_jobs_session_is_passed_on_to_a_rank_that_has_left_it`, in [signals.rs](../../crates/cli/tests/launcher/signals.rs). By hand, the reproduction's program on 4 ranks was signalled with the launcher first and last,
at once and 20 ms apart. Before the fix no rank saved its work in any of the four, and now all do.

**Cost.** Each signal reaches the ranks 0.3 s later. One sleeping shell for each keeper, which holds up to 256 ranks.

**Attacked.** A second reader looked for signals that are lost, and found two ways. `pkill sh` picked `shoal` and the sentinel but no rank, so the sentinel now has a name of its own. And a sender that came to the sentinel
more than 0.25 s after the launcher left a sighting behind, which swallowed the next signal. If that signal has just been passed on without one, a sighting is now taken for it or for the next,
whichever is nearer in time. `whoever_picks_shells_by_name_does_not_pick_the_sentinel` and `a_signal_that_reaches_the_sentinel_too_late_does_not_swallow_the_next` failed before.
Whoever picks out the sentinel and the launcher on purpose still loses the signal.

The audit then found two signals that still came twice. The sentinel used to end at each signal, so a second one within milliseconds met none. It now stays. And the first mend of the late sighting discarded it outright,
so a signal to all that followed the same one to the launcher within 5 s came twice. The tests are `two_signals_to_every_process_at_once_reach_each_rank_once` and
`a_signal_to_every_process_comes_once_though_the_launcher_has_just_had_the_same`. The cost: after a sender that comes to the sentinel late, a new signal that follows sooner than that delay is not passed on.
The ranks have then had the slow sender's twice, so the count is still right.

A third reader ran the sentinel's tests 32 times beside load, and all passed. But the shell overlooks a signal that comes just before it reads, until the keeper next writes to it.
That signal would come twice. Of 4,549 that were aimed at the 0.1 ms after such a write, 6 were overlooked (measured, on a shell with the same loop).
So the keeper now writes once more when the 0.25 s are over, and gives the shell 0.05 s to answer. That covers every signal that comes in time. One that comes later and is overlooked is still reported only with the next, and may be taken for it.
`a_signal_that_the_shell_has_overlooked_is_not_passed_on` plays such a shell, and fails without the second write.

A fourth reader sent 160 real-time signals to four jobs of 4 ranks beside load: to the launcher alone, or to every process with the launcher last or up to 0.2 s first. Each rank counted each once.
The launcher's tests of signals passed 9 times on one core. The late signal that is overlooked is now a known issue: `a_signal_that_comes_late_and_is_overlooked_does_not_swallow_the_next` plays it, and is expected to fail.

**Why the rest has no fix.** Take a sender that signals rank 0 and then the launcher. It may mean one warning for everybody, as `pkill -f` does. Or it may mean two: one for rank 0, and then one for all ranks, which is what a signal
to the launcher promises. The system calls are the same, so not even a launcher that traced its ranks could tell, and it must either repeat a signal or lose one. It repeats it.
Only a signal to a process that nobody would single out, the sentinel, shows that the sender meant every process.

Two ways to guess better were dropped. A sentinel that bore the program's name would catch `pkill -f`, but also the `kill -9 $(pgrep model | tail -1)` that was meant for a rank. And to hold back a signal whose handler has just gone
would lose the SIGTERM of a program that has restored the default on purpose. Signal the launcher alone, or the ranks alone with `pkill -x`.

**The late signal that was overlooked.** Its report waited for the next write, which came with the next signal, however much later, and was taken for that one. So after a signal that the sentinel has not had, the keeper now goes on writing:
whenever the time since has grown by an eighth, between 20 times a second and once. A report is then late by no more than that. `a_signal_that_comes_late_and_is_overlooked_does_not_swallow_the_next` now runs the keeper's timers, and fails without them.
The cost is that a job whose launcher alone has been signalled wakes each keeper and its shell once a second from then on.

What is left is the cost that was named above, and `a_signal_that_closely_follows_a_slow_senders_is_passed_on` shows it. Take signals to the launcher, then after over 0.25 s to all other processes, then at once to the launcher again.
That may be a slow sender and a new signal, or a signal to the launcher and then one to every process. The calls are the same, and the second reading must not give a third signal. Either way two were meant, and the ranks get two.

**The sentinel ran the user's `.bashrc`** where `/bin/sh` is bash, [as the holder did](hydra-died-as-hosts-finished.md), and has the same fix. `the_sentinel_does_not_run_the_users_bashrc` failed before.
