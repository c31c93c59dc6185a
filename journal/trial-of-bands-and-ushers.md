# A trial of bands, listings and ushers

By a model that wrote none of that code. It read the changes for weak places, and tried those as a user, with two C programs on real processes and emulated links. The build was a draft, and the machine was busy.

**Found: no wrong answer, split, hang or crash.** `shoal explain` gives a wrong reason where bands win: it says that they spend less time in the nodes' own work, and they win by a rule.

| Change | Weak place | Tried |
|---|---|---|
| [Bands](bands.md) | The last band takes the peers that are left over. Nodes differ in size, and slabs are each other's credit | 10 jobs with bands forced, on 5 to 14 nodes of 1 to 17 ranks, in three placements and at four rates. Blocks of 1 to 70,000 bytes were checked to the byte, with allreduces beside them. In two a rank was killed, and all others had their error within 10 s |
| | The rings could outgrow shared space, at sizes that no test runs | 24,207 plans in which bands were chosen, for 64 to 1,024 nodes of up to 384 ranks, even and uneven. The first, middle and last rounds of each strand were written. None panicked, and the largest claimed 52 of 64 MiB |
| [Listings](listed-counts.md) of an alltoallv's counts | One node lists while another adds up, and calls change between the two and kept plans | 12 jobs on 10 to 30 nodes, with seven patterns from empty to dense, mixed with gatherv and scatterv. In 60 calls one sender gave another count, and its receiver always had an error |
| [Ushers](agreement-tree.md) of an agreement | An usher dies, stops or is slow while it holds its guests' answers | Loops of agree and shrink on 18 to 40 nodes, with ranks that enter up to 45 ms late. Every flag was checked, and survivors compared their whole histories. 15 jobs had 2 to 6 ranks killed at random moments, 3 had some stopped for 0.3 s, and one for 14 s |
| | The way through an usher is cut while the direct one works, or a partition parts a group | 9 jobs: three cut links, a deaf node, a mute one, 10% loss, nodes 22 and 60 ms away, 10 of 21 nodes cut off, and three even splits that healed after 11 s |

One even split seemed to give different flags. The program had not repeated an agree after `MPIX_ERR_NO_QUORUM`, as the manual demands, and the commit before did the same.

On the release build, two more jobs in bands were exact through resets, flipped bits, a cut link and a pause. With one rank under memcheck, bands and listings had no report of their own.
With every rank under it on two cores, two jobs had not ended after 60 s and were stopped.
Memcheck did report each of these jobs once, and an empty program on two nodes, at its first datagram, and did at 63481701 too. It takes the MAC for uninitialised, and traces that to the stack of `NetworkSetup::open`, which makes the cipher's key. The cause was not found.

**Not tried:** bands as chosen by themselves, which takes 2,048 ranks; bands on data that compresses; ushers among over 40 nodes, with spares or with nodes that join; several agreements at once.
The [longer loss timeout for halos](needless-copies.md) was only read, and run beside other tests with 2% loss.
