# A transpose in step with the model

**Problem.** [Pacing](pacing.md) predicted the length of every stage of every wait, and [a search over its rules](even-pace.md) had got as far as it could. On a switch without priorities a step took
twice as long beside a transpose on the testbed, and the forecast at 512x64 gave 845 steps a second, where 1,500 are wanted.

**Result: built, and not adopted.** Simulated at 512x64 it gives about 1,600 steps a second on any switch. On the testbed even legs gain 2 to 5%, which is within the noise, and the uneven leg loses 13%. The code is [lockstep.patch](lockstep.patch), against 944e32ed, and the library paces as before.

Figures are **emulated** on the testbed with `--tuned`, 50 us and 2,500 Mbit/s, unless marked as simulated. *Before* is 8c0cde75.

## Where a step's time went

A bare prototype with quotas set by hand ran beside the library on 4x3, on a busy machine. Means in us, along the critical path:

| Without priorities | Computing | Skew | Halo | Allreduce | Step |
|---|--:|--:|--:|--:|--:|
| Alone | 260 | 51 | 145 | 69 | 525 |
| Before, beside a transpose | 259 | 175 | 358 | 266 | 1,058 |
| The prototype, sending at the step's end | 280 | 108 | 214 | 120 | 721 |
| The prototype, sending in the allreduce's wait | 262 | 139 | 173 | 155 | 729 |

So *when* a batch leaves matters little. A trace of every slice showed what does. **A step waits for the fullest port of the switch.** Nodes sent four or five slabs a step to whichever peers were next,
so some port always had one or two more than its share, at 87 us each. The longer wait then let more slabs go.

## The roofline

With S for the steps alone, T for the transpose on the link and H for the halos, no leg is under max(S, T + H): 347 ms on 6x4, where T is 268 and H 79. Without priorities a port must be empty for each of a step's two hops,
so a step hides only its slowest computing and one hop: about 310 us, or 186 ms in 600 steps. That makes about 400 ms, if a rank turned a halo into its allreduce in no time. At 512x64 a batch of 96 KiB a rank takes 503 us of a step that takes 568 alone.

## What the patch has

| Part | Does |
|---|---|
| The clock | Knows which wait the computing follows, and numbers the steps by the program's collective, so all ranks count alike |
| The trial | In 12 steps of 256, times steps with no batch, an early one and a late one. That sizes the batch, and finds a card with one queue |
| The book | Counts bytes on the wire, after compression. It raises the link's rate if a transpose that ran freely for 20 ms has outrun it |
| Windows | A rank works for one hop after it has sent, or for all the plan's hops if it does not lead. No wait's length is predicted any more |
| `lockstep` | Up to 256 ranks on slow links. The step's number picks the receiver, and the part is cut to suit the step |
| `shifted` | Full nodes on fast links. A node sends one whole batch to one other node in each step |

Uneven nodes, cyclic placement of large jobs, alltoallv and the other collectives keep their streams. Those get a batch as long as the computing and a hop, with no trial, and trickle once a wait is 100 us overdue.

## What each part gains

Simulated on the testbed's 6x4 without priorities, with 12 MiB a rank. A step alone takes about 600 us. The leg is reckoned for 600 steps and 24 MiB.

| | Step beside, us | Its p99 | Leg, ms |
|---|--:|--:|--:|
| Before | 1,389 | 2,205 | 553 |
| Fixed windows for predicted ones | 1,255 | 1,951 | 536 |
| And one batch a step, on the stream | 848 | 1,267 | 523 |
| On the direct route, one long block after another | 975 | 1,729 | 574 |
| With the receiver picked by the step: early | 826 | 1,252 | 508 |
| Late | 786 | 897 | 475 |

## Against the release

Three alternating runs of the testbed's `forecast` on 32 quiet cores, with every result checked. Intel MPI was the only peer. The patched side also has most of the changes that followed 8c0cde75.

