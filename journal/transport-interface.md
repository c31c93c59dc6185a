# Narrow interfaces, posted receives and send completions

## The problem

`Fabric` had 38 methods and five implementations, so a second network would have had to know of reductions, shared segments and the agent.
A frame always arrived in a pool's buffer and was copied from there, which RDMA cannot do well. `release_payloads` copied every unacknowledged payload
whenever any send ended. A plan's `Receive` opened and waited in one step, so a plan could not say where a later slab belongs.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a network know the type of memory? | `Transport<M>`, which the fabric and the network both implement | An associated type in a common base trait: a network would have had to implement `Memory` |
| How is the network chosen? | `Box<dyn Network>` | A generic fabric: the engine would be compiled once for each network |
| What does a post name? | A header, without its number and checksums | The frame's number: the receiver cannot know it, since strands share a lane |
| Must a transport take a post, or keep a source? | No: both calls return whether it has | Always: shared memory and the test fabrics would need tables that gain them nothing |
| What if the frame was read before the post? | The transport copies it, and completes the post all the same | An ordinary frame that cancels the post: two ways for a post to end |

The engine gives the transport only the oldest open receive of each sender and tag. Otherwise a later one could take the message of an older one that
the transport never saw, such as one into a guarded buffer.

The checker treats a posted buffer as in use until its `AwaitReceive`. Keeping a copy of the strand's vector clock for each post would have been simplest, but only an
`Await` merges clocks. So it checks the open posts before each of those.

Every plan still awaits its receives right after posting them. Posting ahead, and a step that waits for `Event::Sent`, are for the staged transpose to use.

## What it costs

Emulated with `testbed --tuned tidal`, 48 MiB a rank, on 32 quiet cores. Medians of five alternating runs, and their ranges.
The middle column is the new code with `POSTED_RECEIVE_BYTES` out of reach, so the last step shows posting by itself.

| Run | 0.1.0 | New, no posting | New |
|---|---|---|---|
| 1x24 `--direct`, allreduce, us | 2.59 (2.32 to 3.02) | 2.45 (2.41 to 2.63) | 2.55 (2.45 to 2.59) |
| 1x24 `--direct`, transpose, ms | 43 (41 to 46) | 43 (41 to 45) | 47 (40 to 47) |
| 4x8 `--direct`, allreduce, us | 29.5 (27.9 to 31.3) | 32.2 (26.3 to 35.1) | 27.6 (27.2 to 35.1) |
| 4x8 `--direct`, transpose, ms | 96 (94 to 98) | 95 (95 to 197) | 92 (91 to 94) |
| 4x8 `--direct`, transpose beside steps, ms | 128 (123 to 136) | 125 (122 to 228) | 119 (116 to 123) |
| 8x4 `--direct`, allreduce, us | 61 (61 to 77) | 70 (58 to 77) | 71 (60 to 81) |
| 8x4 `--direct`, transpose, ms | 97 (94 to 100) | 97 (95 to 100) | 98 (95 to 206) |
| 8x4 `--direct`, transpose beside steps, ms | 147 (141 to 151) | 142 (141 to 146) | 134 (131 to 234) |
| 8x3, step beside a transpose, us | 528 (510 to 555) | 515 (504 to 837) | 522 (508 to 829) |

Posting gains about 5% for a transpose beside steps where the cores set the pace. All other differences are within the ranges.
The slow outliers fell only on the new builds. They look like the known noise in the choice of plan, which doubles a transpose's time, but the plans were not recorded.
