# Quick tests

CI took 1,225 s on 32 cores, and `make test` most of an hour on two. The simulator had 43 test programs, Cargo ran one program at a time,
and make ran one Python suite at a time, though most of those only wait.

Now the simulator has one test program, and a second that counts allocations. Nextest runs all tests but the doc tests, in two passes:
the simulations beside the builds, and then the tests that hold real processes to a time. The expected failures have left CI.
The changes were timed only together.

## On 32 cores

Two runs of `.ci/run` from fresh sources, on different virtual machines:

| Seconds from the start | First | Second |
|---|---|---|
| The release build ends | 194 | 254 |
| The simulations end | 282 | 425 |
| The timed tests end | 687 | Stopped at 735, with about ten of 1,061 left |
| Core-seconds spent waiting for the host | 61 | 414 |

So the aim of 12 minutes is met on a quiet host only. The first pass is bound by processor time: the simulations take 5,000 s of it,
and one proof of the plans 1,389 s. The second is bound by the locks on the cores: in the first run jobs held 361 s of the whole machine,
146 s of that in jobs that need nearly all cores. In the second run the launcher no longer took a core. Its gain is not measured.
The next step would be to let jobs that sleep until a timeout take fewer cores than they have ranks.

## On two cores

Building is most of the time. Processor time to build all test programs, once each on a loaded machine:

| Profile | Seconds |
|---|---|
| Level 2, incremental (`dev`) | 1,925 |
| The same, not incremental (CI) | 1,636 |
| Level 2, four code units, no LTO, no debug information | 752 |
| Level 1, no LTO, no debug information (`quick`) | 692 |
| Level 0 | 322 |

`make test` uses `quick`. The tests were not run with the third or the last. The third costs little more, and may well run them faster.
In a fresh clone, pinned to two cores of a loaded machine at a high priority, `make test` took 1,255 s: 303 for the release build,
345 for the test programs, 129 to build nextest unoptimised, 195 for 302 simulated tests and 269 for 577 others.
One of those needed mpi4py, and has become a long test.

## Two ranks to a core

The real processes had grown to 567 s. We guessed that large jobs left gaps, and logged 1,550 turns on a loaded machine. The guess was wrong: 94% of the locks were held, mostly by ranks that slept
through a timeout. So each core now has two locks. Running the simulations beside these tests at idle priority was not tried, since ranks that yield would hand them their cores.

## What failed

`a_call_made_at_once_after_a_rejected_one_does_not_stand_in_for_it` failed in both runs of CI. The scheduler is not the cause: its case
`other_calls_go_on` fails in 33 of 300 runs by hand. A valid `MPI_Intercomm_create` leaves some rank with a null handle, and the next call on that ends the job.
A faster rank's next call, which is invalid, closes the communicator that this rank is still making. 07b73e6a puts a barrier between the two.
