//! The life of a checkpoint on disk. The models are those of rollback.c.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use shoal_tests::{Job, Program, Run, built, repository};
use tempfile::TempDir;

/// A directory in which jobs run one after another. Every commit is due for its folder `saved`.
pub struct Site(TempDir);

impl Site {
    pub fn new() -> Self {
        let parent = tempfile::tempdir().unwrap();
        for name in ["site", "durable"] {
            fs::create_dir(parent.path().join(name)).unwrap();
        }
        Self(parent)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join("site").join(name)
    }

    /// `settings` are words such as `NAME=value`, for the ranks alone.
    pub fn job(&self, settings: &str, program: &Program, arguments: &str) -> Job {
        let (site, program) = (self.path(""), program.path().display());
        Program::at("/usr/bin/env")
            .job(&format!("-C {} {settings} {program} {arguments}", site.display()))
            .env("SHOAL_CHECKPOINT_DIR", "saved")
            .env("SHOAL_CHECKPOINT_INTERVAL", "1ns")
    }

    /// Runs a model of rollback.c on four nodes, where ranks 1 and 3 are partners.
    pub fn run(&self, settings: &str, model: &str) -> Run {
        let spares = if settings.contains("VICTIMS") { "--spares 2" } else { "" };
        self.job(settings, &Program::test("rollback"), model).layout("4x1").options(spares).run()
    }

    /// That of a job that was ended once step 2 was saved.
    fn stopped(settings: &str, model: &str) -> Self {
        let site = Self::new();
        assert_failed(&site.run(&format!("STOP=2 {settings}"), model), "MPI_Abort");
        site
    }

    fn resume_twice(&self) {
        for stop in [4, 6] {
            assert_failed(&self.run(&format!("SHOAL_RESUME=on STOP={stop}"), "plain"), "MPI_Abort");
        }
    }

    fn resume_with_another_build(&self, settings: &str, model: &str) -> Run {
        let program = Program::test("rollback");
        let rebuilt = self.path("").join(program.path().file_name().unwrap());
        assert!(
            Command::new("strip").arg(program.path()).arg("-o").arg(&rebuilt).status().unwrap().success()
        );
        self.job(&format!("SHOAL_RESUME=on {settings}"), &Program::at(rebuilt), model).layout("4x1").run()
    }

    #[track_caller]
    pub fn shell(&self, script: &str) {
        assert!(
            Command::new("sh").args(["-c", script]).current_dir(self.path("")).status().unwrap().success(),
            "{script}"
        );
    }

    #[track_caller]
    pub fn assert_resumes(&self, model: &str, step: &str) {
        let run = self.run("SHOAL_RESUME=on", model);
        assert_finished(&run);
        assert_eq!(run.value("from"), step, "{run}");
        self.assert_has_only_a_finished_checkpoint();
    }

    #[track_caller]
    pub fn assert_has_only_a_finished_checkpoint(&self) {
        self.shell(&has_only_a_finished_checkpoint("saved"));
    }
}

/// A shell's test of the `directory`.
fn has_only_a_finished_checkpoint(directory: &str) -> String {
    let is_alone = |path| format!("[ $(ls -d '{directory}'/{path} | wc -l) = 1 ]");
    let tests = ["*", "*/[0-9]*/", "finished-*/*/confirmed"].map(is_alone).join(" && ");
    format!("{{ {tests} || {{ find '{directory}'; false; }}; }}")
}

/// The setting that loads frail_disk.c.
pub fn frail_disk() -> String {
    let library = Program::fortran("libfrail_disk.so", "-shared -fPIC tests/programs/frail_disk.c");
    format!("LD_PRELOAD={}", library.path().display())
}

#[track_caller]
pub fn assert_failed(run: &Run, cause: &str) {
    assert!(!run.status.success() && run.stderr.contains(cause), "{cause}: {run}");
}

#[track_caller]
pub fn assert_finished(run: &Run) {
    let ranks = run.stdout.matches(" passed\n").count();
    assert!(run.status.success() && run.stdout.contains(&format!(" of {ranks} passed")), "{run}");
}

/// The step from which each pass has started.
fn starts(run: &Run) -> Vec<&str> {
    run.stdout.lines().filter_map(|line| line.strip_prefix("from ")).collect()
}

