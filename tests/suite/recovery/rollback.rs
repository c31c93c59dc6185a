//! A pass finds nothing of the one before but its checkpoint, and what the loop cannot carry over is refused before any fault.

use std::time::Duration;

use shoal_tests::{Program, built, repository};

use super::checkpoints::{Site, assert_failed, assert_finished, assert_recovered, frail_disk};

#[track_caller]
fn outlives_a_crash(model: &str) {
    assert_recovered(&Site::new().run("VICTIMS=2", model));
}

#[test]
fn a_commit_waits_for_writes_whose_requests_were_freed() {
    assert_finished(&Site::new().run("", "freed_writes"));
}

#[test]
fn a_failed_write_is_not_forgotten_with_the_rank_that_made_it() {
    assert_failed(&Site::new().run("VICTIMS=2", "failed_write"), "an error on a file was not handled");
}

#[test]
fn a_scratch_file_goes_with_its_failed_pass_whichever_rank_is_lost() {
    for victims in ["VICTIMS=1", "VICTIMS=2"] {
        let site = Site::new();
        assert_recovered(&site.run(victims, "scratch_file"));
        let names = Vec::from_iter(site.path("").read_dir().unwrap().map(|entry| entry.unwrap().file_name()));
        assert_eq!(names, ["saved"]);
    }
}

#[test]
fn a_group_from_before_the_loop_is_the_worlds_after_a_recovery() {
    outlives_a_crash("kept_group");
}

#[test]
fn a_failed_pass_leaves_no_buffer_attached() {
    outlives_a_crash("buffered_sends");
}

#[test]
fn a_communicator_of_one_that_a_library_keeps_works_in_every_pass() {
    outlives_a_crash("kept_comm_of_one");
}

#[test]
fn an_access_that_a_restore_could_overwrite_is_refused() {
    assert_failed(&Site::new().run("", "window"), "put a barrier in between");
    assert_recovered(&Site::new().run("BARRIER=1 VICTIMS=2", "window"));
}

#[test]
fn such_an_access_is_refused_even_if_its_origin_restores_nothing() {
    assert_failed(&Site::new().run("", "lone_restore"), "put a barrier in between");
    for habit in ["", "SETS_UP=1", "OVERLAPS=1"] {
        assert_recovered(&Site::new().run(&format!("BARRIER=1 VICTIMS=2 {habit}"), "lone_restore"));
    }
}

#[test]
fn a_message_from_before_the_restore_does_not_allow_an_access() {
    assert_failed(&Site::new().run("WAY=older", "ordered_access"), "put a barrier in between");
}

#[test]
fn a_load_from_a_shared_window_waits_for_its_owners_restore() {
    for way in ["load", "send"] {
        let run = Site::new().job("", &Program::test("shared_restore"), way).layout("1x2").run();
        assert!(run.status.success() && run.stderr.contains("going on from"), "{run}");
    }
}

#[test]
fn an_access_after_a_message_or_a_fence_or_to_another_window_is_not_refused() {
    for way in ["message", "fence", "table"] {
        assert_recovered(&Site::new().run(&format!("WAY={way} VICTIMS=2"), "ordered_access"));
    }
}

fn site_with_forcing() -> Site {
    let site = Site::new();
    std::fs::write(site.path("forcing"), "123456789").unwrap();
    site
}

#[test]
fn a_pass_that_reads_on_without_setting_its_place_gets_no_wrong_record() {
    for habit in ["", "CLOSES=1"] {
        assert_recovered(&site_with_forcing().run(&format!("VICTIMS=2 {habit}"), "kept_records"));
    }
}

#[test]
fn a_pass_may_close_a_stream_whose_place_it_has_set_or_open_it_again() {
    for habit in ["", "REOPENS=1"] {
        assert_recovered(&site_with_forcing().run(&format!("VICTIMS=2 {habit}"), "placed_records"));
    }
}

#[test]
fn ranks_that_have_agreed_on_a_seed_do_not_go_on_with_two() {
    outlives_a_crash("seed_of_each_pass");
    outlives_a_crash("value_of_the_victim");
}

#[test]
fn any_thread_may_meet_a_fault_and_commit() {
    outlives_a_crash("calls_on_a_thread");
}

#[test]
fn nothing_counts_that_a_pass_does_once_a_call_has_returned_a_fault() {
    for reaction in ["return", "abort", "exit", "commit", "sleep"] {
        let run = Site::new().run(&format!("REACTION={reaction}"), "returned_fault");
        assert_recovered(&run);
        assert!(run.stdout.contains("the call has returned") && run.stdout.contains("from 4"), "{run}");
    }
}

