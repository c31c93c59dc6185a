//! Compression between nodes. A link that is said to be slow switches it on, whatever start-up would have measured.

use shoal_tests::{Job, Program};

fn job(program: &str, case: &str, layout: &str) -> Job {
    let job = Program::test(program).job(case).layout(layout);
    job.env("SHOAL_COMPRESSION", "on").env("SHOAL_MACHINE", "link=2500mbit,hop=50us")
}

#[test]
fn land_does_not_cross_a_slow_link_on_any_route() {
    for algorithm in ["flat", "streamed"] {
        job("land", "is_not_sent 2", "3x2").env("SHOAL_ALGORITHM", algorithm).run().assert_passed();
    }
}

#[test]
fn compressed_frames_are_repaired() {
    let faults =
        "--fault corrupt:node=1:frames=5@100ms --fault reset:node=0@300ms --fault reset:node=2@500ms";
    job("land", "for_a_second", "2,1,2").options(faults).run().assert_passed();
}

#[test]
fn compressed_frames_outlast_a_pause() {
    let faults = "--fault pause:node=1@200ms --fault resume:node=1@700ms";
    job("land", "for_a_second", "2,1,2").options(faults).run().assert_passed();
}

#[test]
fn messages_datatypes_and_windows_are_exact() {
    for (program, case) in
        [("messages", "sizes"), ("datatypes", "every_call 700000"), ("one_sided", "transfers")]
    {
        job(program, case, "2,1").run().assert_passed();
    }
}

#[test]
fn every_collective_and_any_mix_of_calls_is_exact() {
    job("collectives", "sizes 300000", "3,1,2").run().assert_passed();
    job("mixture", "mixed 10", "2,1,3").run().assert_passed();
}

#[test]
fn a_changed_buffer_is_noticed_though_its_frames_would_be_compressed() {
    let job = job("sealed_collectives", "transposes 600001", "2x2").env("SHOAL_ALGORITHM", "flat");
    job.env("SHOAL_MACHINE", "link=10000mbit").run().assert_passed();
}
