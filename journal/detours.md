# Detours

**Problem.** One bad link ended a job whose nodes could all reach each other some other way. Finding that link within 10 s, before any data needed it, took probes,
soundings, a measure of load and lists of failing links. They cost up to 3,700 packets a second, and still missed cases. [The design](../docs/design/detours.md) replaces them.

## Options

| | Outcome |
|---|---|
| Relay the bytes of a connection | Kept. The channel's numbers and checksums already make any connection disposable |
| Pad the agents' pings to the MTU, to find a node that passes no data | They are datagrams, so they miss blocked TCP |
| Check a node's reach all the time | A stepping job would pay for it. Checks run only while a wait is stalled |
| Date a pause back by the time for which the rank's data was stuck | A short spell of damage and a short pause would add up to an error |

## What went wrong on the way

- A relay's kernel takes bytes that never reach the peer, and the peer's short frames arrive while the first leg is cut. So progress needs a sign from both, and the older counts.
- A link that drops large packets opens direct standbys, which kept ending the detour. They now wait longer.
- The first acknowledgement on each new connection restarted the wait for a search.
- All stuck channels tried the same first path. Searches now skip at random.
- On a full link, searches filled it further, and relayed flows made no way for others.
- Trials took the places of standbys in a small table.
- A cut-off node that was wholly deaf missed revocations.
- With no descriptor left, one check towards a cut link held the only socket for 5 s, and the node took itself for cut off.
- `so_they_are_if_they_are_half_of_that_table` failed when searches merely drew from the dice of the standbys. They have their own now, but that test's margin is 0.4 s.

## Numbers

| | Before | After |
|---|--:|--:|
| Lines in `agent`, `fault`, `channel` and `control`, without tests | 15,888 | 16,072 |
| Durations in their `limits.rs` files | 143 | 123 |
| Packets a second to a node that 1,000 wait for (agents only, virtual time) | 840 | 440 |
| The same for any node of a stalled collective | 770 | under 200 |

The aim of fewer lines is missed. The excuses for full links stay, since no detour cures a full port. So does the refusal of a fifth shrink, for a job that is parted by TCP alone.