#[test]
fn a_pass_that_has_asked_for_codes_hears_of_a_loss_before_it_is_ended() {
    let run = Site::new().run("VICTIMS=0", "told_of_a_loss");
    assert_recovered(&run);
    assert!(run.stdout.contains("the call has returned"), "{run}");
}

#[test]
fn a_crash_takes_no_spare() {
    for signal in [9, 11] {
        assert_recovered(&Site::new().run(&format!("SIGNAL={signal}"), "crash"));
    }
}

#[test]
fn killing_the_model_on_every_rank_ends_the_job_with_its_checkpoint_saved() {
    let site = Site::new();
    assert_failed(&site.run("KILLS=1 SHOAL_CHECKPOINT_INTERVAL=1h", "all_killed"), "killed on every rank");
    site.assert_resumes("all_killed", "4");
}

#[test]
fn a_send_outlives_the_failure_of_pythons_sendrecv() {
    let script = repository().join("tests/programs/shift.py");
    let job = Program::at(built("python/bin/python", "make mpi4py")).job(&format!("-B {}", script.display()));
    assert_eq!(job.layout("3x1").run().value("whole"), "True");
}

#[test]
fn a_name_that_had_a_count_of_0_restores_nothing_after_a_recovery() {
    outlives_a_crash("seasonal_array");
}

#[test]
fn a_spare_takes_no_late_array_back_to_an_older_checkpoint() {
    let site = Site::new();
    let run = site
        .job("VICTIMS=2 SHOAL_CHECKPOINT_INTERVAL=1h", &Program::test("rollback"), "late_array_of_a_spare")
        .layout("4x1")
        .options("--spares 3")
        .run();
    assert_recovered(&run);
    assert!(run.stderr.contains("checkpoint 1 is read"), "{run}");
}

#[test]
fn a_commit_waits_for_a_stream_that_another_thread_has_locked() {
    assert_finished(&Site::new().run("", "stream_of_a_thread"));
}

#[test]
fn a_partition_that_is_not_ready_holds_up_no_recovery() {
    outlives_a_crash("unready_partition");
}

#[test]
fn a_fault_that_is_returned_cancels_no_receive_from_oneself() {
    outlives_a_crash("own_message_beside_a_fault");
}

#[test]
fn an_agreement_in_a_pass_waits_for_no_rank_that_has_left_it() {
    outlives_a_crash("own_agreement");
}

#[test]
fn a_commit_refuses_a_message_to_oneself_that_a_probe_has_matched() {
    assert_failed(&Site::new().run("", "probed_note"), "only matched by a probe");
}

#[test]
fn a_request_from_before_the_loop_works_in_every_pass() {
    outlives_a_crash("early_request");
}

#[test]
fn a_pass_in_rust_that_has_met_a_fault_is_run_again_whatever_it_returns() {
    assert_eq!(
        Program::at(env!("CARGO_BIN_EXE_careless-pass")).job("").layout("2x1").run().value("total"),
        "20"
    );
}

#[test]
fn the_loop_in_rust_takes_only_the_world() {
    let run = Program::at(env!("CARGO_BIN_EXE_careless-pass")).job("duplicate").layout("2x1").run();
    assert_failed(&run, "communicated before the resilient loop");
}

