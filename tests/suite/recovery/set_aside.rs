//! The run's files wait in a store while a set-up runs again. The model is set_up_script.c, which says what the words mean.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Pid, Signal, geteuid, kill_process};
use shoal_tests::{Job, Program, Run, built, repository};

use super::checkpoints::{Site, assert_failed};

const BEGINS: &str = "BEFORE=open=w;head";

fn job(site: &Site, settings: &str) -> Job {
    site.job(settings, &Program::test("set_up_script"), "").layout("3x1").options("--spares 1")
}

fn series(steps: usize) -> String {
    "head\n".to_owned() + &String::from_iter((1..=steps).map(|step| format!("{step:02}\n")))
}

fn read(site: &Site, name: &str) -> String {
    fs::read_to_string(site.path(name)).unwrap_or_else(|cause| panic!("{name}: {cause}"))
}

fn strays(folder: PathBuf) -> Vec<String> {
    let names = fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    names.filter(|it| it.contains("set-aside") || it.contains(".set-up")).collect()
}

#[track_caller]
fn assert_whole(site: &Site, run: &Run) {
    assert!(run.status.success(), "{run}");
    assert_eq!(read(site, "series"), series(30), "{run}");
    assert_eq!(strays(site.path("")), [""; 0], "{run}");
}

/// A site in which a job has ended after step 17.
fn stopped(settings: &str) -> Site {
    let site = Site::new();
    assert_failed(&job(&site, &format!("{settings} VICTIM=0 FATE=stop")).run(), "MPI_Abort");
    site
}

/// Runs the model through a crash, the loss of its writer's keeper, and the end of its job.
#[track_caller]
fn outlives_all(settings: &str, prepare: &str, check: impl Fn(&Site, &str)) {
    for fate in ["crash", "lose", "stop"] {
        let site = Site::new();
        site.shell(prepare);
        let mut run = job(&site, &format!("{settings} VICTIM=0 FATE={fate}")).run();
        if fate == "stop" {
            run = job(&site, &format!("{settings} SHOAL_RESUME=on")).run();
        }
        assert_whole(&site, &run);
        check(&site, fate);
    }
}

#[test]
fn the_models_own_set_up_may_begin_its_series_in_any_way() {
    for words in ["open=w;head", "open=wx;head", "probe", "mpi", "open=w;head;close;map"] {
        outlives_all(&format!("INSIDE={words}"), "", |_, _| ());
    }
}

#[test]
fn a_series_outlives_the_commands_of_a_spare_and_of_a_job_that_resumes() {
    for script in [
        "echo head > series",
        "rm -f ./series*; echo head 1<> series",
        "find . -name series -delete; echo head >> series",
    ] {
        outlives_all("BEFORE=sh=../begin", &format!("echo '{script}' > ../begin"), |_, _| ());
    }
}

#[test]
fn the_store_is_out_of_the_reach_of_a_set_up_that_clears_its_whole_folder() {
    let settings = "SHOAL_CHECKPOINT_DIR=../durable BEFORE=sh=../clear;open=w;head PLOTS=1";
    outlives_all(settings, "echo 'rm -rf ./*; mkdir plots' > ../clear", |site, _| {
        assert_eq!(fs::read_dir(site.path("plots")).unwrap().count(), 30);
    });
}

#[test]
fn so_are_the_symbolic_links_that_the_steps_have_made_and_kept() {
    let steps = "IN_2=symlink=plots/kept;symlink=plots/gone IN_7=sh=../tidy";
    let prepare = "echo 'rm -rf plots; mkdir plots' > ../clear; echo 'rm plots/gone' > ../tidy";
    outlives_all(&format!("BEFORE=sh=../clear;open=w;head {steps}"), prepare, |site, fate| {
        assert_eq!(read(site, "plots/kept"), series(30), "{fate}");
        assert!(!site.path("plots/gone").is_symlink(), "{fate}");
    });
}

/// Their names fill over a MiB between two commits.
#[test]
fn no_list_of_files_has_a_bound() {
    let site = Site::new();
    site.shell("echo 'rm -rf plots; mkdir plots' > clear");
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let settings = format!(
        "BEFORE=cd={};sh={};open=w;head PLOTS=1000 AT=6",
        folder.path().display(),
        site.path("clear").display()
    );
    let run = job(&site, &settings).run();
    assert!(run.status.success() && run.stderr.contains("going on from"), "{run}");
    assert_eq!(fs::read_dir(folder.path().join("plots")).unwrap().count(), 30_000);
}

