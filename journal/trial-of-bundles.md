# A trial of bundles, packed blocks and stretched timers

A model that wrote none of that code read its changes for weak places, and tried those through the C interface on real processes. The build was a draft, and the machine was heavily loaded. **It found no wrong answer, hang or late error.**

| Weak place | Tried | Result |
|---|---|---|
| An offer is taken late, twice or torn | About 50,000 checked rounds of neighbourhood calls on 3x2, 2x3, 4x2, 3x3 and 9,1,2. Two graphs had repeated peers, the rank itself and more neighbours than a desk has slots. Calls were blocking or two at once, of 0 to 1,400 bytes, with ranks that lagged. `SHOAL_MACHINE=crowding=1` made bundles on shared cores, and a trace showed them | Exact |
| A porter or a carrier fails | The same with 0.2% and 2% of loss, damage, resets, pauses that end, and a link that swallows data | Exact. Under loss it was as slow as before bundles |
| | A rank killed or paused for good, and a node cut off | Every rank that ran had its error in time |
| A packed area is overwritten while it is read | About 14,000 uneven all-to-alls, gathers and scatters on 1x2, 1x7 and 3,2, of 0 to 70,000 bytes a block: two in flight, in place, with gaps, in reverse order, and with kept plans among new ones | Exact |
| Counts that disagree but balance | A block too short, too long or missing, two swapped, a rank's own, and a mistake after a kept plan | All ranks failed, as before |
| Adjacent blocks skip a check | Pair types with padding; a null, negative, changed or overlapping buffer | As before. Overlapping buffers gave the right result |
| A barrier of one rank skips the engine | After a revocation | It fails |
| Huge blocks of `MPI_Alloc_mem` | Transposes on odd sizes around 4 MiB; a request for 2^63 - 1 bytes | Exact; an error |
| Stretched timers delay progress or errors | 16 ranks on one core, 500 us apart: 2 MiB from a sender that computes; a kill, two kinds of pause and a cut | Received in 20 ms; all errors within about 8 s |
| The round to seven nodes at start-up | 21 nodes; bad values of `tunnel` | It starts; they are refused |

**Not tried:** a fault in the middle of start-up's round, 64 ranks on a node, several rails, threads, persistent neighbourhood calls, Fortran, Python, and a memory checker. How many of the calls were bundled was not counted.