#[track_caller]
pub fn assert_recovered(run: &Run) {
    assert_finished(run);
    assert!(run.stderr.contains("going on from"), "{run}");
}

#[test]
fn what_each_release_stored_resumes_and_the_firsts_also_without_its_mark() {
    for (version, change) in [(1, ":"), (1, "rm saved/*/*/confirmed"), (2, ":")] {
        let (site, stored) = (Site::new(), repository().join(format!("tests/stored/version-{version}")));
        site.shell(&format!("cp -r {} saved && {change}", stored.display()));
        let model = site.path("model");
        std::os::unix::fs::symlink(Program::build("tests/stored").path(), &model).unwrap();
        let run = site.job("SHOAL_RESUME=on", &Program::at(model), "").layout("2,1").run();
        assert!(run.status.success() && run.stdout == "from step 20: 1929078430\n", "{run}");
    }
}

#[test]
fn a_wait_returns_with_the_last_commit_on_disk() {
    let site = Site::new();
    assert_failed(&site.run("STOP=4", "plain"), "MPI_Abort");
    site.assert_resumes("plain", "4");
}

#[test]
fn a_node_with_an_old_copy_of_the_directory_costs_no_checkpoint() {
    let site = Site::new();
    let run = site.run("VICTIMS=2 OTHER_DISK=1 STOP=6", "plain");
    assert_failed(&run, "has the files of only 3 of 4 ranks");
    assert!(run.stdout.contains("failed 6"), "{run}");
    // As the job ends, that node's partner writes its image.
    site.assert_resumes("plain", "6");
}

#[test]
fn a_rank_0_with_another_disk_leaves_no_failed_checkpoint_on_the_shared_one() {
    let site = Site::new();
    let run = site.run("VICTIMS=1 OTHER_DISK=1 STOP=6", "plain");
    assert!(run.stdout.contains("failed 6"), "{run}");
    site.shell("for each in saved/*/3-*; do [ -e $each/confirmed ] || exit; done");
    site.assert_resumes("plain", "6");
}

#[test]
fn a_job_that_succeeds_under_slurm_finishes_its_run() {
    let site = Site::new();
    let job = site.job("SHOAL_CHECKPOINT_DIR=saved", &Program::test("rollback"), "plain");
    assert_finished(&job.run_under_slurm("salloc --quiet --ntasks=2 build/prefix/bin/shoal srun"));
    site.assert_has_only_a_finished_checkpoint();
}

#[test]
fn the_checkpoint_stays_if_one_rank_fails_to_finalize() {
    let site = Site::new();
    assert_failed(&site.run("", "fails_after_the_loop"), "MPI_Finalize");
    site.assert_resumes("fails_after_the_loop", "6");
}

#[test]
fn a_checkpoint_that_a_recovery_has_gone_back_beyond_is_never_resumed() {
    let site = Site::new();
    let job = |settings| site.job(settings, &Program::test("rollback"), "abandoned").layout("2x1");
    let run = job("SHOAL_MACHINE=link=10mbit").options("--spares 1 --bandwidth 10mbit").run();
    assert_eq!(starts(&job("SHOAL_RESUME=on").run()), starts(&run)[1..], "{run}");
}

#[test]
fn an_array_that_the_disks_checkpoint_lacks_gets_its_first_value_back() {
    let run = Site::new().run("VICTIMS=10 SHOAL_CHECKPOINT_INTERVAL=1h", "late_array");
    assert_recovered(&run);
    assert!(run.stderr.contains("checkpoint 1 is read"), "{run}");
}

#[test]
fn a_failed_write_is_the_waits_error_even_after_a_recovery_and_fails_the_job_only_at_its_end() {
    let run =
        Site::new().run(&format!("{} FAIL_ON=unfinished- VICTIMS=2", frail_disk()), "lost_before_the_wait");
    assert_failed(&run, "the last checkpoint, 2, could not be saved");
    assert_eq!(run.stdout.matches(" of 4 passed").count(), 4, "{run}");
    assert!(run.stderr.contains("going on from") && run.stderr.contains("is in memory only"), "{run}");
}