#[test]
fn a_job_that_resumes_stages_its_own_input() {
    let site = Site::new();
    site.shell("echo 'ln -sf year-$YEAR wind; rm -f rain; echo $YEAR > rain' > stage");
    let settings = "BEFORE=sh=stage;open=w;head";
    assert_failed(&job(&site, &format!("{settings} YEAR=1 FATE=stop")).run(), "MPI_Abort");
    site.shell("ln rain archive");
    assert_whole(&site, &job(&site, &format!("{settings} YEAR=2 SHOAL_RESUME=on")).run());
    assert_eq!(fs::read_link(site.path("wind")).unwrap(), PathBuf::from("year-2"));
    assert_eq!([read(&site, "rain"), read(&site, "archive")], ["2\n", "1\n"]);
}

#[test]
fn a_counter_goes_up_once_in_each_job() {
    outlives_all("BEFORE=count;open=w;head", "printf 4 > count", |site, fate| {
        assert_eq!(read(site, "count"), if fate == "stop" { "6" } else { "5" });
    });
}

#[test]
fn the_last_runs_series_is_moved_away_once() {
    for words in ["move=series,old;open=w;head", "move=series,old;open=w;head;close"] {
        outlives_all(&format!("BEFORE={words}"), "echo last > series", |site, _| {
            assert_eq!(read(site, "old"), "last\n")
        });
    }
}

#[test]
fn a_snapshot_outlives_a_link_that_has_moved_on_from_it() {
    let site = Site::new();
    assert_whole(&site, &job(&site, &format!("{BEGINS} INSIDE=snapshot=first IN_7=snapshot=second")).run());
    assert_eq!(["first", "second", "latest"].map(|name| read(&site, name)), ["first", "second", "second"]);
}

#[test]
fn a_private_series_keeps_its_inode_and_its_mode() {
    for step in [3, 17] {
        let site = Site::new();
        site.shell(
            "echo last > series; chmod 600 series; ln series link; echo 'stat -c %a series > mode' > look",
        );
        assert_whole(&site, &job(&site, &format!("{BEGINS};sh=look@2 AT={step}")).run());
        assert_eq!([read(&site, "link"), read(&site, "mode")], [series(30), "600\n".into()]);
    }
}

#[test]
fn a_set_ups_commands_take_neither_what_commands_have_written_nor_the_last_runs_archive() {
    let site = Site::new();
    site.shell("mkdir plots; echo last > plots/first; echo 'rm -rf old; mv plots old; mkdir plots' > rotate");
    site.shell("echo 'echo new > plots/first' > plot");
    assert_whole(&site, &job(&site, "BEFORE=sh=rotate;open=w;head AFTER=sh=plot@1").run());
    assert_eq!([read(&site, "old/first"), read(&site, "plots/first")], ["last\n", "new\n"]);
}

#[test]
fn a_fault_before_the_jobs_first_protect_is_outlived() {
    let begins = "move=series,old;open=wx;head";
    for settings in [
        format!("BEFORE={begins};crash@1;meet"),
        format!("INSIDE={begins};crash@1"),
        format!("BEFORE={begins} INSIDE=crash@1;crash@2"),
        format!("BEFORE={begins} INSIDE=lose@1"),
        format!("INSIDE={begins};lose@1"),
    ] {
        let site = Site::new();
        site.shell("echo last > series");
        assert_whole(&site, &job(&site, &format!("{settings} AT=0")).run());
        assert_eq!(read(&site, "old"), "last\n", "{settings}");
    }
    let site = stopped("INSIDE=open=w;head");
    assert_whole(&site, &job(&site, "INSIDE=open=w;head;crash@2 SHOAL_RESUME=on").run());
}

#[test]
fn a_program_that_never_enters_the_loop_leaves_the_result_of_its_last_start() {
    let site = Site::new();
    site.shell("echo 'ls -d ../pass-* > new' > work");
    let run = job(&site, "BEFORE=sh=work;move=new,result;crash@1;meet;quit").run();
    assert!(run.status.success(), "{run}");
    assert_eq!(
        [read(&site, "result"), read(&site, "result.set-up")],
        ["../pass-1\n../pass-2\n", "../pass-1\n"]
    );
}

#[test]
fn a_job_that_ends_in_its_set_up_puts_the_files_back_and_keeps_what_that_has_said() {
    for ending in ["stop", "quit"] {
        let site = stopped("BEFORE=sh=/dev/null;open=w;head");
        site.shell("echo 'echo no input > series' > complain");
        let run = job(&site, &format!("BEFORE=sh=complain;{ending} SHOAL_RESUME=on")).run();
        assert_eq!(
            [read(&site, "series"), read(&site, "series.set-up")],
            [series(17), "no input\n".into()],
            "{run}"
        );
        assert!(run.stderr.contains("series.set-up") && strays(site.path("")).len() == 1, "{run}");
    }
    let site = stopped(BEGINS);
    job(&site, &format!("{BEGINS};hang SHOAL_RESUME=on")).start("hanging").end_with(Signal::TERM);
    assert_eq!((read(&site, "series"), strays(site.path(""))), (series(17), vec![]));
}

