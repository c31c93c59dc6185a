# A transpose in step with the model

**Problem.** [Pacing](pacing.md) predicted the length of every stage of every wait, and [a search over its rules](even-pace.md) had got as far as it could. On a switch without priorities a step took
twice as long beside a transpose on the testbed, and the forecast at 512x64 gave 845 steps a second, where 1,500 are wanted.

**Result: built, and not adopted.** It mends the step on even layouts, but their legs are no shorter, and uneven layouts lose. The code is [lockstep.patch](lockstep.patch), and the library paces as before.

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
so a step hides only its slowest computing and one hop: about 310 us, or 186 ms in 600 steps. That makes about 400 ms. At 512x64 a batch of 96 KiB a rank takes 503 us of a step that takes 568 alone.

## What the patch has

| Part | Does |
|---|---|
| The clock | Knows which wait the computing follows, and numbers the steps by the program's collective, so all ranks count alike |
| The trial | In 12 steps of 256, times steps with no batch, an early one and a late one. That sizes the batch, and finds a card with one queue |
| The book | Counts bytes on the wire, after compression. It raises the link's rate if a transpose that ran freely for 20 ms has outrun it |
| Windows | A rank works for one hop after it has sent, or for all the plan's hops if it does not lead. No wait's length is predicted any more |
| `lockstep` | Up to 256 ranks on slow links. The step's number picks the receiver, and the part is cut to suit the step |
| `shifted` | Full nodes on fast links. A node sends one whole batch to one other node in each step |

Uneven nodes, cyclic placement of large jobs, alltoallv and the other collectives keep their streams. Those get batches too, but their order does not follow the step.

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

Three alternating runs of the testbed's `forecast` and `tidal` on 32 quiet cores, with every result checked. The peers were not run. The patched side also has the other changes that followed 8c0cde75.

| | Before | With the patch |
|---|---|---|
| 6x4 with priorities: a leg, ms | 493, 474, 474 | 480, 456, 486 |
| Its step beside, us; alone about 600 | 893, 859, 844 | 812, 773, 870 |
| Without priorities: a leg, ms | 566, 528, 525 | 538, 544, 511 |
| Its step beside, us | 1,280, 1,089, 1,138 | 896, 905, 850 |
| That step's p99 | 3,097, 1,828, 1,809 | 2,556, 2,260, 1,935 |
| 7,1,5,3,2,6, cyclic: a leg, ms | 610, 508, 499 | **606, 580, 588** |
| Its step beside, us | 1,769, 1,041, 1,060 | **3,443, 2,459, 2,705** |
| 4x8 direct: a leg, ms | 269, 262, 256 | 270, 257, 257 |
| Its step beside, us | 671, 696, 639 | **1,608, 1,012, 1,068** |
| 8x3: a bare step beside, us | 411, 387, 403 | **525, 431, 517** |
| That transpose, ms | 316, 322, 310 | 303, 303, 314 |

With the draft before the last, in single runs on 6x4, legs with irregular steps, uneven load or no allreduce took 0.92 to 1.12 times as long as before. A blocking transpose took the same.

**Why the even legs do not gain.** In that draft, without priorities, a step took 739 us for 563 alone, and the transpose still needed 89 ms after the last step. So the link idled for about 300 us of each step, where the roofline has 190.
A batch a tenth shorter changed nothing. The cause was not traced further, and the prototype was not run on 6x4. On 4x3 its own step also took 130 to 190 us longer than alone.

**Why streams lose** is a guess. Here they trickle once a wait is 100 us overdue, and their credit covers two batches, so a queue at the largest node can feed itself. A draft with nearly these rules had a leg of 494 ms and steps of 1,018 us, once.
Since then it lost the slowing of small nodes, and batches became longer where a trial finds them harmless.

## At full size (simulated)

On 64x64 with 6 MiB a rank and no priorities, `shifted` gave 1,620 steps a second, and sent a whole batch in each step after the seventh. That is 82% of the link then, and 72% over so short a transpose. In its first 30 ms the release's stream gave 898 at 61%, and 1,469 at 86% with priorities.
Forced to stream, the patch gave 910 at 64%, and 1,401 at 73%. Alone, `shifted` fills 98.7% of the link.
With one queue in the card, a draft gave 1,133 at 47%.

## The next step

Keep the present rules for streams, and give batches only to `shifted`, where they gain most. That first needs its trickle mended: beside bare steps on 64x64 it fills 41% of the link, where the stream fills 95%.


## What failed

- **Long flows in a fixed order.** Ranks measure slightly different steps, so they drift, and two then send to one port for dozens of steps. Hence the step's number picks the receiver, and not the position in the data.
- **Trickling once a wait is overdue.** The trickle keeps the queue that made the wait overdue. With a window of 6 ms, bare steps took 5 ms each, and irregular ones 2 to 3. A rota now trickles only after 2 ms, within one window.
- **Sizing the batch from the step beside it.** Without priorities the batch lengthens the step, and so the next batch. Only steps with no batch are a safe measure.
- **Judging a trial by a rank's own waiting.** That has the rank's own noise in it. One rank of 4,096 that chose half a batch, or a late one, held all back: simulated, 50% of the link for 72%. Whole steps are the same for all, and late batches must win by a fifth.
- **Catching up at the start.** With pieces tied to the step's absolute number, ranks began up to four batches behind, and 25 steps took 300 us longer. They now count from the call's start.
- **Remembering the computing of the last four kinds of wait.** Bare steps have one kind, so an old entry stayed for good. The transpose waited for batches that never came, and took 6 to 9 s for 0.3.
- **Slowing small nodes to the largest one's pace** by booking more for them. The uneven leg took 540 ms either way.
- **Booking the coming computing anew throughout a stream's wait.** The uneven step took 1,674 us for 1,031.

## Not built

- **Fewer connections for `shifted`.** One peer a step needs one from each rank to each node: 32,704 a node at 512x64. Larger jobs, such as 1,024x192, stay with the stream. UDP with segmentation offload would lift that, and was not tried.
- **A rate that is read too high** is not corrected. Batches are then too long, which costs steps without priorities.
- `shifted` has not run on real processes.
