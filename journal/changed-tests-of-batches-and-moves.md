# Tests that changed with batches and moves

A model that wrote none of the changes read each existing test, test program and list of excuses that changed between 8c0cde75 and 63481701. It ran nothing.
No seed or time limit of a fault test was eased. [Earlier changes](changed-tests.md) have their own page.

| Test | Change | Verdict |
|---|---|---|
| The simulator's check that a payload keeps still until its release | Exempts a guarded message that goes with its RTS | **Weaker.** It would miss a late release of such a frame, even if the program leaves its buffer alone |
| `an_error_is_in_time_though_a_relay_comes_and_goes` | Its seed must now pass | **Weaker.** No seed shows [the oracle's gap](bugs/oracle-misses-a-late-relay.md), which is still there |
| All jobs of the suite | Compression is off | Their load is the same, but **only four tests of real processes have the default** |
| `a_right_model_is_proved_with_no_further_start`, `a_set_up_that_fills_halos_is_no_step` | A crash now comes before the lost node | **Less is demanded, on purpose:** a job whose first fault is a lost node [is rehearsed](proof-of-recovery.md). A new test allows exactly one rehearsal, but only of the plain model. No test has a set-up that fills halos meet that rehearsal |
| `ranks_that_wait_across_long_hops_leave_their_cores_free` | Its ranks are said to share cores | **Less is demanded, on purpose:** a rank on its own core [stays awake](noisy-machines.md). The limit of 50% stays |
| `floods.rs`, now `batches.rs` | Blocking sends need no longer share writes | **Less is demanded, on purpose:** that is [the price of batches](batches.md#the-price). The rest is stricter |
| `check_misses_forgotten_state` | The case of a lost node is gone | It is mended, and the suite demands its refusal. No case shows the gap that is left: state that changed once on a lost node |
| `status_has` | Its jobs have a deadline for messages, so that deadlocks last | The same assertions, but not with the default settings. Two tests in `status.rs` still look at a deadlock with those |
| `only_wait_on_links_of_500_kbit` | Its ranks claim other threads | As strict. The old program was a true deadlock. Links, time and assertion are the same |
| `late_array_of_a_spare` | Names its array in every start at step 4 | As strict. The old model could not be rehearsed |
| `relieved.c` | Stops all keepers before it kills them | As strict. The old one raced with the recovery |
| `file_limit.c`, and the simulator's `datagrams.rs` and `matching.rs` | Longer messages | As strict. They keep to the paths that they were written for |
| Shared memory's tests | Frames of up to 64 KiB, where one had 80,000 bytes. The budget includes the pool | As strict or stricter. That of 256 processes now spins, and does not fail, if a frame is lost |
| `reads_environment.c`, `the_providers_sockets_stay_within_the_limit_on_files` | They demand no variable, and exactly one line | As strict, for the new behaviour |
| The count of hops at full size, the check of a sample, the partners of checkpoints, `assert_repaired` | Two hops, one bit of damage, more layouts, one more assertion | As strict or stricter |
| The simulator's data and habits | Zeroes in one seed of three, and compression in half | As strict. The new habit shifts no other choice of a seed's |
| The matrix of Fortran buffers, mpi4py's excuses | New excuses for other compilers, and for the binary wheel | As strict for gfortran and for mpi4py from source |
| `faulty_libfabric.c`, the cipher, conformance, interleavings, a planted bug's context | New signatures and addresses | As strict |

## What was restored

| Test | Now |
|---|---|
| The check of a payload | No frame is exempt. A simulated program changes a pending buffer by `Port::spoil`, which checks the payload first, and then holds a guarded one to its new contents. A test makes any other change, and expects the complaint |
| The oracle's gap | The seed's history is written out, so no change of the protocols can hide it again. The seed itself must still pass |
| Compression | The jobs of `passes_on` have the default again. Others keep it off, since their patterns would shrink fifty times and load no link. Two more tests force it on: with a pause, and with messages, datatypes and windows |
| A set-up that fills halos | Its old faults are back. It must end on the right result after exactly one rehearsal, with no warning, as the plain model must. **That found [a wrong answer](bugs/commit-at-the-top-hid-a-lost-record.md)** |
| Long hops, and blocking floods | Not restored. The product changed on purpose, so the old demands are false of it. Each test keeps its limit where the old behaviour remains |
