# The restart's manual and changed tests, checked

By a model that wrote none of the code. The baseline is the release 534e97cc.

## A first user, from the manual alone

The program was a C model of 25 lines in the resilient loop, written from README.md and docs/ only. It compiled and ran unchanged.
The install (`BUILD_PROFILE=draft`) took 3.5 minutes on a machine with a load of 280. I read diffs of tests meanwhile, so the runs came after that.

| Task, all emulated on loopback | Result | What misled |
|---|---|---|
| One job on two launchers | The same bits as on one | Nothing |
| Outlive a node, on two launchers and on four | The same bits, and status 0 everywhere, also when machine 0 was killed | The guide says that `--spares` starts more processes. With `--machines` it keeps some back, so `-n 3 --spares 3` on two machines ran on 3 ranks. Only a table of the reference said so |
| Find a slow node | `SLOW LINK` on one launcher, and `STRAGGLER` on two, each with the right node | machines.md said that link faults apply among one machine's nodes. They are refused |

Both are mended in the pages. recovery.md shows only Fortran, but loop.md's table was enough for C.

## Changed tests

I compared the names of all tests (2,807 then, 33 of them gone or renamed), and read the diffs of tests, their programs, the simulator and the promises.
The last commit that I read is a3da147d. No raised time limit, changed seed or weaker oracle of the simulator turned up.

**The worst were tests that had not changed.** A model that dies alone is now started again in place. So a test that kills only the model stages no spare, respawn or join, and no diff shows that.

| Was looser | Now |
|---|---|
| Seven cases of tests/trials struck only the model. I ran six as they were: five said "holds" with no spare, two of them after "cannot join the running job", and one could not be staged | They strike the keeper too. All seven pass |
| The sweep of crashes took a spare at only every other call in C, and never in Fortran. Nor did `every_fortran_binding_has_the_loop` | Each call is tried both ways, and the bindings lose a keeper. The sample passes; I stopped the whole sweep after 4 minutes, with no verdict |
| `has_only_a_finished_checkpoint` passed if the directory was missing | It fails then |
| Two old tests had gained `SHOAL_PROOF=off`: a full unit, and an idle pipe | Both pass without it |
| The refusals of a pipe that Fortran has buffered, and of a polled one, were deleted | They are back. The closed pipe, once a known wrong answer, is refused too |
| A left-out rank's error was matched only by its prefix | It must give the cause |
| The planted bug `no-majority` no longer applied | It applies. I did not run the soak with it |

**Still looser:**

- **A result that is lost behind `srun` or a filter leaves a *finished* checkpoint.** The release kept it unfinished, so `SHOAL_RESUME=on` went on from it. Now that starts afresh, and it takes `finished`. `the_checkpoint_stays_if_the_result_is_lost_behind_srun` fails with its old pattern, and `a_job_that_fails_after_finalizing_can_be_resumed` uses the new setting for its filter. Its author keeps that as the price of a simpler design, and the changelog has the step.
- **Two known wrong answers are mended only for the loop:** a spare whose role a variable chose, and one whose input a filter reads. For a recovery by hand they are now under "What is not promised", with no test.
- **"What is not promised" has grown.** It took in gfortran's wrong elements and kinds, each with a run that fails without MPI, and a reused `--job` name. They were known issues, and their cases stay. The limits of a recovery are new there, and most have no case in tests/known.
- **`shoal status` after a respawn or a replacement is asserted in the suite only for a recovery by hand.** For the loop, only the trial of a slow link has it.

**Rightly gone:**

| Gone | What holds the user's interest now |
|---|---|
| Refusals of reading on in a file, of threads, of early requests and messages, and of a fault inside a Fortran statement | The same programs must give the exact result |
| The loop's refusals of a spare's empty input | keepers.rs checks that the spare gets the input. The old tables run by hand |
| Respawning a loop's rank that exits with a failure | An exit is final by design, and tested. By hand it is still respawned |
| An empty directory after a finished job | Exactly one finished checkpoint. The changelog has the step |
| A left-out rank that loses its files after a while | It must write nothing from the moment that it wakes |

The other deleted cases of tests/known each have a test in the suite. The six promises, with rules.md and capacity.md, say what they said. Two are stronger: a finished job keeps its checkpoint, and a commit covers more than MPI's files.
