//! Jobs under a shim that enforces the documented rules of Slingshot's and EFA's providers, and on the `shm` provider.

use std::process::Command;

use shoal_tests::{Job, Program, Run, built, repository};

const POSES: [&str; 2] = ["cxi", "efa"];

const MACHINE: &str = "hop=2us,link=200gbit,message=1us,socket=64gbit,burst=1048576,copy=64gbit,fetch=64gbit,signal=1us,crowding=4";

fn strictly(job: Job, provider: &str) -> Job {
    let shim = Program::fortran("libstrict_libfabric.so", "-shared -fPIC tests/programs/strict_libfabric.c");
    job.env("LD_PRELOAD", shim.path().to_str().unwrap()).env("SHOAL_TRANSPORT", &format!("ofi:{provider}"))
}

/// What one endpoint has asked of its card.
struct Use {
    card: usize,
    rank: usize,
    bytes: usize,
    maps: usize,
    unread_errors: usize,
}

#[track_caller]
fn uses(job: Job) -> (Run, Vec<Use>) {
    let run = job.run();
    run.assert_passed();
    assert!(!run.stderr.contains("TCP"), "{run}");
    let parse = |line: &str| {
        let numbers = Vec::from_iter(line.split([' ', ':']).filter_map(|word| word.parse().ok()));
        Use {
            card: numbers[0],
            rank: numbers[1],
            bytes: numbers[2],
            maps: numbers[3],
            unread_errors: numbers[4],
        }
    };
    let uses = run.stderr.lines().filter(|line| line.starts_with("card ")).map(parse).collect();
    (run, uses)
}

/// Runs the main job on two nodes, and holds each node's cards against each other.
fn cards_are_loaded_evenly_and_nothing_is_mapped(locals: usize, case: &str) {
    for provider in POSES {
        let job = Program::test("fabric").job(case).layout(&format!("2x{locals}"));
        // A measured machine would load the ranks that measure it, and might choose other plans from run to run.
        let job = job.env("SHOAL_MACHINE", MACHINE);
        let (run, uses) = uses(strictly(job, provider).env("FI_MR_CACHE_MONITOR", "userfaultfd"));
        assert!(uses.len() == 2 * locals && uses.iter().all(|it| it.maps + it.unread_errors == 0), "{run}");
        let mut loads = [[0; 4]; 2];
        uses.iter().for_each(|it| loads[it.rank / locals][it.card] += it.bytes);
        println!("{provider}: the cards sent {loads:?} bytes");
        for cards in loads {
            assert!(cards.iter().max().unwrap() * 10 <= cards.iter().min().unwrap() * 11, "{loads:?}");
        }
    }
}

#[test]
fn four_cards_share_a_transpose() {
    cards_are_loaded_evenly_and_nothing_is_mapped(4, "transposes 400000");
}

#[test]
#[ignore = "384 ranks: `tests/run providers`"]
fn four_cards_share_a_transpose_of_192_ranks_a_node() {
    cards_are_loaded_evenly_and_nothing_is_mapped(192, "transposes 8192");
}

#[test]
fn a_dying_peer_gives_errors_in_time_and_aborts_nobody() {
    for provider in POSES {
        let job = Program::test("fabric").job("recovers 3").layout("2x2").env("FAULT", "kill -KILL $PPID");
        uses(strictly(job, provider));
    }
}

#[test]
fn a_queue_that_overflows_costs_an_endpoint_and_no_data() {
    let job = Program::test("fabric").job("main_job").layout("2x1").env("OVERRUN", "1");
    strictly(job, "efa").run().assert_passed();
}

/// Processes that differ in `variable` are on different networks. One of them must say so, and all must pass.
fn assert_one_reports_another_network(job: Job, variable: &str) {
    let wrapper = format!("sh {}/tests/programs/slingshot_network.sh {variable}", repository().display());
    let run = strictly(job.options(&wrapper), "cxi").env("SHOAL_TRANSPORT", "auto:cxi").run();
    run.assert_passed();
    assert_eq!(run.stderr.matches("is on another job's network").count(), 1, "{run}");
}

#[test]
fn ranks_on_different_networks_of_slingshots_use_tcp_and_say_so() {
    assert_one_reports_another_network(Program::test("fabric").job("main_job").layout("2x1"), "PMI_RANK");
}

#[test]
fn so_does_a_process_that_joins_from_another_network() {
    let job = Program::test("fabric").job("rebuilds").layout("3x1").options("--respawn");
    assert_one_reports_another_network(job, "SHOAL_JOIN");
}

#[test]
fn no_variable_of_libfabrics_reaches_the_program() {
    let job = Program::test("fabric").job("variables").layout("2x1");
    let [with, without] = [strictly(job.clone(), "cxi"), job].map(|job| uses(job).0.stderr);
    let variables = |text: &str| text.lines().filter(|line| line.contains('=')).count();
    assert_eq!(variables(&with), variables(&without), "{with}");
}

#[test]
fn the_shm_provider_carries_the_main_job() {
    uses(Program::test("fabric").job("main_job").layout("2x2").env("SHOAL_TRANSPORT", "ofi:shm"));
}

#[test]
fn the_benchmark_says_whether_rdma_is_in_use() {
    for (transport, verdict) in [("ofi:shm", "libfabric carried all"), ("tcp", "RDMA is not in use")] {
        let mut command = Command::new(built("prefix/bin/shoal", "make"));
        command.args(["bench", "link", "--layout", "2x1", "--rounds", "1"]).env("SHOAL_TRANSPORT", transport);
        let output = command.output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(verdict), "{output:?}");
    }
}
