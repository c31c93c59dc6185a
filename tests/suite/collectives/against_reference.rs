//! The six collectives against the serial reference: blocking and not, in place and not.

use std::fs;

use shoal_tests::Program;

use crate::{passes_on, passes_on_every_shape};

#[test]
fn the_values_used_here_expose_the_order_of_a_sum() {
    passes_on("1x1", "block", "collectives", "values_expose_order");
}

#[test]
fn calls_of_any_kind_and_size_can_follow_each_other() {
    passes_on("2x8", "block", "random_order", "mixed");
    passes_on("5,2,6", "cyclic", "random_order", "mixed");
}

#[test]
fn any_rank_can_be_the_root() {
    passes_on_every_shape("collectives", "roots");
}

#[test]
fn many_calls_can_be_outstanding_and_end_in_any_order() {
    passes_on_every_shape("collectives", "outstanding");
}

#[test]
fn small_calls_and_a_large_one_share_a_communicator() {
    passes_on_every_shape("collectives", "small_behind_large");
}

#[test]
fn no_call_returns_before_every_rank_has_entered_it() {
    passes_on("3,1,2", "cyclic", "collectives", "nobody_leaves_early");
}

#[test]
fn results_are_exact_with_64_ranks_on_a_node() {
    passes_on("1x64", "block", "collectives", "sizes 300000");
    passes_on("64,3", "random:5", "collectives", "sizes 300000");
}

#[test]
fn results_are_exact_on_many_small_nodes() {
    passes_on("23x1", "block", "collectives", "sizes 300000");
    passes_on("11x3", "cyclic", "collectives", "ragged 300");
}

#[test]
fn results_are_exact_with_more_ranks_than_cores() {
    let cores = std::thread::available_parallelism().unwrap().get();
    passes_on(&format!("3x{cores}"), "block", "collectives", "ragged 300");
}

#[test]
fn results_are_exact_over_a_slow_link() {
    for case in ["sizes 1100000", "outstanding", "small_behind_large"] {
        let job = Program::test("collectives").job(case).layout("3,1,2");
        job.options("--latency 50us --bandwidth 2500mbit").run().assert_passed();
    }
}

#[test]
fn results_are_exact_where_ranks_may_not_read_each_others_memory() {
    let job = Program::test("collectives").job("sizes 5000000").layout("3,2");
    job.env("SHOAL_SINGLE_COPY", "off").run().assert_passed();
}

#[test]
fn results_are_exact_where_a_transpose_goes_in_bands() {
    let job = Program::test("collectives").job("sizes 1100000").layout("2,1,2,1,1,2");
    job.env("SHOAL_ALGORITHM", "streamed:copies=2,banded=1").run().assert_passed();
}

/// What the machine has free, or the container's limit if that is less.
fn available_bytes() -> u64 {
    let number_after = |path, label| {
        let text = fs::read_to_string(path).ok()?;
        text.split_once(label)?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    let free_kib = number_after("/proc/meminfo", "MemAvailable:").expect("Linux reports its free memory");
    (free_kib << 10).min(number_after("/sys/fs/cgroup/memory.max", "").unwrap_or(u64::MAX))
}

#[test]
fn results_are_exact_where_hops_are_so_long_that_waiters_nap() {
    for case in ["ragged 100", "outstanding", "small_behind_large"] {
        let job = Program::test("collectives").job(case).layout("3,1,2");
        job.options("--latency 500us").run().assert_passed();
    }
}

mod long {
    use super::*;

    #[test]
    fn results_are_exact_from_no_bytes_to_many_mebibytes() {
        passes_on_every_shape("collectives", "sizes 18000000");
    }

    #[test]
    fn ranks_that_run_ahead_disturb_nothing() {
        passes_on_every_shape("collectives", "ragged 1000");
    }

    #[test]
    fn buffers_may_exceed_4_gibibytes() {
        const NEEDED_BYTES: u64 = 18 << 30;
        if available_bytes() < NEEDED_BYTES {
            eprintln!("skipped: this test needs {} GiB of free memory", NEEDED_BYTES >> 30);
            return;
        }
        passes_on("1x2", "block", "huge", "everything");
        passes_on("2x1", "block", "huge", "everything");
    }

    #[test]
    fn results_are_exact_with_one_copy_and_with_two() {
        for algorithm in ["streamed:copies=1", "streamed:copies=2", "scatter-allgather:copies=1"] {
            for layout in ["1x5", "3,1,2"] {
                let job = Program::test("collectives").job("sizes 18000000").layout(layout);
                job.env("SHOAL_ALGORITHM", algorithm).run().assert_passed();
            }
        }
    }
}