| | Intel MPI | Before | With the patch | Intel's median over the patch's | Aim |
|---|---|---|---|--:|--:|
| 6x4 with priorities: a leg, ms | 678, 660, 642 | 496, 498, 458 | 492, 459, 471 | 1.40 | 1.7 |
| Its step beside, us; alone about 580 | | 909, 925, 793 | 819, 774, 794 | | |
| Its p99 | | 2,045, 1,527, 1,171 | 2,366, 1,384, 2,188 | | |
| Without priorities: a leg, ms | 667, 670, 671 | 587, 532, 527 | 556, 519, 516 | 1.29 | 1.5 |
| Its step beside, us | | 1,382, 1,099, 1,188 | 926, 864, 858 | | |
| 7,1,5,3,2,6, cyclic: a leg, ms | 664, 678, 638 | 556, 485, 471 | **566, 510, 548** | 1.21 | 1.4 |
| Its step beside, us | | 1,276, 979, 940 | 1,212, 1,031, 1,246 | | |
| 4x8 direct: a leg, ms | 300, 278, 277 | 304, 248, 253 | 258, 245, 247 | 1.13 | 1.2 |
| Its step beside, us | | 811, 619, 636 | **1,090, 1,097, 758** | | |

Earlier drafts gave the rest. On 8x3 without priorities a bare step beside a transpose took 431 to 525 us, against 387 to 411 before. In single runs on 6x4, legs with irregular steps, uneven load or no allreduce took
0.92 to 1.12 times as long as before. A blocking transpose took the same. Alltoallv and several transposes at once were not timed.

## What stands in the way

One job on 6x4 took turns with batches of fixed lengths, on a machine where a step computed for 160 us and took 460 to 480 alone. These are medians of three legs. Intel MPI's took 616 ms with priorities and 633 without.

| | Batch, us of link | Skew | Halo | Allreduce | Step | Left after the last step, ms | Leg, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| Alone | 0 | 71 | 169 | 76 | 477 | | |
| With priorities, early | 300 | 74 | 182 | 103 | 513 | 98 | 411 |
| | 460 | 126 | 180 | 135 | 607 | 6 | 374 |
| | by trial | 125 | 190 | 130 | 604 | 24 | 381 |
| Without, early | 250 | 110 | 184 | 174 | 625 | 127 | 506 |
| | 330 | 123 | 203 | 206 | 689 | 78 | 494 |
| | 410 | 147 | 225 | 224 | 755 | 31 | 488 |
| Without, late | 250 | 90 | 237 | 120 | 607 | 124 | 502 |
| | 330 | 101 | 302 | 136 | 698 | 79 | 509 |

**With priorities the link is the limit:** 374 ms for a least of 347, which is 1.65 times Intel MPI's speed where 1.78 is possible. The table above has 471 ms, from another machine and the testbed's own program. That difference was not traced.

**Without them, a step takes its batch, its halos' 137 us, and 210 to 240 us more, whatever the batch and its timing.** The port idles for that long: two hops, and the ranks' work between them. So a leg is 347 ms and 600 times 220 us, or about 480.
A speed of 1.5 needs that idle time halved. One batch a step cannot do it. A second, short one between a node's last halo and its allreduce might, and was not built. The prototype was not timed on 6x4, since it needs GFNI and that machine had none.

**On uneven nodes** the order of a stream does not follow the step, so the small nodes' batches meet at the largest one's port. With credit for two batches the skew was 706 us and the leg 580 ms, with one 168 and 517, and with half of one 207 and 523.
No setting of twelve beat the release's 474 to 532 by more than the noise.

## At full size (simulated)

With 300 us of computing and halos of 4 KiB, and no cost of the simulator's changed. The cores are interrupted at random, but no node's own timers are modelled. These are of the draft before the last, whose batches for `shifted` were the same.

| | Steps a second | p99, us | Share of the link |
|---|--:|--:|--:|
| 512x64, the first 85 ms, which is a quarter of the transpose: one run with priorities and one without | 1,605 and 1,577 | 776 and 830 | 79.6% and 79.0% |
| 64x64 without priorities: before; `shifted` | 898; 1,620 | 2,019; 1,020 | 61%; 72% |
| The same with one queue in the card, in an earlier draft | 1,133 | 1,361 | 47% |
| 64x64 with priorities, forced to stream: before; patched | 1,469; 1,401 | 941; 1,010 | 86%; **73%** |
| 13x64, bare steps: before; `shifted` in the last draft | 5,249; **3,807** | 390; 782 | 86%; **67%** |

The two runs at 512x64 wrote to one log, which does not say which is which. The aims are 1,600 for both, at 85% and 80%. A batch is whole pieces, 503 us of the link, so 85% needs a step of 592 us, and it takes 623 to 634.
Alone, `shifted` fills 98.7% of the link on 64x64.

