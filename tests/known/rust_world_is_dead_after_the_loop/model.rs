//! Steps in the resilient loop, and sums after it on the job's world.
use shoal::Operation;
use shoal_checkpoint::{Array, Result, run_resilient};

fn main() -> Result {
    let job = shoal::init()?;
    let steps = run_resilient(job.world(), |world, checkpoints| {
        let mut step = [0_u64];
        checkpoints.restore("step", &mut step)?;
        while step[0] < 100 {
            world.barrier()?;
            std::thread::sleep(std::time::Duration::from_millis(20));
            step[0] += 1;
            checkpoints.commit(&[Array::new("step", &step)])?;
        }
        Ok(step[0])
    })?;
    eprintln!("the loop has succeeded");
    println!("total {}", job.world().allreduce_one(steps, Operation::Sum)?);
    Ok(job.finalize()?)
}
