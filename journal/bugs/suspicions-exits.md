# Suspicions about `Region` and Fortran's callbacks

| Suspicion | Outcome |
|---|---|
| Safe Rust can race on one `Region`, which is undefined behaviour | True, and left: [the earlier account](../safe-surface.md) stands. It takes two threads that write one region of `shoal::raw` or `shoal_os` at once, which neither the C interface nor the typed API offers. A sound `Region` needs an atomic `memcpy`, which Rust lacks. A sum of doubles was tried on atomic bytes, the only sound way that Rust has: 64 KiB took 41.6 us instead of 2.4 (measured, the best of 500). Nor would that be enough, since Rust also leaves a race between atomics of two sizes undefined, and a byte may be part of a `word`. So it was dropped |
| Callbacks get a copy of `extra_state` | [Settled](suspicions-files.md): no fix is possible |