/// Those that `root` has started, and so on.
fn descendants(root: u32) -> Vec<Pid> {
    let listed = Command::new("pgrep").arg("-P").arg(root.to_string()).output().unwrap().stdout;
    let numbers = String::from_utf8(listed).unwrap();
    let children = Vec::from_iter(numbers.lines().filter_map(|it| Pid::from_raw(it.parse().ok()?)));
    children.iter().flat_map(|it| descendants(it.as_raw_pid() as u32)).chain(children.clone()).collect()
}

#[test]
fn the_next_job_puts_back_what_a_killed_one_has_left_but_not_what_a_living_one_has() {
    for next in ["SHOAL_RESUME=on", "SHOAL_CHECKPOINT_DIR="] {
        let site = stopped(BEGINS);
        let hanging = job(&site, &format!("{BEGINS};hang SHOAL_RESUME=on")).start("hanging");
        let [signpost] = &*strays(site.path("")) else { panic!("there is not one signpost") };
        let note = read(&site, signpost);
        let store = PathBuf::from(note.lines().find_map(|it| it.strip_prefix("Store: ")).unwrap());
        assert!(
            note.contains("Nothing is lost") && fs::read_to_string(store.join("README")).unwrap() == note
        );
        assert!(!store.to_str().unwrap().contains("/.shoal"), "{note}");

        let idle = |settings: &str| {
            job(&site, &format!("{settings} BEFORE=quit")).out_of_turn(Duration::from_secs(300)).run()
        };
        assert!(idle("SHOAL_CHECKPOINT_DIR=").status.success() && store.exists());

        let all = descendants(hanging.pid());
        for signal in [Signal::STOP, Signal::KILL] {
            all.iter().for_each(|&it| _ = kill_process(it, signal));
        }
        hanging.end_with(Signal::KILL);
        fs::File::open(store.join("README")).unwrap().lock().unwrap();
        let run = idle(next);
        assert!(run.stderr.contains("they are put back") && !store.exists(), "{run}");
        assert_eq!((read(&site, "series"), strays(site.path(""))), (series(17), vec![]), "{run}");
    }
}

#[test]
fn a_set_up_that_could_not_be_repeated_is_refused_in_its_first_pass() {
    for (words, cause) in [
        ("open=r+;head", "series: the set-up changes it in place"),
        ("open=r+;head;close", "series: the set-up changes it in place"),
        ("move=input,used", "used: the set-up renames this folder"),
        ("sh=clear", "put SHOAL_CHECKPOINT_DIR elsewhere"),
        ("open=w;directory=other", "series: the set-up writes it, and only then sets SHOAL_CHECKPOINT_DIR"),
        ("sh=begin;directory=other", "series: the set-up writes it, and only then sets SHOAL_CHECKPOINT_DIR"),
    ] {
        let site = Site::new();
        site.shell(
            "echo last > series; mkdir input; echo 'rm -r saved' > clear; echo 'echo head > series' > begin",
        );
        let run = job(&site, &format!("BEFORE={words}")).run();
        assert_failed(&run, cause);
        assert!(!site.path("../fault-0").exists(), "{run}");
    }
}

#[test]
fn a_program_may_set_its_directory_before_it_writes_a_file() {
    outlives_all("SHOAL_CHECKPOINT_DIR= BEFORE=directory=own INSIDE=open=w;head", "", |site, _| {
        assert!(site.path("own").exists())
    });
}

#[test]
fn a_job_finds_its_series_wherever_it_starts_and_wherever_the_run_has_gone() {
    let site = Site::new();
    site.shell("mkdir other run");
    let [saved, run] = ["saved", "run"].map(|it| site.path(it).display().to_string());
    let from = |folder: &str, more: &str| {
        let settings =
            format!("-C {} MARKS={run} SHOAL_CHECKPOINT_DIR={saved} {more}", site.path(folder).display());
        job(&site, &format!("{settings} BEFORE=cd={run};open=w;head")).run()
    };
    assert_failed(&from("run", "FATE=stop"), "MPI_Abort");
    assert!(from("other", "SHOAL_RESUME=on").status.success());
    assert_eq!(read(&site, "run/series"), series(30));

    let (old, new) = (stopped(BEGINS), Site::new());
    new.shell(&format!("cp -a {}/. . && mkdir ../fault-0", old.path("").display()));
    assert_whole(&new, &job(&new, &format!("{BEGINS} SHOAL_RESUME=on")).run());
    assert_eq!(read(&old, "series"), series(17));
}