#[test]
fn a_second_loop_in_rust_is_refused() {
    let run = Program::at(env!("CARGO_BIN_EXE_careless-pass")).job("").layout("2x1").run();
    assert_eq!(run.stdout.matches("only one resilient loop").count(), 2, "{run}");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_pass_that_is_unwound_ends_the_job_in_spite_of_its_spares() {
    assert_failed(&Site::new().run("VICTIMS=0", "unwound"), "it must return");
}

#[test]
fn a_closed_standard_output_never_leads_into_a_checkpoint() {
    assert_finished(&Site::new().job("", &Program::test("rollback"), "closed_output").layout("1x1").run());
}

#[test]
fn a_recovery_from_a_crash_in_a_commit_needs_no_disk() {
    for flaw in ["FAIL_ON", "STALL_ON"] {
        let settings = format!("{} {flaw}=.abandoned VICTIMS=0", frail_disk());
        assert_recovered(&Site::new().run(&settings, "lost_in_a_commit"));
    }
}

/// A rebuild is first refused after about 65 s.
#[test]
fn the_loop_waits_for_a_broken_link_as_for_any_outage() {
    let job =
        Program::at(env!("CARGO_BIN_EXE_ring")).job("").layout("4x1").out_of_turn(Duration::from_secs(300));
    let expected = job.run();
    let run = job.options("--fault blackhole:node=0,2@1s --fault heal@80s").run();
    assert!(run.stderr.contains("going on from"), "{run}");
    assert_eq!(run.value("energy"), expected.value("energy"));
}

#[test]
fn a_failed_write_to_disk_raises_nothing_in_python() {
    let (script, folder) = (repository().join("tests/programs/unwritable.py"), tempfile::tempdir().unwrap());
    let job = Program::at(built("python/bin/python", "make mpi4py")).job(&format!("-B {}", script.display()));
    let job = job.env("PYTHONPATH", built("prefix/lib/python", "make").to_str().unwrap());
    let run =
        job.env("SHOAL_CHECKPOINT_DIR", folder.path().join("saved").to_str().unwrap()).layout("1x1").run();
    assert!(run.stdout == "True\nFalse\n" && !run.stderr.contains("Traceback"), "{run}");
    // The model has ended well, but its last checkpoint is lost.
    assert_failed(&run, "so the job has failed");
}

#[test]
fn python_refuses_an_array_that_a_restore_would_not_bring_back() {
    let run = |way| {
        let script = repository().join("tests/programs/arrays.py");
        let job = Program::at(built("python/bin/python", "make mpi4py"))
            .job(&format!("-B {} {way}", script.display()));
        job.env("PYTHONPATH", built("prefix/lib/python", "make").to_str().unwrap()).layout("1x1").run()
    };
    let moved = run("moved");
    assert!(moved.status.success(), "{moved}");
    assert_failed(&run("rebound"), "has dropped the array field");
    let received = run("moved received");
    assert!(received.status.success(), "{received}");
    assert_failed(&run("rebound received"), "has dropped the array field");
    assert_failed(&run("grown"), "has dropped the array series");
    let unpacked = run("moved unpacked");
    assert!(unpacked.status.success(), "{unpacked}");
    assert_failed(&run("grown unpacked at_once"), "has dropped the array series");
    assert_failed(&run("transposed"), "has changed its order in memory");
    assert_failed(&run("masked"), "has a mask");
}

#[test]
fn a_recovery_refuses_a_python_module_that_has_been_edited() {
    let python = Program::at(built("python/bin/python", "make mpi4py"));
    let path = format!("PYTHONPATH={}", built("prefix/lib/python", "make").display());
    for moment in ["early", "late"] {
        let run = |edit| {
            let (site, script) = (Site::new(), repository().join("tests/programs/edited.py"));
            site.shell("echo RATE = 1 > physics.py");
            let job = site.job(&path, &python, &format!("-B {} {moment}", script.display()));
            job.env("EDIT", edit).layout("2x1").options("--spares 1").run()
        };
        assert_failed(&run("echo RATE = 2 > physics.py"), "physics.py has changed since the job began");
        let touched = run("touch physics.py");
        assert!(
            touched.stdout == "total 5\ntotal 5\n" && touched.stderr.contains("going on from"),
            "{touched}"
        );
    }
}

#[test]
fn a_recovery_refuses_a_library_that_has_been_built_again() {
    let site = Site::new();
    let build =
        |rate| format!("echo 'int rate = {rate};' | cc -shared -xc - -o new.so && mv new.so physics.so");
    site.shell(&build(1));
    let job = site.job("VICTIMS=2 LIBRARY=./physics.so", &Program::test("rollback"), "plain").layout("4x1");
    let run = job.env("IN_BETWEEN", &build(2)).options("--spares 1").run();
    assert_failed(&run, "physics.so has changed since the job began");
    site.assert_resumes("plain", "4");
}

#[test]
fn python_recovers_under_any_error_handler() {
    let (python, script) = (
        Program::at(built("python/bin/python", "make mpi4py")),
        repository().join("tests/programs/fatal_pass.py"),
    );
    let path = format!("PYTHONPATH={}", built("prefix/lib/python", "make").display());
    let run = |handler| {
        Site::new()
            .job(&path, &python, &format!("-B {} {handler}", script.display()))
            .layout("3x1")
            .options("--spares 1")
            .run()
    };
    for run in ["ERRORS_ARE_FATAL", "ERRORS_RETURN"].map(run) {
        assert!(run.status.success() && run.stderr.contains("going on from"), "{run}");
    }
}
