//! Who may become a spare, and what must not cost a job its spares.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use shoal_tests::{Job, Program};
use tempfile::TempDir;

/// Three ranks of the resilient loop, of which rank 1 crashes. Each starts in `lines`, with the command in `$@` and a new folder in `$DIR`.
fn scripted(lines: &str) -> (Job, TempDir) {
    let folder = TempDir::new().unwrap();
    let script = folder.path().join("script");
    fs::write(&script, lines).unwrap();
    let arguments = format!("{} {} loop", script.display(), Program::test("resilient").path().display());
    let job = Program::at("/bin/sh").job(&arguments).layout("3x1").env("VICTIMS", "0x2").env("AT", "15");
    (job.env("DIR", folder.path().to_str().unwrap()), folder)
}

#[test]
fn a_spare_takes_no_rank_of_another_folder_unless_both_have_one_role() {
    let (job, _folder) = scripted(r#"[ $PMI_RANK != 3 ] || cd "$DIR"; exec "$@""#);
    let run = job.clone().options("--spares 1").run();
    assert!(!run.status.success() && run.stderr.contains("another working directory"), "{run}");
    let run = job.options("--spares 1").env("SHOAL_ROLE", "ocean").run();
    assert!(run.status.success(), "{run}");
}

#[test]
fn no_other_user_can_write_in_a_join_directory() {
    let (job, folder) = scripted(r#"exec "$@""#);
    let empty = folder.path().join("join");
    fs::create_dir(&empty).unwrap();
    let join = |directory: &std::path::Path| {
        fs::set_permissions(directory, Permissions::from_mode(0o777)).unwrap();
        job.clone().options(&format!("--respawn --join-dir {}", directory.display())).run()
    };
    let run = join(&empty);
    assert!(run.status.success() && fs::metadata(&empty).unwrap().permissions().mode() & 0o022 == 0, "{run}");
    let run = join(folder.path());
    assert!(!run.status.success() && run.stderr.contains("other users can write"), "{run}");
}

#[test]
fn a_respawn_that_cannot_start_leaves_the_job_to_its_spare() {
    let folder = TempDir::new().unwrap();
    let shell = folder.path().join("sh");
    std::os::unix::fs::symlink("/bin/sh", &shell).unwrap();
    let script = folder.path().join("script");
    fs::write(&script, format!(r#"[ $PMI_RANK != 3 ] || rm {}; exec "$@""#, shell.display())).unwrap();
    let arguments = format!("{} {} loop", script.display(), Program::test("resilient").path().display());
    let job = Program::at(shell).job(&arguments).layout("3x1").env("VICTIMS", "0x2").env("AT", "15");
    let run = job.options("--spares 1 --respawn").run();
    assert!(run.status.success() && run.stderr.contains("is not respawned"), "{run}");
}

#[test]
fn a_request_to_end_that_the_ranks_outlive_leaves_respawning_on() {
    let lines = r#"trap 'has_heard=1' HUP
        : > "$DIR/rank-$PMI_RANK"
        parent() { ps -o ppid= -p $1; }
        if [ $PMI_RANK = 0 ]; then
            until [ -e "$DIR/rank-1" ] && [ -e "$DIR/rank-2" ]; do sleep 0.1; done
            kill -HUP $(parent $(parent $PPID))
        fi
        until [ "$has_heard$SHOAL_JOIN" ]; do sleep 0.1; done
        exec "$@""#;
    let (job, _folder) = scripted(lines);
    let run = job.options("--respawn").env("SHOAL_OUTAGE_DEADLINE", "30s").run();
    assert!(run.status.success(), "{run}");
}
