//! The network between the first two nodes: what carries their data, and how fast.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use shoal::{Communicator, Job, Operation, Rank};

use super::Section;
use super::limits::{LINK_BATCH_BYTES, LINK_MESSAGE_BYTES, LINK_TRIPS};
use super::progress::Progress;
use crate::print;

#[derive(Serialize)]
struct Row {
    bytes: usize,
    /// How many ranks of each node take part.
    pairs: usize,
    /// Half a round trip.
    hop_us: f64,
    /// What all the pairs move in a second.
    gbit_s: f64,
    /// Counted, since a link that fails moves to TCP by itself.
    by_rdma_percent: u64,
}

pub fn measure(job: &Job, rounds: usize, progress: Progress) -> Result<Section> {
    let layout = job.layout();
    ensure!(layout.nodes() > 1, "the part `link` needs two nodes");
    let most_pairs = layout.locals(0).min(layout.locals(1));
    let mut cases = LINK_MESSAGE_BYTES.map(|bytes| (bytes, 1)).to_vec();
    cases.extend(LINK_MESSAGE_BYTES.last().filter(|_| most_pairs > 1).map(|&bytes| (bytes, most_pairs)));
    let mut rows = Vec::new();
    for (index, &(bytes, pairs)) in cases.iter().enumerate() {
        progress.show(index, cases.len(), &print::size(bytes));
        rows.push(row(job, bytes, pairs, rounds)?);
    }
    let verdict = match rows
        .iter()
        .map(|row| row.by_rdma_percent)
        .fold((100, 0), |(low, high), it| (it.min(low), it.max(high)))
    {
        (100, _) => "libfabric carried all of this",
        (_, 0) => "RDMA is not in use",
        _ => "some of this fell back to TCP",
    };
    Ok(Section { json: json!(rows), text: format!("{}\n{verdict}", print::table(&rows)), plot: None })
}

fn row(job: &Job, bytes: usize, pairs: usize, rounds: usize) -> Result<Row> {
    let (world, layout) = (job.world(), job.layout());
    let (node, local) = (layout.node_of(world.rank()), layout.local_of(world.rank()));
    let peer = (node < 2 && local < pairs).then(|| layout.rank_at(1 - node, local));
    let trips = (LINK_BATCH_BYTES / bytes).min(LINK_TRIPS);
    let (mut times_us, mut rdma_bytes) = (Vec::new(), 0);
    for round in 0..=rounds {
        world.barrier()?;
        let before = job.rdma_bytes();
        let time_us = peer.map_or(Ok(0.0), |peer| round_trips(&world, peer, bytes, trips, round))?;
        let slowest_us = world.allreduce_one(time_us, Operation::Max)?;
        // Only now is the last message sure to have left.
        let sent_bytes = job.rdma_bytes() - before;
        // The first round makes the connections.
        if round > 0 {
            times_us.push(slowest_us / (2 * trips) as f64);
            rdma_bytes += sent_bytes.min(if peer.is_some() { (trips * bytes) as u64 } else { 0 });
        }
    }
    times_us.sort_by(f64::total_cmp);
    let (hop_us, all_bytes) = (times_us[rounds / 2], (2 * pairs * rounds * trips * bytes) as u64);
    let by_rdma_percent = world.allreduce_one(rdma_bytes, Operation::Sum)? * 100 / all_bytes;
    Ok(Row { bytes, pairs, hop_us, gbit_s: (8 * pairs * bytes) as f64 / hop_us / 1e3, by_rdma_percent })
}

/// Passes one message to and fro, so that no cache holds it where it arrives. Returns the microseconds that this took.
fn round_trips(world: &Communicator, peer: Rank, bytes: usize, trips: usize, round: usize) -> Result<f64> {
    let (begins, mut expected) = (world.rank() < peer, vec![0_u8; bytes]);
    fastrand::Rng::with_seed((round * world.size() + peer.min(world.rank())) as u64).fill(&mut expected);
    let mut message = if begins { expected.clone() } else { vec![1; bytes] };
    let start = Instant::now();
    for hop in 0..2 * trips {
        if begins == hop.is_multiple_of(2) {
            world.send(&message, peer, 0)?;
        } else {
            world.receive(&mut message, peer, 0)?;
        }
    }
    let time_us = start.elapsed().as_secs_f64() * 1e6;
    ensure!(message == expected, "a message of {bytes} bytes is wrong on rank {}", world.rank());
    Ok(time_us)
}
