//! The Rust API, on any number of ranks.

use std::panic::{AssertUnwindSafe, catch_unwind};

use shoal::{Communicator, Error, InPlace, Operation, Received, Result};

fn main() -> Result<()> {
    let job = shoal::init()?;
    let world = job.world();
    machine(&world, job.machine())?;
    for case in [
        collectives,
        nonblocking,
        messages,
        abandoned_scopes,
        abandoned_sends,
        abandoned_collectives,
        splitting,
        shipping,
        wrong_length,
        revoking,
    ] {
        case(&world.duplicate()?)?;
    }
    for case in [equal_blocks, unequal_blocks, unequal_pairs, parts_of_reductions, nonblocking_parts] {
        case(&world)?;
    }
    wrong_counts(&world)?;
    let (rank, size) = (world.rank(), world.size());
    drop(world);
    job.finalize()?;
    println!("rank {rank} of {size} passed");
    Ok(())
}

/// Ranks that differed in any parameter could choose different algorithms.
fn machine(comm: &Communicator, machine: shoal::Machine) -> Result<()> {
    let fingerprint =
        format!("{machine:?}").bytes().fold(0u64, |sum, byte| sum.wrapping_mul(131) ^ u64::from(byte));
    assert_eq!(comm.allreduce_one(fingerprint, Operation::Min)?, fingerprint);
    assert!(comm.size() == 1 || machine != shoal::Machine::default());
    Ok(())
}

fn collectives(comm: &Communicator) -> Result<()> {
    let (rank, size, last) = (comm.rank(), comm.size(), comm.size() - 1);
    assert_eq!(comm.allreduce_one(rank as f64 + 0.5, Operation::Min)?, 0.5);

    let mut data = [rank, 1];
    comm.reduce(InPlace, &mut data, Operation::Sum, last)?;
    assert!(rank == last || data == [rank, 1]);
    comm.broadcast(&mut data, last)?;
    assert_eq!(data, [size * last / 2, size]);

    let mut all = vec![0; size];
    comm.allgather(&[rank], &mut all)?;
    assert!(all.iter().copied().eq(0..size));
    comm.alltoall(InPlace, &mut all)?;
    assert_eq!(all, vec![rank; size]);
    comm.barrier()
}

fn nonblocking(comm: &Communicator) -> Result<()> {
    let rows = vec![comm.rank(); comm.size()];
    let (mut columns, mut count) = (vec![0; comm.size()], [1]);
    comm.scope(|scope| {
        scope.alltoall(&rows, &mut columns)?;
        let counting = scope.allreduce(InPlace, &mut count, Operation::Sum)?;
        while !counting.is_complete() {}
        counting.wait()
    })?;
    assert!(columns.into_iter().eq(0..comm.size()) && count == [comm.size()]);
    Ok(())
}

fn equal_blocks(comm: &Communicator) -> Result<()> {
    let (rank, size) = (comm.rank(), comm.size());
    for root in 0..size {
        let mut all = vec![0; if rank == root { 2 * size } else { 0 }];
        comm.gather(&[2 * rank, 2 * rank + 1], &mut all, root)?;
        assert!(rank != root || all.iter().copied().eq(0..2 * size));
        let mut own = [0; 2];
        comm.scatter(&all, &mut own, root)?;
        assert_eq!(own, [2 * rank, 2 * rank + 1]);

        let mut all = vec![rank; if rank == root { size } else { 1 }];
        comm.gather(InPlace, &mut all, root)?;
        assert!(if rank == root { all.into_iter().eq(0..size) } else { all == [rank] });
    }
    Ok(())
}

/// Rank `r` has `r` copies of its number, so the first has none. Returns the counts, this rank's block, and all.
fn triangle(comm: &Communicator) -> (Vec<usize>, Vec<usize>, Vec<usize>) {
    let (ranks, block) = (0..comm.size(), |rank| vec![rank; rank]);
    (ranks.clone().collect(), block(comm.rank()), ranks.flat_map(block).collect())
}

fn unequal_blocks(comm: &Communicator) -> Result<()> {
    let (counts, own, expected) = triangle(comm);
    for root in 0..comm.size() {
        let counts = if comm.rank() == root { &counts[..] } else { &[] };
        let (mut all, mut back) = (vec![0; expected.len()], vec![0; own.len()]);
        comm.gatherv(&own, &mut all, counts, root)?;
        assert!(if comm.rank() == root { all == expected } else { all.iter().all(|&value| value == 0) });
        comm.scatterv(&all, counts, &mut back, root)?;
        assert_eq!(back, own);
    }
    let (mut all, mut in_place) = (vec![0; expected.len()], vec![comm.rank(); expected.len()]);
    comm.allgatherv(&own, &mut all, &counts)?;
    comm.allgatherv(InPlace, &mut in_place, &counts)?;
    assert!(all == expected && in_place == expected);
    Ok(())
}