#[test]
fn a_wait_for_a_stalled_disk_hears_of_a_crash() {
    let site = Site::new();
    let job = site.job(
        &format!("{} STALL_ON=unfinished-", frail_disk()),
        &Program::test("rollback"),
        "lost_during_the_wait",
    );
    assert_recovered(&job.layout("3x1").options("--spares 1").run());
}

#[test]
fn the_disks_checkpoint_is_taken_even_if_none_was_confirmed() {
    let run = Site::new().run("VICTIMS=10", "lost_after_the_first_commit");
    assert_recovered(&run);
    assert_eq!(starts(&run).last(), Some(&"1"), "{run}");
}

#[test]
fn an_array_is_not_resumed_as_another_type() {
    let site = Site::stopped("", "plain");
    // These names are in users' checkpoints.
    assert_failed(&site.run("SHOAL_RESUME=on RETYPED=1", "plain"), "has the type F64, but had I64 when");
    site.assert_resumes("plain", "2");
}

#[test]
fn racks_are_known_even_if_the_names_of_nodes_have_dots() {
    let run = Site::new().run("VICTIMS=10 DOTTED_NAMES=1", "plain");
    assert_recovered(&run);
    assert!(!run.stderr.contains("is read from"), "{run}");
}

#[test]
fn a_batch_job_that_starts_again_resumes_only_its_own_checkpoint() {
    let site = Site::stopped("SLURM_JOB_ID=7", "plain");
    assert_failed(&site.run("SLURM_JOB_ID=8 SHOAL_RESUME=own", "plain"), "the checkpoint of an earlier job");
    assert_eq!(starts(&site.run("SLURM_JOB_ID=7 SHOAL_RESUME=own STOP=3", "plain")), ["2"]);
    // A job that was told to resume a checkpoint owns it from then on.
    assert_eq!(starts(&site.run("SLURM_JOB_ID=9 SHOAL_RESUME=on STOP=3", "plain")), ["2"]);
    assert_eq!(starts(&site.run("SLURM_JOB_ID=9 SHOAL_RESUME=own STOP=4", "plain")), ["2"]);
    site.assert_resumes("plain", "4");
}

#[test]
fn arguments_are_compared_as_they_were_before_the_program_parsed_them() {
    let site = Site::stopped("", "plain=1");
    assert_failed(&site.run("SHOAL_RESUME=on", "plain=7"), "plain=7`");
    site.assert_resumes("plain=1", "2");
}

#[test]
fn only_the_build_that_wrote_a_checkpoint_may_name_an_array_that_it_lacks() {
    let site = Site::stopped("", "late_array");
    let run = site.resume_with_another_build("", "late_array");
    assert_failed(&run, "has no array `sum`, and is of another build");
    site.assert_resumes("late_array", "2");
}

#[test]
fn another_build_may_grow_an_array_that_was_saved_empty_but_not_restore_it() {
    let site = Site::stopped("", "tracers");
    assert_failed(&site.resume_with_another_build("TRACERS=1", "tracers"), "has no array `tracers`");
    assert_finished(&site.resume_with_another_build("TRACERS=1 GROWS=1", "tracers"));
}

#[test]
fn a_rank_0_that_wakes_after_it_was_left_out_withdraws_no_checkpoint() {
    let site = Site::stopped("", "woken_rank");
    let run = site.run(&format!("{} PAUSE_ON=/run- SHOAL_RESUME=on VICTIMS=0", frail_disk()), "woken_rank");
    assert_failed(&run, "MPI_Abort was called with code 9");
    site.assert_resumes("woken_rank", "4");
}

#[test]
fn a_running_job_keeps_its_own_checkpoint_when_another_goes_on_from_that() {
    let (site, program, shoal) = (Site::new(), Program::test("rollback"), built("prefix/bin/shoal", "make"));
    let settings = "SHOAL_CHECKPOINT_DIR=saved SHOAL_CHECKPOINT_INTERVAL=1ns SHOAL_RESUME=on STOP=6";
    let branch =
        format!("env -i {settings} {} run -n 4 -- {} plain", shoal.display(), program.path().display());
    let job = site.job("VICTIMS=10 SHOAL_CHECKPOINT_INTERVAL=1h", &program, "plain").layout("4x1");
    let meanwhile = format!("[ -e branch ] || {branch} > branch 2>&1; grep -q 'saved 6' branch");
    let run = job.options("--spares 2").env("IN_BETWEEN", &meanwhile).run();
    assert_recovered(&run);
    assert!(run.stderr.contains("checkpoint 1 is read"), "{run}");
}

