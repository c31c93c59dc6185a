# The test of quick gets failed on a busy machine

Found by CI: 74 and 27 of 100 gets took under a millisecond, where over 50 must.

**Cause.** The machine had other users, and the test's turn keeps only other tests away. At a load of about 200, 8 measurements of 16 failed. In each, the kernel had kept the job's threads waiting for a core for 1.6 to 6.9 s.
The manual gives the half millisecond only for free cores, and [a known issue](../../tests/known/gets_are_slow_on_busy_cores) has the rest.

**Fix.** A get is left out, quick or slow, if the kernel's own count of that waiting, with the time that the host stole, grew by over 0.5 ms during it. The first 100 of each kind that remain are judged once, by the old limits.
If there are not so many within 300 s, the test fails.

**Tried first.** Timing the wake-up of a plain thread beside each get. That was quick in 97 rounds of 100 in which gets were slow: a thread that has slept gets a core at once, unlike a rank.
To repeat a failed measurement was [judged looser](../changed-tests.md#changes-since-f18eb03a).

**Test.** `a_get_from_a_target_that_computes_takes_under_a_millisecond`.
