# Attributes and error handlers

Libraries lean on these more than models do: mpi4py and PETSc hang a private communicator on the caller's, and free it
from a delete callback. Nothing here was timed. The choices come from the standard and from mpi4py's tests.

## One implementation for three kinds of object

Communicators, datatypes and windows have the same calls under three names, and MPI-1 adds a fourth set. The C
callbacks differ only in the handle's type, so the functions are generic over the handle (`Annotated`, `Handled`) and
`abi.table` points every spelling at the same one. A key and a handler remember their kind, so using one on another
kind is an error and not a call through the wrong prototype.

The first plan was to record in each attribute whether C or Fortran had set it. That was not needed: the Fortran library
gives C the address of a cell that holds the integer, which is what the standard says C must see.

## Callbacks

- None runs under a lock, since callbacks duplicate and free communicators, and read attributes.
- Copy callbacks run after the duplicate has been started, and before the call returns. Running them first would let one
  rank's failing callback leave the others waiting in the duplication. Running them at completion would show
  `MPI_Comm_idup` later values than the standard allows.
- A failed delete leaves the attribute and its object in place. `MPI_Finalize` is the exception: it reports the failure
  but still leaves the job in order, because the others are waiting for it.

## Whose handler

The generator picks the owner from a call's signature, as a constant that only the cold path reads. An error without an
object goes to `MPI_COMM_SELF`'s handler, as MPI 4.0 says, or to `MPI_COMM_WORLD`'s if the first is fatal and the second
is not, as older programs expect.

Errors on files are returned by default. A model that does not check `MPI_File_open` would then run to its end and write
nothing, so the first unsupported file call also prints its error.

## Hints

A communicator keeps no hints, because none changes what it does, and `MPI_Comm_get_info` is to report those in use.