1,200 seeds passed, 400 of them of the new range from 5,500,000,000,000, before the last changes. On real TCP, the largest job with a detour had 6 hosts. The trial of 128 emulated nodes
finished no transpose before its fault, at a load of 300 to 500 on 32 cores. [512 nodes](#on-512-emulated-nodes) were run later.

The loss of a whole interface held a transpose among 3 hosts for up to 5.1 s at a load of about 150, and 5.8 to 11.3 s at 500 to 850, where one with no fault took 3 s.
Those tests first allowed 5 s, and now allow the promised 10.

## What got worse

- `in_a_row::when_the_only_rank_whose_data_is_damaged_stops_before_it_says_so` passed, and is now a known issue. It needed the lists of failing links.
- Damage to one of a node's several processes is found only once data waits.
- A node whose data is all damaged, and the only link of a job of two nodes, may be reported as "cut off". The text used to say "damaged" or "broken".

## Detours from a link that is only full

A transpose among 32 hosts, with one port slowed to 2 Mbit/s, took a link for broken in 7 jobs of 12, where 0.1.0 did in none of 9.
Each job took 23 to 57 detours into that same port. A relay's flows do not yield, its tunnel closes after 1.6 s of silence, and a channel that has lost its connection has no excuse.

A channel whose standbys open behind a long queue now searches only after 5.1 s of unexcused stall. Excused time used to count towards a search, and no longer does.
Trying the direct path beside each relay, as a control, was not built, since this was enough.

Of 12 jobs on real TCP, 10 finished, with 0 to 2 detours each. The other two failed in the first transpose, before the port was slowed, with 256 ranks on four cores of a machine at a load of 550.
Their processes lacked a core for 2 s at a time, and took 12 and over 100 detours. A relay is worse than the direct path there too, since its progress needs three processes to run, and not just two kernels. That is not mended.
A later check saw one more false alarm in three jobs, at a load of 140, and did not trace it.

In simulation, a bad link into a full port now has its way round. Before, it was reported as broken.

### Traced

A build that printed each stalled channel at every tick ran the same job on two cores of a loaded machine. In each of three jobs that failed, a channel was reported
within about 2 s of taking a relay whose trial had just passed. The stall before it still counted, and a relayed connection shows no progress until the peer's process answers.
The first detours came at 2.4 s, before any standby had opened to show the queue. Relayed flows then filled the port further, and up to 191 moves followed.

| Option | Outcome |
|---|---|
| A detour on a link that is known to be full sets the stall back to 2.4 s | Kept, but not enough: 2 jobs of 6 still failed, on channels that had not timed the queue |
| So does any trial of over a tick | Kept. A quick trial earns nothing, so a fault that passes only the start of each connection is reported as before on a quick network |
| Ignore the node's advice on a full link | 91, 12 and 2 moves in three jobs, against 0 to 191 without. No clear gain, so not kept |
| A direct trial as a control | Not built. Relays pass the full port by luck among many tries, and one control would mostly be lost too |

With both, on four cores at loads of 120 to 350, none of 15 jobs had a false alarm. Twelve finished. The three that ran together at the highest load had not ended at their limit of 240 s, which was not traced.
Before the change, jobs had also missed limits of 150 and 200 s at such loads. One channel in the traces was reported with no relay involved, after 3.4 s without a core, and that is not mended.

## On 512 emulated nodes

`tests/scale/ten_seconds.py --nodes 512 --fault-after 25`, alone on 32 cores, before the change above. One run each.
At first nothing was staged: no detour was ever taken, as Bruck's algorithm uses few links. The trial now forces the streamed one.

| Fault in mid-transpose | Result |
|---|---|
| A link is cut | No error, and a stall of 3.6 s |
| A link drops large packets | **Missed.** All ranks got an error for that link |
| A link is cut, and the first relay to be named is killed | All 511 survivors got an error that names it, and none saw a wrong word |

The job alone makes a load of 275, and healthy links took detours before the fault. The trial declares links of 6,600 Mbit/s and gives them 2, so by calculation each node queues 4 s of data.
That is the known issue of deep queues, and the likely cause. It was not traced, and a run with the true rate declared was not made.
After the change, both trials were run on 128 nodes at a load of 373, and both failed: a healthy node was taken for paused, and the other job did not go on in time.

## The tests that were replaced

"Exact" means that the same fault must now give the exact result, with no stall of over 10 s. `refuse_relays` takes the way round away in the simulator.

| Where | It demanded an error for | Now | With no way round |
|---|---|---|---|
| sim `links`, `ten_seconds`, `swaps`, `detours` | A link that a call needs | Exact | The same with `refuse_relays`, counted from when data waits |
| sim `crowds` | A link among 200 waiting nodes; that and then one end cut off | Exact | A node with no TCP; the two faults are in `damage`, counted from the second |
| sim `soundings`, now `damage` | A damaging link that is idle | Exact | Damage to a whole node, as before. Damage to one process, once data waits |
| sim `in_a_row` | A bad link and then a second fault, counted from the first | No error before the second | Damage to a whole node, counted from the first |
| sim `futility`, `finalizing`, `miscarriages`, `reminders` | A link | Unchanged, with `refuse_relays` | `miscarriages` accepts "cut off" for a rank that is alone on its node |
| The simulator's oracles | Any link that a call needs, from its entry | A link with a way round excuses no error | Due from the entry only if it parts the job, else from when data waits. A node with no TCP, or only damaged data, may be left out |
| `errors::a_broken_link_fails_a_collective...` | A cut link | Exact | `a_node_without_tcp_fails...` |
| test_faults.py | Large packets lost before a wildcard receive | Exact | A host that sends none |
| test_faults.py, two tests | An idle link without TCP, with no descriptors | No error | Then the host loses all TCP |
| test_interfaces.py `Cuts`, seven tests | One rail | Exact | Both rails |
| The audit's `errors_in_time` and `links_evict_nobody` | One link among three nodes or more | `no_false_alarm`, `links_cost_only_time` | Two nodes; `node_without_tcp`; `node_without_large_packets` |
| Known issue `fifth_shrink_is_refused` | A cut link | | TCP parts the job in two |

These went with the mechanism that they tested:

- In the agent's tests: those of probes and of listed links in `delays`, `reach` and `mod`; four rails, unanswered probes and the two storms in `budget`; two of links behind deep queues in `suspensions`.
  The simulator's `damage` now has the false alarms of the last two kinds.
- The unit tests of `load.rs`, `control/probes.rs`, the probed port and the sockets in reserve.
- The channels' tests of soundings, in `second_looks` and `shortages`.
- The known issue `soundings_swamp_one_slow_node`, which was not run again. `checks_leave_room_on_a_slow_link` stands for it.

Three more tests of known issues went because they were run and no longer showed the bug: `repair_after_a_smaller_mtu_is_slow`, `cut_link_without_descriptors` (with all of a host's TCP cut),
and `bad_link_to_an_exit_handler` (whose link has a way round; the entry stays for the case with none).

## Damage in bad weather is timed from the first frame that meets it

Seed 2000000000395 seemed to give an error 13.7 s after it was due. The oracle took it that data waits for every link once all have entered a call.
With a tenth of the packets lost, that scan ran for 11.8 s before the damaged process had a frame to send, and the error came 2.3 s later (simulated).
Probes used to find such a link before any data did, and the promise now counts from when data begins to wait. So in weather the oracle times damage from the first frame
that the culprit's channels hold under it, and holds the call to its pace until then. Without weather it is unchanged.
That excuse has [since gone](eased-tests.md).

## Replayed trials

The real test `strangers::a_replayed_handshake...` had 1,836 replays answered. Its stranger had taken the hello of a check, and nothing made a trial's hello go stale.

| | Outcome |
|---|---|
| A serial number for each pair of processes, with a window of 64 | Kept. It shares the generation's word with the padding's length, which is now in units of 100 bytes |
| One serial number for each initiator | Not built. A listener that is seldom called could not tell a wrap from a replay |
| A challenge from the listener | Not built. It would answer every stranger |
| A time in the hello | Not built. It needs clocks that agree |

With the window, the unchanged test had exactly one replay answered, in 4 runs of 4. The listener had never seen that hello, and it came from its own address and port, so it looked like a true one that was late.
A channel's hello is no different until its initiator connects again, which the test waits for. But nobody repeats a check to the same process.
So the test now passes over trials, and steals the channel's hello that it was written for. `a_trial_is_answered_once_even_if_a_later_one_has_overtaken_it` replays trials.

## The size of failure handling, counted again

Without tests, `agent`, `fault`, `channel` and `control` had 13,393 lines and 100 named durations in 0.1.0. They now have about 18,500 and 103. Some of that has moved in from other folders,
and forwarding, datagrams and joining are new. **The aim of fewer lines and timers is missed.** The probes, soundings and lists of links that detours replaced are gone, and no more was found to delete.

Of the 31 known issues of 0.1.0 that were about links, 8 are gone, most with those mechanisms. The aim was 20. The rest are full ports, crowded cores and links with no way round, which no detour cures.
