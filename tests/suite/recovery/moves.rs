//! Ranks move to spares with no failure: from a node that is drained, or that limps.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use shoal_tests::{Job, Program, Running, built};

use super::checkpoints::Site;

const UNDER_WAY: &str = "under way";
const DRAINED: &str = "to move the ranks from node node1, which is being drained";

/// Three nodes of two ranks of limping.c, with no disk.
fn limping(site: &Site, spares: usize, words: &str) -> Job {
    let job = site.job("", &Program::test("limping"), words).env("SHOAL_CHECKPOINT_DIR", "");
    job.options(&format!("--spares {spares}"))
}

fn start(site: &Site, spares: usize, words: &str) -> Running {
    limping(site, spares, words).layout("3x2").start(UNDER_WAY)
}

fn drain_command(job: &Running, node: &str) -> Command {
    let mut command = Command::new(built("prefix/bin/shoal", "make"));
    command.args(["drain", node, &job.pid().to_string()]);
    command
}

/// The status of `shoal drain`, and what it has printed.
fn drain(job: &Running, node: &str) -> (i32, String) {
    let output = drain_command(job, node).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// Where a rank has started.
#[derive(Debug)]
struct Start {
    node: String,
    step: u64,
    /// The model and its keeper.
    pids: [Pid; 2],
}

fn starts(printed: &str, rank: usize) -> Vec<Start> {
    let start = |line: &str| {
        let words = Vec::from_iter(line.strip_prefix(&format!("rank {rank} is on "))?.split(' '));
        let pid = |place: usize| Pid::from_raw(words.get(place)?.parse().ok()?);
        Some(Start { node: words[0].into(), step: words.get(3)?.parse().ok()?, pids: [pid(5)?, pid(7)?] })
    };
    printed.lines().filter_map(start).collect()
}

fn latest(job: &Running, rank: usize) -> Start {
    starts(&job.printed(), rank).pop().unwrap()
}

fn signal(pids: &[Pid], signal: Signal) {
    pids.iter().for_each(|&pid| _ = kill_process(pid, signal));
}

/// Lets the model finish, and returns all that the job has printed.
#[track_caller]
fn finish(site: &Site, job: Running) -> String {
    fs::write(site.path("stop"), "").unwrap();
    let (status, printed) = job.await_end();
    assert!(
        status.success() && printed.contains("rank 0 is right") && !printed.contains("WRONG"),
        "{status}\n{printed}"
    );
    printed
}

#[track_caller]
fn assert_no_failure(printed: &str) {
    assert!(
        !["died", "killed", "going on from", "fail", "warning: the model"]
            .iter()
            .any(|it| printed.contains(it)),
        "{printed}"
    );
}

#[test]
fn nodes_are_drained_one_after_another_with_no_failure() {
    let site = Site::new();
    let job = start(&site, 6, "state=10000000");
    let keeper = latest(&job, 2).pids[1];
    // Rank 0 leaves too, and so does a node that has taken ranks.
    for node in ["node1", "node0", "node3"] {
        assert_eq!(drain(&job, node), (0, format!("The job has left {node}.\n")), "{}", job.printed());
    }
    job.await_printed("the end of a keeper", |_| !fs::exists(format!("/proc/{keeper}")).unwrap());
    let printed = finish(&site, job);
    assert_no_failure(&printed);
    let mut nodes = Vec::from_iter(starts(&printed, 2).into_iter().map(|it| it.node));
    nodes.dedup();
    assert!(nodes == ["node1", "node3", "node5"] && printed.contains(DRAINED), "{printed}");
    assert!(
        printed.matches("is right").count() == 6 && starts(&printed, 0)[1..].iter().all(|it| it.step >= 40),
        "{printed}"
    );
}

#[test]
fn a_drain_works_with_the_proof_off() {
    let site = Site::new();
    let job = limping(&site, 2, "").env("SHOAL_PROOF", "off").layout("3x2").start(UNDER_WAY);
    assert_eq!(drain(&job, "node1").0, 0, "{}", job.printed());
    assert_eq!(starts(&finish(&site, job), 2).len(), 2);
}

#[test]
fn a_drain_that_cannot_work_is_refused_and_starts_nothing() {
    let site = Site::new();
    let job = start(&site, 1, "");
    for (node, cause) in
        [("node1", "node1 has 2 ranks, and the other nodes have 1 idle spares"), ("n", "no node called n")]
    {
        let (status, said) = drain(&job, node);
        assert!(status == 2 && said.contains(cause), "{said}");
    }
    assert_eq!(starts(&finish(&site, job), 0).len(), 1);
}

#[test]
fn a_drain_is_refused_if_the_model_could_not_start_again() {
    let site = Site::new();
    site.shell("echo 1 > settings");
    for (words, cause) in
        [("settings=settings", "settings has changed"), ("reads=yes", "read from standard input")]
    {
        let model = format!("exec {} {words}", Program::test("limping").path().display());
        fs::write(site.path("rank"), format!("[ $PMI_RANK = 0 ] || {model}\n{model} < <(yes)")).unwrap();
        let job = site.job("", &Program::at("/bin/bash"), "rank").env("SHOAL_CHECKPOINT_DIR", "");
        let job = job.options("--spares 1").layout("3x1").start(UNDER_WAY);
        site.shell("echo 2 > settings");
        assert_eq!(drain(&job, "node1").0, 1, "{}", job.printed());
        let printed = finish(&site, job);
        assert!(printed.contains("node1 is not drained") && printed.contains(cause), "{printed}");
        assert_eq!(starts(&printed, 0).len(), 1);
        site.shell("rm stop");
    }
}

#[test]
fn a_drain_takes_no_suspended_job_for_one_that_has_left() {
    let site = Site::new();
    let job = start(&site, 2, "");
    job.await_printed("where all ranks are", |printed| (0..6).all(|rank| !starts(printed, rank).is_empty()));
    let all = Vec::from_iter((0..6).flat_map(|rank| latest(&job, rank).pids));
    let launcher = [Pid::from_raw(job.pid().cast_signed()).unwrap()];
    signal(&launcher, Signal::TSTP);
    let is_stopped = |pid| std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") T ");
    job.await_printed("nothing, being suspended", |_| all.iter().all(is_stopped));
    let (status, said) = drain(&job, "node1");
    signal(&launcher, Signal::CONT);
    assert!(status != 0 && said.contains("does not answer"), "{said}");
    finish(&site, job);
}

