# The gate for a recovery by hand, and for what a rank starts

## The problem

[The gate](gate.md) was off by hand, since a rank that is cut off is owed its error, and a held one gets none. So a rank that woke could overwrite the survivors' result.

## A rank's own threads

| Way | Why not |
|---|---|
| Stand in for the calls that write | Reasoned: a pause between the check and the system call escapes, as do stdio's own writes |
| A seccomp filter once the lease has lapsed | Reasoned: it cannot be taken back after an outage, and children inherit it |
| Hold threads only outside MPI's calls, until one has given an error. A poll waits inside its call while the lease fails | Built. Of 50 earlier cases with a recovery by hand and a cut or pause, two no longer ran: their woken rank computed or slept, and so never reached the call that was to fail |
| **That, and a thread that has called MPI runs on until its next system call** | Chosen. It is the kernel's syscall user dispatch, which can be turned off again. Without that it is the row above |

A handler of the program's would run on a thread that passes, so that has its signals blocked until it is warned or the lease is back. SIGCONT alone reaches a thread that computes, since two tests showed programs that wait for it. Only the thread that got the error is set free: a recipe repeats its agree for minutes, while a timer's thread would write.

glibc's thread for `timer_create` waits for signal 32, so each thread's own timer now sends 33. The spare timers keep 32, since the library's threads must be able to block those, and blocking 33 hangs `setuid`.

## Its commands

| Way | Why not |
|---|---|
| The model in a process group of its own, on a lifeline | Reasoned: it would miss the terminal's and most launchers' signals, and `setsid` escapes |
| Preload the gate into every command | Reasoned: a preload has broken tools before, and misses static ones |
| A warden that finds them by their keeper's variable and their descent, and stops them | Built. A tester's command with an environment of its own escaped, and by hand one with `&` did |
| **The same, by a value of the unused limit on file locks** | Chosen. By hand the warden is a thread, since a fork would hold the rank's memory and its locks |
| **A warden that holds the lifeline, with a timer of SIGKILL on itself** | Chosen for the hook. It acts even in a pause, but also at every suspension, which only a command that can be begun again bears |

## What is left

- A model's command that is paused with its warden may wake first.
- By hand, [a rank that is paused by itself](../tests/known/paused_rank_by_hand_does_not_stop_its_child/README.md) stops no command, and the Rust API does not tell the gate of its calls.
- A rank that is held at a write gets no error while it is cut off.
