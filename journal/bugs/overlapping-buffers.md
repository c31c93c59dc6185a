# A collective overwrote its own input, and succeeded

**How it showed.** With four real processes that gave one buffer for both ends of a call, without `MPI_IN_PLACE`. MPI forbids that, but it is a common slip. Small calls were right, and larger ones had success and wrong data on some ranks.
They were the all-to-alls, allgatherv, gather, gatherv, scatter, a sum whose buffers partly overlapped, a neighbourhood all-to-all, and one between two groups. `MPI_Sendrecv` did the same.

**Cause.** Only reductions, allgather and all-to-all refused such buffers, and only for the same address and a predefined type. Plans take their input to be steady.

**Fix.** An input that overlaps the output is copied as the call starts (`set_apart` in `shoal/src/raw/action.rs`, and `sendrecv` in `mpi/src/message.rs`). An error would have failed programs that work, such as a gather whose root sends its own block of the output.

**Test.** `tests/programs/overlapping.c`. Each of its eleven kinds of call failed before, on one node or on two.

**Cost.** Two comparisons for each call, and a copy only for an invalid one. Buffers with gaps [cost more](#attacked).

## Attacked

With real processes, by somebody who did not write the fix. No valid program failed. They had interleaved types in one array, also from `MPI_BOTTOM` and as Fortran's sections,
persistent calls that were refilled between starts, and one address for a buffer that counts and one that does not.

But of buffers with gaps only the first bytes were compared, and of a neighbourhood collective's blocks only those in the same place. Any other overlap still had success and wrong data.
Now every overlap is found (`os/src/scatter/overlap.rs`). Buffers whose bounds are apart need no more. Otherwise the runs of both are merged by address, a piece at a time.
The case `displaced` has four kinds of call, which all failed before. `interleaved` holds that a large valid call is not copied, and two tests hold the merge against a list of every byte.

That had a cost for valid programs whose buffers interleave. An input of up to 256 KiB was copied, since that is quicker than the merge.
So was a larger one whose runs are in great disorder, as with a random list of indices, or over 64 columns that are sent one after another.
Between two ranks of a node, `MPI_Sendrecv` of two columns of one array took 9 µs in place of 7 for 4,096 doubles, and 3.8 to 4.1 ms in place of 3.7 for a million (measured, on a busy machine).

## Attacked again

Those copies broke the budget of 4 MiB in valid programs. To send the even columns of a 64 MiB array and receive the odd ones took 32 MiB more.
So did shuffled blocks, and 256 pending calls of one column each took over 24 MiB (measured). The case `disordered` has all three, and each failed before.

Now a merge that has too much to hold gives way to a bitmap of at most 1 MiB, and only an input of up to 8 KiB is copied unasked. The list of pieces is bounded too.
A valid input is still copied if the bitmap would take more steps than the buffers have bytes. By calculation, single doubles must lie at random in over 512 MiB for that, and their type is then several times the size of the copy.
`doubles_that_lie_at_random_in_a_vast_array_are_found_to_be_apart` has 600,000 in 2 GiB, and is expected to fail. Without the limit on steps the proof succeeds, and the test takes 0.5 s (measured).
The limit stays, since every run is listed again for each 64 MiB of the array. By calculation, a call on 64 GiB would take seconds before it began.

The cost falls on interleaved inputs of 8 to 256 KiB with no single stride. `MPI_Sendrecv` of 16,384 such values took 790 µs in place of 360 to 430, and of 2,048 took 110 to 130 in place of 30 to 40.
A type that is nested thousands deep, or 256 columns, took four to six times as long. A million fields of records took 58 ms in place of 164, and one column is unchanged (measured, on a busy machine).

No wrong answer showed in about 40,000 calls with random types whose buffers were laid over each other at random, held against a model of every byte. A third of the collectives were persistent, and refilled between starts.
A neighbourhood all-to-all with 32,768 blocks for one peer takes 6.5 s, but just as long with two arrays, so the check is not the cause.

**The bitmap was attacked** by a second reader, who found no harm. In 684 calls on four layouts, cells of 1 to 5,000 bytes lay shuffled among each other in arrays of up to 200 MB, so that many needed several windows.
A third also shared one to three cells. They were `MPI_Sendrecv`, its nonblocking form, and nonblocking and persistent `MPI_Alltoallw`, and every byte was right (measured, on one node and on emulated ones).

## What else was tried

With real processes, and no wrong answer showed.

- Three threads each made and freed 150 communicators, on three layouts. They ran about 2,000 checked collectives of seven kinds in a job: blocking, nonblocking and persistent, in place or not, with types that differed by rank.
  Each type and operation was freed as soon as its call had been made, and others were made in their place. One operation called MPI. Half the communicators were revoked or closed midway, and some were shrunk.
  Half had shared windows, which began as zeroes. All this ran again under `ulimit -f`, where rooms are reused.
- One rank had 0.25 to 50 MiB of address space left, in 24 jobs. Calls were exact or failed, and in four jobs the rank ended with the message for a lack of memory.
- An operation that leaves by `longjmp` is like one that never returns: its collective waits for ever, since the rank has entered it. MPI does not allow that. It is [a known issue](unwound-threads.md).
- Only read: the keys of cached plans, the halves of a room, loans, and the Rust API's scopes.
