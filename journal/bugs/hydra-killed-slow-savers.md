# After Ctrl-C, Hydra killed ranks that were still saving their output

No case. It was found in a search for why `model::ctrl_c_saves_the_logs` failed now and then.

**How it showed.** Under Hydra, a rank whose disk took 1.5 s for a write lost its log after SIGINT.

**Cause.** Hydra kills all ranks once one has died, and each died 0.5 s after the signal, whatever the others were doing.

The test's failures were another matter. Hydra ORs its ranks' signals, so its own SIGKILL turns the status 2 into 11, also when it hits a rank that has saved everything.
It gave 11 in 35 of 100 runs of four `sleep`s with no MPI library. The test now takes either status, and still demands every log whole.

**Fix.** A rank that has saved its output waits at Hydra's barrier, for up to 5 s, before it obeys the signal.

**Test.** `saving::under_hydra_no_rank_obeys_a_request_to_end_before_the_slowest_has_saved`. In 800 runs of the model, 12 at a time on three cores, the status was always 2 or 11, and no log was short.

**Cost.** If only some ranks are signalled, or some handle the signal, those that obey it last 5 s under Hydra. The others get their error that much later.

**The same after an abort.** Each rank told Hydra 0.2 s after it heard of an abort, and Hydra then killed all. They now meet at the same barrier first, which
`saving::under_hydra_no_rank_tells_of_an_abort_before_the_slowest_has_saved` shows. An abort takes 5 s if a rank is stopped, dead or still in start-up. A rank that has met
a silence does not wait, since its 10 s are nearly over, so there the ranks still have only 0.2 s.

**Attacked.** A second reader ended jobs of 4 ranks under Hydra in 13 ways (measured once each). A crash, an exit or an abort took under 1 s, a SIGTERM to one rank 5.2 s,
an abort beside a stopped rank 5.6 s, and a pause 7.6 to 8.0 s. Each status was right. Cuts were not tried. By the code, a program that aborts of its own accord
5 to 7 s into a pause ends up to 12 s after the pause began. The test of an abort in start-up took 55 s on few cores, since each of its jobs waited for seats; they now take none.

That reader also found that the barrier had laid a race bare. If a rank heard of an abort just as it exited, the thread that heard kept the engine's lock and left the ending to
the exiting thread, which wanted that lock. Either it gave up after 0.5 s and exited, so that Hydra killed the rest and gave status 9, or it waited and never saved its output.
The exiting thread now takes the abort over. `endings::a_job_in_which_nobody_finalizes_fails` failed by this. On three crowded cores its job gave 9 in 8 of 48 runs before, and in none of 128 after.

**Attacked.** A second reader attacked that hand-over with 144 jobs of 4 ranks on three crowded cores: ranks that exit, or return 0, within milliseconds of another's abort, and a thread that aborts as its own process exits.
Each ended with a status of one of its causes, and with every log saved. But the exiting thread waited for the lock or an abort without end. A thread that crashes in a call, or leaves alone, keeps the lock and begins no abort,
so the job hung: `surroundings::under_hydra_an_exit_does_not_wait_for_ever_for_a_thread_that_has_crashed_in_a_call` failed. The wait now ends after 5 s, and the rank then saves its own output and exits.
