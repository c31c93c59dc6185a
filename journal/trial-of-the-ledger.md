# A trial of the link's ledger and the takeover alarm

bce34285 and 46e17abd, with [their entry](quotas.md), were read by a model that wrote neither. **No wrong answer, hang or weakened test was found.** Both change only when work is done.

- **The ledger's sums are bounded.** A refund is at most one frame's, since the next booking uses it up. `shrunk(1000)` is at least 500, so the division by it is safe. Both new tests count, and cannot flake.
- **Data that does not shrink is paced as before.** The first 10 ms at 512x64 gave 1,520 steps a second at 87.9% of the link, with and without both commits (simulated).
- **Real processes.** `forecast` with `ocean` on 4x2, at 50 us and 1,000 Mbit/s, was exact by itself, with a reset, with a damaged frame and with 1% of loss (emulated, a draft build, one run each).
  With loss the first try was cut off after 20 s. A shorter one took 9 s, and 10 at 73dd8bbe.

## Weak places

- The window now grows up to twice with compression. It was timed only with priorities. Without them a deeper queue may lengthen steps.
- The alarm's change has no test, and its entry rightly calls the gain unproven. It also makes each call beside a large collective read the clock as it leaves, which was not timed.
- The quota's "1.36 times" divides by a peer's time from an earlier entry, and not from runs in turn.
- `Engine::has_large_collective` and `Engine::has_large_call` came at the same time, and answer nearly the same question. One should go.
