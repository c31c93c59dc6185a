//! Which processors ranks get.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::support::{Outcome, run, shell};

/// Two sockets, each with two caches of two cores of two hardware threads.
const TWO_SOCKETS: &str = "package:2 numa:1 l3cache:2 core:2 pu:2";

fn on_two_sockets(options: &str, variables: &str) -> Outcome {
    let variables = variables.split_whitespace().map(|it| it.split_once('=').unwrap());
    run(shell(options, "true").env("HWLOC_SYNTHETIC", TWO_SOCKETS).envs(variables))
}

/// Each rank's processors, or `bound` from "is not bound".
fn reported(options: &str, variables: &str) -> String {
    let errors = on_two_sockets(&format!("--report-bindings {options}"), variables).errors;
    Vec::from_iter(errors.lines().filter_map(|line| line.rsplit(' ').next())).join(" ").replace("bound", "-")
}

#[test]
fn ranks_are_mapped_and_bound_as_asked() {
    for (options, expected) in [
        ("-n 3 --bind-to core", "0-1 2-3 4-5"),
        ("-n 3 --bind-to hwthread", "0 1 2"),
        ("-n 2 --bind-to core:2", "0-3 4-7"),
        ("-n 3 --bind-to socket", "0-7 8-15 0-7"),
        ("-n 3 --map-by numa", "0-7 8-15 0-7"),
        ("-n 3 --map-by socket --bind-to core", "0-1 8-9 2-3"),
        ("-n 3 --map-by core --bind-to l3cache", "0-3 0-3 4-7"),
        ("-n 4 --map-by slot:PE=2 --bind-to core", "0-3 4-7 8-11 12-15"),
        ("-n 2 --map-by slot:PE=3 --use-hwthread-cpus", "0-2 3-5"),
        ("-n 2 --map-by package:PE=3", "0-5 8-13"),
        ("-n 4 --map-by ppr:2:socket", "0-7 0-7 8-15 8-15"),
        ("-n 4 --map-by ppr:2:socket:PE=1", "0-1 2-3 8-9 10-11"),
        ("-n 2 --map-by ppr:2:node --bind-to core", "0-1 2-3"),
        ("-n 2 --map-by ppr:2:node:PE=2", "0-3 4-7"),
        ("-n 2 --map-by socket --bind-to core:2", "0-3 8-11"),
        ("-n 2 --map-by socket --bind-to none", "- -"),
    ] {
        assert_eq!(reported(options, ""), expected, "{options}");
    }
    on_two_sockets("--report-bindings --bind-to l3cache", "")
        .assert_one_line(0, "socket 0, core 0-1, processor 0-3");
}

#[test]
fn by_default_ranks_are_bound_only_if_they_fill_the_machine_or_openmp_binds() {
    assert_eq!(reported("-n 4", ""), "- - - -");
    assert_eq!(reported("-n 6", ""), "0-1 2-3 4-7 8-9 10-11 12-15");
    assert_eq!(reported("-n 9", "OMP_PROC_BIND=true"), ["-"; 9].join(" "));
    assert_eq!(reported("-n 2", "OMP_PLACES=cores OMP_PROC_BIND=false"), "- -");
    for variables in ["OMP_NUM_THREADS=4", "OMP_PROC_BIND=close", "OMP_PLACES=cores"] {
        assert_eq!(reported("-n 2", variables), "0-7 8-15", "{variables}");
    }
}

#[test]
fn a_binding_that_cannot_be_had_is_one_line_and_the_job_runs() {
    on_two_sockets("-n 9 --bind-to core", "").assert_one_line(0, "room for 8 ranks, not 9");
    on_two_sockets("-n 3 --map-by ppr:1:socket", "").assert_one_line(0, "room for 2 ranks, not 3");
    on_two_sockets("--bind-to l2cache", "").assert_one_line(0, "no l2cache");
    let folder = format!("{}/no-hwloc", env!("CARGO_TARGET_TMPDIR"));
    std::fs::create_dir_all(&folder)
        .and_then(|()| std::fs::write(format!("{folder}/libhwloc.so.15"), ""))
        .unwrap();
    run(shell("--bind-to core", "true").env("LD_LIBRARY_PATH", folder)).assert_one_line(0, "install hwloc");
}

#[test]
fn a_rank_really_runs_on_its_share_of_what_the_launcher_may_use() {
    let (allowed, mut fewer) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    let last: Vec<_> = (0..CpuSet::MAX_CPU).rev().filter(|&it| allowed.is_set(it)).take(2).collect();
    last.iter().for_each(|&it| fewer.set(it));
    sched_setaffinity(None, &fewer).unwrap();
    let script = "sed -n 's/Cpus_allowed_list:.//p' /proc/self/status";
    let outcome = run(&mut shell(&format!("-n {} --bind-to hwthread", last.len()), script));
    let mut expected: Vec<_> = last.iter().map(usize::to_string).collect();
    expected.sort();
    assert_eq!(outcome.sorted_lines(), expected, "{outcome:?}");
}
