//! A machine that stalls for a few seconds costs time, and no error, though it wakes behind a port that takes few packets.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use rayon::prelude::*;
use shoal_plan::{Call, Collective, Layout};
use shoal_sim::fabric::{Hardware, Weather};
use shoal_sim::{Caller, Setup, Simulation};

const LIMIT: Duration = Duration::from_secs(300);

/// What a stall may cost on each link of a stalled node. One that goes on repairing takes over a hundred.
const CONNECTS_PER_LINK: u64 = 32;

/// A job that transposes again and again.
#[derive(Clone, Copy, Debug)]
struct Job {
    nodes: usize,
    locals: usize,
    /// What each rank sends to each other.
    block_bytes: usize,
    /// The longest wait in the queue of a port, which takes 2,500 packets a second.
    queue_ms: u64,
}

/// What befalls some nodes in the middle of the second transpose.
#[derive(Clone, Debug)]
struct Stall {
    nodes: Range<usize>,
    length_ms: u64,
    /// Otherwise they run on, and are only cut off.
    is_paused: bool,
}

#[derive(Debug)]
struct Outcome {
    first_error: Option<String>,
    /// When the last rank ended each transpose.
    ends: [Duration; 3],
    connects: u64,
}

impl Stall {
    fn set(&self, simulation: &mut Simulation, nodes: usize, is_on: bool) {
        for node in self.nodes.clone() {
            if self.is_paused {
                simulation.set_stalled(node, is_on);
            } else {
                (0..nodes).filter(|&it| it != node).for_each(|it| simulation.set_cut(node, it, is_on));
            }
        }
    }
}

impl Job {
    fn run(self, stall: Option<(Duration, &Stall)>) -> Outcome {
        let layout = Layout::block(&vec![self.locals; self.nodes]);
        let weather =
            Weather { packets_per_second: 2500.0, queue: Duration::from_millis(self.queue_ms), loss: 0.0 };
        let hardware = Hardware {
            latency: Duration::from_micros(700),
            link_bytes_per_second: 31.25e6,
            weather: Some(weather),
            ..Hardware::default()
        };
        let outcome = RefCell::new(Outcome { first_error: None, ends: Default::default(), connects: 0 });
        let running = RefCell::new(layout.size());
        let program = async |caller: Caller| {
            let (world, call) = (caller.world().await, Call::new(Collective::Alltoall, self.block_bytes));
            // A job's first seconds have timers of their own.
            caller.compute(Duration::from_secs(2)).await;
            for round in 0..3 {
                let data = vec![caller.me() as u8; self.block_bytes * layout.size()];
                let pending = caller.collective(world, call.clone(), &data);
                drop(data);
                match caller.finish(pending).await {
                    Ok((_, output)) => {
                        let mut blocks = output.chunks(self.block_bytes).enumerate();
                        assert!(blocks.all(|(from, block)| block.iter().all(|&byte| byte == from as u8)));
                        outcome.borrow_mut().ends[round] = caller.now();
                    }
                    Err(error) => {
                        _ = outcome
                            .borrow_mut()
                            .first_error
                            .get_or_insert(format!("at {:.1?}: {error}", caller.now()))
                    }
                }
            }
            *running.borrow_mut() -= 1;
            caller.compute(LIMIT).await;
        };
        let mut simulation = Simulation::new(&Setup { hardware, ..Setup::new(&layout, 1) }, program);
        if let Some((at, stall)) = stall {
            while simulation.step(at) {}
            stall.set(&mut simulation, self.nodes, true);
            while simulation.step(at + Duration::from_millis(stall.length_ms)) {}
            stall.set(&mut simulation, self.nodes, false);
        }
        let has_error = || outcome.borrow().first_error.is_some();
        while *running.borrow() > 0 && !has_error() {
            assert!(simulation.step(LIMIT), "some ranks hang");
        }
        outcome.borrow_mut().connects = simulation.packets().connects;
        drop(simulation);
        outcome.into_inner()
    }

    /// No stall may give an error, cost more than twice its length and a second, or set off a storm of connects.
    fn outlives(self, stalls: &[Stall]) {
        let calm = self.run(None);
        assert_eq!(calm.first_error, None, "with no stall");
        let judge = |stall: &Stall| {
            let outcome = self.run(Some(((calm.ends[0] + calm.ends[1]) / 2, stall)));
            let cost = outcome.ends[2].saturating_sub(calm.ends[2]);
            let connects = outcome.connects.saturating_sub(calm.connects);
            println!(
                "{self:?}, {stall:?}: {cost:.1?} and {connects} connects more; {:?}",
                outcome.first_error
            );
            let is_dear = cost > Duration::from_millis(2 * stall.length_ms + 1000);
            let is_storm = connects > CONNECTS_PER_LINK * (stall.nodes.len() * self.nodes) as u64;
            outcome.first_error.or((is_dear || is_storm).then(|| format!("{stall:?} costs too much")))
        };
        let failures: Vec<_> = stalls.par_iter().filter_map(judge).collect();
        assert!(failures.is_empty(), "{failures:#?}");
    }

    /// Stalls of one node, of a rack, and of all.
    fn stalls(self, lengths_ms: &[u64]) -> Vec<Stall> {
        let of = |nodes: Range<usize>| {
            lengths_ms.iter().map(move |&length_ms| Stall {
                nodes: nodes.clone(),
                length_ms,
                is_paused: true,
            })
        };
        [5..6, self.rack(), 0..self.nodes].into_iter().flat_map(of).collect()
    }

    fn rack(self) -> Range<usize> {
        self.nodes / 2..self.nodes * 5 / 8
    }
}

/// Its blocks are so large that every node talks to every other.
fn all_pairs(nodes: usize) -> Job {
    Job { nodes, locals: 1, block_bytes: 8000, queue_ms: 400 }
}

#[test]
fn a_job_outlives_stalls_and_cuts_of_six_seconds() {
    let job = all_pairs(64);
    let cuts = [5..6, job.rack()].map(|nodes| Stall { nodes, length_ms: 6000, is_paused: false });
    job.outlives(&[job.stalls(&[6000]), cuts.into()].concat());
}

#[test]
#[ignore = "large"]
fn so_do_jobs_of_other_shapes_whatever_the_length() {
    let crowded = Job { nodes: 64, locals: 2, block_bytes: 2000, queue_ms: 100 };
    for job in [crowded, all_pairs(128), Job { block_bytes: 1000, ..all_pairs(512) }] {
        job.outlives(&job.stalls(&[3000, 5000, 6000]));
    }
}

#[test]
#[ignore = "large"]
fn a_rack_of_a_busy_job_outlives_a_cut_of_six_seconds() {
    let job = all_pairs(128);
    job.outlives(&[Stall { nodes: job.rack(), length_ms: 6000, is_paused: false }]);
}
