//! The Rust API, on any number of ranks.

use std::panic::{AssertUnwindSafe, catch_unwind};

use shoal::{Communicator, Error, InPlace, Operation, Received, Result};

fn main() -> Result<()> {
    let job = shoal::init()?;
    let world = job.world();
    machine(&world, job.machine())?;
    for case in [collectives, nonblocking, messages, abandoned_scopes, splitting, wrong_length, revoking] {
        case(&world.duplicate()?)?;
    }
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

fn splitting(comm: &Communicator) -> Result<()> {
    let part = comm.split((comm.rank() > 0).then_some(0), -(comm.rank() as i64))?;
    let place = part.map(|part| (part.rank(), part.size()));
    assert_eq!(place, (comm.rank() > 0).then(|| (comm.size() - 1 - comm.rank(), comm.size() - 1)));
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
