# `shoal run` on several machines

**Problem.** Up to 1,000 machines start minutes apart, and know one address. Start-up's barriers carry a record for each
node to every machine: some 400 KB at 512x64, so 200 MB if machine 0 sent every copy. And afterwards no machine may
matter to another's launcher.

## The shape
Only the third of these was built; the choice was made on paper.

| Option | Why not, or why |
|---|---|
| A star around machine 0 | All those copies go through one link, and one pair of cores that also runs 64 ranks |
| Parents call their children | Every machine needs a port, and the children of a dead parent wait with nobody to tell them |
| Machine 0 tells each machine its parent's address, and children call | A few bytes to each machine. A dead parent is a refused call |

The radix is 32, so 1,057 machines are two levels, and a barrier is four hops. Each link is opened once, before any rank
starts, and the kernel probes it every 10 s, so no barrier pays for a first packet on a network that sets up paths lazily.

Measured on one 32-core machine with nothing else running, as supervisors on loopback with one rank each. Each figure
is one run, from starting the first to the end of the last, and includes the shell's forks and up to 0.75 s between calls.

| Machines | Running `true` | `MPI_Init`, an allreduce, `MPI_Finalize` |
|---|---|---|
| 128 | 0.9 s | 1.1 s |
| 512 | 1.6 s | 2.6 s |
| 1,000 | 3.0 s | not run |

## Who ends a job
The rule of [one machine](startup.md) carries over: until the key that ends start-up passes a supervisor, failures
flood the tree, and afterwards it ignores them. Not even an abort is passed on then. A machine that is cut off gets
errors, its program aborts, and after the cut heals that abort would kill the survivors. The library spreads the aborts
that count.

Run by hand on loopback: the tidal model on five machines of 2x2, one of them spares, had machine 0 killed and ended with
the digest of an undisturbed run. MPICH 5.0.2 ran on 36 machines and with cyclic placement, saw the right nodes, and its
abort ended all four machines of a job with its code.

## A restart, or the next job?
They look the same: the same index, secret and address. Refusing both breaks any script that runs two jobs, since machines
never finish together. So a machine whose ranks have all succeeded floods the news, and from then on machine 0 hangs up
on callers, who call again. Before that it refuses them, and a refusal is final only if it lasts 5 s.

A restarted machine 0 has nobody to refuse it. Its former children therefore keep calling the rendezvous to say that the
job still runs.

## A test that seemed to hang
A job of three machines once outlasted its test's 120 s, on a very busy machine, and left no output. The test chose its port by
opening a listener and closing it. But a child that another test has forked holds a copy of that socket until its `exec`. If it is
slow to get a core, machine 0 finds the port taken and exits, and the others wait their ten minutes for it.

Measured on a busy machine, with many such jobs side by side: 901 of 901 passed. With other threads starting programs on one crowded
core, 5 failed in just that way in three runs of 25 s, of some 400 jobs each. A port that is about to be free can meet a user too, so machine 0
now waits 5 s for it. With that change alone, 984 of 984 passed. The tests also reserve their port with a socket that never listens,
which changes no check or limit. Checked by somebody else, from the tests alone: it is as strict. No assertion, deadline or job changes,
the reservation accepts no connection, and a port that another job listens on must still be refused. That the first failure had this cause is likely, but not proved.

## The secret
The job's own secret crosses in the first barrier, so the links are encrypted (ChaCha20-Poly1305, with keys derived from
both challenges). Before a caller has proved itself, 48 bytes are read from it and nothing is parsed, which is why there is
no fuzz target. There is no forward secrecy: whoever later gets the file can read a recorded start-up.

## Known gaps
- Supervisors exchange no heartbeats of their own. One that is frozen during start-up, on a kernel that still answers,
  is left to `SHOAL_STARTUP_DEADLINE`, and under MPICH to the user.
- A restarted machine cannot join as a spare.
- `make test` covers neither MPICH nor a link that goes silent.
