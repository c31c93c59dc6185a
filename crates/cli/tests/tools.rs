//! `shoal explain` and `shoal bench`, run as a user runs them.

use std::process::{Command, Output};

use serde_json::Value;

const SHOAL: &str = env!("CARGO_BIN_EXE_shoal");
const BRIEFLY: &str = "--steps 50 --transpose 1MiB --rounds 1";

fn shoal(words: &str) -> Command {
    let mut command = Command::new(SHOAL);
    command.args(words.split(' '));
    command
}

fn text(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

fn json(command: &mut Command) -> Value {
    serde_json::from_str(&text(command.arg("--json"))).unwrap()
}

fn complaint(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    String::from_utf8(output.stderr).unwrap()
}

fn column(rows: &Value, name: &str) -> Vec<f64> {
    rows.as_array().unwrap().iter().map(|row| row[name].as_f64().unwrap()).collect()
}

#[test]
fn explain_puts_the_cheapest_candidate_at_the_top() {
    let report =
        json(&mut shoal("explain allreduce --bytes 8 --layout 512x64 --latency 50us --bandwidth 100gbit"));
    assert!(column(&report["candidates"], "predicted_us").is_sorted());
    for name in ["algorithm", "network_hops", "predicted_us"] {
        assert_eq!(report[name], report["candidates"][0][name]);
    }
    let hops = report["network_hops"].as_f64().unwrap();
    assert!((1.0..9.0).contains(&hops), "recursive doubling takes 9");
    assert!(report["predicted_us"].as_f64().unwrap() >= 50.0 * hops);
}

#[test]
fn explain_says_that_bands_win_by_a_rule() {
    for (layout, is_banded) in [("512x64", true), ("16x64", false)] {
        let call =
            format!("explain alltoall --bytes 1536 --layout {layout} --latency 50us --bandwidth 100gbit");
        let report = json(&mut shoal(&call));
        let has = |field: &str, words| report[field].as_str().unwrap().contains(words);
        assert_eq!([has("algorithm", "banded"), has("reason", "by a rule")], [is_banded; 2], "{report}");
    }
}

#[test]
fn explain_heeds_the_link() {
    let predict = |options| json(&mut shoal(&format!("explain allreduce --layout 64x4 {options}")));
    assert!(
        predict("--latency 5ms")["network_hops"].as_u64() < predict("--latency 1us")["network_hops"].as_u64()
    );
    let [slow, fast] = ["--bytes 8MiB --bandwidth 1gbit", "--bytes 8MiB --bandwidth 10gbit"].map(predict);
    assert!(slow["predicted_us"].as_f64() > fast["predicted_us"].as_f64());
}

#[test]
fn explain_names_a_winner_for_every_collective() {
    let all = "barrier broadcast reduce allreduce allgather alltoall gather scatter allgatherv reduce-scatter scan exscan";
    for collective in all.split(' ') {
        let options = "--bytes 4KiB --layout 7,1,5 --place cyclic --root 12 --op sum --ranks-per-core 2";
        assert!(text(&mut shoal(&format!("explain {collective} {options}"))).contains(" wins"));
    }
}

#[test]
fn explain_refuses_impossible_calls() {
    assert!(complaint(&mut shoal("explain broadcast --layout 2x2 --root 4")).contains("no rank 4"));
    assert!(complaint(&mut shoal("explain allreduce --bytes 12")).contains("multiple of 8"));
}

#[test]
fn an_unknown_algorithm_stops_the_launch() {
    assert!(complaint(shoal("run true").env("SHOAL_ALGORITHM", "quick")).contains("exchange"));
}

#[test]
fn bench_launches_itself_and_times_the_main_job_and_the_sweep() {
    let report = json(&mut shoal(&format!("bench --layout 2,1 --place cyclic {BRIEFLY}")));
    assert_eq!([&report["ranks"], &report["nodes"]], [3, 2]);
    assert_eq!(column(&report["main"], "calls")[..2], [50.0, 1.0]);
    let rows = [&report["main"], &report["sweep"]].map(|rows| rows.as_array().unwrap());
    assert_eq!(rows.map(Vec::len), [3, 25]);
    for row in rows.into_iter().flatten() {
        assert!(
            [&row["p50_us"], &row["p99_us"], &row["max_us"]].map(|time| time.as_f64().unwrap()).is_sorted()
        );
    }
}

#[test]
fn bench_is_one_rank_under_a_launcher() {
    let table = text(shoal("run -n 2").arg(SHOAL).args(shoal(&format!("bench main {BRIEFLY}")).get_args()));
    assert!(table.starts_with("ranks=2 nodes=1\n"), "{table}");
    assert_eq!(table.matches("overlap").count(), 1);
}

#[test]
fn bench_tries_the_rivals_of_each_choice() {
    let report = &json(&mut shoal("bench algorithms --layout 2,1,1 --rounds 1"))["algorithms"];
    let cells = report["cells"].as_array().unwrap();
    assert!(cells.iter().any(|cell| cell["candidates"][1].is_object()));
    for cell in cells {
        let times_us = column(&cell["candidates"], "measured_us");
        let best_us = times_us.iter().copied().fold(f64::INFINITY, f64::min);
        assert!((cell["ratio"].as_f64().unwrap() - times_us[0] / best_us).abs() < 1e-6);
    }
    let good = column(&report["cells"], "ratio").into_iter().filter(|&ratio| ratio <= 1.1).count();
    assert_eq!(report["summary"]["within_10_percent"], good);
}

#[test]
fn a_bad_value_that_the_launcher_does_not_see_is_reported_by_one_rank() {
    let output = shoal("run --layout 2x4 env SHOAL_DEADLINE=soon").args([SHOAL, "bench"]).output().unwrap();
    let errors = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && errors.matches("is `soon`").count() == 1, "{errors}");
}

