# The report blamed innocent ranks

Case: `report_blames_innocent_rank`, and a test that failed in about 1 run of 44.

**How it showed.** In a job of five calls on 16x64, the page said "Rank 179 on node2 holds the others up. It came last to 1 collective,
by 200 ms". That failed `the_page_names_a_link_that_is_narrow_or_long_and_blames_no_rank`, which is why CI refused the speed work of
commit 7da1ceb. That work is in the history and not in the tree. And where one rank had three times the work and its neighbours waited for
its halo, the page cleared it or named a neighbour.

**Cause.** Three.
1. Time without a core counts as computing. With five calls, whoever comes last to one has a third to a half of the waiting, so one lost time slice convicted a rank.
2. The sentence about a node adds up its ranks, so two smaller stalls on one node convicted the node. That fails the same line of the test. The refused run's
   output was cut before its verdict, so we cannot tell which it was. The line also fails if a second link is called slow: we saw that in none of 82 runs on a busy machine.
3. Only ranks that came last to a collective were suspects. Behind a halo, that is the slow rank's neighbour.

**Fix.** Each rank keeps its longest stretch between two calls, and up to 2 s of that one stretch is not held against it, its node, or the balance of the work.
Where the ranks wait mostly for messages, the rank whose extra work explains the waiting is named, whoever came last.

**Test.** `report::the_page_does_not_blame_a_rank_that_stalled_once` stages the stall every time. `crates/report/src/tests.rs` has made-up jobs for a rank, a node
and a halo. The test that failed now and then is unchanged.

**Cost.** A rank that is late only once, by under 2 s, is mentioned and not blamed. A rank's figures have one more number.

**Attacked.** A second reader read it, and ran its test of a stall four times on two crowded cores. `model::so_does_an_abort_with_a_corrupt_heap` was wrong to want
three ranks that still run on one line. It now demands each of the four ranks exactly once, and no silent node, which is as strict.

## A short hitch brought the stall back

**How it showed.** `the_page_does_not_blame_a_rank_that_stalled_once` failed once on six busy cores. Beside its stall of 200 ms, the rank had spent 30 ms outside calls, and was blamed for 89% of the waiting.

**Cause.** The stall was taken out of the rank's work, but not out of the waiting that it had caused. Work that explains a tenth of the waiting makes a rank guilty of all of it.

**Fix.** A rank or a node must now stand out without its costliest call, of which up to 2 s are excused. So coming last once, as chance has a few of 1,024 ranks do in five calls, convicts nobody. No threshold changed.

**Test.** `a_short_hitch_does_not_get_a_rank_blamed_for_its_one_stall`, in [the report's tests](../../crates/report/src/tests.rs), fails without the fix.
Real ranks that slept 200 ms and then 30 or 50 were blamed before, and are not now. Those that slept twice for 200 ms, five times for 50, or once for 3 s are still named (measured, 4x2 and 2x1 emulated).

**Cost.** A rank that is late for n calls counts as late for n - 1. The summaries that ranks pass on have one more number for each latecomer.

## How near the tests of 1,024 ranks come to failing

All this is measured on 16x64 emulated, on 32 busy cores unless it says otherwise. In `shoal status`, no innocent rank came further than 54% of the way to being named, and the rank that is 5 ms late was at least 100 times past it.
In 88 reports, a few of them from three cores, the busiest rank had at most 6% of the extra work that gets it named. No healthy link had a delay over 10 µs or less than the top rate.

With all 1,024 ranks on one core, `the_page_names_a_link_that_is_narrow_or_long_and_blames_no_rank` fails at its first check of the page. That page has 62 ranks, says that the others are missing, and so cannot name the link.
The [gathering](../../crates/shoal/src/diagnose/profiler/gather.rs) had given up on them, probably after the 6 s that a neighbour has for its greeting. On three cores the test passed, and on 32 each of its jobs takes about 2 s in all.
That time was left alone, since a longer one would make `MPI_Finalize` late after a fault.

**Attacked** (made-up jobs of 2 to 32 ranks and 1 to 6 calls, before and after). A rank that computes an eighth longer before every call was named from two calls on. It now takes five among 2 ranks, four among 3, and three among 4.
A node whose four ranks take turns was named from five calls on. It now takes six among 8 nodes, and over six among 2. Until then the page wrongly says that a rank "was slow only once".
`so_is_one_of_two_that_is_a_little_late_for_each_of_four_calls` is expected to fail. The tests with real ranks that want a name have 20 late calls, which leaves 95% of the waiting where at most 67% is needed. The others want no name, and the fix only withholds names.
