# Suspicions about `Region` and Fortran's callbacks

| Suspicion | Outcome |
|---|---|
| Safe Rust can race on one `Region`, which is undefined behaviour | True, and left: [the earlier account](../safe-surface.md) stands. It takes two threads that write one region of `shoal::raw` or `shoal_os` at once, which neither the C interface nor the typed API offers. A sound `Region` needs an atomic `memcpy`, which Rust lacks. No attempt was made |
| Callbacks get a copy of `extra_state` | [Settled](suspicions-files.md): no fix is possible |
