//! A channel holds back from replacing a silent connection behind a queue.

use super::limits::CROWDED_TIMEOUT;
use super::*;

/// Processes 0 and 1 connect, and then every packet takes 50 ms more, as it does behind other jobs' traffic.
fn behind_a_queue(seed: u64) -> Job {
    let job = Job::connected_pair(seed);
    job.world().weather.latency = ms(50);
    job
}

#[test]
fn a_silent_connection_behind_a_long_queue_is_kept_for_a_while_and_then_replaced_in_time() {
    for seed in seeds(8) {
        let mut job = behind_a_queue(seed);
        job.world().kill_flows(0);
        job.send(0, 1, 8);
        assert!(!job.run_until(CROWDED_TIMEOUT - ms(500), |job| job.in_flight == 0), "seed {seed}");
        job.deliver_within(ms(2000));
    }
}

#[test]
fn its_successor_can_be_stuck_too() {
    for seed in seeds(8) {
        let mut job = behind_a_queue(seed);
        job.world().kill_flows(0);
        job.send(0, 1, 8);
        job.world().weather.flow_bytes = 0;
        job.run_for(ms(5500));
        job.world().weather.flow_bytes = usize::MAX;
        job.deliver_within(ms(2500));
    }
}

#[test]
fn a_size_limit_behind_a_long_queue_is_reported_in_time() {
    for seed in seeds(8) {
        let mut job = behind_a_queue(seed);
        job.world().weather.passes_bytes = Some(1400);
        job.send(0, 1, 20_000);
        assert!(job.run_until(ms(8000), |job| !job.reports.is_empty()), "seed {seed}");
    }
}
