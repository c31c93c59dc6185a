# The tests that changed with bundles, bands and listed counts

Verdicts on every test that changed from 944e32ed on, by a model that wrote none of those changes. They come from reading each diff, and from the runs below. No test was removed or newly ignored.
That model did write the tests of [the tree of ushers](agreement-tree.md) and of [listed counts](listed-counts.md), so those have no verdict here.

## Weaker in one respect

| Test | What is no longer tried |
|---|---|
| `repeated_sums_reuse_their_pages_...` | It has the same limits, but now runs alone. Ranks that wait for a core do break the limit, which is now [a known issue](../tests/known/starved_sums_touch_fresh_pages). The product was not mended |
| `every_fortran_binding_has_the_loop`, and the respawned Python script | The model now kills itself right after its keeper, so it no longer runs on for a moment. The assertions are the same, and the fault lands where the test meant it. Other tests kill a keeper under a running model |
| The stalled aggregator of `file_losses.c` | The aggregator now goes on only after it has heard of the crash. In the other order its write may rightly succeed, so the old test was wrong. No test now holds that order to anything |
| All that use `passes_on` | They now run with compression at its default, so what start-up measures decides which path they take. `passes_on_every_shape` pins one shape to each. No assertion depends on the path, and the five that weigh memory keep it off |

`other_units.f90` had stopped entering the loop from Fortran. After this check it enters from both languages.

### What was restored since

| Test | Now |
|---|---|
| Repeated sums | **Not restored.** Beside other jobs it measures the scheduler, and fails in a quarter of starved runs. It stays alone, with the starved case as a known issue |
| The Fortran and Python models | Each runs on in MPI calls after killing its keeper, until that death ends it. It only stops short of the next commit or barrier, so the fault cannot move |
| The stalled aggregator | Both orders run. In the second its write may succeed, but only with every rank's rows in the file. In both, the later write is read back |
| `passes_on` | Between nodes each case runs without compression, as at 534e97cc, and again with the default |
| A blocking read of a polled pipe, dropped earlier | Back, before and after the first protect. It found [a wrong answer](bugs/set-up-gets-the-steps-input.md) |
| `matmul` on an array with a count, dropped earlier | The old program passed by luck: the array got back the block that it had just freed. With a free block before it, it moves and is refused. The suite demands the right sum or that refusal, and [the known issue](../tests/known/matmul_moves_a_protected_array) is back |
| Three deadlocks in `status.rs` | They raced the error that ends a deadlock after 20 s. `SHOAL_MESSAGE_DEADLINE` now keeps them, and the assertions are the same |
| Three faults in `saving.rs` | They struck at 5 s, and assumed three commits by then. They now strike once every rank has said that it idles behind the third |

## As strict, or stricter

- The simulator's check of released payloads no longer excuses guarded frames, and a new test shows that it can fail.
- `land.c` returns errors and begins each transpose with a barrier. Its old cases keep the fatal handler, and check every word.
- The compression tests drop `SHOAL_COMPRESSION=on`, which is the default.
- The Fortran matrix excuses fewer cells under other compilers.
- The proof's tests, `objects.c` and `limping.c` only gain cases. One trial changes its addresses.

## New tests that could depend on the machine

- `halo_budgets` needs valgrind and strace, and so ptrace. It takes the least of 200 exchanges, and its instruction budgets have about 15% to spare, so another compiler or C library could break them.
- `assert_proved_at_once` counts restarts. A mend that rehearses once more for a rank that lagged could make that count depend on timing, and is now only a patch. With it, the C and Fortran uses held in 16 runs of three tests, at a load of about 200. The Python one was not run.
- The tests of compression and of a drain strike at fixed times, but accept the fault at any moment.

Eleven new tests of real processes and four changed ones passed three times each, two at once, on a draft build at a load of over 100. The new tests of hooks, of a move beside a partner and of bands were only read.

## Trying the mends as a user

On four emulated nodes, with a model written for this:

| Tried | Result |
|---|---|
| A protected array that is freed and not named again | Refused |
| One that moves and is named again, at once or just before the commit; a thread that allocates meanwhile | The right result |
| A constant one that goes through `realloc` and stays in place | **Refused, though the program is right** and 63481701 ran it. Mended since, and then right |
| State that only the lost node forgets, with the commit at the top or the bottom of the loop | Refused. The mended model gives the right result |
| Hooks that read their input, quote, span lines, fail, are empty or leave a child | As documented |
| A drain of a healthy node, of one that is cut off before or meanwhile, and of an unknown one | It ends in 5 to 13 s with the right result, or refuses |
| 24 mismatches in a row, each followed at once by freeing the communicator | One class on all ranks |

The mends for other Fortran compilers were tried only by their own tests, and the return from a detour not at all.

**The tree's two changed tests** were read by a model that wrote neither. The limit on a vote went from 1.1 ms a node to 1.1 ms, on the same layouts. `any_number_of_them_end_in_time` lost only its `should_panic`. Both are stricter.
