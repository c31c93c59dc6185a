# A revocation did not cross a cut that went one way

All figures are simulated.

**How it showed.** Seeds 1000910064160, 1000910091733 and 5000910022644. A one-way cut let nothing reach a node. After 7.2 s a rank there had its error, and revoked the communicator.
On the other side, a wait for a healthy rank went on for over 10 s more. Nor did a majority's revocation reach a node that could only hear.
At first the oracle was made to excuse both. That was no fix, and is undone.

**Cause.** No notice was taken from a node that had been unheard for 5 s, and none was sent to a silent one. Both rules are for accusations, which a revocation is not.

**Fix.** A revocation is taken from any node, and is repeated to the neighbours that are not heard ([notices.rs](../../crates/agent/src/error_broadcasts.rs)).
It carries the first failure that its author knew of, which on a deaf node is that a healthy rank is silent. Whoever hears that rank blames the deaf one instead.

**Test.** The seeds and the last three tests in `crates/sim/tests/sim/failures/soak.rs`. All fail without the fix.

**Cost.** Protocol: one more kind of packet, and one more field in the view. While a revocation lives, each of a suspect's neighbours sends it one packet every 1 to 4 s, and a node sends at most 10 of those a second.

**What it does not do.** The revocation of a rank that is known to be evicted is still ignored, since nothing that a failed rank sends may be used.

**Attacked** in 600 runs of 3 to 19 nodes. Up to just under half were deaf or mute, alone or together, for 60 to 100 s. In half of the runs they revoked the world and their own group, before or after the others had shrunk.
No healthy rank was left out, no group of healthy ranks was closed before or after the healing, each revocation crossed within 10 s, and no node passed 200 packets a second.
Forged and stale packets were only read about in the code: the new kind carries no ledger, an accusation in it is dropped as in a ping, and a revocation names one incarnation of one group.