#[test]
fn explain_draws_recursive_doubling_as_the_textbooks_do() {
    let text = text(&mut shoal("explain allreduce --layout 4x1 --draw=exchange:radix=2x2,leaders=1"));
    let rows: Vec<_> = text.lines().filter(|line| line.contains('▶')).collect();
    let expected = [
        "hop 1       0◀───────────▶1             2◀───────────▶3   8 B",
        "hop 2       0◀─────────────────────────▶2             │   8 B",
        "            │             1◀─────────────────────────▶3   8 B",
    ];
    assert_eq!(rows, expected, "{text}");
    assert!(text.contains("sends 8 messages between nodes, with 64 B in all"), "{text}");
}

#[test]
fn the_largest_drawings_fit_a_terminal_and_larger_ones_are_refused() {
    for call in ["allreduce --bytes 8", "alltoall --bytes 64KiB", "broadcast --bytes 64MiB"] {
        let text = text(&mut shoal(&format!("explain {call} --layout 10x10 --place random:1 --draw")));
        let mut drawing = text.lines().skip_while(|line| !line.contains("node0"));
        assert!(text.contains('▶') && drawing.all(|line| line.chars().count() <= 100), "{text}");
    }
    assert!(complaint(&mut shoal("explain barrier --layout 11x1 --draw")).contains("10 nodes"));
    assert!(complaint(&mut shoal("explain barrier --draw=quick")).contains("no algorithm"));
}

#[test]
fn bench_shows_progress_and_plots_only_when_asked_or_on_a_terminal() {
    let file = format!("{}/sweep.svg", env!("CARGO_TARGET_TMPDIR"));
    let _ = std::fs::remove_file(&file);
    let plain = text(shoal("bench sweep -n 2 --rounds 1 --plot").arg(&file));
    assert!(plain.is_ascii() && !plain.contains(['\r', '\x1b']), "{plain}");
    assert_eq!(std::fs::read_to_string(file).unwrap().matches("<polyline").count(), 6);

    let live = text(&mut shoal("bench sweep -n 2 --rounds 1 --live"));
    assert_eq!(live.matches("/25 ").count(), 25, "{live}");
    assert!(live.contains("\x1b[K\r\ncollective") && live.contains("median time against size"), "{live}");
    assert!(complaint(&mut shoal("bench main --plot unused.svg")).contains("sweep"));
}

#[test]
fn explain_refuses_a_call_whose_time_it_cannot_count() {
    let said = complaint(&mut shoal("explain alltoall --bytes 16GiB --layout 512x64 --bandwidth 1kbit"));
    assert!(said.contains("too long for the cost model"), "{said}");
}
