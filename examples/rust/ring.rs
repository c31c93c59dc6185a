//! Heat spreads round a ring, and ends on the same bits if ranks are lost on the way.
//!
//!     shoal run --layout 3x2 --spares 2 --fault kill:node=1@1s -- ring

use std::time::Duration;

use shoal::{Communicator, Operation};
use shoal_checkpoint::{Array, Checkpoints, Result, enter_keeper, run_resilient};

const STEPS: u64 = 300;
const CELLS: usize = 1000;

fn model(world: Communicator, checkpoints: &mut Checkpoints) -> Result {
    let (rank, size) = (world.rank(), world.size());
    let mut step = [0];
    let mut heat = Vec::from_iter((0..CELLS).map(|cell| ((rank * CELLS + cell) as f64).sin()));
    checkpoints.restore("step", &mut step)?;
    checkpoints.restore("heat", &mut heat)?;
    while step[0] < STEPS {
        let mut before = [0.0];
        world.exchange(&heat[CELLS - 1..], (rank + 1) % size, &mut before, (rank + size - 1) % size, 0)?;
        for cell in &mut heat {
            (*cell, before) = (*cell + 0.01 * (before[0] - *cell), [*cell]);
        }
        step[0] += 1;
        // A real model would have more to do.
        std::thread::sleep(Duration::from_millis(10));
        if step[0] % 20 == 0 {
            checkpoints.commit(&[Array::new("step", &step), Array::new("heat", &heat)])?;
        }
    }
    let energy: f64 = world.allreduce_one(heat.iter().map(|cell| cell * cell).sum(), Operation::Sum)?;
    if rank == 0 {
        println!("energy {energy}");
    }
    Ok(())
}

fn main() -> Result {
    enter_keeper();
    let job = shoal::init()?;
    run_resilient(job.world(), model)?;
    Ok(job.finalize()?)
}
