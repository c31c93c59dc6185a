# Suspicions about `Region`, Fortran's callbacks and other wrong answers

| Suspicion | Outcome |
|---|---|
| Safe Rust can race on one `Region`, which is undefined behaviour | True, and left: [the earlier account](../safe-surface.md) stands. It takes two threads that write one region of `shoal::raw` or `shoal_os` at once, which neither the C interface nor the typed API offers. A sound `Region` needs an atomic `memcpy`, which Rust lacks. A sum of doubles was tried on atomic bytes, the only sound way that Rust has: 64 KiB took 41.6 us instead of 2.4 (measured, the best of 500). Nor would that be enough, since Rust also leaves a race between atomics of two sizes undefined, and a byte may be part of a `word`. So it was dropped. Making `Region` neither `Send` nor `Sync` was tried next. The library's own threads then need unsafe wrappers, the first in the transport, and it would not be enough: `raw::Comm::start` gives one handle to the service thread while the caller keeps another. What is left is to declare `raw` unsafe, which changes no behaviour, and was not done |
| Callbacks get a copy of `extra_state` | [Settled](suspicions-files.md): no fix is possible |
| A receive once read a process that had taken its sender's pid | Not reproduced, in 120 runs under load and 10 more since. The token is read [in the same call as the data](../single-copy-identity.md), so they are of one process |
| An mpi4py that was built for another library turns `Shrink` into a duplicate and `Agree` into an allreduce | True, by reading its source. Shoal gets an ordinary call and cannot tell. With no fault the results are the same. After one, both are collectives on a closed communicator and fail, so the program cannot recover. Only a fault inside that `Agree` can give some ranks the result and others an error. docs/python.md says how to build it |
| RandomAccess loses updates | [The program's own race](../conformance.md): it cancels receives that are complete |
| Some of MPICH's tests fail | None for wrong data. [Those in C](../conformance.md#what-is-left) and [those in Fortran](../fortran.md) each have their reason. They were not run again |
| aarch64 has never been run | The tests of `shoal-os` now ran under QEMU. All 11 of the reductions pass, with a new one of the guard of the floating-point mode. Of the other 21, five fail, which read another process, start one or watch one die; we take that for the emulator's limits. Memory orderings cannot be tested so, and no job was run |
