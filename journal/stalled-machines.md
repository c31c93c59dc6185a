# A stall counts against a link only while its node is heard

**Problem.** Healthy transposes among 32,768 processes ended with errors. A machine that has no core for a few seconds is paused *and* cut off, and that had three routes to an error:

- **A.** Every channel to it counted the stall, and repaired. The machine woke into those connects, and they kept its port full until the 7.5 s were over.
- **B.** Its own checks were slow after it woke, so it took itself for cut off, and withdrew the heartbeats that it had already sent.
- **C.** A link's stall was added to a later pause, though the link had healed.

The aim was one rule: *only silence condemns a node, and a stall counts against a link, and permits repairs, only while nothing else explains it.* This entry has the first half. [What is left](#what-is-left) has the rest.

## What was built

| Where | What |
|---|---|
| [The simulator](../crates/sim/tests/sim/links/stalled_machines.rs) | `set_stalled` pauses a node and cuts it off at once. Ports take 2,500 packets a second |
| [calm.rs](../crates/transport/src/channel/calm.rs) | The agent publishes which nodes have been silent for longer than gossip takes: 1.2 s among 8 nodes, 3 s among 512. That time comes off the stall of each channel and each link's test, back to when the silence began. Meanwhile there is no standby, search, sweep or test |
| [isolation.rs](../crates/agent/src/isolation.rs) | Checks that failed while the node was paused or deaf do not cut it off, and slow ones get four round trips, up to 1.6 s. `is_void`, `RETRACTION` and the gaps between heartbeats are gone |
| `Agent::note_passes` | A stopped rank is no longer listed as stuck once its node has seen that link work. Damage still counts, since it may be that rank's alone |

**A fresh 7.5 s after each silence would be simpler, and was not built.** A link that is broken for good, with one end away for 6 s, would then be reported after 13.5 s. So a link is reported when its stall has been calm for 7.5 s, *or* has lasted 9.4 s with 2.4 s of calm. A node that is lost before those 2.4 s gives the error by its silence, at 9.8 s. A machine that stalls for 6 s so has 3.4 s to recover, and longer if a connect meets a queue.

## Numbers

Simulated. Three all-to-alls of 8,000 bytes between all pairs, one rank a node, queues of 400 ms. A rack is an eighth of the job. Each cell is one run: the time and the connects that the stall adds.

| Nodes | What stalls | Before | Now |
|--:|---|---|---|
| 64 | A node, 3 s | 3.9 s, 1,479 | 3.8 s, 710 |
| 64 | A node, 5 s | 7.1 s, 5,472 | 7.2 s, 1,018 |
| 64 | A node, 6 s | **Error** | 8.1 s, 1,189 |
| 64 | A rack, 6 s | 7.9 s, 9,912 | 9.6 s, 2,359 |
| 64 | All, 6 s | 8.5 s, 2,170 | 8.4 s, 2,191 |
| 128 | A node, 5 s | **Error** | 6.9 s, 2,204 |
| 128 | A node, 6 s | **Error** | 9.5 s, 2,745 |
| 128 | A rack, 5 s | **Error** | 8.6 s, 6,162 |
| 128 | A rack, 6 s | **Error** | 9.8 s, 7,436 |
| 128 | All, 6 s | 10.8 s, 12,579 | 11.0 s, 9,952 |

The first two rows of "Now" are from before the wait in the next paragraph. On 512 nodes with blocks of 1,000 bytes, stalls of 6 s of a node, a rack and all cost 7.3, 9.0 and 7.3 s, with no error. That plan connects a node to about 43 others, so it is no full load. All pairs of 512 nodes have not been run. The rows for 128 and 512 nodes are from before the four round trips and the earlier search of "Wrong guesses".

Emulated, on real processes: one of 16 hosts of 4 nodes is cut off for 5 s. That drew over 15,000 connects and ended the job. With the gate alone it drew 2,466. It drew 1,701 once checks no longer swept silent nodes, and the channels to a woken node kept to the budget of early standbys for a second. Those two were not measured apart. In the simulator they save up to a quarter of the connects, and can cost 0.7 s. Two runs of the final code drew 1,296 and 1,242, with 3 detours and 1.

## Wrong guesses

- **"A silence explains a stall for as long as it lasts."** A process that ends waits until each link is broken or served, so it then waited for a lost node for ever, and the soak failed. After 7.5 s the node is condemned, and the whole stall counts.
- **"It is enough not to withdraw heartbeats."** When all round trips jump to 1.2 s, *every* node's checks are slow. The others then took themselves for cut off, stopped listening, and missed the woken node's first heartbeats. Hence the four round trips.
- **"After a silence, a search can wait its usual 2.4 s."** In seed 4294968170 a link is broken from the start, and its node is cut off for 3.6 s. The detour then came so late that its relay was lost in the middle of the call, and the oracle counts such an error from the first fault. A search now begins after 1.6 s of calm.
- **"The error for a cut rack comes of failing checks."** A trace showed none. See the first item below.

## Why two clocks are still added

The plan was to delete `silent_since_stuck`. These two runs look alike to the rest of the job until after the first needs its error:

1. A link with no way round breaks. After 6 s both its ends lose power. The error is due at 10 s.
2. The same link heals after 6 s, and both ends stall for 5 s.

So a stall that nobody has seen end still counts, and the second run fails: its data has indeed not moved for 11 s. The same listing now serves for a node that wakes behind a bad port, in place of the withdrawn heartbeats. It says that it has been stuck since it went away, but only while its checks fail *and* its pings are answered within 0.4 s. One check that passes ends that.

## What it costs

These follow from the rules, and have not all been run.

- A broken link is reported up to 1.9 s later if one of its ends is silent meanwhile. That is within 10 s unless the fault was itself noticed late, as when the last frame had already reached the peer's kernel.
- A link that carries no data yet gets no trial while its far end is silent. So after a long silence it is judged by 10 trials, even on a lossy network, where it would otherwise get 36.
- A node that wakes behind a bad port, with round trips of over 0.4 s, is found cut off 7.2 s after its checks fail, and not counted from its pause. It looks like one that wakes behind a queue. `also_if_it_wakes_to_slow_round_trips` is expected to fail.
- If one rank's port is blocked, the rank that sends to it stops, and other ranks cross that link, the error comes 7.2 s after the stop.
- The directory has 8 more bytes for each process.

## What is left

Items 3 and 4 have [since been built](calm-paths.md).

Items 1, 2 and 5 have since [been done](six-seconds.md).

1. **A heartbeat's age includes its way across the job.** A node that runs on through a cut of 6 s, among 128 busy nodes, held a heartbeat that was 1.1 s old when the cut began. It blames that node 0.1 s after the heal. A paused node has a grace, and a deaf one has none. `a_rack_of_a_busy_job_outlives_a_cut_of_six_seconds` is expected to fail. A returning heartbeat could also be pushed as news is.
2. **A whole node that pauses as a link heals** has nobody to take its listing back (`nor_to_one_of_its_whole_node`, expected to fail). The far end sees the link work, and could say so.
3. **One budget for repairs.** Standbys and trials still bypass `ConnectLimit`. It matters where nobody is silent: when all 128 nodes stall, 10,000 connects follow, and that job makes 25,000 with no stall at all, for 8,128 pairs. A repair that waits for the budget must not count its wait, as `wait_at_node` does for first connects.
4. **The other half of calm,** that neither port is busy. It needs a small probe in the data's class. Only then can the excuses, the scores in traffic.rs and the yielding go. None has, so the channels have more lines and constants than before. `Explained` is where that time belongs: `take_from` would get a second cause.
5. **Seeded stalls.** The soak's schedules draw no stalled machine yet. The two large tests in stalled_machines.rs were written from single runs, and have not been run as they stand. Their bound on connects may be too tight.
