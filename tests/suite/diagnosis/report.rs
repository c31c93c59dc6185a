//! `--report` and `--trace`. The arithmetic has exact tests in `shoal-report`; here the figures come from real ranks.
//!
//! A busy machine can make any rank a true straggler. So a live page is held against the trace of its own run, and that
//! no innocent rank is blamed is tested on the traces in tests/recordings.

use std::fs;
use std::process::Command;

use serde_json::Value;
use shoal_tests::{Job, Program, Run, repository};

use super::trace_replay::Timings;
use crate::output;

/// Every sentence that blames a rank or a node has these words.
const BLAME: &str = "the others up";

fn late(arguments: &str) -> Job {
    Program::test("late").job(arguments)
}

/// Runs a job that is given a file's path, and returns what it wrote there.
fn written(run: impl FnOnce(&str) -> Run) -> (Run, String) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("output");
    let run = run(path.to_str().unwrap());
    let contents = fs::read_to_string(path).unwrap_or_else(|error| panic!("{error}: {run}"));
    (run, contents)
}

/// Runs a job that must pass, and returns the run, its report and the timings in its trace.
fn profiled(job: Job) -> (Run, String, Timings) {
    let trace = tempfile::NamedTempFile::new().unwrap();
    let (run, page) =
        written(|path| job.options(&format!("--report {path} --trace {}", trace.path().display())).run());
    run.assert_passed();
    (run, page, Timings::from_trace(&fs::read_to_string(trace.path()).unwrap()))
}

#[track_caller]
fn assert_no_blame_without_cause(page: &str, timings: &Timings, slow_node: Option<usize>) {
    let has_cause = timings.page(slow_node).contains(BLAME);
    assert!(has_cause || !page.contains(BLAME), "{}", text(page));
}

/// The text of the report on a trace in tests/recordings.
fn replayed(name: &str, slow_node: Option<usize>) -> String {
    let path = repository().join(format!("tests/recordings/{name}.json.gz"));
    text(&Timings::from_trace(&output(Command::new("zcat").arg(path))).page(slow_node))
}

/// What a reader sees, with a bar after each cell of a table.
fn text(page: &str) -> String {
    let page = page.replace("</td>", "|");
    page.split('<').filter_map(|piece| Some(piece.split_once('>')?.1)).collect()
}

/// The time that follows `label`.
fn milliseconds(text: &str, label: &str) -> f64 {
    let mut words =
        text.split_once(label).unwrap_or_else(|| panic!("no `{label}` in {text}")).1.split([' ', '|', '\n']);
    let number: f64 = words.next().unwrap().parse().unwrap();
    let units = [("s", 1e3), ("ms", 1.0), ("µs", 1e-3)];
    let unit = words.next().unwrap();
    number * units.iter().find(|known| known.0 == unit).unwrap().1
}

#[test]
fn the_page_shows_the_hop_to_the_farthest_node_and_not_to_the_next() {
    // Timing the rate over so long a hop would take seconds.
    let job = late("one_stall 4").layout("5x1").env("SHOAL_MACHINE", "link=1gbit");
    let options = |path: &str| format!("--fault slow:node=3:latency=40ms@launch+0s --report {path}");
    let (_, page) = written(|path| job.options(&options(path)).run());
    assert!(milliseconds(&text(&page), "Planned at start-up for ") >= 30.0, "{}", text(&page));
    assert!(text(&page).contains("a hop, 1 Gbit/s a node"), "{}", text(&page));
}

