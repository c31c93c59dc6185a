//! The buffers of one call, filled with data that no other call has had, and the check of its result.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, bail};
use shoal::{Communicator, Rank};

use crate::case::{Case, ELEMENT_BYTES, Kind, Op};

pub struct Sample {
    pub input: Vec<f64>,
    pub output: Vec<f64>,
    pattern: Pattern,
}

/// What a rank gives and should get. Operands are whole numbers, so sums are exact. Other data is noise, which is not compressed.
struct Pattern {
    case: Case,
    rank: Rank,
    size: usize,
    serial: u64,
}

impl Sample {
    /// All ranks must make their samples in the same order.
    pub fn new(world: &Communicator, case: Case) -> Self {
        static MADE: AtomicU64 = AtomicU64::new(0);
        let (rank, size, call) = (world.rank(), world.size(), case.call(world.size()));
        let pattern = Pattern { case, rank, size, serial: MADE.fetch_add(1, Ordering::Relaxed) };
        let given = |bytes| (0..bytes / ELEMENT_BYTES).map(|index| pattern.given(index)).collect();
        let output = match case.collective {
            Kind::Broadcast if rank == case.root => given(case.bytes),
            _ => vec![f64::NAN; call.output_bytes(rank, size) / ELEMENT_BYTES],
        };
        Self { input: given(call.input_bytes(rank, size)), output, pattern }
    }

    pub fn call(&mut self, world: &Communicator) -> shoal::Result<()> {
        let Self { input, output, pattern: Pattern { case, .. } } = self;
        match case.collective {
            Kind::Barrier => world.barrier(),
            Kind::Broadcast => world.broadcast(output, case.root),
            Kind::Reduce => world.reduce(&*input, output, case.operation(), case.root),
            Kind::Allreduce => world.allreduce(&*input, output, case.operation()),
            Kind::Allgather => world.allgather(&*input, output),
            Kind::Alltoall => world.alltoall(&*input, output),
            other => unreachable!("no benchmark asks for {other:?}"),
        }
    }

    pub fn check(&self) -> Result<()> {
        let Self { output, pattern, .. } = self;
        match (0..output.len()).find(|&index| output[index] != pattern.expected(index)) {
            Some(index) => {
                bail!("element {index} is wrong on rank {} after {:?}", pattern.rank, pattern.case)
            }
            None => Ok(()),
        }
    }
}

impl Pattern {
    fn given(&self, index: usize) -> f64 {
        match self.case.op {
            // The ranks add 0, 1, 2, ... to a base, starting from one that is drawn for each element.
            Some(_) => (self.draw(0, index) + (self.draw(1, index) + self.rank) % self.size) as f64,
            None => self.noise(self.rank, index),
        }
    }

    fn expected(&self, index: usize) -> f64 {
        let (block, size) = (self.case.bytes / ELEMENT_BYTES, self.size);
        match (self.case.op, self.case.collective) {
            (Some(Op::Min), _) => self.draw(0, index) as f64,
            (Some(Op::Sum), _) => (size * self.draw(0, index) + size * (size - 1) / 2) as f64,
            (None, Kind::Allgather) => self.noise(index / block, index % block),
            (None, Kind::Alltoall) => self.noise(index / block, self.rank * block + index % block),
            (None, _) => self.noise(self.case.root, index),
        }
    }

    /// A number below 2³² that every rank can work out.
    fn draw(&self, stream: usize, index: usize) -> usize {
        self.generator(stream, index).u32(..) as usize
    }

    /// The same for a finite number whose other 63 bits are random.
    fn noise(&self, stream: usize, index: usize) -> f64 {
        f64::from_bits(self.generator(stream, index).u64(..) & !(1 << 52))
    }

    fn generator(&self, stream: usize, index: usize) -> fastrand::Rng {
        fastrand::Rng::with_seed((self.serial << 44) ^ ((stream as u64) << 28) ^ index as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_check_notices_a_missing_a_stale_and_a_damaged_result() {
        let job = shoal::init().unwrap();
        let world = job.world();
        for collective in [Kind::Reduce, Kind::Allreduce, Kind::Allgather, Kind::Alltoall] {
            let [mut first, mut second] =
                [(); 2].map(|()| Sample::new(&world, Case::new(collective, Op::Sum, 64, 0)));
            assert!(first.check().is_err());
            first.call(&world).unwrap();
            first.check().unwrap();
            second.output.clone_from(&first.output);
            assert!(second.check().is_err());
            first.output[7] = first.output[7].next_up();
            assert!(first.check().is_err());
        }
        drop(world);
        job.finalize().unwrap();
    }
}
