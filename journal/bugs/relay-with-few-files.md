# A relay with few files failed a link with a way round

Found by a model that wrote none of the code, testing large jobs.

**How it showed.** One process with 128 files had to relay between two nodes of 32 ranks. The job ended with a broken link in 3 runs of 3.

**Cause** (traced in simulation). The relay told only some callers that it was full. It reset others because too many had yet to finish their trials, or because all its tunnels were new and none had yet shown that it worked.

**Fix.** A relay remembers for a tick which nodes it has served. A caller that is dropped before the relay could try the peer takes that for a wait, while the same relay brings other data from that node. It also gives such a relay a second for a trial.

**Test.** `a_relay_with_few_files_serves_two_full_nodes` failed for each cause in turn.

**What stays open.** Seven tunnels serve 1,024 channels in turns of a tick or more, so that round takes 32 to 52 s on a crowded machine. [The case](../../tests/known/relay_with_few_files_is_slow) now demands the promised 10 s.
Shorter turns would not help, since each caller tries once a tick. To keep short messages on the gateways would, and was not tried.
It is no regression: side by side, 8e622f71 ended 3 jobs of 3 with an error, and 1f84aeeb finished 3 of 3.