#[test]
fn the_page_names_a_late_rank_and_refers_to_nothing_outside() {
    let job = late("timed_late_rank 4").layout("2x3").env("SHOAL_ALGORITHM", "tree");
    let (run, page, timings) = profiled(job);
    let text = text(&page);
    assert!(
        text.contains("6 ranks on 2 nodes") && text.contains("Rank 4 on node1 holds the others up"),
        "{text}"
    );
    // Rank 4 sleeps for at least 50 ms before each of 20 calls, and the other five of six ranks wait.
    let waits_ms = timings.waits_ms("allreduce");
    let came_last: Vec<_> = waits_ms.iter().filter(|waits_ms| waits_ms[4] == 0.0).collect();
    let late_ms = came_last.iter().copied().flatten().sum::<f64>() / (5 * came_last.len()) as f64;
    let waiting_ms = waits_ms.iter().flatten().sum::<f64>() / 6.0;
    for (label, traced_ms, least_ms) in
        [(" collectives, by ", late_ms, 40.0), ("allreduce of 8 B|20|", waiting_ms, 666.0)]
    {
        // The page rounds to three figures.
        let is_equal = (milliseconds(&text, label) / traced_ms - 1.0).abs() < 0.006;
        assert!(is_equal && traced_ms >= least_ms, "the trace has {traced_ms} ms for `{label}` in {text}");
    }
    // However busy the machine, no call lasts longer than its caller saw it last.
    for (rank, traced_ms) in timings.totals_ms("allreduce").enumerate() {
        let seen_ms = milliseconds(&run.stderr, &format!("rank {rank} summed for "));
        assert!(traced_ms <= 1.01 * seen_ms, "the trace has {traced_ms} ms for rank {rank}: {run}");
    }
    for row in ["nonblocking barrier|1|", "node0|1 MiB|", "allreduce of 8 B|tree"] {
        assert!(text.contains(row), "no `{row}` in {text}");
    }
    for reference in ["http", "href", "src=", "url(", "@import", "<script", "<link"] {
        assert!(!page.contains(reference), "{reference}");
    }
}

#[test]
fn the_page_names_a_link_that_is_narrow_or_long_and_blames_no_rank() {
    for (program, fault, words) in [
        ("only_sums", "rate=20mbit", "carries "),
        ("only_halos", "rate=20mbit", "carries "),
        ("only_steps", "latency=2ms", "delays a message by 2"),
        ("only_transposes", "latency=2ms", "delays a message by 2"),
    ] {
        let job = Program::test("troubles").job(&format!("{program} 5")).layout("16x64");
        let (_, page, timings) = profiled(job.options(&format!("--fault slow:node=9:{fault}@0s")));
        let text = text(&page);
        assert!(text.contains(&format!("The link of node9 is slow. It {words}")), "{text}");
        assert!(text.matches("(slow)").count() == 1, "{text}");
        assert_no_blame_without_cause(&page, &timings, Some(9));
    }
}

#[test]
fn the_page_does_not_blame_a_rank_that_stalled_once() {
    for (fault, slow_node) in [("", None), ("--fault slow:node=3:latency=2ms@0s", Some(3))] {
        let job = late("one_stall 2").layout("4x2");
        let (_, page, timings) = profiled(job.options(fault));
        assert_no_blame_without_cause(&page, &timings, slow_node);
    }
}

#[test]
fn no_rank_is_blamed_for_a_recorded_stall() {
    let [plain, slow] = [replayed("stall", None), replayed("stall-long", Some(3))];
    assert!(plain.contains("Rank 2 came last") && plain.contains("was slow only once"), "{plain}");
    assert!(!plain.contains(BLAME) && !slow.contains(BLAME), "{plain}\n{slow}");
}

#[test]
fn no_rank_is_blamed_for_a_recorded_link_that_is_narrow_or_long() {
    for program in ["only_steps", "only_sums", "only_halos", "only_transposes"] {
        for link in ["narrow", "long"] {
            let text = replayed(&format!("{program}-{link}"), Some(9));
            assert!(
                text.contains("The link of node9 is slow") && !text.contains(BLAME),
                "{program}, {link}: {text}"
            );
        }
    }
}

