//! Compression between nodes.

use shoal_tests::{Job, Program};

fn job(program: &str, case: &str, layout: &str) -> Job {
    Program::test(program).job(case).layout(layout).compressing()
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

#[test]
fn a_rank_that_is_killed_amid_compressed_frames_gives_an_error_and_no_wrong_word() {
    for algorithm in ["flat", "streamed"] {
        let run = job("land", "outlives_kills", "2,1,2,3").env("SHOAL_ALGORITHM", algorithm).run();
        assert_eq!(run.assert_passed(), 3);
    }
}

mod long {
    use super::job;

    #[test]
    fn a_rank_that_stops_amid_compressed_frames_is_left_out() {
        let case = format!("outlives_silence {}", rustix::process::Signal::STOP.as_raw());
        assert_eq!(job("land", &case, "2,1,2").run().assert_passed(), 4);
    }

    #[test]
    fn a_node_that_is_cut_off_amid_compressed_frames_is_left_out() {
        let run = job("land", "outlives_silence 0", "2,2,1").options("--fault cut:node=2@300ms").run();
        assert_eq!(run.assert_passed(), 4);
    }
}
