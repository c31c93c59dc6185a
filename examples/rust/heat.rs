//! Heat spreads round a ring, of which each rank holds an arc.
//!
//!     cargo build --release --bin heat
//!     shoal run --layout 3x2 -- target/release/heat

use shoal::Operation;

const CELLS: usize = 100;
const STEPS: usize = 500;

fn main() -> shoal::Result<()> {
    let job = shoal::init()?;
    let world = job.world();
    let (left, right) = ((world.rank() + world.size() - 1) % world.size(), (world.rank() + 1) % world.size());

    // The first and last cells are copies of the neighbours' edges.
    let mut arc = vec![0.0; CELLS + 2];
    arc[1] = if world.rank() == 0 { 1.0 } else { 0.0 };
    for _ in 0..STEPS {
        let (first, last) = ([arc[1]], [arc[CELLS]]);
        world.exchange(&first, left, &mut arc[CELLS + 1..], right, 0)?;
        world.exchange(&last, right, &mut arc[..1], left, 1)?;
        let next: Vec<f64> =
            arc.windows(3).map(|cells| (cells[0] + 2.0 * cells[1] + cells[2]) / 4.0).collect();
        arc[1..=CELLS].copy_from_slice(&next);
    }

    let heat = world.allreduce_one(arc[1..=CELLS].iter().sum::<f64>(), Operation::Sum)?;
    if world.rank() == 0 {
        println!("heat {heat:.9} after {STEPS} steps");
    }
    job.finalize()
}
