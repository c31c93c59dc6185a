# A trial of the new paths together, with nodes failing

A model that wrote none of that code read [compression](compression.md), [the pool](buffer-pool.md), [batches](batches.md), [credit by need](credit-by-need.md), [the exact sum](exact-sum.md), [MPICH's ABI](mpich-abi.md), [the deadlock probe](deadlocks.md), [moves](moves.md) and the launcher for PBS.
The earlier trials of those had seldom killed a rank. These ran on real processes of commit 63481701, on one machine with a load of 50 to 1,000.

**The two worst finds came from reading.** Random faults found only an old delay and a false status. The same model wrote both mends, and another read the first.

| Find | State |
|---|---|
| [A move could lose a confirmed checkpoint](trial-of-moves.md#a-second-trial-a-move-could-lose-a-confirmed-checkpoint) to the loss of one node or rack | Mended |
| Under PBS or LSF, once one machine had ended, 30 s in which `mpiexec` heard no other ended a healthy job. That takes an outage while its own node has no ranks, or a suspension that spares it | Mended: while over half of the machines are left, it waits out `SHOAL_OUTAGE_DEADLINE`. Shown by a suspension of 36 s, before and after |
| With 48 open files, a shrink can keep a node whose TCP is blocked: 3 of 12 jobs, 2 of 12 at 8c0cde75, and none of 12 with 1,024 files | [Listed](bugs/repairs-take-the-checks-file.md). It costs a round of recovery |
| A drained node that freezes gives a finished job status 137 | [Listed](bugs/frozen-drained-node.md). [The record](record-after-batches.md) found it |
| Ranks that wait for each other on purpose, until a third revokes their communicator, get the deadlock error after 20 s | The manual now says so |

## What held

One program made every kind of transpose, bursts of messages around each limit of size, exact sums, windows, files and agreements, and recovered by hand.
Its data was zeroes, land, counts, noise, and words that look like a ring's stamps. Buffers had odd addresses and strides. It also cancelled, forked children that overwrote pending buffers, and ran three threads. Every byte and hole was compared.

| Jobs | Faults | Result |
|---|---|---|
| 72 of 4 to 10 ranks on emulated links | Up to 8 kills, a pause or a cut, amid resets, damage and 1% loss | No wrong byte, hang or false status |
| 8 of 30 to 68 ranks, five of them with shared rings | Up to 12 kills, or a pause | The same |
| 8 built with MPICH 5.0.2's compiler, and 6 on `ofi:tcp` | Kills and pauses | The same |
| 26 legal programs that wait for 33 s or more: `MPI_Waitany`, nonblocking, persistent and neighbourhood collectives, intercommunicators, locks, files, and data on a link of 1 Mbit/s | None | Only the two that wait for a revocation were taken for deadlocks. A real one was found |
| 2,000 lines of up to 60,000 bytes, written in halves on five nodes under the stand-in for PBS | None | All whole |

Later changes were read too, and tried on draft builds. [Bundles](bundles.md), packed and listed counts went into the same program: 54 more jobs were right. Whether bundles formed on that busy machine was not checked.
Under flang 19, one model kept all records of three units, among them 777777 and a `NEWUNIT`, through a killed rank, and deallocating after each kind of wait was not refused.

**Not tried:** huge pages under faults, which move only after gigabytes of transposes; a commit from C under flang; and real machines.

## Why the tests turned compression off

The test programs fill their buffers with counts, which shrink fifty times. With compression on they would not load a slow link, and would seldom take the path of data that does not shrink, which is a model's usual one.
And by default the rate that start-up measures decides, so on a busy machine the same test takes either path.

| Way | Verdict |
|---|---|
| The default for every job | Tests that fill a link or count memory would depend on the machine's load |
| Noise in every program | It tests only the sample that refuses to compress |
| **The default where a test checks only results** | Chosen, for about 180 tests. Of the seven shapes that some run on, one always compresses and one never. Three new tests kill, stop and cut off ranks amid compressed frames |

With the links declared slow, 183 of the 188 tests that use those helpers passed. The other five never got their turn at the cores. Jobs with options of their own, and the suites in Python, still have it off.
