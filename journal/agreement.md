# Agreeing on who goes on

*Superseded by [the present design](../docs/design/failures.md): Paxos now runs among the nodes' agents, and only a process's own node confirms its death.*

**Problem.** One decision for each agree, shrink or rebuild, by a majority or with every absentee confirmed dead,
under any further faults, and within 2 s of the error that a frozen node causes.

**Protocol.** ULFM's early-returning agreement assumes a perfect failure detector, which a partition defeats. Paxos
does not, and its first phase can double as the roll call.

**Two kinds of quorum.** A majority of those not known to be dead looked like a neat single rule, and is unsafe: of
five, {1 2 3} decide, 2 and 3 die, and {4 5}, who know of the deaths, are a majority of the three left. The rule as
specified has a subtler hole. A decision can still be on its way when all who accepted it have died; the rest decide
anew; the old one then arrives first at one of them. So nobody learns from a ballot below one that it has promised,
and members that have decided pass the decision on. [simulator.md](simulator.md) lists the holes that were found later.

**Dead, or finished?** A rank that computes all through a partition, and then finds the majority dead, cannot tell
whether they were killed or went on without it and ended. Six seeds in 210,000 were decided twice so (simulated).
Demanding recent contact would end every job that loses half its ranks during a long computation, and an exception would
break the promise. So the rank finds out as it happens: while it makes no collective it hails a partner on the next node
once a second, and a lapse that no later answer has ended keeps deaths from making a quorum. It knows of a cut within 4.5 s,
and leaving it out takes 5. Those who decide also tell the left-out near them, for when only the coordinator was out of reach.

A suspension is now one more lapse, with the partners. That replaced a flag in each group, the dating of requests on the
path of every wait, and a rule for which answers end a lapse: only the echo of a later hail does. The price is two ticks and
one exchange a second in a process on several nodes that computes, or that only sends messages. A job that makes
collectives, a job on one node and an idle spare send nothing for it.

The first version took over the lapses of anybody who answered. Two that had lost each other then kept a third asking
them in turn at the speed of the network, and the soak never ended. Only a partner's count now.

**Not waiting twice.** A frozen node has been silent for 6.5 s when the error comes, and a fresh roll call would wait 5
more. But an accusation cannot be trusted, since the accuser may be deaf. So the accused get a short time to answer the
coordinator for themselves, unless the accuser has just been cut off itself. A prober that meets silence also probes the rest of that node, so that one accusation
covers it. Measured in `make demo-faults`: the model is restored 0.21 s after a kill's error and 0.61 s after a freeze's.

## Going round a broken link

