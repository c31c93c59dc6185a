//! Grids, graphs and their neighbourhood collectives.

use shoal_tests::Program;

use crate::{passes_on, passes_on_every_shape};

#[test]
fn every_block_reaches_its_neighbour_in_grids_and_their_sections() {
    passes_on_every_shape("topologies", "grids");
}

#[test]
fn repeated_edges_of_a_graph_pair_up_in_order() {
    passes_on_every_shape("topologies", "whole_graph");
}

#[test]
fn edges_and_weights_reach_their_ends_whoever_declares_them() {
    passes_on_every_shape("topologies", "distributed_graphs");
}

#[test]
fn persistent_halos_match_in_whatever_order_they_are_started() {
    passes_on_every_shape("topologies", "restarts");
}

#[test]
fn dimensions_are_balanced_around_the_given_ones() {
    passes_on("1x1", "block", "topologies", "dimensions");
}

#[test]
fn a_neighbourhood_collective_waits_for_neighbours_only() {
    passes_on("2,1,2", "block", "topologies", "only_neighbours_are_awaited");
}

/// Ranks that know of sharing their cores make no bundles.
#[test]
fn blocks_that_share_packets_reach_their_neighbours() {
    for (layout, placement) in [("3x3", "block"), ("4,1,3", "cyclic")] {
        let job = Program::test("topologies").job("quick_succession").layout(layout).place(placement);
        job.env("SHOAL_MACHINE", "crowding=1").run().assert_passed();
    }
}

#[test]
fn one_ranks_mistake_in_a_neighbourhood_collective_closes_the_group() {
    passes_on("4,1,2", "block", "topologies", "unequal_counts 8");
    passes_on("4,1,2", "block", "topologies", "invalid_argument 8");
}

#[test]
fn different_neighbourhood_collectives_fail_even_if_their_lengths_agree() {
    for bytes in [0, 8, 300_000] {
        passes_on("2,3,2", "block", "topologies", &format!("other_calls {bytes}"));
    }
}

#[test]
fn a_halo_overtakes_messages_that_wait_at_its_sender() {
    passes_on("1x2", "block", "topologies", "behind_a_backlog");
    passes_on("2x1", "block", "topologies", "behind_a_backlog");
}

#[test]
fn halos_fail_everywhere_when_a_rank_is_killed_and_go_on_after_a_shrink() {
    survives("killed");
}

#[test]
fn halos_fail_everywhere_when_a_rank_is_paused_and_go_on_after_a_shrink() {
    survives("paused");
}

fn survives(fault: &str) {
    for (layout, bytes) in [("3,1,4", 8), ("1,1,2,4", 300_000)] {
        let run = Program::test("topologies").job(&format!("{fault} {bytes}")).layout(layout).run();
        assert_eq!(run.assert_passed(), 7);
    }
}