#[test]
fn a_drain_does_not_wait_for_keepers_that_are_cut_off() {
    let site = Site::new();
    let job = limping(&site, 4, "").options("--fault cut:node=1@3s").layout("3x2").start("going on from");
    let mut drain = drain_command(&job, "node1").spawn().unwrap();
    let status = std::cell::RefCell::new(|| drain.try_wait().unwrap());
    job.await_printed("the end of the drain", |_| status.borrow_mut()().is_some());
    assert!(drain.wait().unwrap().success(), "{}", job.printed());
    finish(&site, job);
}

#[test]
fn sigterm_ends_a_job_that_has_left_out_a_node_which_is_still_cut_off() {
    let site = Site::new();
    let job = limping(&site, 1, "").options("--fault cut:node=1@3s").layout("3x1").start("going on from");
    signal(&[Pid::from_raw(job.pid().cast_signed()).unwrap()], Signal::TERM);
    let (status, printed) = job.await_end();
    assert_eq!(status.code(), Some(143), "{printed}");
}

#[test]
fn a_drained_node_that_freezes_does_not_fail_the_job() {
    let site = Site::new();
    let job = limping(&site, 1, "").layout("3x1").start(UNDER_WAY);
    let keeper = latest(&job, 1).pids[1];
    let mut drain = drain_command(&job, "node1").spawn().unwrap();
    job.await_cue("rank 1 is on node3");
    signal(&[keeper], Signal::STOP);
    let printed = finish(&site, job);
    assert!(printed.matches("is right").count() >= 3, "{printed}");
    drain.wait().unwrap();
}

/// With its vote, the two nodes that are left in the end would be no majority.
#[test]
fn a_drained_node_that_freezes_loses_its_vote() {
    let site = Site::new();
    let job = limping(&site, 3, "interval=200").layout("3x1").start(UNDER_WAY);
    let keeper = latest(&job, 1).pids[1];
    let mut first_drain = drain_command(&job, "node1").spawn().unwrap();
    job.await_cue("rank 1 is on node3");
    signal(&[keeper], Signal::STOP);
    first_drain.wait().unwrap();
    assert_eq!(drain(&job, "node3").0, 0, "{}", job.printed());
    signal(&latest(&job, 2).pids, Signal::STOP);
    job.await_cue("rank 2 is on node5");
    finish(&site, job);
}