#[test]
fn a_running_jobs_folder_is_held_by_another_rank_besides_rank_0() {
    let holders = r#"$(grep -c ":$(stat -c %i saved/run-*/job) " /proc/locks)"#;
    let wait = format!("for _ in $(seq 100); do [ {holders} -ge 2 ] && exit; sleep 0.1; done; false");
    let site = Site::new();
    assert_finished(
        &site.job("", &Program::test("rollback"), "plain").layout("4x1").env("IN_BETWEEN", &wait).run(),
    );
}

#[test]
fn a_job_that_resumes_through_a_link_leaves_the_archive_whole() {
    let site = Site::new();
    assert_failed(&site.run("STOP=6", "plain"), "MPI_Abort");
    let links = [
        "mv saved archive && mkdir saved && ln -s $PWD/archive/run-* saved",
        "rm -r saved/* && cp -r archive/* saved && rm -r saved/*/*-* && ln -s $PWD/archive/*/*-* saved/run-*",
        "rm -r saved/* && cp -r archive/* saved",
    ];
    for link in links {
        assert!(
            std::process::Command::new("sh")
                .args(["-c", link])
                .current_dir(site.path(""))
                .status()
                .unwrap()
                .success()
        );
        site.assert_resumes("plain", "6");
    }
}

#[test]
fn a_disk_that_comes_back_empty_is_written_again() {
    let site = Site::new();
    let job = site.job("STOP=6", &Program::test("rollback"), "plain").layout("4x1");
    assert_failed(&job.env("IN_BETWEEN", "rm -r saved/*").run(), "MPI_Abort");
    site.assert_resumes("plain", "6");
}

#[test]
fn spares_alone_go_on_from_the_disk() {
    let site = Site::new();
    let job = site.job("VICTIMS=2", &Program::test("rollback"), "only_spares");
    let run = job.layout("2x1").options("--spares 2").run();
    assert_finished(&run);
    assert!(run.stdout.contains("from 4"), "{run}");
}

/// The copy stands for a second job that was killed before it had removed the first's checkpoint.
#[test]
fn a_run_that_was_resumed_twice_leaves_one_checkpoint() {
    let site = Site::stopped("", "plain");
    let copy = |from, to| {
        assert!(
            Command::new("cp").arg("-rT").args([site.path(from), site.path(to)]).status().unwrap().success()
        )
    };
    copy("saved", "first");
    assert_failed(&site.run("SHOAL_RESUME=on STOP=4", "plain"), "MPI_Abort");
    copy("first", "saved");
    site.assert_resumes("plain", "4");
}

#[test]
fn an_array_that_has_always_been_empty_is_not_resumed_with_elements() {
    let site = Site::stopped("", "tracers");
    assert_failed(&site.run("SHOAL_RESUME=on STOP=4", "tracers"), "MPI_Abort");
    assert_failed(&site.run("SHOAL_RESUME=on TRACERS=1", "tracers"), "has 8 bytes, but had 0");
    let site = Site::new();
    assert_failed(&site.run("STOP=4", "seasonal_array"), "MPI_Abort");
    site.assert_resumes("seasonal_array", "4");
}

/// The damaged file is a pipe, so that rank 0 has read its own long before.
#[test]
fn a_resume_that_fails_for_a_damaged_file_removes_no_older_checkpoint() {
    let site = Site::new();
    let job = site.job("STOP=4", &Program::test("rollback"), "plain").layout("4x1");
    assert_failed(&job.env("IN_BETWEEN", "cp -r saved older").run(), "MPI_Abort");
    site.shell("cp -rT older saved && f=$(echo saved/*/2-*/rank-3) && rm $f && mkfifo $f");
    let run = std::thread::scope(|scope| {
        scope.spawn(|| site.shell("timeout 600 sh -c 'sleep 2 > $0' saved/*/2-*/rank-3"));
        site.run("SHOAL_RESUME=on", "plain")
    });
    assert_failed(&run, "rank-3 is damaged");
    site.shell("rm -r saved/*/2-*");
    assert_eq!(site.run("SHOAL_RESUME=on", "plain").value("from"), "2");
}

