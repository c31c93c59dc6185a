# A large job outlives a stall of six seconds

**Problem.** At full size a healthy job ended because a node "did not answer for 7.2 s". [The first half of the cure](stalled-machines.md) stopped the channels from blaming a stalled machine. This entry is about the ways in which the agent itself can take a live node for silent.

## The ways

| Way | Found | Outcome |
|---|---|---|
| The first heartbeat after a stall takes over a second to cross 512 nodes, and 6 s leave 1.2 | Read | [Pushed](../crates/agent/src/returns.rs) |
| The same for the news that one paused rank runs again | Read | The same push |
| A node that is cut off holds heartbeats that are already over a second old | Simulated | A partition dates from its latest heartbeat |
| A rank that waits for a file or a core is listed as stuck, and a later stall is added to that | On real processes | [It is stuck only since data last crossed the link](bugs/starved-rank-is-listed-as-stuck.md) |
| A link heals as a whole node pauses, so nobody there takes its listing back | Simulated | The far end says so in its status |
| A short pause comes while a woken node listens | Simulated | [It listens for 3 s of running time](bugs/short-pause-eats-the-time-to-listen.md) |
| The holder waits for a core or a page | Read | Unchanged. After 1.2 s another process drives the agent |
| The socket overflows | Read | Unchanged. It loses single exchanges, and a node has twenty a second |
| The agent reads a rank's beat late | Read | Cannot happen: it reads the clock first and the beats after, so a delay makes none look old |

## Options

| For a heartbeat that returns | Why not |
|---|---|
| 7.2 s and the time to cross the job | A longer timer, and three faults in a row already take 9.8 s |
| Each node asks a suspect directly before it condemns it | 511 pings and 1,000 answers at the port that is fullest, and 32,000 exchanges for a rack |
| Faster gossip while anybody is overdue | Every real loss would pay for it, with four times the packets for 2 s |
| Push the heartbeat itself | It would cross links that work only one way, and put off the error for a deaf rack |
| **Tell the neighbours, who ask** | Chosen. It costs nothing until a silence of over 5 s ends, and nothing below 16 nodes |

A partition could be dated by one limit for the whole run: 7.2 s, or more while some suspect is still short of it. But a node would then be condemned, and acquitted again when another fell silent. So each heartbeat is excused once, by at most 1.8 s, and only while over a sixteenth of the job is suspect. One lost node or machine is found as soon as ever.

## Wrong guesses

- **"A newer heartbeat needs no excuse."** When a cut heals, the first to come is often from before it too, only a little newer. It wiped out the excuse, and 447 of 512 nodes blamed somebody. The excuse is now a date that only a later heartbeat passes.
- **"The channels remember when a link last passed."** They forget it when the next trial begins, so the agent keeps it.

## Seeded stalls

Seeds from 10,000,000,000,000 stall one machine, a rack or all, for up to 6 s and up to five times. In half of them nothing else happens, and no error is allowed. Earlier seeds draw what they always did.
The first 600 found that an idle spare whose machine stalls as the job ends misses the news, and stays until the outage deadline. Any cut does that, and the oracle allows it for both.
Of the first 300 as they are drawn now, two fail, and **both bugs are open**. Another 485 passed.

- **Seed 157.** A machine stalls inside `MPI_Finalize`. The others know that it is done, and exit. It wakes, hears nobody, and fails. That is [the known issue](../tests/known/finished_job_fails_in_finalize) of a cut there.
- **Seed 284.** Node 0 stalls for 6 s. Node 1 stalls 54 ms after that ends, for 6 s, during a vote. Rank 0 is left out just after node 1 wakes. The likely cause, not traced: node 1 had yet to hear node 0 again, and its clock counts 1.5 s of its own pause, which makes 7.5.

## Numbers

Simulated, one run each. First the agents alone: 512 nodes, 20 ms each way, a tenth of all packets lost, and 6 s. Each cell is how many nodes blame somebody.

| What stalls | Without the push | Now |
|---|--:|--:|
| One node | 1 | 0 |
| A rack of 64 | 2 | 0 |
| One process | 209 | 0 |
| Every link, while the nodes run on | 16 | 0 |

In the whole simulator, a rack of 128 nodes that all talk to each other is cut off for 6 s. That gave an error, and now costs 9.6 s.
On 512 nodes with blocks of 1,000 bytes, stalls of 6 s of a node, a rack and all give no error, and cost 7.3, 9.0 and 7.3 s. That plan connects a node to about 43 others.

## What is left

- All pairs of 512 nodes, and nodes of 64 ranks, have not been simulated with a stall. Nothing here has run on real machines with a stall.
- A stall is still added to a link's stall before it, if nothing at all crossed that link meanwhile.
- `also_among_twenty_nodes`, the late errors behind a pause, and the known issues of too few cores are unchanged.
- Ranks with few files stay stalled for seconds after an outage, and [a second one](../tests/known/second_outage_with_few_files) then ends the job with a broken link, in 5 runs of 5 on very busy cores. That is in the channels.
- Each of 3,000 shrinks still visits every communicator and request. That holds up the rank and not its heartbeat, so it does not explain ranks that were once left out.
