# Ranks that crashed during a short cut were never confirmed dead

Found by a model that wrote none of the code, testing outages. Case: `crash_in_a_short_cut_is_never_confirmed`.

**How it showed.** Two equal hosts were cut apart for 4 s, and all ranks of one crashed. The survivors never got a quorum.

**Cause.** The launcher gave up its announcement after 2 s. In a longer cut it would have had no neighbours left, and so taken all of them for told.

**Fix.** `announce_end` repeats the news until some node has acknowledged it, or the outage deadline has passed. A machine's launcher stays for that, and says so.

**Test.** `deaths_during_a_cut_are_confirmed_when_it_heals` in [node_agent.rs](../../tests/suite/failures/node_agent.rs), and `test_crash_in_a_short_cut` in [test_faults.py](../../tests/network/test_faults.py).

**Cost.** If ranks crash while cut off, and the other machines are gone for good, their launcher or witness stays until `SHOAL_OUTAGE_DEADLINE` and 30 s have passed. A signal ends it at once. A launcher does not stay for ranks that exited after their error for the cut.
