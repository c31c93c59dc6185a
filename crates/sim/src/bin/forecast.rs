//! Simulates the main job on a cluster of any size, with Shoal's choices and with the yardsticks.

use std::num::ParseIntError;
use std::sync::Arc;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use shoal_plan::{Call, Collective, Layout, Reduction, choose};
use shoal_sim::forecast::{Hardware, Model, Network, Noise, Record, Trial};

/// A trial of steps alone lasts as long as the cost model predicts for this many.
const STEPS_ALONE: u32 = 20;

/// Simulates the main job: the production plans and engine in every rank, on virtual time.
#[derive(Parser)]
struct Options {
    /// NODESxRANKS, or each node's ranks, such as 7,1,5,3
    #[arg(long, default_value = "512x64", value_parser = sizes)]
    layout: std::vec::Vec<usize>,
    /// What joins the nodes
    #[arg(long, default_value = "switched")]
    network: Network,
    /// The delay between two nodes, one way
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..))]
    latency_us: u64,
    /// Each node's link, each way
    #[arg(long, default_value_t = 100_000)]
    mbit: usize,
    /// What a card takes over each message that it receives; the testbed's wire takes 3200
    #[arg(long, default_value_t = 400)]
    card_ns: u64,
    /// Let small messages pass the switch's queues
    #[arg(long)]
    priorities: bool,
    /// Make small messages wait behind bulk data in the sender's card
    #[arg(long)]
    one_queue: bool,
    /// How long each rank computes in each step
    #[arg(long, default_value_t = 0)]
    compute_us: u64,
    /// By how many percent that varies either way
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(..=100))]
    spread: u32,
    /// What each rank then exchanges with each of four neighbours
    #[arg(long, default_value_t = 0)]
    halo_bytes: usize,
    /// How many times a second each core is interrupted
    #[arg(long, default_value_t = 250, value_parser = clap::value_parser!(u32).range(..=1000))]
    noise_hz: u32,
    /// The mean length of an interruption
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(..=500))]
    noise_us: u64,
    /// Force an algorithm, as SHOAL_ALGORITHM does
    #[arg(long)]
    force: Option<String>,
    /// What each rank transposes
    #[arg(long, default_value_t = 48)]
    mib: usize,
    /// Simulate no more of a transpose than this, and extrapolate; 0 for all of it
    #[arg(long, default_value_t = 20)]
    first_ms: u64,
    /// Whose algorithms to run
    #[arg(long, value_delimiter = ',', default_value = "shoal,doubling,flat")]
    algorithms: Vec<Algorithms>,
    /// What to simulate
    #[arg(long, value_delimiter = ',', default_value = "allreduce,sum,transpose,both")]
    parts: Vec<Part>,
    /// Print the length of each step
    #[arg(long)]
    each_step: bool,
    /// The results are the same with any number
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Algorithms {
    /// What the cost model picks
    Shoal,
    /// The same, but recursive doubling among the nodes for the allreduce
    Doubling,
    /// Recursive doubling and a pairwise exchange among all ranks
    Flat,
}

#[derive(Clone, Copy, ValueEnum)]
enum Part {
    /// The 8-byte MIN alone
    Allreduce,
    /// An 8-byte floating-point SUM, with the ranks placed cyclically
    Sum,
    /// The transpose alone
    Transpose,
    /// Steps of the MIN during a transpose
    Both,
}

fn sizes(text: &str) -> Result<Vec<usize>, ParseIntError> {
    match text.split_once('x') {
        Some((nodes, ranks)) => Ok(vec![ranks.parse()?; nodes.parse()?]),
        None => text.split(',').map(str::parse).collect(),
    }
}

fn allreduce(ordered: bool) -> Call {
    Call::new(Collective::Allreduce(Reduction { element_bytes: 8, ordered }), 8)
}

impl Options {
    fn hardware(&self) -> Hardware {
        let latency = Duration::from_micros(self.latency_us);
        let noise = Noise { per_second: self.noise_hz, length: Duration::from_micros(self.noise_us) };
        Hardware {
            network: self.network,
            latency,
            link_bytes_per_ms: 125 * self.mbit,
            card_time: Duration::from_nanos(self.card_ns),
            has_priorities: self.priorities,
            has_one_queue: self.one_queue,
            noise,
        }
    }

