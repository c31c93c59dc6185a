# Launches that ran something else than the user meant, with status 0

Each was found by a model that wrote none of the code, trying the launcher as scripts for other libraries use it.

| Case | Was | Is |
|---|---|---|
| `mpirun -x NAME=VALUE ./ocean : ./server` | The server lacked the variable | As in Open MPI 5.0.11 (run): the first program's `-x` is for all, and a later one's for that alone |
| `-wdir` | `PWD` named the launcher's folder, so two members wrote one file | `PWD` is the program's folder |
| A program built with MPICH | It ran, with none of the promises and no word | One warning, when a rank reaches a fence having named a key that is not Shoal's |
| A program built with Open MPI | Each rank ran as a job of one | One warning, if the executable needs Open MPI's library. Behind a wrapper only Open MPI 5's own warning remains |

Keys tell the libraries apart because every release of Shoal begins its own with `shoal-`. Looking only at puts missed MPICH on one node, which puts nothing. A new word in the greeting would have accused the older releases.
Open MPI's symbols were tried before its libraries' names, but Shoal's Fortran programs have `mpi_fortran_in_place` too.

## A name and its batch job

`--job` now takes in the scheduler's id and restart count. Hashing them into the name, the first design, would have broken two launches that work:
one whose machines are the tasks of a job array, and one whose other machines are reached by a remote shell that drops the variables.
So ids are compared only where both machines have one, and an allocation with fewer nodes than `--machines` has none.
A machine that has seen the name before insists on the id. With no scheduler, two launches of one name in new containers still cannot be told apart.

## A joining launch lists its batch job

A job that is queued again cancels the batch jobs that had joined it. Only the shipped script listed them, so spares from a user's own script ran on,
and a series of 350 steps got 655 lines. The library now lists the job, and then reads the ticket again: whoever removes the ticket after that finds the listing.
The prototype listed every joining launch. One inside the job's own allocation would then have had the script cancel itself, so the ticket names its batch job.
