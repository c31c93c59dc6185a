//! How often threads are woken while a rank waits.

use shoal_tests::Program;

#[test]
fn dozens_of_ranks_on_a_core_are_woken_only_for_work_with_no_setting() {
    Program::test("waiting").job("steps_in_a_throng").layout("2x16").cores(1).run().assert_passed();
}

#[test]
fn a_message_for_a_sleeper_does_not_wake_its_service_thread() {
    let job = Program::test("waiting").job("sleeps_between_messages").env("SHOAL_MACHINE", "crowding=2");
    job.layout("2x2").run().assert_passed();
}
