//! Jobs on libfabric's software providers, and the choice of transport. tests/rdma runs the same program on verbs.

use std::process::Command;
use std::time::Duration;

use shoal_tests::{Job, Program, Run, built, repository};

/// The last is used in the same way as verbs.
const TRANSPORTS: [&str; 3] = ["ofi:tcp", "ofi:udp;ofi_rxd", "ofi:net;ofi_rxm"];

fn fabric(case: &str, transport: &str) -> Job {
    Program::test("fabric").job(case).env("SHOAL_TRANSPORT", transport)
}

/// A job that fell back to TCP would pass too, and show nothing.
#[track_caller]
fn passes_without_tcp(job: Job) -> Run {
    let run = job.run();
    run.assert_passed();
    assert!(!run.stderr.contains("TCP"), "{run}");
    run
}

#[test]
fn collectives_are_exact() {
    for transport in TRANSPORTS {
        let job = Program::test("collectives").job("sizes 1100000").layout("2,1,1");
        passes_without_tcp(job.env("SHOAL_TRANSPORT", transport));
    }
}

#[test]
fn the_tidal_model_has_the_same_digest_on_every_transport_and_with_libfabric_2() {
    let job = Program::build("examples/tidal").job("--steps 300 --transpose-every 100").layout("2x2");
    let on = |transport| job.clone().env("SHOAL_TRANSPORT", transport);
    let version_2 = built("mpich/lib/mpich", "make hydra");
    let expected = on("tcp").run();
    for job in TRANSPORTS
        .map(on)
        .into_iter()
        .chain([on("ofi:tcp").env("LD_LIBRARY_PATH", version_2.to_str().unwrap())])
    {
        let run = job.run();
        assert_eq!((run.value("digest"), &*run.stderr), (expected.value("digest"), ""));
    }
}

#[test]
fn a_job_of_one_rank_takes_the_setting_too() {
    passes_without_tcp(fabric("main_job", "ofi:tcp").layout("1x1"));
}

#[test]
fn survivors_of_a_killed_rank_go_on() {
    for transport in TRANSPORTS {
        passes_without_tcp(fabric("recovers 3", transport).layout("2x2").env("FAULT", "kill -KILL $PPID"));
    }
}

#[test]
fn finalize_does_not_wait_for_a_paused_rank_to_answer_an_offer() {
    let job = Program::test("agent").job("first_messages_meet_a_pause").layout("2x4");
    let run = job.env("SHOAL_TRANSPORT", "ofi:tcp").options("--fault pause:rank=7@500ms").run();
    assert_eq!(run.stdout.matches("passed").count(), 7, "{run}");
}

#[test]
fn late_transfers_leave_poisoned_buffers_alone() {
    for transport in TRANSPORTS {
        passes_without_tcp(fabric("poisoned_buffers 3", transport).layout("2,1"));
    }
}

#[test]
fn fork_and_system_work_beside_a_transpose() {
    for transport in TRANSPORTS {
        passes_without_tcp(fabric("children 3", transport).layout("2x1"));
    }
}

#[test]
fn libfabric_changes_no_signal_handler() {
    let [with, without] =
        ["ofi:tcp", "tcp"].map(|it| passes_without_tcp(fabric("changed_handlers", it).layout("2x1")));
    assert_eq!(with.stderr, without.stderr);
}

#[test]
fn a_provider_that_is_missing_stops_the_job_with_one_line() {
    let run = fabric("main_job", "ofi:none").layout("2x2").run();
    let complaints =
        run.stderr.matches("rank 0 on node node0 cannot use libfabric: libfabric has no provider `none`");
    assert!(!run.status.success() && complaints.count() == 1, "{run}");
}

#[test]
fn one_rank_without_the_provider_is_named() {
    let hiding = &format!("sh {}/tests/programs/rank_3_lacks_providers.sh", repository().display());
    let run = fabric("main_job", "ofi:tcp").layout("2x2").options(hiding).run();
    assert!(
        !run.status.success() && run.stderr.contains("rank 3 on node node1 cannot use libfabric"),
        "{run}"
    );
}

fn with_flaw(job: Job, flaw: &str) -> Job {
    let shim = Program::fortran("libfaulty_libfabric.so", "-shared -fPIC tests/programs/faulty_libfabric.c");
    job.env("LD_PRELOAD", shim.path().to_str().unwrap()).env("FLAW", flaw)
}

#[track_caller]
fn assert_passes_on_tcp_with_one_line(job: Job, reason: &str) {
    let run = job.run();
    run.assert_passed();
    let lines = Vec::from_iter(run.stderr.lines().filter(|it| it.starts_with("shoal:")));
    assert!(
        matches!(lines[..], [line] if line.contains("the job uses TCP") && line.contains(reason)),
        "{run}"
    );
}

#[test]
fn auto_takes_a_provider_that_passes_its_checks() {
    for transport in ["auto:tcp", "auto:udp;ofi_rxd"] {
        passes_without_tcp(fabric("main_job", transport).layout("2,1,1"));
    }
}

#[test]
fn auto_falls_back_from_a_provider_that_fails_or_ends_the_process() {
    let flaws = [
        ("has_no_endpoints", "fi_endpoint failed"),
        ("aborts", "crashed with signal 6"),
        ("exits", "ended early"),
    ];
    for (flaw, reason) in flaws {
        assert_passes_on_tcp_with_one_line(
            with_flaw(fabric("main_job", "auto:tcp").layout("2x1"), flaw),
            reason,
        );
    }
}

