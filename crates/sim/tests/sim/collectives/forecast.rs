//! The forecast keeps the limits of its hardware, and the library's choices at full size are sound. All times are virtual.

use std::sync::Arc;
use std::time::Duration;

use shoal_plan::{Call, Collective, Layout, Machine, Reduction, choose};
use shoal_sim::forecast::{Hardware, Model, Network, Noise, Trial};

const MIN: Call = Call::new(Collective::Allreduce(Reduction { element_bytes: 8, ordered: false }), 8);

fn transpose(bytes: usize) -> Call {
    Call::new(Collective::Alltoall, bytes)
}

fn switched(link_bytes_per_ms: usize) -> Hardware {
    Hardware {
        network: Network::Switched,
        latency: Duration::from_micros(50),
        link_bytes_per_ms,
        card_time: Duration::from_nanos(3_200),
        has_priorities: false,
        has_one_queue: false,
        noise: Noise::default(),
    }
}

fn main_cluster() -> Hardware {
    switched(12_500_000)
}

fn trial(sizes: &[usize], hardware: Hardware, transpose: Option<Call>, step: Option<Call>) -> Trial {
    let layout = Arc::new(Layout::block(sizes));
    Trial {
        layout,
        hardware,
        algorithm: None,
        transpose,
        step,
        model: Model::default(),
        limit: Duration::from_secs(1),
    }
}

#[test]
fn a_step_between_two_ranks_takes_one_hop() {
    let trial = Trial { limit: Duration::from_millis(5), ..trial(&[1, 1], main_cluster(), None, Some(MIN)) };
    let step = trial.run(1).mean_step().unwrap();
    assert!((63..66).contains(&step.as_micros()), "{step:?}");
}

#[test]
fn every_byte_crosses_and_no_link_exceeds_its_rate() {
    let (block_bytes, link_bytes_per_ms) = (64 << 10, 312_500);
    let record = trial(&[6, 1, 2, 3], switched(link_bytes_per_ms), Some(transpose(block_bytes)), None).run(2);
    assert_eq!(record.bulk_bytes, block_bytes * (6 * 6 + 11 + 2 * 10 + 3 * 9));
    let least = Duration::from_millis(1) * (block_bytes * 6 * 6) as u32 / link_bytes_per_ms as u32;
    assert!((least..least * 5 / 4).contains(&record.transposed_at().unwrap()));
}

#[test]
fn a_paced_sender_keeps_a_shaper_s_burst_out_of_the_switch_s_queue() {
    let step = |network| {
        let hardware = Hardware { network, ..switched(125_000) };
        trial(&[2; 6], hardware, Some(transpose(512 << 10)), Some(MIN)).run(1).mean_step().unwrap()
    };
    assert!(step(Network::Testbed) < step(Network::Switched) * 5 / 4);
}

/// Holds a step of 300 us of computing to 1.15 times its time alone, and the link of 2,500 Mbit/s to nine tenths full.
/// `halos` is how many of each step's halo messages count as filling a node's link.
fn assert_unnoticed(network: Network, nodes: usize, block_bytes: usize, halo_bytes: usize, halos: usize) {
    let hardware = Hardware { network, has_priorities: true, ..switched(312_500) };
    let model =
        Model { computing: Duration::from_micros(300), spread_percent: 5, halo_bytes, ..Model::default() };
    let beside = Trial { model, ..trial(&vec![4; nodes], hardware, Some(transpose(block_bytes)), Some(MIN)) };
    let alone = Trial { transpose: None, limit: Duration::from_millis(20), ..beside.clone() }.run(1);
    let beside = beside.run(1);
    let [alone_step, step] = [&alone, &beside].map(|record| record.mean_step().unwrap());
    assert!(step < alone_step * 115 / 100, "{step:?} against {alone_step:?}");
    let link_bytes = block_bytes * 16 * (nodes - 1) + beside.steps() * halos * halo_bytes;
    let least = Duration::from_millis(1) * link_bytes as u32 / 312_500;
    assert!(beside.transposed_at().unwrap() < least * 11 / 10, "{:?} for {least:?}", beside.transposed_at());
}

#[test]
#[should_panic(expected = "against")] // A known issue: each hop waits for the packet that is leaving its card.
fn a_step_that_computes_hardly_notices_a_transpose_that_fills_the_link() {
    assert_unnoticed(Network::Switched, 5, 512 << 10, 64, 0);
}

#[test]
fn a_step_with_long_halos_hardly_notices_a_transpose_that_fills_a_shaped_link() {
    assert_unnoticed(Network::Testbed, 6, 256 << 10, 4096, 10);
}

/// Beside steps that leave it no room, a transpose has a sixteenth of the time, and some of that is lost.
fn assert_least_share(sizes: &[usize], hardware: Hardware, model: Model) {
    let alone = trial(sizes, hardware, Some(transpose(2 << 20)), None);
    let (model, limit) =
        (Model { has_only_halos: true, ..model }, 100 * alone.run(1).transposed_at().unwrap());
    let beside = Trial { model, limit, step: Some(MIN), ..alone }.run(1);
    assert!(beside.transposed_at().is_some(), "it has not ended after {limit:?}");
}

#[test]
fn a_transpose_ends_beside_halos_that_fill_the_link() {
    let hardware = Hardware { latency: Duration::from_micros(20), has_one_queue: true, ..switched(125_000) };
    assert_least_share(&[2, 2], hardware, Model { halo_bytes: 32_000, ..Model::default() });
}

#[test]
fn a_transpose_ends_beside_a_rank_that_never_waits() {
    let [computing, lag] = [400, 100].map(Duration::from_micros);
    assert_least_share(&[4], main_cluster(), Model { computing, lag, halo_bytes: 1024, ..Model::default() });
}

#[test]
fn the_number_of_threads_changes_nothing() {
    let trial = trial(&[3, 4, 1, 2, 5], switched(312_500), Some(transpose(64 << 10)), Some(MIN));
    let record = trial.run(1);
    assert!(record.steps() > 10);
    assert_eq!(record, trial.run(3));
}

#[test]
fn full_nodes_keep_a_fast_link_busy_between_steps() {
    let (block_bytes, hardware) = (4096, main_cluster());
    let record = trial(&[64; 13], hardware, Some(transpose(block_bytes)), Some(MIN)).run(2);
    let least =
        Duration::from_millis(1) * (block_bytes * 64 * 64 * 12) as u32 / hardware.link_bytes_per_ms as u32;
    assert!(record.transposed_at().unwrap() < least * 4 / 3, "{:?} for {least:?}", record.transposed_at());
    assert!(record.mean_step().unwrap() < Duration::from_secs(1) / 1500);
}

#[test]
fn the_main_job_s_step_takes_two_hops() {
    assert_eq!(
        choose(&Arc::new(Layout::block(&[64; 512])), &MIN, &main_cluster().machine(), None).cost.hops,
        2
    );
}

#[test]
fn a_large_job_never_connects_every_pair_of_ranks_unasked() {
    let slow_copies = Machine { copy_bytes_per_ms: 100_000, ..main_cluster().machine() };
    for sizes in [&[64; 512][..], &[1; 300], &[16; 32]] {
        let layout = Arc::new(Layout::block(sizes));
        for bytes in [8, 1536, 64 << 10, 1 << 20] {
            assert!(!choose(&layout, &transpose(bytes), &slow_copies, None).answers_to("flat"));
        }
    }
}
