# Layers in the engine

## The problem

At 534e97cc the engine was one crate of 28,475 lines. A count of its imports found 32 that pointed upwards, and one cycle of 39 files.
Three types were extended by everybody: `Engine` had methods in 44 files, `Comm` in 16, and `Worker` had 51 fields.
To change a send, a reader had to rule out the code for failures. The transport depended on the whole engine for a few names.

Two facts made the cut cheap. `p2p/`, `coll/` and `pacing/` used none of `Worker`'s 20 fields about failures, and the transport never used `Engine`.
[ARCHITECTURE.md](../ARCHITECTURE.md#layers) draws the result.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| A crate or a folder for each layer? | Crates for `wire` and `agent`, which have other users. Folders for the rest | All crates: every field that two layers share would be public. The two new crates alone made about 170 items public that had no comment |
| How is a layer enforced? | A test that reads the drawing in ARCHITECTURE.md | A list in the test: the page's old drawing had nothing to keep it true |
| May a folder use the root's exports? | No. `crate::Request` fails the test | Following each export to its folder: that needs a resolver, and still hides the folder from the reader |
| Where does `pacing` go? | Below `worker`, which holds its state | Beside `coll`, with its structs in `worker`: once its passes had moved to `engine/`, it needed nothing of `Worker` |
| Whose methods are the short path's steps? | Those of `Collectives`, so they stay in `coll/` beside the executor | Those of `Comm`, as before: they would have gone to `comm/`, with the lanes' private fields made public |
| Does `shoal_engine` export `wire`'s names again? | No: each name has one path | Yes: that would have saved editing 191 files of its clients |
| Are the folders inside `engine/` layers? | No. Tasks, creation, stalls and recovery still call each other through `Engine`, in about 8,200 lines | Giving each its own state: a redesign and not a move, with no gain for the main job |

An `impl` block counts as an import, since a method that an upper folder adds can be called from below with no `use` line.

## Flags that were arguments and results

| Was | Is |
|---|---|
| `Worker::is_guarding`, set round a closure | The argument `Guarding` |
| `Worker::unguarded` | A result of the call that starts a collective |
| `InPlace::is_delivering` | The argument `Landing` |
| `Worker::has_unexpected_message` | The result of handling a frame |
| `Engine::views` | `Intake`, the result of taking events |
| The channels' `is_coalescing` | The argument `Writing` |

A flag also reached code that it was not meant for. A guarded send that is held polls once, so any send that this poll started was guarded too.
An unexpected message that a rank had sent to itself cut short the next burst from somebody else. Neither happens now.

`Pacing::allowance` is still an argument that is passed in a field. It is read deep in the executor, and is best removed together with the second interpreter.

## Wrong guesses

- Listing the `use` lines had seemed to find every upward import. The test found one more at once: the rendezvous named a window's tag by a full path, in an expression. `WindowMessage` is now among `wire`'s tags.
- A barrier has no data, so it seemed to need no `Guarding`. But an unguarded call counts as unsound when the process exits, so `MPI_Comm_idup` must pass it on.

## What shows that nothing changed

**Simulated.** 450 seeds, the first 50 of nine kinds, print the same trace before and after: every call, fault, frame and datagram. One error's text differs, which another change reworded.

**Tests.** The four crates that were touched listed 1,129 tests before. With `wire` and `agent` they list all of those.

**The test of the layers** failed for each of eight planted faults: an import from above, from a sibling, by `super`, and of a root export inside a macro; an `impl Worker` in `engine/`;
`Worker::health` in `p2p/`; `transport` depending on `engine`; and `engine` on `os`. With `SILENCE` at 7.4 s the agent does not compile, since its worst case then reaches 10 s.

**Emulated**, with `testbed --tuned` on 32 cores: 534e97cc and 2ac89e2e, six alternating runs of release builds. Medians, with ranges. The host was busy during the first two pairs, which gave the worst figures of both.

| Figure | Before | After |
|---|--:|--:|
| A leg of `forecast`, 6x4 with priorities, s | 0.59 (0.46 to 0.78) | 0.50 (0.47 to 0.77) |
| A leg of `forecast`, 4x8 direct, s | 0.279 (0.264 to 0.416) | 0.264 (0.261 to 0.830) |
| Allreduce, 8x3 with priorities, us | 101 (98 to 142) | 101 (96 to 160) |
| The same beside a transpose, us | 185 (171 to 1,665) | 188 (180 to 524) |
| That transpose alone, s | 0.433 (0.431 to 0.754) | 0.432 (0.430 to 0.483) |
| Allreduce, 4x8 direct, us | 17.3 (15.3 to 28.6) | 17.6 (15.1 to 48.2) |
| The same beside a transpose, us | 161 (158 to 508) | 163 (144 to 410) |
| That transpose alone, ms | 64.9 (62.0 to 79.6) | 64.2 (61.6 to 69.2) |
| Halos of 8 bytes, 1x16, us | 3.40 (2.93 to 3.80) | 3.44 (3.30 to 3.78) |
| Halos of 4 KiB, 1x16, us | 8.38 (7.69 to 8.59) | 8.31 (8.11 to 8.92) |
| Halos of 256 KiB, 1x16, us | 552 (491 to 557) | **583** (542 to 608) |

Every median of the main job is inside its earlier range, and none of the differences is a gain. Of twelve halo figures, the last row alone is outside.
That was noise: in ten more alternating runs of that program alone, each the mean of three, it was 564 us (536 to 615) before and 566 us (507 to 610) after.
`hot.ld` still gathers 170 functions with the same names.

## The crate `program`

`os` was meant as a safe surface on system calls, but much of it rescued the program's output and watched its files. That is now the crate `program`, which only `shoal` and those above it link.
It was moved after the figures above were taken.

- The ELF reader stays, as `os::elf`, since libfabric's loader needs it. It had called the watchdog of a crash's attempts, and now has a hook for that.
- The gate stays too. The transport uses it, and it reads nothing of the program's runtimes.
- Constructors run in the order of linking. The C ABI's still comes first. The other three changed places, and none needs another to have run.
