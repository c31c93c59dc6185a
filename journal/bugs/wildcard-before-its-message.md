# The oracle expected a receive from any rank to know its sender

All figures are simulated. The fault was the oracle's, and the library is unchanged.

**How it showed.** Seeds 5000910037302 and 5000910098524. A receive from any rank waited for 15 s while the only rank that would match it computed.
A link between their nodes swallowed TCP meanwhile, but silenced nobody. The message arrived, exact, within a millisecond of being sent. The oracle had wanted an error after 10 s.

**Cause.** The oracle knows who will send, and took the receive to need that link from the start. The library cannot know it: any member may send, and the link may heal first, as it did in one seed.

**Fix.** For this one fault and this one kind of wait, the 10 seconds run from the sending if that is later. A message that was sent before the fault is judged as before.
So are cuts, pauses and deaths, and every receive that names its source.

**Test.** The seeds are in `crates/sim/tests/sim/failures/soak.rs`.

**Cost.** None.

**Never traced.** In seed 5000880010179 a receive from any rank had its error for a broken link to its sender 22.5 s after it began, and 17.2 s after the oracle's clock had started. A tenth of the datagrams were lost.
It failed at 5dcdeba too. It passes since detours have changed its run, as `and_one_in_which_it_heard_of_the_link_late`.