#[test]
fn the_trace_has_every_ranks_calls_under_its_node() {
    let job = late("one_late_rank 0").layout("2x3").place("cyclic");
    let (run, json) = written(|path| job.options(&format!("--trace {path}")).run());
    run.assert_passed();
    let trace: Value = serde_json::from_str(&json).unwrap();
    for rank in 0..6 {
        let is_ours = |event: &&Value| event["tid"] == rank + 1 && event["pid"] == rank % 2 + 1;
        let events = trace["traceEvents"].as_array().unwrap().iter().filter(is_ours);
        let count = |name: &str| events.clone().filter(|event| event["name"] == name).count();
        let counts =
            ["thread_name", "allreduce", &format!("rank {rank}: barrier"), "wait", "send", "finalize"];
        assert_eq!(counts.map(count), [1, 20, 2, 1, usize::from(rank == 0), 1], "rank {rank}");
    }
}

#[test]
fn the_setting_works_under_another_launcher() {
    let (run, page) = written(|path| late("one_late_rank 1").env("SHOAL_REPORT", path).run_under_hydra(3));
    run.assert_passed();
    assert!(text(&page).contains("Rank 1 on "), "{page}");
}

#[test]
fn idle_spares_are_neither_counted_nor_missed() {
    let job = late("one_late_rank 1").layout("3x1");
    let (run, page) = written(|path| job.options(&format!("--spares 2 --report {path}")).run());
    run.assert_passed();
    assert!(text(&page).contains("3 ranks on 3 nodes") && !page.contains("missing"), "{page}");
}

/// Each node's first rank waits for lost pings while it times its links, and its parent in the tree may have none to time.
#[test]
fn no_rank_is_missed_for_being_slow_to_send_its_figures() {
    let job = late("one_late_rank 1").layout("6x3");
    let (run, page) = written(|path| job.options(&format!("--loss 10 --report {path}")).run());
    run.assert_passed();
    assert!(text(&page).contains("18 ranks on 6 nodes") && !page.contains("missing"), "{}", text(&page));
}

#[test]
fn nor_is_one_that_was_known_to_have_finalized() {
    let job = Program::test("hears_of_a_departure").job("").layout("2x1");
    let (run, page) = written(|path| job.options(&format!("--report {path}")).run());
    assert!(run.status.success(), "{run}");
    assert!(text(&page).contains("2 ranks on 2 nodes") && !page.contains("missing"), "{}", text(&page));
}

#[test]
fn survivors_write_the_report_whoever_was_lost() {
    for lost in [0, 4, 7] {
        let job = late(&format!("one_lost_rank {lost}")).layout("4x2");
        let (run, page) = written(|path| job.options(&format!("--report {path}")).run());
        assert_eq!(run.stdout.matches("passed").count(), 7, "{run}");
        let text = text(&page);
        assert!(text.contains("7 ranks on") && text.contains(&format!("are missing: {lost}.")), "{text}");
    }
}

#[test]
fn ranks_that_were_not_told_to_profile_hold_nobody_up() {
    let program = Program::test("late");
    let (run, page) = written(|path| {
        let script = format!("{path}.sh");
        let text =
            format!("[ $PMI_RANK = 1 ] && unset SHOAL_REPORT; exec {} \"$@\"", program.path().display());
        fs::write(&script, text).unwrap();
        Program::at("sh")
            .job(&format!("{script} one_late_rank 0"))
            .layout("2x2")
            .env("SHOAL_REPORT", path)
            .run()
    });
    run.assert_passed();
    assert!(text(&page).contains("are missing: 1."), "{page}");
}

#[test]
fn a_report_that_cannot_be_written_does_not_fail_the_job() {
    let run = late("one_late_rank 0").layout("1x2").env("SHOAL_REPORT", "/dev/full").run();
    run.assert_passed();
    assert!(run.stderr.contains("cannot write the report to /dev/full"), "{run}");
}

#[test]
fn vacancies_take_no_share_of_the_trace() {
    let job =
        Program::build("examples/tidal").job("--steps 2000").layout("1x2").env("SHOAL_VACANCIES", "1000");
    let (run, _) = written(|path| job.options(&format!("--respawn --trace {path}")).run());
    assert!(run.status.success() && !run.stderr.contains("was cut"), "{run}");
}
