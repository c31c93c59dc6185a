# Interfaces, marks and congestion control

A node used one address. Its small lane had the old "minimise delay" bit, which few switches heed, and every connection was forced to
CUBIC. [machines.md](../docs/machines.md#several-interfaces) says what a user now sets.

Everything here was timed on six cores of a machine that was busy with other work, at a load of 14 to 40 on 32 cores. So most
runs are at rates where the link sets the pace. Runs alternated, and figures are medians.

## One address for each process

A node's ranks take its interfaces in turn, and a channel still has one connection. Striping a channel would let a single rank fill
two interfaces, but it needs reordering and a repair of its own. Streams already deal their slabs among a node's ranks.

A process publishes its port before it knows its place on the node. So it binds that port on every interface, and closes all but one.
Every node must list as many interfaces, so that a rail is just a place in the list.

| The interfaces | What was needed |
|---|---|
| In separate subnets | The rails may not be joined, so the dialler uses its interface on the listener's rail |
| In one subnet | A source address is not enough: in a test, all packets of the second address left by the first device. So sockets are tied to devices |

A tied socket refuses what arrives by another device, and by default Linux answers ARP on all of them. Only root can change that.
Start-up fails with the remedy, since a job that fell back to one interface would run at half speed and not say why.

`make rails` has 4 hosts of 4 ranks, 200 Mbit/s an interface and 12 MiB a rank. The link's rate is given by hand, since start-up measures one connection.

| Transpose, seconds, of 3 runs | One interface | Two, on two subnets | Two, on one subnet |
|---|--:|--:|--:|
| CUBIC | 1.692 | 0.847 (2.00 times as fast) | 0.847 (2.00) |
| BBR, this machine's default | 1.710 | 0.908 (1.88; the worst run 1.76) | 0.853 (2.00) |
| BBR, an earlier set on fixed cores that others could use too | 1.783 | 1.404 (1.27) | 0.852 (2.09; the worst run 1.13) |

The slow runs of the last row did not come back on the six idlest cores. We did not establish whether the cores or BBR caused them.
Streams know nothing of rails, so they fill them evenly only if the ranks that carry slabs fall evenly on them.
By their rule, 8 nodes of 3 ranks would put 5 slabs of 7 on the first of two.

## When one interface fails

Channels find a cut once they have something to send. But the node's heartbeats still pass, so a receiver whose sender is
computing would wait for ever. The agent therefore probes each rail, and the view says which is broken. Blaming the whole node would have
been less code, but would fail ranks that never use the cut interface. The price is a round of probes that is as many times longer as there are rails.

That misses one fault. In a shared subnet the kernel sends a probe's answer by its routes, so an interface that
cannot send still seems to answer. A receive then failed after 19 s: 12 of the sender's computing, and 7 of its channel's.
Now the node that is waited for probes back.

[The tests](../tests/network/test_interfaces.py) were run with six defects planted, and each failed the test that is meant for it: no probing back,
probes on the first rail only, untied sockets, an unmarked listener, unmarked probes, and bulk connections that stay marked.

## Marks

A SYN does not say its lane, and one listener serves both. So the listener is marked, and a bulk connection loses the mark at its hello.
A second port for each process would have kept those few packets unmarked too.

On the testbed at 2x2 and 2,500 Mbit/s with `--express 46`, where a step alone takes 65 to 70 us:

| A step during a transpose, of 5 runs | Mean, us | Range of the means |
|---|--:|--:|
| Before | 280 | 211 to 359 |
| `SHOAL_DSCP=0` | 295 | 219 to 391 |
| DSCP 46 | 208 | 146 to 229 |

## The site's congestion control

The old code feared that BBR's pacing would add delay. On the wire it adds none that we could measure.

| The testbed's `tidal` | Transpose with BBR, s | With CUBIC | Step during it with BBR, us | With CUBIC |
|---|--:|--:|--:|--:|
| 8x3 at 250 Mbit/s, 3 runs | 0.570 | 0.568 | 787 | 777 |
| The same with 0.1% loss | 0.573 | 0.572 | 614 | 686 |
| 2x2 at 2,500 Mbit/s, 3 runs | 0.165 | 0.164 | 247 | 290 |
| The same with 0.1% loss | 0.166 | 0.169 | 261 | 277 |
| 8x3 at 2,500 Mbit/s, bound by the six cores, 3 runs | 0.414 | 0.443 | 1,895 | 2,826 |
| 2x3 with `--direct`, 5 runs | 0.108 | 0.109 | 82 | 88 |
| 6x1 with `--direct`, 5 runs | 0.117 | 0.093 | 138 | 184 |

With 0.1% loss a transpose keeps 99% of its speed under BBR. Beside steps on 8x3 it keeps 73% (0.65 s becomes 0.89 s), and 80% under CUBIC.
The last three rows vary by up to a factor of two between runs, so they cannot rule out that BBR costs a fifth on fast links. Later runs on a quiet machine found a cost: about one transpose in 40 stalled for 200 ms under BBR, with no packet lost, and none of 120 did under CUBIC.
