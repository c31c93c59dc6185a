# Soundings and probes swamp a very slow node

No case: `make large-simulations` found it. It is **not mended**. All figures are simulated, and real channels have not been tried.

**How it showed.** 128 nodes of 8 transpose. One takes in only 375 packets a second, behind a queue of 670 ms. After 7.6 s every rank is told that a link to it is broken.

**Cause.** All wait for that node, so about 170 ranks sound it within a second, each on a new connection. Its queue overflows, probes are lost, and their repeats keep it full:
it is sent up to 316 probes a second. Then some link loses 14 probes in a row, or a connection gets nothing through. Each sender keeps to its own pace, and none can see the crowd.

**What was tried.**

| Change | Outcome |
|---|---|
| No soundings and no probes | It ends after 5.2 s |
| No soundings | It ends after 7.9 s. But a link that loses large packets would again be found late |
| No probes, or none that count | A channel is reported |
| Soundings on the bulk lane, to share the data's connections | A channel is reported |
| Soundings paced by the delay of the node's own pings | A channel is reported. The crowd's own links have room |
| The model's channels do not count a first handshake, as real ones do not | Probes fail, in 4 runs of 4 |
| The same, and the agents' packets leave out of step | It fails in 4 runs of 4, and in 3 of them by probes |

The model's channels lack [what real ones know of full links](../../docs/design/channels.md#calm), so their reports prove little. The probes are the production code.

**What is left to try.** A node whose queue overflows could say so in its status, and the others would then probe it more slowly. A link to it that is really broken would be found late.

**Test.** `transposes_finish_beside_a_slow_node`, in `crates/sim/tests/sim/links/poor_networks.rs`, is expected to fail.

**Attacked.** The node now [says that it is swamped](soundings-filled-slow-links.md), and is then sounded no more. But 91 soundings have left before that news has spread. Its queue overflows half as often, and the test still fails,
now because four of the model's channels with data are starved. When the others knew from the start, it passed with five seeds of five.
