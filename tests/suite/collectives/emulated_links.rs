//! The emulated link. A busy machine can only make it slower, so these tests hold one side alone:
//! it is never faster than was asked. `bench/link.c` measures how close it comes.

use shoal_tests::Program;

#[test]
fn a_link_is_never_faster_than_asked_in_either_direction() {
    let job = Program::build("bench/link.c").job("2").layout("4x2");
    let run = job.options("--latency 2000us --bandwidth 400mbit").run();
    let figure = |label| run.value(label).parse::<f64>().unwrap();
    assert!(figure("delay") >= 0.9 * 2000.0, "{run}");
    assert!(figure("one to many") <= 1.1 * 400.0, "{run}");
    assert!(figure("many to one") <= 1.1 * 400.0, "{run}");
}

#[test]
fn ranks_that_share_cores_leave_them_free_while_they_wait_across_long_hops() {
    let job = Program::test("waiting").job("leaves_the_core_free").env("SHOAL_MACHINE", "crowding=2");
    job.layout("2x2").options("--latency 2ms").run().assert_passed();
}

#[test]
fn damage_resets_and_dead_flows_cost_no_error() {
    let faults = [
        "corrupt:node=1:frames=5@100ms",
        "reset:node=2@400ms",
        "blackhole:node=0:existing@700ms",
        "blackhole:link=1-2@1s",
        "heal@1500ms",
    ];
    let job = Program::test("strangers").job("weather 1").layout("3x2");
    let run = job.options(&faults.map(|fault| format!("--fault {fault}")).join(" ")).run();
    run.assert_passed();
    assert_eq!(run.stderr.matches(" applied at ").count(), faults.len(), "{run}");
}

#[test]
fn lost_packets_cost_no_error() {
    let job = Program::test("strangers").job("weather 1").layout("3x1");
    job.options("--loss 10 --packets 1500").run().assert_passed();
}
