# Repeats of the check of the promises

Each repeat holds recorded histories against [the list of promises](../tests/audit/promise-list.md).
There are two checks. [The audit](../tests/audit/README.md) is the project's own. *The history check* was written apart from the project:
its 73 scenarios give each node a process and a network namespace, and break things at random moments under load. No two of its runs are alike.
All figures are measured, on 6 cores of a machine that was busy with other work.

## Before the fixes: 6873b5f

The history check: 64 of 73 scenarios held, with 1.8 million calls. The slowest error took 35.1 s, and the slowest agreement 45.6 s.

The audit had passed 1,062 of 1,062 runs at this commit while about 100 bugs stood. Its workload is one loop, in which all ranks make much the
same calls, and most of those bugs need ranks that do different things at set times. So it gained a player of scripts, and 137 seeds.
A new kind of request is now a function of ten or twenty lines. On the unfixed library 48 of the new seeds broke a promise:

| Family | Runs that broke a promise | How |
|---|---|---|
| overlapping_shrinks | 4 of 6 | Both sides of a cut went on (P43 to P45) |
| cancels | 1 of 6 | A send was neither cancelled nor received (P10) |
| exit_with_calls_pending | 4 of 6 | Success with wrong data (P18) |
| freed_requests | 6 of 6 | Buffers were in use after `MPI_Comm_disconnect` (P10, P40) |
| thousands_of_frees | 3 of 6 | A message that had been sent was refused (P12, P14) |
| halos_behind_a_backlog | 5 of 6 | A hang with no fault (P15) |
| spares_that_pause | 4 of 15 | A recruited spare hung in its next agreement (P47) |
| another_user | 3 of 4 | A hang, or a broken link (P56) |
| warning_signals | 6 of 6 | The launcher killed ranks that handled the signal (P76) |
| cancels_after_the_receiver_left | 4 of 6 | An unmatched send was not taken back (P17) |
| full_link | 2 of 4 | An error with no fault (P29) |
| small_packets_while_computing | 4 of 4 | Errors after up to 21 s (P22, P25) |
| only_tiny_packets | 2 of 8 | Errors after more than 10 s (P22) |
| Nine others, aimed at no known bug | 0 of 54 | |

The first thirteen were written from known bugs, and four of them were sharpened until they showed theirs.

The audit was made stricter in three ways at the same time. With them 107 old seeds still passed on the unfixed library.

- A reduction's operands no longer repeat every 13 elements. They still take only 13 values, in an order without a period.
- `messages_in_order` believes no cancellation whose letter had been overtaken before it began, and a failed wait excuses no letter. That last excuse went once
  the library left no such gap, so the 107 runs still had it.
- `no_false_alarm` takes a pause for an excuse only once it has lasted 2 s, and a silence not for a group made 10 s after its end. The 0.5 s of lag
  remain, also in those 2 s, for faults that the launcher stamps after it has applied them. A fault that does excuse still excuses every later error in its group.