#[test]
fn a_new_job_removes_what_dead_jobs_have_half_written() {
    let site = Site::stopped("", "plain");
    site.shell("rm saved/*/1-*/confirmed saved/*/1-*/rank-0");
    assert_finished(&site.run("", "plain"));
    site.shell("! find saved/run-* | grep rank-");
}

#[test]
fn the_checkpoint_stays_if_the_launcher_cannot_write_the_result() {
    let (site, program, shoal) = (Site::new(), Program::test("rollback"), built("prefix/bin/shoal", "make"));
    let job = format!("{} run -n 2 -- {} late_result", shoal.display(), program.path().display());
    site.shell(&format!("! SHOAL_CHECKPOINT_DIR=saved {job} > /dev/full && ls saved/*/*/confirmed"));
}

#[test]
fn the_checkpoint_stays_if_the_result_is_lost_behind_srun() {
    let (site, program, shoal) = (Site::new(), Program::test("rollback"), built("prefix/bin/shoal", "make"));
    let cluster = repository().join("tests/slurm/cluster.sh");
    let job = format!(
        "env SHOAL_CHECKPOINT_DIR=saved {} srun {} late_result",
        shoal.display(),
        program.path().display()
    );
    site.shell(&format!(
        "! {} salloc --quiet -n 2 {job} > /dev/full && ls saved/*/*/confirmed",
        cluster.display()
    ));
}

#[test]
fn a_copy_beside_a_checkpoint_is_never_removed() {
    let site = Site::stopped("", "plain");
    site.shell("for each in saved/run-*/1-4-*; do cp -a $each $each.bak; done");
    assert_finished(&site.run("SHOAL_RESUME=on", "plain"));
    assert_eq!(site.run("", "plain").value("from"), "0");
    site.shell("for each in saved/run-*/*.bak; do mv $each ${each%.bak}; done");
    assert_eq!(site.run("SHOAL_RESUME=on", "plain").value("from"), "2");
}

#[test]
fn the_newest_checkpoint_of_a_chain_is_resumed_though_a_lock_has_kept_its_first() {
    let site = Site::stopped("", "plain");
    let first = site.path("saved").read_dir().unwrap().next().unwrap().unwrap().path();
    let lock = fs::File::open(first.join("job")).unwrap();
    lock.lock_shared().unwrap();
    site.resume_twice();
    lock.unlock().unwrap();
    site.assert_resumes("plain", "6");
}

#[test]
fn a_backup_that_is_put_beside_a_later_run_is_named_and_kept() {
    let site = Site::stopped("", "plain");
    site.shell("cp -a saved backup");
    site.resume_twice();
    site.shell("cp -a backup/. saved");
    let first = site.path("backup").read_dir().unwrap().next().unwrap().unwrap().file_name();
    assert_failed(&site.run("SHOAL_RESUME=on", "plain"), first.to_str().unwrap());
    site.shell(&format!("diff -r backup/{0} saved/{0}", first.display()));
}

fn job_of_last_words(wrapper: &str) -> String {
    let (program, shoal) = (Program::test("last_words"), built("prefix/bin/shoal", "make"));
    format!(
        "SHOAL_CHECKPOINT_INTERVAL=1ns SHOAL_CHECKPOINT_DIR='sa ved' {} run -n 2 -- {wrapper} {}",
        shoal.display(),
        program.path().display()
    )
}

#[test]
fn a_job_that_fails_after_finalizing_can_be_resumed() {
    let job = job_of_last_words("");
    let filtered = job_of_last_words("sh -c '$0 | sort'") + " > /dev/full";
    // No process of the job outlives a filter, so that job's run is finished.
    for (failing, resume) in [
        (format!("ENDING=fail {job}"), "on"),
        (format!("ENDING=crash {job}"), "on"),
        (format!("{job} > /dev/full"), "on"),
        (filtered, "finished"),
    ] {
        let (site, resume) = (Site::new(), format!("SHOAL_RESUME={resume}"));
        // The second has no checkpoint but the first's.
        site.shell(&format!("! {failing} && ! {resume} {failing}"));
        site.shell(&format!("{resume} {job} 2> errors && [ $(grep -cx resumed errors) = 2 ]"));
        site.shell(&has_only_a_finished_checkpoint("sa ved"));
    }
}

