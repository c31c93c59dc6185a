//! `--fault`, and the failure policy once start-up is over.

use std::process::Command;

use rustix::time::{ClockId, clock_gettime};

use crate::startup::members;
use crate::support::{Launcher, run, shell};

/// Each rank goes through start-up, and then runs `script`.
fn after_startup(options: &str, script: &str) -> Command {
    members(options, &format!("\"$@\" > /dev/null || exit; {script}"))
}

#[test]
fn survivors_go_on_and_the_first_failure_gives_the_status() {
    let outcome = run(&mut after_startup("-n 3", "[ $PMI_RANK = 1 ] && exit 6; sleep 2; echo alive; exit 7"));
    assert_eq!((outcome.status, outcome.output.as_str()), (6, "alive\nalive\n"));
}

#[test]
fn an_abort_ends_everything_with_its_code() {
    let script = r#"[ $PMI_RANK = 1 ] && bash -c 'echo cmd=abort exitcode=42 >&$PMI_FD'; sleep 1000"#;
    assert_eq!(run(&mut after_startup("--layout 2x2", script)).status, 42);
}

#[test]
fn a_killed_node_does_not_end_the_others_and_its_time_is_logged() {
    let now = || clock_gettime(ClockId::Monotonic).tv_sec;
    let script = "[ $SHOAL_NODE = node1 ] && sleep 1000; sleep 3; echo $PMI_RANK";
    let (before, outcome) = (now(), run(&mut after_startup("--layout 3x2 --fault kill:node=1@1s", script)));
    outcome.assert_one_line(137, "fault kill:node=1@1s applied at ");
    assert_eq!(outcome.sorted_lines(), ["0", "1", "4", "5"]);
    let logged = outcome.errors.split_once(" at ").unwrap().1.split_once('.').unwrap().0;
    assert!((before + 1..=now()).contains(&logged.parse().unwrap()));
}

#[test]
fn a_paused_rank_is_waited_for_only_if_it_will_be_resumed() {
    let script = "[ $PMI_RANK = 1 ] && sleep 2; echo $PMI_RANK";
    let paused = run(&mut after_startup("-n 2 --fault pause:rank=1", script));
    assert_eq!((paused.status, paused.sorted_lines()), (137, vec!["0"]));
    let resumed = run(&mut after_startup("-n 2 --fault pause:rank=1 --fault resume:rank=1@4s", script));
    assert_eq!((resumed.status, resumed.sorted_lines()), (0, vec!["0", "1"]));
}

#[test]
fn a_restarted_rank_is_refused_and_the_job_goes_on() {
    let script = "[ $PMI_RANK = 1 ] && sleep 1000; sleep 1; echo $PMI_RANK";
    let outcome = run(&mut after_startup("--layout 2x1 --fault restart:node=1@200ms", script));
    assert!(outcome.errors.contains("this rank was started before"), "{outcome:?}");
    assert_eq!((outcome.status, outcome.output.as_str()), (137, "0\n"));
}

#[test]
fn a_job_of_victims_alone_has_not_succeeded() {
    assert_eq!(run(&mut shell("--fault kill:rank=0@launch+100ms", "sleep 1000")).status, 137);
}

#[test]
fn a_fault_that_was_never_applied_is_reported() {
    run(&mut shell("--fault kill:rank=0@1s", "true")).assert_one_line(0, "never due");
}

#[test]
fn ranks_are_warned_and_get_time_to_save_whatever_ends_the_job() {
    let saver = "trap 'sleep 1; echo saved >&2; exit' TERM";
    for cause in [r"bash -c 'echo cmd=abort exitcode=1 >&$PMI_FD'", "while :; do echo lost; sleep 0.1; done"]
    {
        let script = format!("{saver}; echo ready; read line; {cause}; while :; do sleep 0.1; done");
        let mut launcher = Launcher::start(&mut after_startup("", &script));
        launcher.read_lines(1);
        launcher.close_output();
        let outcome = launcher.finish();
        assert!(outcome.status != 0 && outcome.errors.contains("saved"), "{cause}: {outcome:?}");
    }
}

#[test]
fn a_rank_of_another_library_that_exits_with_0_unfinalized_ends_the_job() {
    let script = r#"bash -c 'echo cmd=init pmi_version=1 pmi_subversion=1 >&$PMI_FD; read -u $PMI_FD'
        [ $PMI_RANK = 1 ] || sleep 1000"#;
    run(&mut shell("-n 2 --timeout 60", script))
        .assert_one_line(1, "without calling MPI_Finalize; ending the job");
}

#[test]
fn the_parent_of_ranks_may_open_more_files_than_they() {
    let script = "ulimit -Sn; grep files /proc/$PPID/limits | xargs";
    let line = r#"ulimit -Sn 200; ulimit -Hn 900; exec "$0" run sh -c "$1""#;
    let outcome = run(std::process::Command::new("sh").args(["-c", line, crate::support::SHOAL, script]));
    assert_eq!(outcome.output, "200\nMax open files 900 900 files\n");
}
