# What commits and faults cost

The aim is a forecast that loses under 2% of its time to one fault an hour, and whose commit of 100 MB a rank costs at most 0.1 s.

## A commit of 100 MB a rank

Four hosts of one rank, with the kernel's TCP at 2.5 Gbit/s and no priorities. The data does not compress, and the model sleeps where it would compute.
Measured at 63481701 on cores of their own, beside a busy machine. Each row is four commits of one run. *Slower steps* is what the first two thirds of an interval take beyond the pace of the last.

| A step computes for | And | Stall, ms | Slower steps, ms |
|---|---|--:|--:|
| 2 ms | | 39 to 55 | 76 to 180 |
| 2 ms | The link has no limit | 43 to 50 | 27 to 140 |
| 1.5 ms | | 28 to 36 | 148 to 249 |
| 1.5 ms | The pacer is told of a link of 1 Gbit/s | 42 to 45, and once 391 | 288 to 350 |
| 10 ms | | 42 to 62 | Up to 68 |

So the aim is **missed**, at 0.13 to 0.23 s. An earlier build lost 0.48 s. Nothing was changed for it, since neither idea gained:

- **Stores that go round the cache.** With three or four processes at once, copying 100 MB with its checksum took 21 to 25 ms, and 23 to 27 ms with such stores. Checking the ward's copy takes 7 to 10 ms more. That is the whole stall on quiet cores, and it is bound by memory.
- **A thinner copy,** to keep the link's queue short. Pacing it at 40% of the link made it worse, and taking the link's limit away helped little. So the cost is mostly the processor's time for 100 MB out and 100 MB in, and not the queue.

With steps of 10 ms the service thread does that work while the model sleeps, which a model that really computes would pay for. Only fewer bytes, or RDMA, would remove it.

## Another fault each minute

[bench/faults.py](../bench/faults.py), with the release build of 71ee9c5e, on eight emulated nodes at 1 Gbit/s. Steps take 23.4 ms, and 16 MB a rank is committed every 6 s. The job ended right.
It is one run, at loads of 20 to 140 on 32 cores. The drain's figure is mostly that noise, so any figure may be some 6 s off.

| Fault | Time lost, s | Steps repeated | Of that time, not for those, s |
|---|--:|--:|--:|
| A model crashes | 7.7 | 225 | 2.2 |
| A node's processes are killed | 2.4 | 105 | 0 |
| A node freezes | 14.6 | 203 | 9.6 |
| A node pauses for 5 s | 4.5 | 0 | 4.5 |
| A link is cut | 4.9 | 0 | 4.9 |
| A node is cut off | 11.7 | 56 | 10.3 |
| A link has a tenth of its rate | 17.2 | 1 | 17.2 |
| A node is drained | 6.6 | 1 | 6.6 |
| A node pauses for 5 s of every 6 | 41.3 | 1 | 41.3 |
| A node computes three times as long | 21.9 | 1 | 21.9 |

The mean step exceeded the median by 1.15 ms, so a commit cost at most 0.3 s. A silent node costs 10 s and half an interval. From that, for one an hour and without the model's own set-up:

| Model | Saves every | Share, derived |
|---|---|---|
| In the loop | Minute | (10 + 30) / 3600 + 0.3 / 60 = 1.6% |
| Unchanged, under `--restarts` | Ten minutes | (10 + 300) / 3600 = 8.6%, and the time to write its files |

A node that limps is judged over two commits, so it costs far more than here if those are a minute apart, and a model that is unchanged never leaves it. The aim of 2% is not met for those.
Three earlier runs on a crowded machine gave no usable times. In one, a move for computing came first, and the rule of ten minutes' peace then left a slow link and a pausing node in place. In another, with steps of 45 ms, the slow link and the slow node were not blamed within their minutes.

## Faults at random

Measured with the release build of 71ee9c5e, at loads of 110 to 560 on 32 cores. The seventeen recorded cases of lost or stored data held three times in a row.
Of five cases of silence, four held. In the fifth, a job with two crashes and a joining node did not finish, and its output was not kept. It finished in all of 191 further runs, so that is not explained.

A forecast on hosts with the kernel's network then met faults drawn from seeds, and every step was computed again without MPI. Of 100 seeds, 75 ran before the machine was needed. None gave a wrong value or lost a checkpoint, and 70 held in full:

| Seeds | What happened |
|---|---|
| 11, 40 | Ten models were killed before any new checkpoint was confirmed, so the job gave up, as the manual says |
| 68, 73 | In an outage of the whole network, ranks that had asked for error codes got theirs after 12 s, within 0.2 s of its end. A rank that is out of touch [is held](gate.md), so it cannot get one sooner. That is [a known issue](../tests/known/held_model_gets_its_error_late) |
| 45 | The script failed, since it found fewer than three living ranks, perhaps between two passes. It was not judged |
