# What safe Rust can do through `os` and `shoal`

## References to a region's bytes
`Region::with_bytes` and `with_bytes_mut` lent slices to a closure, under a rule that only a comment stated. Two handles, or
one used twice, gave safe code two `&mut` to one byte, or a `&str` that changed.

| Option | Verdict |
|---|---|
| Mark them `unsafe` | It spreads `unsafe` to `shoal` |
| Count borrows at run time | An atomic operation for each access, and it cannot see `word`s or other processes |
| **Lend no slices** | Kept. Checksums, `sendmsg` and `recv` moved into [os](../crates/os/src/transfer.rs), and the rest copy |

An 8-byte allreduce between two nodes took 14.4 us before and 12.6 after, and an all-to-all of 256 KiB a pair on 4x4 took
10.8 and 11.2 ms (measured over loopback; medians of 9, each within the other's range).

Going through the rest of the surface found two more holes. The abort that guards a borrowed buffer first called `eprintln!`,
which panics if standard error is full, and a panic can be caught. The biased lock panicked if `membarrier` was refused,
after which the next thread would have entered without the fence. Neither can unwind now.

**What is left.** Two threads can still write one region at once, as two processes can. Its bytes are therefore touched only by
atomics, by the kernel, and by routines that are [called as foreign code](../crates/os/src/racy.rs), so that a race tears values
and does no more. Copies are libc's `memmove`. But the reduction kernels, packing, the checksum and queueing are Rust behind
that boundary, and in Rust's own model a race inside them is still undefined, as is one between a `word` and a `futex` that
overlap. The language has no atomic `memcpy` yet. The typed API hands out no region, so its users cannot get there.

## The way into `shoal::raw`
But `raw::Job::join` was public and safe. With it a program could make a window, and have two threads, or a pending call and a thread, use its region at once.

| Option | Verdict |
|---|---|
| Mark `raw`'s calls `unsafe` | The typed API calls them, so it spreads `unsafe` to `shoal` |
| A Cargo feature, or `doc(hidden)` | Safe code can still race |
| Make every access atomic | Not tried. The compiler does not vectorise atomics, and the checksum's library takes slices |
| **Ask for a token that only `unsafe` can make** | Kept. `mpi` makes one, in `MPI_Init`. It costs nothing at run time |

The runtime, the fabric and the network hand out regions too, so `shoal` no longer lets others start them. Doc tests in `raw/mod.rs` hold each of these shut.

**What is left.** A program that depends on the internal crates `shoal-os` or `shoal-transport` itself can still make a region and race on it.
Rust has no friend crates, so whatever `shoal` may do without `unsafe`, such a program may too.

## A scope that fails
It cancelled its receives and waited for the rest. Two ranks that both left by `?` waited for each other's receives for ever.

- **Sends** could be retracted, but then short ones would arrive and long ones not. They are copied instead, and all arrive.
- **Collectives** cannot be withdrawn. Closing the communicator at once would punish a mistake that concerns one rank, when the
  others are about to finish. So they get 5 s, and then it is closed.

## Why nothing found these
The lint on `unsafe` counts blocks, and each block had its comment. Nobody asked what a hostile safe caller could do, and Shoal's
own callers kept the rule. The test of failing scopes left only receives pending, and the audits run C.
