//! `shoal doctor` under lowered limits, and what `shoal share` generates.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use shoal::init::settings::SETTINGS;

const SHOAL: &str = env!("CARGO_BIN_EXE_shoal");

/// Runs a script in which `$0` is the command. Returns its status and its output.
fn shell(script: &str) -> (i32, String) {
    let output =
        Command::new("bash").args(["-c", script, SHOAL]).env("SHOAL_ADDRESS", "lo").output().unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
}

/// Asserts the exit status, and one check's verdict and a part of its remedies.
#[track_caller]
fn assert_finds(before: &str, options: &str, status: i32, [name, verdict, remedy]: [&str; 3]) {
    let (actual, text) = shell(&format!("{before} \"$0\" doctor --json {options}"));
    let report: Value = serde_json::from_str(&text).unwrap();
    let check = report["checks"].as_array().unwrap().iter().find(|check| check["check"] == name).unwrap();
    assert!(check["verdict"] == verdict && check["remedies"].to_string().contains(remedy), "{text}");
    assert_eq!(actual, status, "{text}");
}

#[test]
fn a_small_layout_passes_after_a_real_job() {
    let (status, text) = shell(r#""$0" doctor --layout 2x1"#);
    assert!(status == 0 && text.contains("agreed on a sum") && text.contains("can run 2 ranks"), "{text}");
}

#[test]
fn the_doctor_and_the_launcher_agree_on_open_files() {
    for (files, status, verdict, launched) in [(223, 1, "problem", 2), (224, 0, "ok", 0)] {
        let limit = format!("ulimit -n {files};");
        assert_finds(&limit, "--layout 1x64", status, ["open files", verdict, ""]);
        assert_eq!(shell(&format!("{limit} \"$0\" run --layout 1x64 true")).0, launched);
    }
}

#[test]
fn a_layout_beyond_any_machine_fails_unless_this_is_one_node_of_it() {
    assert_finds("", "--layout 60000x64", 1, ["threads", "problem", "kernel.pid_max="]);
    assert_finds("", "--layout 60000x4000", 1, ["memory", "problem", ""]);
    // Loopback is no way to reach the other nodes.
    assert_finds("", "--layout 60000x64 --one-node", 1, ["threads", "ok", ""]);
    assert_finds("", "--layout 60000x64 --one-node", 1, ["interface", "problem", "SHOAL_ADDRESS"]);
}

#[test]
fn the_limit_on_files_is_held_against_the_whole_job() {
    let large = "--layout 60000x1 --one-node";
    assert_finds("ulimit -Sn 1024;", large, 1, ["connections", "warning", "ulimit -Sn 8192"]);
    assert_finds("ulimit -Sn 1024;", "--layout 256x1 --one-node", 1, ["connections", "ok", ""]);
}

#[test]
fn only_a_tiny_limit_on_file_size_stops_a_job() {
    for limit in ["ulimit -f 2048;", "ulimit -S -f 2048;"] {
        assert_finds(limit, "", 0, ["mappings", "ok", ""]);
        assert_finds(limit, "", 0, ["trial job", "ok", ""]);
    }
    assert_finds("ulimit -c 0 -f 16;", "", 1, ["mappings", "problem", "ulimit -f"]);
    assert_finds("ulimit -c 0 -f 16;", "", 1, ["trial job", "problem", ""]);
}

#[test]
fn a_limit_on_address_space_is_a_warning_only_beside_one_on_files() {
    assert_finds("ulimit -v 100000000;", "", 0, ["mappings", "ok", ""]);
    assert_finds("ulimit -v 100000000 -f 2048;", "", 0, ["mappings", "warning", "ulimit -v unlimited"]);
}

#[test]
fn settings_that_cannot_work_are_problems() {
    assert_finds("SHOAL_PORTS=20000-20003", "--layout 2x4", 1, ["ports", "problem", "widen"]);
    assert_finds("SHOAL_ADDRESS=none0", "", 1, ["interface", "problem", "lo (127.0.0.1)"]);
    assert_finds("SHOAL_ADDRESS=lo,192.0.2.77", "", 1, ["interface", "problem", "lo (127.0.0.1)"]);
    assert_finds("SHOAL_CONGESTION=none", "", 1, ["TCP", "problem", "SHOAL_CONGESTION"]);
    assert_finds("SHOAL_DEADLINE=soon", "", 1, ["settings", "problem", ""]);
}

#[test]
fn a_warning_fails_only_a_strict_check() {
    for (options, status) in [("", 0), ("--strict", 1)] {
        let finding = ["settings", "warning", "did you mean SHOAL_DEADLINE?"];
        assert_finds("SHOAL_DEADLIEN=1h", options, status, finding);
    }
}

fn share(name: &str) -> PathBuf {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    assert!(Command::new(SHOAL).arg("share").arg(&directory).status().unwrap().success());
    directory
}

#[test]
fn the_page_of_settings_is_current() {
    let page = fs::read_to_string(share("page").join("doc/shoal/settings.md")).unwrap();
    assert!(page == include_str!("../../../docs/settings.md"), "run `make pages`");
}

#[test]
fn the_manual_has_every_setting_and_a_page_for_each_command() {
    let pages = share("manual").join("man/man1");
    let read = |name| fs::read_to_string(pages.join(name)).unwrap();
    assert!(SETTINGS.iter().all(|setting| read("shoal.1").contains(setting.name)));
    assert!(read("shoal-run.1").contains("layout") && read("shoal-doctor.1").contains("strict"));
}

#[test]
fn bash_completes_commands_and_options() {
    let script = share("completions").join("bash-completion/completions/shoal");
    let complete = |words: &str| {
        let ask =
            r#"COMP_CWORD=$((${#COMP_WORDS[@]} - 1)); _shoal shoal "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}""#;
        shell(&format!(". '{}'; COMP_WORDS=({words}); {ask}; echo ${{COMPREPLY[@]}}", script.display())).1
    };
    assert_eq!(["shoal do", "shoal run --lay", "shoal kee"].map(complete), ["doctor\n", "--layout\n", "\n"]);
}

#[test]
fn the_directory_for_checkpoints_is_tried() {
    let folder = env!("CARGO_TARGET_TMPDIR");
    assert_finds(&format!("SHOAL_CHECKPOINT_DIR={folder}/not/yet"), "", 0, ["checkpoints", "ok", ""]);
    assert_finds(
        "SHOAL_CHECKPOINT_DIR=/proc/saved",
        "",
        1,
        ["checkpoints", "problem", "SHOAL_CHECKPOINT_DIR"],
    );
}

#[test]
fn a_join_directory_that_a_job_would_refuse_is_a_problem() {
    let folder = tempfile::tempdir().unwrap();
    let setting = format!("SHOAL_JOIN_DIR={}", folder.path().display());
    assert_finds(&format!("{setting}/new"), "", 0, ["new spares", "ok", ""]);
    assert_finds(&format!("{setting} SHOAL_JOIN=on"), "", 1, ["new spares", "problem", "running job's"]);
    fs::write(folder.path().join("ticket"), "").unwrap();
    assert_finds(&setting, "", 1, ["new spares", "problem", "give each job a new one"]);
    assert_finds(&format!("{setting}/ticket/new"), "", 1, ["new spares", "problem", "name another"]);
}
