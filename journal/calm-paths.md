# A stall counts only while its path is calm, and repairs have a budget

**Problem.** [The last entry](stalled-machines.md) built half of one rule: *only silence condemns a node, and a stall counts against a link, and permits repairs, only while nothing else explains it.*
Full links and crowded cores still had four excuses with two bounds, a score for queues, and a protocol by which flows made way for each other. Standbys and searches were limited for each process or not at all, so a node of 64 could make hundreds a second.
All figures here are simulated, unless they say otherwise.

## What was built

| Where | What | In place of |
|---|---|---|
| [port.rs](../crates/transport/src/channel/port.rs) | One time for each port: when any process of this node last saw it busy. No stall towards that port is older than that | traffic.rs, its scores, `excuse`, `excuse_by_depth`, and the memory of a deep queue |
| `Watchdog::note_answer` | A handshake that took over 625 ms is owed twelve round trips. One that follows waits of a second for a core is owed those waits | `excuse_absence` with its three thresholds, and `is_last_chance` |
| [budget.rs](../crates/transport/src/channel/budget.rs) | Each standby, and each trial that a channel asks for, is paid by its node and by its pair of nodes. One that works is paid back | `EARLY_STANDBYS`, and no limit at all for overdue standbys |
| `Watchdog::is_old_news` | An acknowledgement of frames that the peer's host had taken before the stall is no progress | Two more stalls that were kept beside the first, for a while |
| Nothing | | `YIELD`, `wants_room` and `limit_rate` |
| [timers.rs](../crates/transport/src/channel/timers.rs) | A channel with nothing unacknowledged is dormant. No alarm is set while all are, and somebody watches for frames | A visit to every channel, every 200 or 600 ms |

A port is seen to be busy when a stalled flow delivers, with two of three signs: a queue, large packets, and a long wait. It is too when a connect opens, with two of these: a queue, a slow answer, and load or a lost connect.

**No probe was built.** The plan was a small probe in the data's class. A standby already is one, and so is each neighbour's flow. A probe that is answered promptly would also not have shown calm: a queue that counts bytes passes small packets at once, and drops large ones.

**The budget is not `ConnectLimit`.** That admits two connects a pair among 512 nodes, and frees a lost one's place after 2 s. A link that loses a tenth of its packets needs a dozen tries in 5 s.

**Tests of links, checks and sweeps keep their own pace,** which a node's processes already share. Their verdicts count trials, so a smaller budget would make them late. A sweep is the largest of them: in the incast below, one sender had 77 trials open.

## What each part gains

Each of these tests was expected to fail. They began to pass in this order.

| Part | Tests |
|---|---|
| Twelve round trips | Round trips of 1.2 s with a tenth lost; of 3 s in a crowd; of 4 s alone; a lone flow that is lost behind a queue of 3 s |
| One time for each port, and no scores | Thirty flows at 170 kbit/s; blocked ports on a route that has become longer; a size limit beside neighbours that lose 2% |
| Those two, not told apart | A port whose queue of 4 s overflows |
| No excuse for waits under a second | A slow link that passes only handshakes |
| A search on a detour waits only for a port that is busy now | Two relays that stop in turn, with round trips of 0.4 s |
| A tick reads its connection before it takes the peer for paused, and counts no time from before the bytes arrived | Damage between waits for a core, on an old channel and on a new one |
| Old news | A flow that dies behind a queue, or on a long link; a cut that goes one way amid a slow handshake |

`data_takes_a_detour_in_time_though_its_sender_pauses` passes too. It was first run after other changes had been merged, so its cause is not known.

## Wrong guesses