#[test]
fn ranks_go_back_from_a_node_that_computes_other_bits_or_fails() {
    for (words, why) in [
        ("strange=node3", "the new one computes other values"),
        ("hostile=node3", "has failed on the new one"),
    ] {
        let site = Site::new();
        let job = start(&site, 2, words);
        assert_eq!(drain(&job, "node1").0, 1, "{}", job.printed());
        let printed = finish(&site, job);
        let nodes = Vec::from_iter(starts(&printed, 2).into_iter().map(|it| it.node));
        assert!(
            printed.contains(why) && nodes[1] == "node3" && nodes.last().unwrap() == "node1",
            "{printed}"
        );
    }
}

/// A node is killed so long after the old models have ended. Wherever that hits, the job has no disk and must still have its checkpoint.
fn outlives_a_loss_in_a_move(victim: usize, delay: Duration) {
    let site = Site::new();
    let job = limping(&site, 6, "state=20000000").layout("4x2").start(UNDER_WAY);
    let (model, keepers) =
        (latest(&job, 2).pids[0], [0, 1].map(|place| latest(&job, 2 * victim + place).pids[1]));
    let mut drain = drain_command(&job, "node1").spawn().unwrap();
    while fs::exists(format!("/proc/{model}")).unwrap() {
        assert!(drain.try_wait().unwrap().is_none_or(|it| it.success()), "{}", job.printed());
        sleep(Duration::from_micros(200));
    }
    sleep(delay);
    signal(&keepers, Signal::KILL);
    drain.wait().unwrap();
    let printed = finish(&site, job);
    assert!(
        starts(&printed, 0)[1..].iter().all(|it| it.step >= 40) && printed.matches("is right").count() >= 8,
        "{printed}"
    );
}

#[test]
fn a_loss_in_the_middle_of_a_move_loses_no_checkpoint() {
    // Node 3 has the only other copies of node 1's images.
    for (victim, delay_ms) in [(3, 0), (3, 40), (1, 20)] {
        outlives_a_loss_in_a_move(victim, Duration::from_millis(delay_ms));
    }
}

/// The job has only the spares that the move has taken. On these links the hand-over lasts for seconds.
#[test]
fn the_recruits_of_a_move_take_the_ranks_of_a_node_that_is_lost_in_it() {
    for victim in [1, 2] {
        let site = Site::new();
        let job = limping(&site, 1, "state=5000000").options("--bandwidth 100mbit").layout("4x1");
        let job = job.env("SHOAL_COMPRESSION", "off").start(UNDER_WAY);
        let (keeper, recruit) = (latest(&job, victim).pids[1], process_numbered(&job, 4));
        let mut drain = drain_command(&job, "node1").spawn().unwrap();
        job.await_printed("a hand-over", |_| {
            let files = fs::read_dir(format!("/proc/{recruit}/fd")).unwrap().flatten();
            files
                .flat_map(|it| fs::read_link(it.path()))
                .any(|it| it.to_string_lossy().contains("checkpoint-"))
        });
        signal(&[keeper], Signal::KILL);
        drain.wait().unwrap();
        assert!(finish(&site, job).contains(&format!("rank {victim} is on node4")));
    }
}

#[test]
fn a_rank_that_moves_in_with_its_partner_keeps_a_copy_elsewhere() {
    let site = Site::new();
    // Rank 4 has the copies of rank 2's images, and both move to node 5. On these links a new copy takes a while.
    let job = limping(&site, 4, "state=2500000").options("--bandwidth 100mbit");
    let job = job.layout("2,1,1,1,1").start(UNDER_WAY);
    assert_eq!(drain(&job, "node1").0, 0, "{}", job.printed());
    let mut second_drain = drain_command(&job, "node3").spawn().unwrap();
    job.await_printed("a move of rank 4", |it| starts(it, 4).iter().any(|start| start.node == "node5"));
    signal(&[2, 4].map(|rank| latest(&job, rank).pids[1]), Signal::KILL);
    second_drain.wait().unwrap();
    finish(&site, job);
}

#[test]
#[ignore = "a trial of tests/run"]
fn a_recruit_that_is_lost_in_the_hand_over_does_not_fail_the_job() {
    let site = Site::new();
    // The copies take over a second, so the fault mostly hits them. At any other moment the job must succeed too.
    let job =
        limping(&site, 6, "state=5000000").options("--bandwidth 100mbit").layout("3x2").start(UNDER_WAY);
    let model = latest(&job, 2).pids[0];
    let mut drain = drain_command(&job, "node1").spawn().unwrap();
    job.await_printed("the end of a pass", |_| !fs::exists(format!("/proc/{model}")).unwrap());
    sleep(Duration::from_millis(300));
    signal(&[process_numbered(&job, 7)], Signal::KILL);
    drain.wait().unwrap();
    finish(&site, job);
}