    fn trial(&self, algorithms: Algorithms, part: Part) -> Trial {
        let place = if matches!(part, Part::Sum) { Layout::cyclic } else { Layout::block };
        let layout = Arc::new(place(&self.layout));
        let radices = vec!["2"; layout.nodes().next_power_of_two().ilog2() as usize].join("x");
        let algorithm = match algorithms {
            Algorithms::Shoal => self.force.clone(),
            Algorithms::Doubling => Some(format!("exchange:radix={radices},leaders=1")),
            Algorithms::Flat => Some("flat".to_owned()),
        };
        let bytes = (self.mib << 20) / layout.size() / 8 * 8;
        let transpose = Call::new(Collective::Alltoall, bytes);
        let (step, transpose) = match part {
            Part::Allreduce => (Some(allreduce(false)), None),
            Part::Sum => (Some(allreduce(true)), None),
            Part::Transpose => (None, Some(transpose)),
            Part::Both => (Some(allreduce(false)), Some(transpose)),
        };
        let limit = if self.first_ms == 0 { Duration::MAX } else { Duration::from_millis(self.first_ms) };
        let computing = Duration::from_micros(self.compute_us);
        let model =
            Model { computing, spread_percent: self.spread, halo_bytes: self.halo_bytes, ..Model::default() };
        Trial { layout, hardware: self.hardware(), algorithm, transpose, step, model, limit }
    }

    fn forecast(&self, mut trial: Trial) -> String {
        let pick = |call| choose(&trial.layout, &call, &trial.hardware.machine(), trial.algorithm.as_deref());
        let (step, transpose) = (trial.step.clone().map(pick), trial.transpose.clone().map(pick));
        if let (Some(step), None) = (&step, &transpose) {
            trial.limit =
                STEPS_ALONE * (Duration::from_nanos(step.cost.time_ns as u64) + 2 * trial.model.computing);
        }
        let record = trial.run(self.threads);
        if self.each_step {
            let lengths_us: Vec<_> = record.step_lengths().map(|length| length.as_micros()).collect();
            println!("Steps, us: {lengths_us:?}");
        }
        let step = step.map(|step| format!("{}, {} hops ({})", steps(&record), step.cost.hops, step.name));
        let transpose = transpose.map(|transpose| format!("{} ({})", share(&trial, &record), transpose.name));
        step.into_iter().chain(transpose).collect::<Vec<_>>().join(&format!("\n{:21}", ""))
    }
}

fn steps(record: &Record) -> String {
    let Some((mean, p99)) = record.mean_step().zip(record.step_percentile(99)) else {
        return "no step ended".to_owned();
    };
    let (mean_us, p99_us) = (mean.as_secs_f64() * 1e6, p99.as_secs_f64() * 1e6);
    format!("{:.0} steps/s: mean {mean_us:.0} us, p99 {p99_us:.0} us of {}", 1e6 / mean_us, record.steps())
}

/// The transpose's time, and how much of it the busiest link would need.
fn share(Trial { layout, hardware, transpose, .. }: &Trial, record: &Record) -> String {
    let block_bytes = transpose.clone().map_or(0, |call| call.bytes);
    let link_bytes =
        |node| (block_bytes * layout.locals(node) * (layout.size() - layout.locals(node))) as f64;
    let links = (0..layout.nodes()).map(link_bytes);
    let least_ms = links.clone().fold(0.0, f64::max) / hardware.link_bytes_per_ms as f64;
    let (all_bytes, done_bytes) = (links.sum::<f64>(), record.bulk_bytes as f64);
    let (part, time_ms) = match record.transposed_at() {
        Some(time) => (1.0, time.as_secs_f64() * 1e3),
        // The rest is taken to go at the rate of the second half, when the pipeline had filled.
        None => {
            let halves = 2.0 + (all_bytes - done_bytes) / record.late_bulk_bytes as f64;
            (done_bytes / all_bytes, record.stopped_at.as_secs_f64() * 500.0 * halves)
        }
    };
    let basis = if part < 1.0 { format!(", from its first {:.2}%", 100.0 * part) } else { String::new() };
    format!("{:.1}% of the link: {time_ms:.1} ms{basis}", 100.0 * least_ms / time_ms)
}

fn main() {
    let options = Options::parse();
    println!("Simulated: {} ranks on {} nodes", options.layout.iter().sum::<usize>(), options.layout.len());
    println!("{:?}", options.hardware());
    for &part in &options.parts {
        let title = part.to_possible_value().expect("no part is hidden");
        for &algorithms in &options.algorithms {
            let forecast = options.forecast(options.trial(algorithms, part));
            println!("{:10} {:9} {forecast}", title.get_name(), format!("{algorithms:?}").to_lowercase());
        }
    }
}
