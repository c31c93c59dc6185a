
**The other way round.** Under the launcher of 8e622f71, today's library lost its survivors too. A model that wrote none of the code found that, restoring the test with real releases.
The library now starts the witness itself if its launcher offers no channel for the status, as no release's does. `make trials` builds each release, and [tries both ways](../../tests/trials/other_build/run).