/// The keeper that the launcher of `job` has started under this number.
fn process_numbered(job: &Running, number: usize) -> Pid {
    let (mut unseen, mark) = (vec![job.pid().to_string()], format!("\0PMI_RANK={number}\0"));
    while let Some(pid) = unseen.pop() {
        let environment = fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
        let is_warden =
            fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|it| it == "shoal-warden\n");
        if format!("\0{}", String::from_utf8_lossy(&environment)).contains(&mark) && !is_warden {
            return Pid::from_raw(pid.parse().unwrap()).unwrap();
        }
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            unseen.extend(children.split_whitespace().map(String::from));
        }
    }
    panic!("the job has no process {number}:\n{}", job.printed())
}

#[test]
#[ignore = "a trial of tests/run"]
fn losses_at_every_moment_of_a_move_lose_no_checkpoint() {
    for delay_ms in (0..30).map(|turn| turn * turn / 2 + turn) {
        std::thread::scope(|scope| {
            for victim in 0..4 {
                scope.spawn(move || outlives_a_loss_in_a_move(victim, Duration::from_millis(delay_ms)));
            }
        });
    }
}

/// Three machines of one rank, and one of a spare.
fn on_machines(test: impl FnOnce(&Site, Vec<Running>)) {
    let site = Site::new();
    limping(&site, 1, "").layout("1x1").on_machines(4, |jobs| {
        let launchers = Vec::from_iter(jobs.iter().map(|job| job.start("")));
        launchers[0].await_cue(UNDER_WAY);
        test(&site, launchers)
    });
}

#[test]
fn sigterm_to_one_launcher_drains_its_node() {
    on_machines(|site, mut launchers| {
        let (status, printed) = launchers.remove(1).end_with(Signal::TERM);
        assert!(status.success(), "{status}\n{printed}\n{}", launchers[0].printed());
        let printed = finish(site, launchers.remove(0)) + &printed;
        assert_no_failure(&printed);
        assert!(printed.contains("which is being drained"), "{printed}");
        assert!(launchers.into_iter().all(|launcher| launcher.await_end().0.success()));
    });
}

#[test]
fn sigterm_to_all_launchers_ends_the_job() {
    on_machines(|_, launchers| {
        signal(&Vec::from_iter(launchers.iter().flat_map(|it| Pid::from_raw(it.pid() as i32))), Signal::TERM);
        let endings = Vec::from_iter(launchers.into_iter().map(Running::await_end));
        assert!(endings[..3].iter().any(|(status, _)| status.code() == Some(143)), "{endings:?}");
    });
}

/// Stops node 1 for two seconds in every two and a half, until the job has printed `cue`.
fn pause_until(job: &Running, cue: &str) {
    let (pids, deadline) =
        ([2, 3].map(|rank| latest(job, rank).pids), Instant::now() + Duration::from_secs(200));
    while !job.printed().contains(cue) {
        assert!(Instant::now() < deadline, "the job never said `{cue}`:\n{}", job.printed());
        signal(pids.as_flattened(), Signal::STOP);
        sleep(Duration::from_secs(2));
        signal(pids.as_flattened(), Signal::CONT);
        sleep(Duration::from_millis(500));
    }
}

#[test]
fn a_node_that_keeps_pausing_is_replaced_on_request() {
    let site = Site::new();
    let job = limping(&site, 4, "").env("SHOAL_REPLACE_SLOW_NODES", "on").layout("3x2").start(UNDER_WAY);
    pause_until(&job, "to move the ranks from node node1, which keeps pausing");
    let printed = finish(&site, job);
    assert!(starts(&printed, 2)[1].node == "node3" && !printed.contains("going on from"), "{printed}");
}

/// Any new start would refuse this model.
#[test]
fn by_default_a_limping_node_is_only_named() {
    let site = Site::new();
    let job = start(&site, 4, "forgets=yes");
    pause_until(&job, "It is not replaced, since SHOAL_REPLACE_SLOW_NODES is off");
    assert_eq!(starts(&finish(&site, job), 0).len(), 1);
}

#[test]
fn the_last_nodes_worth_of_spares_is_kept_and_the_limping_node_named_once() {
    let site = Site::new();
    let job = limping(&site, 3, "").env("SHOAL_REPLACE_SLOW_NODES", "on").layout("3x2").start(UNDER_WAY);
    pause_until(&job, "warning: node node1 slows the job down: it keeps pausing");
    let printed = finish(&site, job);
    assert!(
        printed.matches("slows the job down").count() == 1 && starts(&printed, 0).len() == 1,
        "{printed}"
    );
}
