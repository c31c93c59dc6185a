//! Makes a report from the timings in a trace, so that a test can judge it whatever the scheduler did in that run.

use std::collections::BTreeMap;

use serde_json::Value;
use shoal_report::links::{Path, Speed, partners};
use shoal_report::{Kind, Occasion, RankTotals, Series, Summary};

/// Those that the traced programs make. All are on the world.
const COLLECTIVES: [&str; 3] = ["allreduce", "alltoall", "barrier"];

struct Call {
    name: String,
    start_ns: u64,
    time_ns: u64,
}

/// The blocking calls of each rank, by rank and node. Each list ends with `MPI_Finalize`.
pub struct Timings(BTreeMap<(usize, usize), Vec<Call>>);

impl Timings {
    pub fn from_trace(json: &str) -> Self {
        let trace: Value = serde_json::from_str(json).unwrap();
        assert_eq!(trace["otherData"]["calls_cut"], 0);
        let mut ranks = BTreeMap::<_, Vec<_>>::new();
        for event in trace["traceEvents"].as_array().unwrap().iter().filter(|event| event["ph"] == "X") {
            let [rank, node] = ["tid", "pid"].map(|key| event[key].as_u64().unwrap() as usize - 1);
            let [start_ns, time_ns] =
                ["ts", "dur"].map(|key| (event[key].as_f64().unwrap() * 1e3).round() as u64);
            let name = event["name"].as_str().unwrap().into();
            ranks.entry((rank, node)).or_default().push(Call { name, start_ns, time_ns });
        }
        Self(ranks)
    }

    /// Each rank's time in the calls named `name`.
    pub fn totals_ms(&self, name: &str) -> impl Iterator<Item = f64> {
        self.0.values().map(move |calls| {
            calls.iter().filter(|call| call.name == name).map(|call| call.time_ns as f64 / 1e6).sum()
        })
    }

    /// For each collective called `name`, how much longer each rank spent in it than the rank that came last.
    pub fn waits_ms(&self, name: &str) -> Vec<Vec<f64>> {
        let times_ns: Vec<Vec<_>> = (self.0.values())
            .map(|calls| calls.iter().filter(|call| call.name == name).map(|call| call.time_ns).collect())
            .collect();
        let waits_ms = |call: usize| {
            let shortest_ns = times_ns.iter().map(|times_ns| times_ns[call]).min().unwrap();
            times_ns.iter().map(|times_ns| (times_ns[call] - shortest_ns) as f64 / 1e6).collect()
        };
        (0..times_ns[0].len()).map(waits_ms).collect()
    }

    /// The report. A trace has no pings, so the caller says whose link was slow.
    pub fn page(&self, slow_node: Option<usize>) -> String {
        let mut summary = Summary::default();
        for (&(rank, node), calls) in &self.0 {
            summary.merge(summarize(RankTotals { rank, node, ..RankTotals::default() }, self.0.len(), calls));
        }
        let nodes = 1 + self.0.keys().map(|&(_, node)| node).max().unwrap();
        for from in 0..nodes {
            for to in partners(from, nodes) {
                let delay_ns = if [Some(from), Some(to)].contains(&slow_node) { 2_000_000 } else { 2000 };
                summary.paths.push(Path { from, to, speed: Speed { delay_ns, bytes_per_s: 1_000_000_000 } });
            }
        }
        summary.close();
        let nodes = (0..nodes).map(|node| format!("node{node}")).collect();
        shoal_report::page(&summary, &Occasion { nodes, ..Occasion::default() })
    }
}

/// One rank's run from its first call on, since a trace does not say when `MPI_Init` returned.
fn summarize(mut totals: RankTotals, ranks: usize, calls: &[Call]) -> Summary {
    let mut series = BTreeMap::<_, Series>::new();
    for (call, next) in calls.iter().zip(&calls[1..]) {
        totals.elapsed_ns += next.start_ns - call.start_ns;
        totals.longest_stretch_ns =
            totals.longest_stretch_ns.max(next.start_ns - call.start_ns - call.time_ns);
        if COLLECTIVES.contains(&call.name.as_str()) {
            let kind = Kind { name: call.name.clone(), bytes: 0, ranks, is_background: false };
            series.entry((0, kind)).or_default().add(totals.rank, call.time_ns);
            totals.collectives_ns += call.time_ns;
        } else {
            totals.others_ns += call.time_ns;
        }
    }
    Summary::new(totals, series.into_iter().collect(), None)
}
