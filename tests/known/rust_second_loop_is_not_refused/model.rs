//! A spin-up and a forecast, each in a resilient loop. docs/recovery.md says that the second is refused.
use shoal::{Communicator, Operation};
use shoal_checkpoint::{Array, Result, run_resilient};

fn phase(world: Communicator<'_>, forcing: u64) -> Result<Communicator<'_>> {
    let (world, total) = run_resilient(world, |world, checkpoints| {
        let mut state = [0_u64; 2];
        checkpoints.restore("state", &mut state)?;
        while state[0] < 10 {
            state = [state[0] + 1, state[1] + world.allreduce_one(forcing, Operation::Sum)?];
            checkpoints.commit(&[Array::new("state", &state)])?;
            if (forcing, state[0], world.rank()) == (100, 5, 1) && std::fs::File::create_new("has-crashed").is_ok() {
                std::process::abort();
            }
        }
        Ok((world.duplicate()?, state[1]))
    })?;
    if world.rank() == 0 {
        println!("forcing {forcing} total {total}");
    }
    Ok(world)
}

fn main() -> Result {
    let job = shoal::init()?;
    drop(phase(phase(job.world(), 1)?, 100)?);
    Ok(job.finalize()?)
}