#[test]
fn records_that_another_program_has_taken_are_missed() {
    let site = stopped(BEGINS);
    site.shell("truncate -s 11 series");
    assert_failed(
        &job(&site, &format!("{BEGINS} SHOAL_RESUME=on")).run(),
        "series had 50 bytes at the checkpoint",
    );

    let site = Site::new();
    site.shell("echo 'rm series; kill -9 $PPID $(ps -o ppid= $PPID)' > lose");
    assert_failed(&job(&site, "VICTIM=0 FATE=sh=lose").run(), "series has lost its bytes from 0 to 50");
}

#[test]
fn a_resume_with_a_mistyped_directory_leaves_the_series_alone() {
    let site = stopped(BEGINS);
    if rustix::fs::setxattr(site.path(""), "user.test", b"", rustix::fs::XattrFlags::empty()).is_err() {
        return eprintln!("skipped: the file system has no extended attributes");
    }
    let resumed = |site, words, directory| {
        job(site, &format!("BEFORE={words} SHOAL_RESUME=on SHOAL_CHECKPOINT_DIR={directory}")).run()
    };
    for words in ["open=w;head", "remove=series;open=a;head"] {
        assert_failed(&resumed(&site, words, "saevd"), "series, whose checkpoints are in");
        assert_eq!(read(&site, "series"), series(17));
    }
    // A chain may begin in a copy of the folder, or once the old checkpoints are gone.
    let copy = Site::new();
    copy.shell(&format!("cp -a {} .", site.path("series").display()));
    copy.shell(&format!("ln -s {} input", site.path("series").display()));
    assert_whole(&copy, &resumed(&copy, "remove=input;open=w;head", "saved"));
    site.shell("rm -r saved");
    assert_whole(&site, &resumed(&site, "open=w;head", "next"));
}

#[test]
fn a_run_that_has_finished_has_no_claim_on_its_series() {
    let site = Site::new();
    for directory in ["first", "second"] {
        let run =
            job(&site, &format!("{BEGINS} AT=0 SHOAL_RESUME=on SHOAL_CHECKPOINT_DIR={directory}")).run();
        assert_whole(&site, &run);
    }
}

#[test]
fn a_series_that_was_renamed_since_the_commit_is_not_replaced_by_one_with_a_hole() {
    let site = Site::new();
    let run = job(&site, &format!("{BEGINS} AT=0 IN_22=move=series,whole;crash@1")).run();
    assert_failed(&run, "series has lost its bytes");
    assert_eq!(read(&site, "whole"), series(22));
}

#[test]
fn the_steps_may_begin_their_series_anew_after_a_recovery_once_they_have_written_it() {
    let site = Site::new();
    let run = job(&site, &format!("{BEGINS} IN_18=close;open=w;head")).run();
    assert!(run.status.success() && run.stderr.contains("going on from"), "{run}");
    assert_eq!(read(&site, "series").replace('\0', ""), series(30).replace(&series(18), "head\n"));
}

#[test]
fn a_resumed_set_up_may_delete_the_output_that_it_has_opened() {
    let site = stopped(BEGINS);
    assert_whole(&site, &job(&site, "BEFORE=open=r+;unlink=series;close;open=w;head SHOAL_RESUME=on").run());
}

#[test]
fn a_log_that_was_archived_begins_again() {
    let site = stopped(&format!("{BEGINS} SEEKS=0"));
    site.shell("mv series archive");
    let run = job(&site, &format!("{BEGINS} SEEKS=0 SHOAL_RESUME=on")).run();
    assert_eq!(read(&site, "series"), series(30).replace(&series(15), "head\n"), "{run}");
}

#[test]
fn a_model_that_empties_its_series_after_its_protects_is_stopped_in_time() {
    let site = Site::new();
    assert_failed(
        &job(&site, "AFTER=open=w;head VICTIM=0").run(),
        "series: the model empties it after its protects",
    );
    assert_eq!(read(&site, "series"), series(17));
}