fn unequal_pairs(comm: &Communicator) -> Result<()> {
    let block = |from: usize, to: usize| vec![[from, to]; (from + 2 * to) % 4];
    let sent: Vec<_> = (0..comm.size()).map(|to| block(comm.rank(), to)).collect();
    let expected: Vec<_> = (0..comm.size()).map(|from| block(from, comm.rank())).collect();
    let [sent_counts, counts] = [&sent, &expected].map(|all| all.iter().map(Vec::len).collect::<Vec<_>>());
    let mut received = vec![[0; 2]; counts.iter().sum()];
    comm.alltoallv(&sent.concat(), &sent_counts, &mut received, &counts)?;
    assert_eq!(received, expected.concat());
    Ok(())
}

fn parts_of_reductions(comm: &Communicator) -> Result<()> {
    let (rank, size) = (comm.rank(), comm.size());
    let (mut sum, mut in_place) = ([0], [1]);
    comm.scan(&[1], &mut sum, Operation::Sum)?;
    comm.scan(InPlace, &mut in_place, Operation::Sum)?;
    assert_eq!([sum, in_place], [[rank + 1]; 2]);
    let (mut sum, mut in_place) = ([7], [7]);
    comm.exscan(&[7], &mut sum, Operation::Sum)?;
    comm.exscan(InPlace, &mut in_place, Operation::Sum)?;
    assert_eq!([sum, in_place], [[7 * rank.max(1)]; 2]);

    let (counts, _, mut all) = triangle(comm);
    let mut in_place = counts.clone();
    comm.reduce_scatter(&counts, &mut sum, Operation::Sum)?;
    comm.reduce_scatter(InPlace, &mut in_place, Operation::Sum)?;
    assert_eq!([sum[0], in_place[0]], [rank * size; 2]);
    let mut sums = vec![0; rank];
    comm.reduce_scatterv(&all, &mut sums, &counts, Operation::Sum)?;
    comm.reduce_scatterv(InPlace, &mut all, &counts, Operation::Sum)?;
    assert!(sums == vec![rank * size; rank] && all[..rank] == sums);
    Ok(())
}

fn nonblocking_parts(comm: &Communicator) -> Result<()> {
    let (rank, size, root) = (comm.rank(), comm.size(), comm.size() - 1);
    let ((counts, own, all), ranks, own_rank) = (triangle(comm), vec![rank; size], [rank]);
    let expected = [
        if rank == root { counts.clone() } else { vec![] },
        vec![rank],
        if rank == root { all.clone() } else { vec![] },
        own.clone(),
        all.clone(),
        vec![rank; rank * size],
        vec![rank * size],
        vec![rank * size; rank],
        vec![rank * (rank + 1) / 2],
        if rank == 0 { vec![] } else { vec![rank * (rank - 1) / 2] },
    ];
    let mut outputs = expected.each_ref().map(|values| vec![usize::MAX; values.len()]);
    let [a, b, c, d, e, f, g, h, i, j] = &mut outputs;
    comm.scope(|scope| {
        scope.gather(&own_rank, a, root)?;
        scope.scatter(&counts, b, root)?;
        scope.gatherv(&own, c, &counts, root)?;
        scope.scatterv(&all, &counts, d, root)?;
        scope.allgatherv(&own, e, &counts)?;
        scope.alltoallv(&all, &counts, f, &ranks)?;
        scope.reduce_scatter(&counts, g, Operation::Sum)?;
        scope.reduce_scatterv(&all, h, &counts, Operation::Sum)?;
        scope.scan(&own_rank, i, Operation::Sum)?;
        scope.exscan(&own_rank, j, Operation::Sum).map(drop)
    })?;
    assert_eq!(outputs, expected);
    Ok(())
}

type Mistake<'a> = &'a dyn Fn(&Communicator) -> Result<()>;

/// Rank 0 alone makes each mistake, and nobody is left waiting for it.
fn wrong_counts(world: &Communicator) -> Result<()> {
    let (size, slip) = (world.size(), usize::from(world.rank() == 0));
    let (ones, zeros) = (vec![1; size], || vec![0; size]);
    let mistakes: [Mistake; 5] = [
        &|comm| comm.gatherv(&[1], &mut zeros(), &ones[slip..], 0),
        &|comm| comm.scatterv(&ones, &ones, &mut [0], slip * size),
        &|comm| comm.alltoallv(&ones, &vec![1 + slip * (usize::MAX - 1); size], &mut zeros(), &ones),
        &|comm| comm.allgatherv(&[1, 1][..1 + slip], &mut zeros(), &ones),
        &|comm| comm.scatter(&ones[slip..], &mut [0], 0),
    ];
    for mistake in mistakes {
        match mistake(&world.duplicate()?) {
            Err(Error::Argument(_)) => assert_eq!(world.rank(), 0),
            Err(Error::Failure(_)) => assert_ne!(world.rank(), 0),
            other => panic!("{other:?}"),
        }
    }
    Ok(())
}

