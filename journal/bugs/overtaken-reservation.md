# A rebuild waited 30 s for spares that nobody wanted

No case showed it: seed 4000000002825 of the simulator did, while the fixes around it were being made.

**How it showed.** Several rebuilds wanted the same spares, and one ended 30.2 s after its last entry.

**Cause.** A repeat of a request went by a relay, and came after the release. It reserved the spares again for 15 s. That happened twice.

**Fix.** A request carries its time, and one that is older than the last from that node is ignored.

**Test.** `a_request_for_spares_that_comes_after_its_release_holds_none` in `agent::tests::races`.

**Cost.** Protocol: a few bytes in each request.
