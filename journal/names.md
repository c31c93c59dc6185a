# The field's names

## The problem

The code had grown a private vocabulary: a communicator was a `Group`, the unexpected queue was `Pigeonholes`, and the crash report was held by a `Coroner`.
The engine's folders followed the order in which things were written, so creating a communicator was spread over three of them.

## What was tried

| Way | Result |
|---|---|
| Replacing whole words, with a table for each folder | Not built. `group` means a communicator in the engine and an MPI group in `mpi`, which calls the engine's `group()`, so the folder of a *use* cannot decide |
| Deciding by the file that *defines* a name, and finding its uses in rust-analyzer's SCIP index | Chosen. The index takes 70 s. It changed 684 items and their local variables, in 14,222 places |

What went wrong on the way:

- A few new names collided with old ones, which the compiler reported. One showed a real difference: "ousted" is not "evicted", since a rank that
  lacks a majority is out without anybody having voted. It became `excluded`.
- A renamed local can capture another in silence. The script looked for both names in one function, and gave such a local another name or left it.
- A table of words also hits plain English. `position` in the executor became `sorted_index`, until reading the result showed it.
  Rewriting the comments found a dozen more, such as `Phase::Working` turned into `ActiveComms`. The table below still has those rows.
- The script that moved modules also changed a string, `startup::a_process_joins...`, by which the launcher's tests start themselves. Those tests then failed.
- The index does not cover `fuzz/`, whose targets turned out not to compile even before. `make lint` now checks them.

## Evidence that nothing else changed

Measured on the commit that renames, against its parent:

- 56 simulator traces, eight from each of seven ranges of seeds and 663,504 lines in all, differ only in 29 renamed words.
- The exported symbols of both libraries, `mpi.h`, `mpif.h` and the names of the 1,710 test functions are the same.
- In each of the 764 indexed files, the local variables have the same numbers of uses as before, so none was captured.

[identifiers.tsv](names/identifiers.tsv) and [files.tsv](names/files.tsv) are the tables, for putting older work through. Older entries of this journal use the old names.

## Finding things, tried by a model

A model in the role of an MPICH maintainer read only ARCHITECTURE.md, whose table names all five subjects, and guessed one file for each. Failure detection, communicator
creation and the progress loop were found. So was the unexpected queue, though only its container. The rendezvous was half found: `p2p/rendezvous.rs` had only the
receiver's data phase, with no RTS and no pointer to the rest. The headers of those two files now say where the other parts are.
