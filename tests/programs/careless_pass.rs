//! A pass of the resilient loop that meets a fault, stops stepping, and returns success. Then a second loop is tried.
//! With an argument, the loop is given a duplicate of the world.

use shoal::Operation;
use shoal_checkpoint::{Result, run_resilient};

fn main() -> Result {
    let job = shoal::init()?;
    let world = if std::env::args().len() > 1 { job.world().duplicate()? } else { job.world() };
    let total = run_resilient(world, |world, _| {
        let other = world.duplicate()?;
        if !world.is_replacement() {
            other.revoke();
        }
        Ok((0..10).map_while(|_| other.allreduce_one(1u64, Operation::Sum).ok()).sum::<u64>())
    })?;
    println!("total {total}");
    if let Err(error) = run_resilient(job.world(), |_, _| Ok(())) {
        println!("{error}");
    }
    Ok(job.finalize()?)
}