/// Each job waits for its check's timeout, so they run side by side.
#[test]
fn auto_falls_back_from_a_provider_that_would_stall_the_job() {
    let flaws = [
        ("damages_middling_messages", "does not work (a test message failed"),
        ("damages_messages_to_others", "do not pass to and from node1"),
        ("wakes_nobody", "waking for a test message failed"),
    ];
    std::thread::scope(|scope| {
        for (flaw, reason) in flaws {
            let job = with_flaw(fabric("main_job", "auto:tcp").layout("2x1"), flaw);
            scope.spawn(move || assert_passes_on_tcp_with_one_line(job, reason));
        }
    });
}

#[test]
fn an_endpoint_is_not_closed_while_it_receives() {
    passes_without_tcp(with_flaw(
        fabric("main_job", "ofi:tcp").layout("2x1"),
        "crashes_if_closed_while_receiving",
    ));
}

#[test]
fn no_receive_names_bits_that_the_providers_tags_lack() {
    for transport in ["auto:tcp", "auto:net;ofi_rxm"] {
        passes_without_tcp(with_flaw(fabric("main_job", transport).layout("2x1"), "has_short_tags"));
    }
}

#[test]
fn start_up_frees_no_environment_that_another_thread_may_be_reading() {
    let run =
        Program::test("reads_environment").job("").layout("2x1").env("SHOAL_TRANSPORT", "ofi:tcp").run();
    assert!(run.status.success(), "{run}");
}

/// Also returns what the program's own file holds afterwards.
fn replace_descriptors(case: &str) -> (Run, Vec<u8>) {
    let own = tempfile::NamedTempFile::new().unwrap();
    let job = Program::test("usurper").job(case).layout("2x1").env("SHOAL_TRANSPORT", "ofi:tcp");
    (job.env("OWN", own.path().to_str().unwrap()).run(), std::fs::read(own).unwrap())
}

#[test]
fn the_provider_writes_to_no_file_that_the_program_puts_on_a_low_descriptor() {
    let (run, written) = replace_descriptors("takes_low_numbers");
    assert!(run.status.success() && written.is_empty(), "{written:?} {run}");
}

#[test]
fn nor_does_it_make_its_connections_there() {
    passes_without_tcp(fabric("high_connections", "ofi:tcp").layout("2x1"));
}

#[test]
fn nor_does_it_touch_a_socket_that_the_program_puts_in_the_place_of_a_connection() {
    replace_descriptors("takes_the_providers_connections").0.assert_passed();
}

#[test]
fn a_message_that_the_provider_repeats_strands_no_other() {
    with_flaw(fabric("one_halo", "ofi:tcp").layout("2x1").env("STAGE", "0"), "repeats_a_message")
        .run()
        .assert_passed();
}

#[test]
fn a_provider_that_spins_ends_its_rank_but_a_long_signal_handler_does_not() {
    let job = fabric("main_job", "ofi:tcp").layout("2x1");
    for flaw in ["spins_in_a_send", "spins_in_a_read"] {
        let run = with_flaw(job.clone(), flaw).within(Duration::from_secs(45)).run();
        assert!(!run.status.success() && run.stderr.contains("provider does not return"), "{run}");
    }
    with_flaw(job, "is_interrupted").run().assert_passed();
}

#[test]
fn a_job_fails_if_it_has_replaced_a_descriptor_of_the_providers() {
    let (run, _) = replace_descriptors("takes_the_providers_numbers");
    assert!(!run.status.success() && run.stderr.contains("replaced a descriptor"), "{run}");
}

#[test]
fn the_providers_sockets_stay_within_the_limit_on_files() {
    let run = fabric("spare_files", "ofi:tcp").layout("1,30").open_files(128).run();
    run.assert_passed();
    let lines = Vec::from_iter(run.stderr.lines().filter(|it| it.starts_with("shoal:")));
    assert_eq!(lines, ["shoal: process 0 has room for only 4 peers on libfabric, so further ones get TCP"]);
}

#[test]
fn a_limit_that_leaves_the_provider_no_sockets_is_named() {
    let [demanded, allowed] =
        ["ofi:tcp", "auto:tcp"].map(|it| fabric("main_job", it).layout("2x1").open_files(64));
    let run = demanded.run();
    assert!(!run.status.success() && run.stderr.contains("`ulimit -n` of at least 112"), "{run}");
    assert_passes_on_tcp_with_one_line(allowed, "`ulimit -n` of at least 112");
}

#[test]
fn the_doctor_and_the_report_say_which_transport_and_why() {
    let doctor = |transport| {
        let mut command = Command::new(built("prefix/bin/shoal", "make"));
        let output = command.arg("doctor").env("SHOAL_TRANSPORT", transport).output().unwrap();
        String::from_utf8(output.stdout)
            .unwrap()
            .lines()
            .find(|it| it.contains(" transport "))
            .unwrap()
            .to_owned()
    };
    assert!(doctor("ofi:udp;ofi_rxd").contains("libfabric's `udp;ofi_rxd` on"));
    assert!(doctor("ofi:none").starts_with("PROBLEM"));
    assert!(!["`tcp", "`udp"].iter().any(|software| doctor("auto").contains(software)));

    let page = tempfile::NamedTempFile::new().unwrap();
    fabric("main_job", "ofi:tcp")
        .layout("2x1")
        .env("SHOAL_REPORT", page.path().to_str().unwrap())
        .run()
        .assert_passed();
    let page = std::fs::read_to_string(page).unwrap();
    assert!(page.contains("Transport: libfabric") && page.contains("because SHOAL_TRANSPORT says so"));
}
