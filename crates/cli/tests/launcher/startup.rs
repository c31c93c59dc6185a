//! The library's start-up. The ranks are this test program, running one of its own tests.

use std::collections::HashSet;
use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use shoal::init;
use shoal::init::settings::Settings;

use crate::support::{Outcome, SHOAL, run, shell};

const MEMBER: [&str; 4] =
    ["--exact", "startup::a_process_joins_its_job_or_is_a_job_of_one", "--nocapture", "-q"];

/// Runs `script` for each rank, with `"$@"` as the program that joins.
pub fn members(options: &str, script: &str) -> Command {
    let mut command = shell(options, script);
    command.arg(std::env::current_exe().unwrap()).args(MEMBER);
    command
}

#[test]
fn a_process_joins_its_job_or_is_a_job_of_one() {
    let joined = init::join(&Settings::from_env().unwrap()).unwrap_or_else(|error| panic!("{error}"));
    let (me, directory) = (joined.me, &joined.directory);
    assert_eq!((directory.address(me), directory.pid(me)), (joined.endpoint.address(), std::process::id()));

    let mut view = DefaultHasher::new();
    (joined.secret.expose(), directory.nodes().iter().map(|node| &node.name).collect::<Vec<_>>())
        .hash(&mut view);
    (0..directory.size()).for_each(|it| (directory.address(it), directory.node_of(it)).hash(&mut view));
    let node = directory.node_of(me);
    let memory = File::from(joined.segment).metadata().unwrap().ino();
    println!("\njoined {me} {node} {} {memory} {}", directory.nodes()[node].name, view.finish());
    match joined.pmi {
        Some(_) if std::env::var("DESERTER") == Ok(me.to_string()) => std::process::exit(0),
        Some(mut pmi) => {
            init::conclude(&mut *pmi).unwrap();
            // This is how Hydra tells of another rank's failure.
            signal_hook::low_level::raise(signal_hook::consts::SIGUSR1).unwrap();
            pmi.finalize();
        }
        None => assert_eq!(directory.size(), 1),
    }
}

/// Checks that all processes agree on the job, and share memory node by node. Returns each one's node name.
pub fn node_names(outcome: &Outcome) -> Vec<&str> {
    assert_eq!(outcome.status, 0, "{}", outcome.errors);
    let reports = outcome.output.lines().filter_map(|line| line.strip_prefix("joined "));
    let mut rows: Vec<Vec<_>> = reports.map(|line| line.split(' ').collect()).collect();
    rows.sort_by_key(|row| row[0].parse::<usize>().unwrap());
    let distinct = |columns: std::ops::Range<usize>| {
        rows.iter().map(|row| &row[columns.clone()]).collect::<HashSet<_>>().len()
    };
    assert_eq!(distinct(4..5), 1, "the processes see different jobs");
    assert_eq!([distinct(1..2), distinct(3..4)], [distinct(1..4); 2], "memory does not follow nodes");
    rows.iter().map(|row| row[2]).collect()
}

#[test]
fn the_directory_shows_the_layout_that_was_launched() {
    let outcome = run(&mut members("--layout 3,1,2 --place cyclic --latency 50us", r#"exec "$@""#));
    assert_eq!(node_names(&outcome), ["node0", "node1", "node2", "node0", "node2", "node0"]);
}

#[test]
fn a_host_needs_no_descriptor_for_each_guest_and_its_record_may_span_keys() {
    let outcome = run(&mut members("--layout 250,30,1 --place random:3", r#"ulimit -Sn 32; exec "$@""#));
    assert_eq!(node_names(&outcome).len(), 281);
}

#[test]
fn ranks_that_can_meet_are_one_node_unless_slurm_sets_them_apart() {
    let together = run(&mut members("--layout 3x1", r#"unset SHOAL_NODE SLURMD_NODENAME; exec "$@""#));
    assert_eq!(node_names(&together).iter().collect::<HashSet<_>>().len(), 1);
    let apart = run(&mut members("-n 3", r#"SHOAL_NODE= SLURMD_NODENAME=n$((PMI_RANK % 2)) exec "$@""#));
    assert_eq!(node_names(&apart), ["n0", "n1", "n0"]);
}

#[test]
fn a_script_may_run_one_program_after_another() {
    assert_eq!(node_names(&run(&mut members("--layout 2x2", r#""$@" > /dev/null && exec "$@""#))).len(), 4);
}

#[test]
fn a_rank_that_never_joins_fails_the_job() {
    let absent =
        |how| run(&mut members("--layout 2x2", &format!(r#"[ $PMI_RANK = 3 ] && {how}; exec "$@""#)));
    absent("exit 0").assert_one_line(1, "rank 3 on node1 has ended while others wait for it in start-up");
    absent("kill -9 $$").assert_one_line(137, "rank 3 on node1 was killed by SIGKILL");
    absent("kill -STOP $$").assert_one_line(1, "rank 3 on node1 has been stopped for 8s");
}

/// That is while the machine is being measured.
#[test]
fn a_rank_that_joins_and_ends_before_start_up_is_concluded_fails_the_job() {
    run(members("--layout 2x2", r#"exec "$@""#).env("DESERTER", "3"))
        .assert_one_line(1, "rank 3 on node1 has ended while others wait for it in start-up");
}

#[test]
fn start_up_gives_up_at_its_deadline() {
    let mut job = members("-n 2", r#"[ $PMI_RANK = 1 ] && sleep 1000; exec "$@""#);
    let outcome = run(job.env("SHOAL_STARTUP_DEADLINE", "1s"));
    assert!(outcome.status != 0 && outcome.errors.contains("raise SHOAL_STARTUP_DEADLINE"), "{outcome:?}");
}

#[test]
fn a_misspelt_setting_is_reported_once() {
    let mut job = Command::new(SHOAL);
    job.args(["run", "-n", "3"]).arg(std::env::current_exe().unwrap()).args(MEMBER);
    run(job.env("SHOAL_DEADLIEN", "1h")).assert_one_line(0, "did you mean SHOAL_DEADLINE?");
}