fn messages(comm: &Communicator) -> Result<()> {
    let (next, previous) = ((comm.rank() + 1) % comm.size(), (comm.rank() + comm.size() - 1) % comm.size());
    let (data, mut space) = ([comm.rank(); 2], [0; 3]);
    let expected = Received { source: previous, tag: 5, count: 2 };
    comm.scope(|scope| {
        scope.send(&data, next, 5)?;
        assert_eq!(comm.probe::<usize>(None, None)?, expected);
        assert_eq!(scope.receive(&mut space, None, 5)?.wait()?, expected);
        Ok(())
    })?;
    assert_eq!(space, [previous, previous, 0]);
    assert!(matches!(comm.exchange(&data, next, &mut space[..1], previous, 6), Err(Error::Truncated(_))));
    Ok(())
}

/// Nobody sends, so each scope ends only because its receive is cancelled.
fn abandoned_scopes(comm: &Communicator) -> Result<()> {
    let mut space = [0_u8];
    let failed = comm.scope(|scope| {
        scope.receive(&mut space, None, None)?;
        comm.send(&[0_u8], comm.size(), 0)
    });
    assert!(matches!(failed, Err(Error::Argument(_))));
    let panicking = || {
        comm.scope::<()>(|scope| {
            scope.receive(&mut space, None, None)?;
            std::panic::resume_unwind(Box::new(()))
        })
    };
    assert!(catch_unwind(AssertUnwindSafe(panicking)).is_err());
    comm.barrier()
}

/// Every rank fails with a long send pending, and before it has posted a receive.
fn abandoned_sends(comm: &Communicator) -> Result<()> {
    let (next, previous) = ((comm.rank() + 1) % comm.size(), (comm.rank() + comm.size() - 1) % comm.size());
    let mut data = vec![comm.rank(); 1 << 17];
    let failed = comm.scope(|scope| {
        // The second is never received, and must not hold up the end of the job.
        scope.send(&data, next, 0)?;
        scope.send(&data, next, 1)?;
        scope.send(&data, comm.size(), 0).map(drop)
    });
    assert!(matches!(failed, Err(Error::Argument(_))));
    data.fill(usize::MAX);
    comm.barrier()?;
    comm.receive(&mut data, previous, 0)?;
    assert!(data.iter().all(|&value| value == previous));
    comm.barrier()
}

/// A collective that all have started leaves the communicator usable. One that the others never start closes it.
fn abandoned_collectives(comm: &Communicator) -> Result<()> {
    let fail = |starts_barrier: bool| {
        let failed = comm.scope(|scope| {
            if starts_barrier {
                scope.barrier();
            }
            comm.send(&[0_u8], comm.size(), 0)
        });
        assert!(matches!(failed, Err(Error::Argument(_))));
    };
    fail(true);
    let other = comm.duplicate()?;
    fail(comm.rank() == 0);
    other.barrier()?;
    // The first may yet pair with the one that rank 0 did enter.
    assert!(comm.size() == 1 || comm.barrier().and_then(|()| comm.barrier()).is_err());
    Ok(())
}

fn splitting(comm: &Communicator) -> Result<()> {
    let part = comm.split((comm.rank() > 0).then_some(0), -(comm.rank() as i64))?;
    let place = part.map(|part| (part.rank(), part.size()));
    assert_eq!(place, (comm.rank() > 0).then(|| (comm.size() - 1 - comm.rank(), comm.size() - 1)));
    Ok(())
}

fn shipping(comm: &Communicator) -> Result<()> {
    let (next, previous) = ((comm.rank() + 1) % comm.size(), (comm.rank() + comm.size() - 1) % comm.size());
    let blocks = [vec![1; 4], vec![2; 5]];
    let sends = blocks.iter().map(|block| (next, block.clone().into())).collect();
    let receives = blocks.iter().map(|block| (previous, vec![0; block.len()])).collect();
    assert_eq!(comm.ship(sends, receives).wait()?, blocks);
    Ok(())
}

fn wrong_length(comm: &Communicator) -> Result<()> {
    let mut output = vec![0; if comm.rank() == 0 { 3 } else { 2 }];
    match comm.allreduce(&[1, 2], &mut output, Operation::Sum) {
        Err(Error::Argument(_)) => assert_eq!(comm.rank(), 0),
        Err(Error::Failure(_)) => assert_ne!(comm.rank(), 0),
        other => panic!("{other:?}"),
    }
    Ok(())
}

fn revoking(comm: &Communicator) -> Result<()> {
    if comm.rank() == 0 {
        comm.revoke();
    }
    assert!(comm.barrier().is_err() && comm.is_revoked() && comm.failed().is_empty());
    assert_eq!(comm.agree(!(1 << comm.rank()))?.flags, !0 << comm.size());
    assert_eq!(comm.shrink()?.allreduce_one(1, Operation::Sum)?, comm.size());
    Ok(())
}
