//! Costs that must grow with a job's nodes, and not with its ranks.

use shoal_tests::{Job, Program};

/// What rank 0 has printed, once all of the job's `ranks` have passed.
fn figure(job: Job, ranks: usize, label: &str) -> usize {
    let run = job.run();
    assert_eq!(run.stdout.lines().filter(|line| line.ends_with("passed")).count(), ranks, "{run}");
    run.value(label).parse().expect("a number")
}

/// Rank 0 may have 20 connections, and hears from 42 ranks of other nodes.
#[test]
fn a_flood_of_more_senders_than_sockets_opens_none() {
    let job = Program::test("growth").job("flood 256").layout("8x6").open_files(72);
    assert!(figure(job, 48, "new sockets") <= 1);
}

#[test]
fn columns_keep_their_connections_above_a_low_soft_limit_on_files() {
    let job = Program::test("growth").job("columns 40000").layout("24x1").limits("--nofile=64:4096");
    assert_eq!(figure(job, 24, "new sockets"), 0);
}

/// A ring for each pair would take 53 MiB.
#[test]
fn all_pairs_of_a_dense_node_trade_messages_in_shared_rings() {
    let job = Program::test("growth").job("local_pairs 3000").layout("1x66");
    assert!(figure(job, 66, "shared KiB") < 32 << 10);
}
