//! A pass of the resilient loop that meets a fault, stops stepping, and returns success. Then a second loop is tried.
//! With an argument, the loop is given a duplicate of the world.

use shoal::Operation;
use shoal_checkpoint::{Result, run_resilient};

fn main() -> Result {
    let job = shoal::init()?;
    let mut is_first = true;
    let world = if std::env::args().len() > 1 { job.world().duplicate()? } else { job.world() };
    let (unused, total) = run_resilient(world, |world, _| {
        if std::mem::take(&mut is_first) {
            let other = world.duplicate()?;
            other.revoke();
            // Another thread might be waiting on `world`.
            assert!(other.barrier().is_err() && world.is_revoked());
        }
        let total = (0..10).map_while(|_| world.allreduce_one(1u64, Operation::Sum).ok()).sum::<u64>();
        Ok((world.duplicate(), total))
    })?;
    println!("total {total}");
    if let Err(error) = run_resilient(unused?, |_, _| Ok(())) {
        println!("{error}");
    }
    Ok(job.finalize()?)
}
