//! Signs of life, the node's agent and its lease, and the launcher's word.

use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use shoal_tests::{Job, Program, new_secret};

/// The launcher's status when a rank was killed.
const KILLED: i32 = 128 + 9;

fn job(case: &str, layout: &str) -> Job {
    Program::test("agent").job(case).layout(layout)
}

/// For a job that sleeps nearly all the time.
fn idle(job: Job) -> Job {
    job.out_of_turn(Duration::from_secs(300))
}

#[test]
fn a_forked_child_does_not_hide_a_crash() {
    let try_with = |layout| {
        let run = idle(job("most_crash_and_leave_children 1", layout)).run();
        // The job recovers, but the launcher then has to kill the children.
        assert_eq!(run.assert_passed_with_status(1), 1);
        assert!(run.stderr.contains("what the ranks have left running"), "{run}");
    };
    thread::scope(|scope| ["1x3", "2x2", "3x1"].map(|layout| drop(scope.spawn(move || try_with(layout)))));
}

#[test]
fn the_launcher_confirms_the_death_of_whole_nodes() {
    let run = job("most_are_killed 2", "3x2").options("--fault kill:node=1,2@500ms").run();
    assert_eq!(run.assert_passed(), 2);
}

/// By the later kill, the node takes all others for silent, and so has no neighbours left to tell.
#[test]
fn deaths_during_a_cut_are_confirmed_when_it_heals() {
    let try_with = |(kill_s, heal_s)| {
        let faults = format!("--fault cut:node=1@500ms --fault kill:node=1@{kill_s}s --fault heal@{heal_s}s");
        assert_eq!(idle(job("most_are_killed_in_a_cut 2", "2x2").options(&faults)).run().assert_passed(), 2);
    };
    thread::scope(|scope| [(1, 5), (9, 13)].map(|times| drop(scope.spawn(move || try_with(times)))));
}

#[test]
fn nonblocking_probes_fail_for_a_silent_rank_however_many_or_seldom_they_are() {
    let try_with = |(nodes, pause_ms): (usize, usize)| {
        let job = job(&format!("probes_find_a_silence {pause_ms}"), &format!("{nodes}x1"));
        let run = idle(job.options(&format!("--fault pause:rank={}@500ms", nodes - 1))).run();
        assert_eq!(run.assert_passed(), nodes - 1);
    };
    thread::scope(|scope| [(6, 10), (3, 500)].map(|it| drop(scope.spawn(move || try_with(it)))));
}

#[test]
fn a_single_probe_does_not() {
    let faults = "--fault pause:rank=1@500ms --fault resume:rank=1@11s";
    idle(job("one_probe_is_no_wait", "3x1").options(faults)).run().assert_passed();
}

#[test]
fn a_respawned_process_relays_between_emulated_nodes() {
    let job = job("a_respawned_process_relays", "3x1").options("--respawn --fault cut:link=0-2@4s");
    assert_eq!(idle(job).run().assert_passed(), 2);
}

/// That is the usual cure for a plug-in that "cannot allocate memory in static TLS block", and the launcher inherits it.
#[test]
fn it_does_so_if_glibc_keeps_much_room_for_thread_local_data() {
    let job = job("holders_crash 1", "3x1").env("GLIBC_TUNABLES", "glibc.rtld.optional_static_tls=4000000");
    assert_eq!(job.run().assert_passed(), 2);
}

#[test]
fn the_launcher_of_another_machine_confirms_them_before_it_leaves() {
    let (_folder, secret) = new_secret();
    let rendezvous = TcpListener::bind("127.0.14.1:0").unwrap().local_addr().unwrap();
    let machine = |index, layout| {
        let secret = secret.display();
        let options = format!(
            "--machines 2 --machine {index} --job at-{rendezvous} --rendezvous {rendezvous} --secret-file {secret}"
        );
        idle(job("most_crash_and_leave_children 1", layout).options(&options)).run()
    };
    thread::scope(|scope| {
        scope.spawn(|| machine(1, "2x2"));
        assert_eq!(machine(0, "1x1").assert_passed(), 1);
    });
}

#[test]
fn nodes_that_lose_power_are_not_confirmed_dead() {
    let job =
        job("most_fall_silent 2", "3x2").options("--fault cut:node=1,2@500ms --fault kill:node=1,2@500ms");
    assert_eq!(idle(job).run().assert_passed_with_status(KILLED), 2);
}

#[test]
fn a_rank_in_a_long_signal_handler_is_alive() {
    idle(job("a_handler_takes_long", "1,2")).run().assert_passed();
}

#[test]
fn a_rank_in_a_long_copy_is_alive() {
    idle(job("a_copy_takes_long", "2,1")).run().assert_passed();
}

#[test]
fn a_hundred_communicators_can_wait_for_one_rank() {
    job("many_communicators_wait 15", "4x16").run().assert_passed();
}

#[test]
fn the_agent_outlives_one_holder_after_another() {
    for layout in ["1x5", "2,4"] {
        job("holders_crash 3", layout).run().assert_passed();
    }
    job("holders_crash 3", "2,4").limits("--fsize=1048576").run().assert_passed();
}

#[test]
fn it_does_so_in_a_program_with_large_thread_local_arrays() {
    let job = Program::test("work_array").job("holders_crash 3").layout("2,4");
    assert_eq!(job.run().assert_passed(), 3);
}

#[test]
fn it_does_so_if_such_an_array_is_aligned_to_a_huge_page() {
    let job = Program::test("aligned_work_array").job("holders_crash 3").layout("2,4");
    assert_eq!(job.run().assert_passed(), 3);
}

#[test]
fn a_holder_that_pauses_briefly_loses_only_the_lease() {
    job("the_holder_pauses_briefly", "2x3").run().assert_passed();
}

#[test]
fn a_holder_that_wakes_after_it_was_left_out_disturbs_nobody() {
    assert_eq!(idle(job("the_holder_wakes_too_late", "2x3")).run().assert_passed(), 5);
}

#[test]
fn init_says_what_to_open_where_udp_is_blocked() {
    let run = idle(job("udp_is_blocked", "3x2").env("SHOAL_PORTS", "21000-21999")).run();
    let complaints: Vec<_> = run.stderr.lines().filter_map(|line| line.split_once("MPI_Init")).collect();
    let [(_, complaint)] = complaints[..] else { panic!("{run}") };
    assert!(!run.status.success() && complaint.contains("UDP") && complaint.contains("21000-21999"), "{run}");
}