## The state of the patch

The checker proves both plans on small layouts, and the simulator repairs them through resets and damage. The long tests, the seeded faults at length and the suite of real processes were not run. Two tests of the forecast failed with the draft before the last, rightly:
the link is too empty in `full_nodes_keep_a_fast_link_busy_between_steps` and `a_step_with_long_halos_hardly_notices_a_transpose_that_fills_a_shaped_link`. So did `compressed_frames_are_repaired_on_every_route`, which was not traced.

**The next step** is to keep the present rules for streams and for bare steps, and give batches only to `shifted` and `lockstep` beside a program that computes. That takes the gain at full size and none of the streams' losses, but deletes nothing.

## That step, tried

[A second patch](lockstep-beside-the-rules.patch), against 944e32ed, keeps the predicting rules and adds batches beside them. It is an experiment, with its switches in the environment, and is not adopted either.

**The uneven leg's loss above may not have been the patch's.** Its side also had [halos that were sent twice](needless-copies.md), and the release's did not.

Emulated on 32 quiet cores with that mended, three runs in turn. Legs in ms, and the median of the steps beside them in us. The numbers of slabs were set by hand.

| | 6x4 with priorities | Without | 7,1,5,3,2,6, cyclic |
|---|---|---|---|
| Intel MPI | 683, 702, 659 | 693, 666, 641 | 653, 630, 632 |
| The rules | 438, 473, 466; 842 | 523, 553, 520; 1,105 | 475, 464, 460; 928 |
| `lockstep` | 460, 437, 445; 748 | 524, 511, 504; 880 | |
| The stream, with whole rounds of slabs in each step | 443, 445, 461; 740 | 530, 508, 493; 846 | 464, 463, 460; 925 |
| The same, late | | 559, 521, 507; 868 | 528, 528, 529; 1,056 |
| With four fifths of a round; with seven tenths of two | | 538, 530, 513; 882 | 524, 503, 500; 1,006 |

So batches shorten a step by up to a quarter, and a leg by 3 to 5%, which the runs do not resolve. That does not repay a second set of rules.

Simulated on 64x64, `shifted` gave 1,634 steps a second at 78% of the link with priorities, and 1,602 at 76% without. But beside bare steps without priorities it gave 2,021 at 78%, where the packed stream gave 3,883 at 93%.
A plan is chosen before anybody knows whether the program will compute. So the library got [bands](bands.md), which need no batches and few connections.

## What failed

- **Long flows in a fixed order.** Ranks measure slightly different steps, so they drift, and two then send to one port for dozens of steps. Hence the step's number picks the receiver, and not the position in the data.
- **Trickling once a wait is overdue.** The trickle keeps the queue that made the wait overdue. With a window of 6 ms, bare steps took 5 ms each, and irregular ones 2 to 3. A rota now trickles only after 2 ms, within one window.
- **Sizing the batch from the step beside it.** Without priorities the batch lengthens the step, and so the next batch. Only steps with no batch are a safe measure.
- **Judging a trial by a rank's own waiting.** That has the rank's own noise in it. One rank of 4,096 that chose half a batch, or a late one, held all back: simulated, 50% of the link for 72%. Whole steps are the same for all, and late batches must win by a fifth.
- **Catching up at the start.** With pieces tied to the step's absolute number, ranks began up to four batches behind, and 25 steps took 300 us longer. They now count from the call's start.
- **Remembering the computing of the last four kinds of wait.** Bare steps have one kind, so an old entry stayed for good. The transpose waited for batches that never came, and took 6 to 9 s for 0.3.
- **Trials for streams.** They trickle in the steps that should be at rest, so the batch probably fed on itself. The uneven step took 2,500 to 3,400 us, against about 1,900 with no trial.
- **Slowing small nodes to the largest one's pace** by booking more for them. The uneven leg took 540 ms either way.
- **Booking the coming computing anew throughout a stream's wait.** The uneven step took 1,674 us for 1,031.

## Not built

- **Fewer connections for `shifted`.** One peer a step needs one from each rank to each node: 32,704 a node at 512x64. Larger jobs, such as 1,024x192, stay with the stream. UDP with segmentation offload would lift that, and was not tried.
- **A rate that is read too high** is not corrected. Batches are then too long, which costs steps without priorities.
- `shifted` has not run on real processes.
