//! What the options ask for, and what is said when they cannot have it.

use std::collections::HashSet;
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::support::{SHOAL, run, shell};

fn nodes(options: &str) -> String {
    let outcome = run(&mut shell(options, "echo $PMI_RANK ${SHOAL_NODE#node}"));
    outcome.sorted_lines().iter().map(|line| &line[2..]).collect()
}

#[test]
fn ranks_are_placed_as_asked() {
    assert_eq!(nodes("--layout 3,1,2"), "000122");
    assert_eq!(nodes("--layout 3,1,2 --place cyclic"), "012020");
    assert_eq!(nodes("-n 3"), "000");
}

#[test]
fn spares_come_last_on_nodes_as_large_as_the_largest() {
    assert_eq!(nodes("--layout 1,2 --spares 3"), "011223");
    assert_eq!(run(&mut shell("--spares 1", "echo $SHOAL_SPARES of $PMI_SIZE")).output, "1 of 2\n1 of 2\n");
}

#[test]
fn each_node_is_one_process_group() {
    let outcome =
        run(&mut shell("--layout 3x4 --place random:7", "echo $SHOAL_NODE $(cut -d' ' -f5 /proc/$$/stat)"));
    let pairs: HashSet<_> = outcome.output.lines().map(|line| line.split_once(' ').unwrap()).collect();
    let groups: HashSet<_> = pairs.iter().map(|(_, group)| group).collect();
    assert_eq!((pairs.len(), groups.len()), (3, 3));
}

#[test]
fn as_mpirun_it_takes_np_and_leaves_the_programs_arguments_alone() {
    let outcome =
        run(Command::new(SHOAL).arg0("/bin/mpirun").args(["-np", "2", "echo", "a", "-np", "--help"]));
    assert_eq!(outcome.output, "a -np --help\n".repeat(2));
}

#[test]
fn a_mistake_gets_one_line_that_says_what_to_do() {
    for (options, advice) in [
        ("--layuot 2x2", "--layout"),
        ("--layout 0x4", "ask for 1 to 65535 nodes"),
        ("--layout 2x5000", "ask for 1 to 4096 ranks on a node"),
        ("--layout two", "such as 8x3"),
        ("--layout 2x2 -n 5", "leave out one"),
        ("--layout 60000x4000", "raise"),
        ("--place random", "random:SEED"),
        ("--latency 50", "such as 50us"),
        ("--bandwidth 1gb", "such as 2500mbit"),
        ("-n 2 --fault kill:rank=2@1s", "ranks are 0 to 1"),
        ("-n 2 --fault cut:node=0@1s", "a different node at each end"),
        ("--layout 2x1 --fault slow:node=0@1s", "latency=2ms"),
        ("--report /", "it is a directory"),
        ("--fault melt:node=0@1s", "begin with kill"),
    ] {
        run(&mut shell(options, "true")).assert_one_line(2, advice);
    }
    run(Command::new(SHOAL).arg("run")).assert_one_line(2, "PROGRAM");
    run(shell("-n 4", "true").env("SHOAL_DEADLINE", "soon")).assert_one_line(2, "SHOAL_DEADLINE is `soon`");
}

#[test]
fn a_program_that_cannot_run_is_reported_once() {
    let launch = |program| run(Command::new(SHOAL).args(["run", "--layout", "4x200", program]));
    launch("./no-such-program").assert_one_line(127, "cannot run `./no-such-program`");
    launch("/dev/null").assert_one_line(126, "executable");
}

#[test]
fn a_job_is_spread_to_fit_the_limit_on_open_files() {
    let limited = |layout| {
        run(Command::new("sh").args(["-c", "ulimit -n 100; exec \"$0\" run --layout $1 echo", SHOAL, layout]))
    };
    assert_eq!(limited("40x5").output.len(), 200);
    limited("1x200").assert_one_line(2, "ulimit -Hn");
}

fn mpiexec(words: &str, script: &str) -> Command {
    let mut command = Command::new(SHOAL);
    command.arg0("mpiexec").args(words.split(' ').flat_map(|word| match word {
        "SCRIPT" => vec!["sh", "-c", script],
        _ => vec![word],
    }));
    command
}

#[test]
fn as_mpiexec_it_takes_the_flags_of_other_launchers() {
    let words = "--oversubscribe --mca btl tcp -bind-to none -host localhost:4 -np 3 -ppn 2 -x A=1=2 -genv B b \
                 -wdir /usr --place=cyclic SCRIPT";
    let outcome = run(&mut mpiexec(words, "echo $PMI_RANK $SHOAL_NODE $A $B $PWD"));
    assert_eq!(outcome.sorted_lines(), ["0 node0 1=2 b /usr", "1 node1 1=2 b /usr", "2 node0 1=2 b /usr"]);
    run(&mut mpiexec("-host far-away -n 2 true", "")).assert_one_line(2, "--machines");
    assert!(run(&mut mpiexec("-version", "")).output.starts_with("mpiexec (Shoal) "));
    run(&mut mpiexec("-n two true", "")).assert_one_line(2, "a number of ranks");
    run(&mut mpiexec("-n 2", "")).assert_one_line(2, "PROGRAM");
}

#[test]
fn programs_between_colons_get_their_own_ranks_and_variables() {
    let script = "echo $PMI_RANK of $PMI_SIZE $A$B";
    let outcome = run(&mut mpiexec("-genv A a -n 2 -env B b SCRIPT : SCRIPT", script));
    assert_eq!(outcome.sorted_lines(), ["0 of 3 ab", "1 of 3 ab", "2 of 3 a"]);
    run(&mut mpiexec("-n 2 true : ./no-such-program", "")).assert_one_line(127, "`./no-such-program`");
}