- **"A repair that waits for the budget must not count its wait."** It was built so, for as long as other repairs worked. On a lossy link some always do, and a blocked port was no longer reported in time. Now the wait counts, and a channel's last 1.4 s are free, so no link is reported untried.
- **"A standby that opens first has worked."** On a link that drops large packets every one does. Only an acknowledgement pays back, and a repaired connection asks for one at once.
- **"Standbys first."** Fifty stalled channels of one process then spent the whole budget, and the search that would have served them all never began.
- **"Only large packets show a busy port."** Behind a queue of 20 s, the ends of frames were all that arrived for over 7.5 s.
- **"A port that was busy is the last place for a detour."** A size limit in the middle of a transpose then waited 5 s more after the others had done, and cost 8.3 s where 5 are allowed. Now one connect that meets no queue lets the search begin.
- **"Twelve round trips are enough for any slow answer."** Beside a node whose queue of 670 ms overflows they were in one run, and not in the next. A slow answer through a queue now shows a busy port, but that did not mend it: see below.
- **"A kilobyte in a tick is load."** A tester showed that 8-byte steps come to that. Beside them, a route that became longer and dropped large packets took its detour after 78 s (real TCP). Now one read must bring that much.
- **"A starved flow needs more tries."** After 20 s of excuses a channel hurries and searches, within the budget. That was meant for the first item of [what is left](#what-is-left), and did not help it.
- **"Sixty senders into a port with no queue need no excuse."** That test had passed by chance: its twelve seeds differ only in phase. With six rates of the port in their place, these runs had a false alarm:

| Rule | Runs of 6 |
|---|--:|
| A port that was busy when the stall began stays so while frames stream into it | 2 |
| A connection that is replaced meanwhile does not lengthen the next one's probation | 1 |
| Both | 0 |

A later change to the search brought an alarm back, so "when the stall began" became "up to 7.5 s before". Of twelve rates, two still have one: a flow that is starved from its first packet has seen nothing. `nor_are_they_at_any_rate` is expected to fail. The old rules were not run at those rates.

## What it costs

- **A fault that stops only some packets is reported only once the port is calm,** or after 87.5 s. Flows used to make way, which had two such cases reported in time. [The changed tests](changed-tests-channels.md) show the runs that look alike.
- A size limit on a link whose round trips take over 625 ms is reported twelve round trips later, or 80 s later if the link was once quicker or is in use. It was in time, and a healthy link of that kind was often reported too.
- A dead flow on a busy port is replaced after 4 s, and nothing goes round a bad link until its port has room, or for 20 s.
- Each repair of a channel takes two more short packets.
- With one process a node, the budget is looser than the old limit for each process. It binds where nodes have many.

## What is left

- **A false alarm that this change made likelier.** 32 hosts transpose 128 KiB a pair, and one port falls to 2 Mbit/s, as in `tests/known/transpose_on_a_slowed_link` (real TCP, draft builds). Over half of the jobs end in a second, for a reason that was not found. Of the others, 8 of 8 failed after 129 to 147 s, with about 145 detours each. Of three runs of the last release, two ended at once, and one had not ended after 240 s, with no error.
  The repairs are the cause. A frame needs half a minute there, and begins again on a new connection or a detour every few seconds, until the 80 s are over.
  [A patch](trickling-flows.patch) leaves a flow alone while its large packets trickle through a busy port. With it 4 of 4 such jobs ended after 107 to 135 s, with under 10 detours, where the link needs 64 s. But `a_bad_link_on_a_few_dozen_nodes` then stalls for 7.5 s, where 5 are allowed: the packets that pass a size limit of 1,400 bytes probably count as large.
  Asking for fresh signs of a busy port brought that to 4.9 s, and failed `starved_flows_take_no_detour`. Counting only packets of the full size is untried.
- `transposes_finish_beside_a_slow_node` passed with one early version, and fails with the last, after 8.9 s. It was not traced. By its time, some link had no answer at all. So does the seed in which many ranks call on such a node. The swamped node would have to say so in its heartbeats.
- Among 40 nodes with queues of 3 to 5 s, damage is reported before its detour has passed the trial. With short queues that run has no false alarm now, but is too slow for its test.
- Waits of over a second for a core still put off the report of a size limit. Three tries cannot tell that from a few losses.
- Only the sender judges a port. The receiver knows better, and says only that frames stream in.