**Problem.** A link that broke at the coordinator's node cost the whole node at its other end, and any other link cost
nobody (the audit's seeds 2052, 2074, 2174 and 2194). The soak could not object: its oracle lets either end of a link go.

**Options**, weighed on paper.

- **Hand over to a coordinator that hears all.** None may exist, and finding one takes a silence for each try.
- **Remember routes between nodes.** Later agreements would be quick, but a route has to end when the link heals, and a
  one-way cut gives no sign of that.
- **Repeat each overdue call through a third node.** The job's end did so already, through a member. This was widened.

A group on just the link's two nodes has no third member, so the detour moved below groups, where any process carries any
datagram. That also brings back "I have no such group", which the old detour lost. The coordinator keeps the go-between that
worked until its agreement ends, for the proposal and the decision. So each agreement waits 0.2 s once.

To Paxos this is one more lossy path, and hails take no detour, so what counts as lost contact is unchanged. A partition has no
third side. The price is that a job with a lasting broken link no longer heals by the luck of where rank 0 is.

## One spare, two groups

**Problem.** A coordinator asked who was idle and took the lowest. So two halves that had lost the same node both took the
same spare, every time, and one of them was told later that it had "finalized".

**Options**, weighed on paper.

- **Decide in the job's own group.** That needs a majority of the job, and one group's faults would hold up another.
- **Let the spare choose after the decision.** It did. The loser can only find out by failing.
- **Claim before proposing, and give back when short.** A coordinator cannot know that its successor has not proposed
  what it gives back, and two that each hold half may give back for ever.
- **Claim in ascending order, for a term.** This was built.

A spare is promised to the group that the agreement will make, not to a coordinator, so a successor inherits it. A claimant
renews only the spares below the first that it is refused, which rules out deadlock, and asks for the lowest alone at first, so
that the loser of a race seldom holds any. Nothing is ever given back; it lapses. A promise without a term would lose a spare
with each group that dies, and the term costs only the case in [the guide](../docs/spares.md#spares). A spare whose claims
have stopped asks a few members whether the group exists, so a lost summons does not let the promise lapse.

With this and the detours, 130,000 seeds of the soak passed, 15,000 of them with black holes and 15,000 with every kind of
call (simulated). So did the audit's 46 seeds that cut a link (emulated, on a busy machine).

## Hundreds of nodes

**Problem.** The coordinator called every member twice a second. At 64 ranks on two slow cores it cannot, and a member
that is not called soon coordinates too. Large networks also hold up the first packet between two nodes for seconds.

**Ushers.** One member of each node passes a call on, and sends the answers back in one datagram, equal answers once.
To Paxos that is a lossy network. Whoever is not heard is then called directly, and silence counts only from that call,
and only after four of them. So neither a dead usher nor a slow coordinator evicts anybody. A deeper tree was not built:
each level is another first packet, and 1,000 datagrams a round are bearable. Ushers serve any node with three members to
call, so the soak runs them.

**Patience grows with nodes**, by 10 ms for each beyond 32, up to 5 s. It delays the direct calls, and members' taking
over: first ranks do so one by one, the others after them. A shrink that loses a node of 512 is that much slower.

**Other crowds.** A process hailed all that it had lost touch with, and passed the list round the ring; now it hails 64 at
a time. An abort was passed on each time that it was heard. Sets of seats are merged as runs, and travel as a bitmap if
that is shorter. As distances alone the worst took 33 KB at 32,768, and a vote, which holds five, could overflow its datagram.

Simulated by `crates/sim/tests/sim/failures/hundreds_of_nodes.rs`: 1.4 ms round trip, 30 us a datagram on two shared cores, 1% loss, and first
packets held for up to 6 ms a node, at most 3 s. Times run from the cut. Datagrams are all that the busiest process got.

| Layout | Cut off | Last error | Shrunk, before | After | Datagrams, before | After |
|---|---|---|---|---|---|---|
| 40x32 | one node | 6.9 s | not in 119 s | 8.1 s | | 3,261 |
| 200x4, cyclic | 80 nodes | 6.7 s | 17.2 s | 17.3 s | 17,494 | 6,865 |
| 512x8 | node 0 | 6.7 s | not run to its end | 20.4 s | | 15,953 |
| 1000x4 | 400 nodes | 6.7 s | not run | 18.6 s | | 19,186 |

512x64 was not simulated. Emulated at 128x64, with 256 processes to a core: all 8,128 survivors had their new group within
4 s of the last error from a killed node, and 4.1 s from a paused one.

**Wrong at first.** Each answer released the calls to one more silent node, so a lone node's coordinator spent over a second
in one pass and lost its followers. And a member that missed the decision waited 15 s for its turn to coordinate; now it asks
its node's first rank.

**A second reading.** Ushers change no vote: an answer keeps its ballot and number, and failed members are turned away at
both ends. Three other things were mended.

- The coordinator's record of a member shrank to 40 bytes, 1.25 MiB at 32,768. It was about 140, which matches the 0.5 MiB
  that a shrink added to the worst of 4,000 ranks in [footprint.md](footprint.md). That was not measured again.
- The last of a minority of 400 nodes knew after 57 s. The first herald's news ousts the second, which then passes nothing
  on, so one lost datagram was enough. That news now goes three times on each leg.
- The same loss at the end of `MPI_Finalize` would leave a member to call the roll of a job that has exited. A proposal
  already shows that all have entered, so one that has accepted it now leaves when it would otherwise coordinate.

The simulated jobs now finalize and exit, too. With the simulator's idle ticks thinned from 20 ms to 500, 512x16 lost a node,
had shrunk 20.2 s after the cut and was gone by 40 s; 1000x4, less 400 nodes, by 37 s. What had made 512x16 slow is the simulator
ticking 8,192 waiting processes. The profile is flat but for look-ups in the layout, and a rank sends about 7 datagrams a second.

**Known weaknesses.** A coordinator still scans a record for each member. Whoever misses all news of a minority finds it
out by coordinating, which takes a minute on 1,000 nodes.

## A coordinator that crashes

The audit's seed 2000 killed a coordinator's node in the middle of an agreement. Its followers stayed loyal for their two periods, and
the agreement took 1.02 s (emulated), where crashes are otherwise reported in a fraction of that. Loyalty now ends when the coordinator is known to
have failed. Followers do not knock on it, since thousands would at once, so those that hear nothing still wait.

That left one run in twenty of a loop of agreements at 1.5 to 4 s (emulated, 3x4). The simulator showed why: the coordinator had died while
announcing. A successor among those who had missed the news learnt it at its first call and left, and its new followers waited out their
loyalty to it, node after node. A successor that learns the decision now announces it.
