//! Jobs on libfabric's software providers, and the choice of transport. tests/rdma runs the same program on verbs.

use std::process::Command;

use shoal_tests::{Job, Program, Run, built, repository};

const TRANSPORTS: [&str; 2] = ["ofi:tcp", "ofi:udp;ofi_rxd"];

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