#[test]
fn a_job_that_finalizes_when_asked_to_end_can_be_resumed() {
    let (site, job) = (Site::new(), job_of_last_words(""));
    site.shell(&format!("exec env LAUNCHER=$$ {job}"));
    site.shell(&format!("SHOAL_RESUME=on {job} 2> errors && grep -x resumed errors"));
    site.shell(&has_only_a_finished_checkpoint("sa ved"));
}

#[test]
fn a_job_that_was_asked_to_end_can_be_resumed_though_its_launcher_was_then_killed() {
    let (site, killing) =
        (Site::new(), job_of_last_words("sh -c 'trap : TERM; $0; sleep 2; kill -KILL $LAUNCHER'"));
    fs::write(site.path("first"), format!("exec env LAUNCHER=$$ {killing}")).unwrap();
    site.shell("sh first; [ $? = 137 ]");
    site.shell(&format!("SHOAL_RESUME=on {} 2> errors && grep -x resumed errors", job_of_last_words("")));
}

#[test]
fn a_request_to_end_keeps_the_checkpoint_however_it_comes() {
    let (program, shoal) = (Program::test("last_words"), built("prefix/bin/shoal", "make"));
    let (shoal, cluster) = (
        format!("env SHOAL_CHECKPOINT_DIR='sa ved' {}", shoal.display()),
        repository().join("tests/slurm/cluster.sh"),
    );
    let by_timeout = format!("! {shoal} run -n 2 --timeout 15s -- sh -c 'trap : TERM; LAUNCHER=$$ $0; true'");
    let to_tasks = format!(
        "{} salloc --quiet -n 2 {shoal} srun sh -c 'kill $PPID; LAUNCHER=self exec $0'",
        cluster.display()
    );
    for launch in [by_timeout, to_tasks] {
        Site::new().shell(&format!("{launch} {} && ls 'sa ved'/run-*/*/confirmed", program.path().display()));
    }
}

#[test]
fn a_users_file_makes_no_failed_job_lose_its_checkpoint() {
    let (site, job) = (Site::new(), job_of_last_words(""));
    site.shell(&format!("! ENDING=fail {job} && cd 'sa ved'/run-* && touch note"));
    site.shell(&format!("! SHOAL_RESUME=on ENDING=fail {job}"));
    site.shell(&format!("SHOAL_RESUME=on {job} 2> errors && grep -x resumed errors && {job} && ls */*/note"));
}

#[test]
fn a_commit_refuses_an_array_that_move_alloc_has_freed() {
    let run = |name, flags| {
        let program = Program::fortran(name, &format!("-cpp {flags} tests/programs/grow.f90"));
        Site::new().job("", &program, "crash").layout("3x1").options("--spares 1").run()
    };
    assert_failed(&run("grow", "-UIN_PLACE"), "the protected array `level` has been freed");
    let in_place = run("grow_in_place", "-DIN_PLACE");
    assert!(in_place.status.success() && in_place.stderr.contains("going on from"), "{in_place}");
}

#[test]
fn the_next_program_of_a_script_never_finds_the_checkpoint_of_one_that_has_finished() {
    let site = Site::new();
    let job = job_of_last_words("sh -c '$0 && $0 && sleep 1 && exit 3'");
    site.shell(&format!("{job} 2> errors; [ $? = 3 ] && ! grep -x resumed errors"));
    site.shell(&has_only_a_finished_checkpoint("sa ved"));
    site.shell(&format!("rm -r 'sa ved'; ! SHOAL_RESUME=on {job} 2> errors && ! grep -x resumed errors"));
    site.shell("grep -q 'a job that has finished' errors");
}

#[test]
fn a_slow_reader_gets_whole_lines_and_the_run_is_finished() {
    let (site, program, shoal) = (Site::new(), Program::test("rollback"), built("prefix/bin/shoal", "make"));
    let job = format!("{} run -n 2 -- {} long_result", shoal.display(), program.path().display());
    site.shell(&format!("SHOAL_CHECKPOINT_DIR=saved {job} | (sleep 25; cat) > printed"));
    site.shell("[ $(grep -c '^at last, rank . of 2 passed' printed) = 2 ]");
    site.assert_has_only_a_finished_checkpoint();
}
