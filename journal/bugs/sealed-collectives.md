# A pending collective's buffer was sent after the program had freed it

Cases: `exit_is_heard_too_late`, and `collective` of `exit_handler_cannot_finish_request`. Both were left by [the seals of sends](seals.md).

**How it showed.** The destructor of a local variable of `main` freed the buffer of a pending sum, or of another thread's blocking call, and the other ranks got success and wrong values.
And for fear of that, a correct exit handler got errors after a failing exit, if it called a barrier before it waited for a collective.

**Cause.** Nothing says that an exit is near, and the library learned what a collective's buffer held only as its plan read it. One checksum would not do, since ranks mix their data before any has seen the whole of another's.
A copy would double the memory of a transpose.

**Fix.** A nonblocking or persistent collective [sums each 2 KiB](../../crates/engine/src/worker/buffer_guard.rs) of what its rank brings, as it starts. A step that reads some of that copies the blocks around it, checks them, and uses the copy.
If one has changed, the group is closed with `MPI_ERR_OTHER` and the rank's name. So each other rank gets the exact result or an error.
- A rank that lends its buffer lends the seals too, and the reader checks. If that fails, it asks the lender, which checks for itself.
- A call in place renews the seals of the blocks that it writes.
- No plan passes on what it has put in an output. A collective between two sides did, so there the data now lands in scratch until it is sealed.
- The blocking sends and collectives of every thread but the main one are sealed too.
- After a failing exit, collectives go on if their copies fit their seals, unless the first call is `MPI_Finalize`.

**Test.** [buffer_guards.rs](../../tests/suite/messages/buffer_guards.rs) has eleven collectives, plain, in place, with gaps and between two sides, in three lengths and on four routes. `changed`, `scribbled` and `changed_beside_a_thread` fail without the fix,
and `intact` holds that no legal write is blamed. The known issue's program is `has_a_local sum` in [requests_at_exit.rs](../../tests/suite/messages/requests_at_exit.rs), whose two expected failures are now ordinary tests.
By hand, `changed` and `intact` also passed with each of the 14 algorithms forced, on three layouts.

**Cost.** Two more passes and a copy, for four ranks on four cores (measured on a busy machine, without link-time optimisation, best of 9 batches; two and four nodes are emulated):

| | One node, before | After | 2x2, before | After | 4x1, before | After |
|---|---|---|---|---|---|---|
| Blocking sum of 8 bytes | 0.80 us | 0.85 us | 5.8 us | 6.2 us | 12.3 us | 12.7 us |
| Nonblocking sum of 8 bytes | 0.94 us | 1.31 us | 6.3 us | 6.6 us | 13.2 us | 12.6 us |
| Of 64 KiB | 15 us | 23 us | 48 us | 54 us | 73 us | 74 us |
| Of 8 MiB | 2.5 ms | 3.1 ms | 9.1 ms | 10.2 ms | 20 ms | 19 ms |
| The same in place | 2.5 ms | 3.6 ms | 8.5 ms | 11.3 ms | 20 ms | 19 ms |
| Nonblocking transpose of 48 MiB | 7.7 ms | 12.5 ms | 17 ms | 23 ms | 23 ms | 28 ms |

That is the main job's transpose. The published timings and the forecast are from before this. At full size a step reads under 3 KiB at a time, so each byte will be checked about twice; not measured.
The first pass is made in the call, with the engine's lock. The seals take 1/512 of the data, which is 96 KiB for that transpose. Between two sides, a side's first member needs scratch as large as its output.

A program that writes to a pending collective's input and does not care what arrives now gets an error. So does one whose threads give a blocking call overlapping buffers. MPI forbids both.
A rank's own result is still lost if it frees that buffer. And a blocking call of the main thread is not sealed, so another thread that overwrites its buffer is not noticed, unless that thread has begun an exit.

**Attacked.** A second reader found two harms, and both are mended.

*A false error.* The root of an `MPI_Iscatter` in place does not send its own block, and a program may work on it meanwhile. That block shared seals with its neighbours, so the call failed on every rank.
Seals now leave it out. `the_root_of_a_scatter_in_place_may_work_on_its_own_block` failed before. `MPI_Iscatterv` and the gathers were not affected.

*Memory.* The flat route sent checked copies, which the channels had to copy again and keep until they were acknowledged. A frame is still written from the checked copy and has that copy's checksum,
but a channel now keeps only a reference to the program's buffer. If that has changed and the frame must be sent again, it counts as damaged, as a piece of a long send does.
The simulated `a_sealed_transpose_has_no_copies_kept_of_what_it_sends` failed before. The worst rank's peak in transposes of 48 MiB, in MiB (measured on four cores; several nodes are emulated, and had five runs each):

| | Without seals | With | Mended |
|---|--:|--:|--:|
| `flat`, 2x2 | 1.0 to 2.2 | 2.0 to 2.5 | 1.3 to 1.7 |
| `flat`, 8x1 | 1.5 to 2.5 | 2.4 to 3.4 | 1.7 to 3.9 |
| `streamed`, 3x4 | 4.7 to 10 | 5.0 to 6.5 | 5.6 to 10 |
| `streamed`, 8x1 | 7.7 to 28 | 7.5 to 18 | 8.4 to 22 |
| `streamed`, 24x1 | 16 to 23 | 10 to 24 | 14 to 20 |
| 1x2, 1x16 and 1x64 | 0.23, 0.22, 0.30 | 0.45, 0.33, 0.50 | 0.44, 0.34, 0.50 |

The last row has no network, and shows what the seals themselves take: 0.1 to 0.25 MiB, for the table and a copy or two of at most 68 KiB. That does not grow with the number of ranks.
The flat route is not chosen beyond 256 ranks. Where `streamed` seemed to have grown by 0.4 to 1.3 MiB in single runs, that was less than two runs differ by.
Its peaks pass the budget with and without seals. They are mostly [slabs that arrive out of turn](slabs-out-of-turn.md). The trial on 513 nodes was not repeated.

Nothing else failed, and no wrong success was found:
- The simulator had never sealed a collective. [Two tests](../../crates/sim/tests/sim/collectives/conformance.rs) now run every variant of every algorithm: with seals on some ranks, and with one byte changed under a seal.
- A random program with a model of each byte made calls of all kinds, with derived types, in place, persistent and between two sides, and with some ranks on a second thread. It ran with each algorithm forced, on four layouts.
- With every blocking call sealed too, over 200 tests of the suite passed, Fortran's among them.
- A program may still write to the padding of `MPI_DOUBLE_INT` and `MPI_SHORT_INT`.
- Nonblocking transposes with small sums beside them stayed exact through 26 resets, and failed within 7.2 s of a kill, a pause or a cut (emulated, `flat` and `streamed` on 2x2; the resets with `flat`).

The fix should stay, since it replaces wrong answers by errors. But on 1x16 and 1x64, sharing four cores, the transposes took 1.6 to 2 times as long as without seals (one run each).

**Attacked again.** A third reader found no harm in those two mends. The root of a scatter in place rewrote its own block between all its tests, with blocks of 1 byte to 600 kB, plain and strided, nonblocking and persistent.
Each rank overwrote its input as soon as a scatter or a transpose had ended. All of 17,000 such calls were exact, on three layouts and with four algorithms forced, and so were 27,000 in jobs whose connections were reset four times a second.
The random program passed 9,500 more rounds (measured, on one node and on emulated ones).