#[test]
fn the_output_of_each_release_stays_whole_in_a_job_that_resumes() {
    for release in ["version-1", "version-2", "version-2-files"] {
        let site = Site::new();
        let stored = repository().join("tests/stored/with-files");
        site.shell(&format!("cp -r {}/{release}/. . && chmod -R u+w .", stored.display()));
        let run = job(&site, &format!("{BEGINS} SHOAL_RESUME=on AT=22")).run();
        assert!(
            run.stderr.contains("is read from") && run.stderr.contains("going on from"),
            "{release}: {run}"
        );
        assert_whole(&site, &run);
    }
}

#[test]
fn a_file_that_an_old_checkpoint_may_need_is_not_given_up() {
    let site = Site::new();
    let stored = repository().join("tests/stored/with-files/version-2");
    site.shell(&format!("cp -r {}/. . && chmod -R u+w . && sed -i s/head/last/ series", stored.display()));
    assert_failed(
        &job(&site, &format!("{BEGINS} SHOAL_RESUME=on")).run(),
        "series: the checkpoint is of a release that listed no files",
    );
    assert_eq!(read(&site, "series"), series(17).replace("head", "last"));
}

#[test]
fn a_user_who_is_not_root_has_a_private_store() {
    if !geteuid().is_root() {
        return eprintln!("skipped: only root can act as another user");
    }
    let site = Site::new();
    let (prefix, model) = (built("prefix", "make"), Program::test("set_up_script"));
    // The build may be where nobody else can reach it.
    site.shell(&format!(
        "cp {}/bin/shoal {0}/lib/libmpi_abi.so.1 {} ..",
        prefix.display(),
        model.path().display()
    ));
    site.shell("echo 'stat -c %a%U $(sed -n \"s/^Store: //p\" shoal-set-aside-*) > mode' > look; chmod 755 ..; chown -R nobody ..");
    let user = "setpriv --reuid=nobody --regid=nogroup --clear-groups";
    site.shell(&format!("timeout 60 env LD_LIBRARY_PATH=.. VICTIM=0 FATE=lose '{BEGINS};sh=look@2' {user} ../shoal run --layout 3x1 --spares 1 -- ../set_up_script"));
    assert_eq!([read(&site, "series"), read(&site, "mode")], [series(30), "700nobody\n".into()]);
}

#[test]
fn a_series_is_set_aside_on_a_mount_that_shows_another_owner() {
    if !geteuid().is_root() || fs::File::open("/dev/fuse").is_err() {
        return eprintln!("skipped: it needs root and FUSE");
    }
    let site = Site::new();
    let (shoal, model) = (built("prefix/bin/shoal", "make"), Program::test("set_up_script"));
    let job = format!("{} run --layout 3x1 --spares 1 -- {}", shoal.display(), model.path().display());
    let script = format!(
        "mkdir server mount && bindfs --force-user=nobody server mount || exit
        env -C mount VICTIM=0 FATE=lose '{BEGINS}' timeout 120 {job}; status=$?; umount -l mount; exit $status"
    );
    fs::write(site.path("script"), script).unwrap();
    site.shell("unshare --mount sh script");
    assert_eq!(read(&site, "server/series"), series(30));
}

/// Each rank is a client of its own. Rank 0 writes, and its partner moves the files too.
#[test]
fn a_series_outlives_the_rules_of_nfs_and_a_file_system_without_links() {
    if !geteuid().is_root() || fs::File::open("/dev/fuse").is_err() {
        return eprintln!("skipped: it needs root and FUSE");
    }
    let client = Program::fortran(
        "nfs_client",
        "-I/usr/include/fuse3 -Wl,--no-as-needed -lfuse3 tests/programs/nfs_client.c",
    );
    let model = Program::test("set_up_script");
    for links in ["", "NO_LINKS=1"] {
        for (words, fate) in [
            ("open=w;head", "crash"),
            ("sh=../begin", "crash"),
            ("sh=../begin;open=r+", "lose"),
            ("probe", "stop"),
        ] {
            let site = Site::new();
            site.shell("mkdir -p server/run mount; echo 'echo head > series' > server/begin");
            let settings = format!(
                "{links} MARKS={} BEFORE={words} VICTIM=0 FATE={fate} SHOAL_RESUME=on",
                site.path("").display()
            );
            let arguments = format!("server {} {}", site.path("mount").display(), model.path().display());
            let job = site.job(&settings, &client, &arguments).layout("3x1").options("--spares 1");
            let run = Some(job.run()).filter(|_| fate != "stop").unwrap_or_else(|| job.run());
            assert!(run.status.success(), "{settings}: {run}");
            assert_eq!(read(&site, "server/run/series"), series(30), "{settings}: {run}");
            assert_eq!(
                [strays(site.path("server")), strays(site.path("server/run"))].concat(),
                [""; 0],
                "{settings}"
            );
        }
    }
}
