# One interpreter for lone calls and all others

**Problem.** The [short path](short-path.md) had its own copy of eight kinds of step, with its own way to find a buffer, to take an early frame and to read a counter.
It knew no errors, and handed over at any. Each change to a step had to be made twice.

**Design.** The executor takes a constant, `IS_SHORT`, and is compiled twice. In the short copy the compiler drops guards, staging, pacing, users' operations and the other steps.
A failure is found by the same code in both, and closes the communicator once the call has been queued. Sending and posting a receive are functions of their own, since most ranks do neither.

| Option | Result |
|---|---|
| The general executor in a tight loop | Not built: its steps span several pages, and a cold call costs what it touches |
| Traits for access and budget | Not built: they would always vary together, and need two more types in every signature |
| **One constant** | Below |
