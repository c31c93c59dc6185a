# Agreeing on who goes on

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

**Known weakness.** The coordinator talks to every member, so its work grows with ranks and not with nodes.
