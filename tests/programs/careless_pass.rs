//! A pass of the resilient loop that meets a fault, stops stepping, and returns success.

use shoal::Operation;
use shoal_checkpoint::{Result, run_resilient};

fn main() -> Result {
    let job = shoal::init()?;
    let mut is_first = true;
    let total = run_resilient(job.world(), |world, _| {
        if std::mem::take(&mut is_first) {
            let other = world.duplicate()?;
            other.revoke();
            // Another thread might be waiting on `world`.
            assert!(other.barrier().is_err() && world.is_revoked());
        }
        Ok((0..10).map_while(|_| world.allreduce_one(1u64, Operation::Sum).ok()).sum::<u64>())
    })?;
    println!("total {total}");
    Ok(job.finalize()?)
}
