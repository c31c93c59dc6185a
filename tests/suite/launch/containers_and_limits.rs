//! The library in containers and under tight limits.

use std::time::Duration;

use shoal_tests::{Job, Program};

fn job(case: &str) -> Job {
    Program::test("surroundings").job(case)
}

#[test]
fn a_rank_that_is_the_first_process_of_a_container_obeys_a_request_to_end() {
    let run = job("terminated_as_process_1").run_alone();
    assert!(run.status.code() == Some(143) && run.stdout == "saved", "{run}");
}

#[test]
fn a_rank_that_runs_out_of_memory_names_the_limits_and_saves_its_output() {
    let run = job("runs_out_of_memory").layout("1x1").run();
    assert!(run.status.code() == Some(1) && run.stderr.contains("`ulimit -v`"), "{run}");
    assert_eq!(run.stdout.trim(), "saved");
}

#[test]
fn too_little_memory_for_start_up_is_a_clear_error() {
    for (limit, advice) in [("--as=50000000", "ulimit -v"), ("--data=30000000", "ulimit -d")] {
        let run = job("heap_after_start_up").layout("1x1").limits(limit).run();
        assert!(matches!(run.status.code(), Some(1..128)) && run.stderr.contains(advice), "{run}");
    }
}

/// Linux then refuses to `poll` as many files as the library's threads watch.
#[test]
fn a_rank_that_has_lowered_its_limit_on_files_still_sleeps() {
    for files in [4, 0] {
        let run = job(&format!("waits_with_few_files {files}")).layout("1x2").run();
        assert!(run.status.success() && run.value("percent").parse::<usize>().unwrap() < 40, "{run}");
    }
}

#[test]
fn rank_0_keeps_no_buffers_from_measuring_the_links() {
    let run = job("heap_after_start_up").layout("2x1").run();
    assert!(run.value("KiB").parse::<usize>().unwrap() < 1024, "{run}");
}

#[test]
fn buffers_that_are_kept_for_reuse_leave_a_rank_within_its_4_mib() {
    let run = job("memory_between_calls").layout("6x1").run();
    for stage in ["transposes", "sums", "long_messages", "short_messages"] {
        assert!(run.value(stage).parse::<usize>().unwrap() <= 4096, "{run}");
    }
}

/// Ranks that wait for a core do touch fresh pages, which is a known issue. So no other job runs beside this one.
#[test]
fn repeated_sums_reuse_their_pages_and_give_them_back_while_the_program_computes() {
    let run = job("repeated_sums").layout("3x1").exclusive().run();
    assert!(run.value("faults").parse::<usize>().unwrap() <= 16, "{run}");
    assert!(run.value("KiB").parse::<usize>().unwrap() <= 4096, "{run}");
}

/// The heap grows by about 540 KiB. With no bound on the plans' bytes it was 905, and 1,480 with their steps held twice.
/// With those of the three closed groups kept too, it was 5,250.
#[test]
fn a_plan_is_held_once_and_goes_when_its_group_is_closed() {
    let job = job("memory_of_plans").layout("8x5").place("cyclic");
    let run = job.env("SHOAL_ALGORITHM", "exchange:radix=8,leaders=1").run();
    let kib = |stage| run.value(stage).parse::<usize>().unwrap();
    assert!(kib("first") <= 750 && kib("shrunk") <= 1000, "{run}");
}

#[test]
fn under_hydra_an_exit_does_not_wait_for_ever_for_a_thread_that_has_crashed_in_a_call() {
    let run = job("exits_while_a_thread_crashes").out_of_turn(Duration::from_secs(30)).run_under_hydra(1);
    assert!(!run.status.success(), "{run}");
}

#[test]
fn a_thread_with_32_kib_of_stack_can_run_a_whole_job() {
    let run = Program::test("small_stack").job("").layout("2,1").run();
    assert!(run.status.success() && run.stdout == "3\n3\n3\n", "{run}");
}

/// The limit on address space keeps a failure to 1 GiB.
#[test]
fn mlockall_does_not_fill_a_nodes_shared_memory_under_a_limit_on_file_size() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root may lock so much");
    }
    let limits = format!("--fsize={} --as={}", 10u64 << 30, 4u64 << 30);
    for when in ["before", "after"] {
        let run = Program::test("locks_all_memory").job(when).layout("1x2").limits(&limits).run();
        let small = run.stdout.lines().filter(|mib| mib.parse::<u32>().is_ok_and(|mib| mib < 256));
        assert!(run.status.success() && small.count() == 2, "{run}");
    }
}
