//! What a start, a commit and a restart take, in collectives and connections. Among many ranks to a core, those are their time.

use std::fs::{self, File};

use rustix::process::{Pid, Signal, kill_process};
use shoal::diagnose::status::{Answer, Asker, Question};
use shoal::init::{JobOverview, MODEX_NAME};
use shoal_tests::{Program, Running};

/// The model and the keeper of each of the `ranks` of rounds.c, once all rest at `place`.
fn resting(job: &Running, place: &str, ranks: usize) -> Vec<[i32; 2]> {
    let parse = |printed: &str| -> Vec<Vec<i32>> {
        let lines = printed.split_inclusive('\n').filter_map(|it| it.strip_prefix(place)?.strip_suffix('\n'));
        lines.map(|it| it.split_whitespace().map(|it| it.parse().unwrap()).collect()).collect()
    };
    job.await_printed(place, |printed| parse(printed).len() == ranks);
    let mut lines = parse(&job.printed());
    lines.sort();
    lines.into_iter().map(|it| [it[1], it[2]]).collect()
}

fn signal(pid: i32, signal: Signal) {
    kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
}

/// The process's descriptors whose links have `text`.
fn descriptors(pid: i32, text: &str) -> Vec<std::path::PathBuf> {
    let all = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten().map(|it| it.path());
    all.filter(|it| fs::read_link(it).is_ok_and(|it| it.to_string_lossy().contains(text))).collect()
}

/// How many collectives the first process on the node of `pid` has begun.
fn collectives(pid: i32) -> u64 {
    let job = JobOverview::read(File::open(&descriptors(pid, MODEX_NAME)[0]).unwrap()).unwrap();
    let mut asker = Asker::new(&job.directory, job.node, &job.key).unwrap();
    let mut answers = (0..30).filter_map(|_| asker.ask_any(&[(job.node, Question::Sightings(0))]));
    let Some(Answer::Sightings(sightings)) = answers.next() else { panic!("the node does not answer") };
    sightings[0].collectives
}

#[test]
fn a_start_a_commit_and_a_restart_take_few_collectives() {
    let job = Program::test("rounds").job("").layout("3x2").options("--spares 2").start("begun");
    let ranks = resting(&job, "begun", 6);
    let [model, keeper] = ranks[0];
    let start = collectives(model) + collectives(keeper);

    ranks.iter().for_each(|it| signal(it[0], Signal::USR1));
    resting(&job, "confirmed", 6);
    let commit = collectives(model) + collectives(keeper) - start;

    let before = collectives(keeper);
    signal(ranks[3][1], Signal::KILL);
    let [model, keeper] = resting(&job, "restored", 6)[0];
    let restart = collectives(model) + collectives(keeper) - before;
    assert!(start <= 28 && commit <= 6 && restart <= 52, "{start}, {commit} and {restart}");
}

#[test]
fn a_variable_that_differs_by_rank_costs_connections_for_each_node_and_not_for_each_keeper() {
    let (nodes, locals) = (32, 4);
    let sockets = |wrapper: &str| -> usize {
        let program = Program::test("rounds");
        let script = tempfile::NamedTempFile::new().unwrap();
        fs::write(&script, format!("{wrapper} exec {}", program.path().display())).unwrap();
        let job = Program::at("/bin/sh").job(script.path().to_str().unwrap());
        let job = job.layout(&format!("{nodes}x{locals}")).start("begun");
        resting(&job, "begun", nodes * locals).iter().map(|it| descriptors(it[1], "socket:").len()).sum()
    };
    let (alike, differing) = (sockets(""), sockets("TILE=$PMI_RANK"));
    // A node trades with two others in each of five rounds. As many again are allowed, since two launches differ by some dozens.
    assert!(differing <= alike + 20 * nodes, "{differing} sockets for {alike}");
}
