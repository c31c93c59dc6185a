//! Communicators other than the world.

use shoal_tests::Program;

use crate::{SHAPES, passes_on, passes_on_every_shape, passes_uncompressed_on};

#[track_caller]
fn passes_between_sides(case: &str) {
    for (layout, placement) in SHAPES.into_iter().filter(|shape| shape.0 != "1x1").chain([("2x1", "block")]) {
        passes_on(layout, placement, "intercomms", case);
    }
}

#[test]
fn splits_have_the_right_members_and_exact_collectives() {
    passes_on_every_shape("communicators", "splits");
}

#[test]
fn duplicates_work_independently() {
    passes_on_every_shape("communicators", "duplicates");
}

#[test]
fn a_pending_call_outlives_its_communicator() {
    passes_on_every_shape("communicators", "free_while_pending");
}

#[test]
fn making_and_freeing_leaves_memory_and_descriptors_level() {
    passes_uncompressed_on("3,2", "cyclic", "communicators", "churn");
}

/// With so little address space there are rooms for some sixty groups at a time, and the program makes six thousand.
#[test]
fn making_and_freeing_goes_on_under_a_limit_on_file_size() {
    let limits = format!("--fsize={} --as={}", 1 << 20, 64u64 << 30);
    Program::test("communicators").job("churn").layout("3,2").limits(&limits).run().assert_passed();
}

#[test]
fn groups_combine_in_the_standards_order() {
    passes_on_every_shape("groups", "algebra");
}

#[test]
fn a_communicator_made_from_a_group_has_its_members_in_order() {
    passes_on_every_shape("groups", "creations");
}

#[test]
fn splitting_by_shared_memory_gives_the_nodes() {
    passes_on_every_shape("groups", "nodes");
}

#[test]
fn threads_make_communicators_at_once_without_mixing_them() {
    passes_on("4,1,2", "cyclic", "groups", "threads");
}

#[test]
fn messages_between_sides_name_ranks_of_the_remote_group() {
    passes_between_sides("messages");
}

#[test]
fn an_intercommunicators_children_have_the_right_sides() {
    passes_between_sides("children");
}

#[test]
fn collectives_between_sides_are_exact() {
    passes_between_sides("collectives");
}

#[test]
fn an_intercommunicator_shrinks_to_its_survivors() {
    for layout in ["3,2,2", "4,1,3"] {
        Program::test("intercomms").job("recovery").layout(layout).run().assert_passed();
    }
}

#[test]
fn both_sides_of_an_intercommunicator_hear_of_a_wrong_root_or_count() {
    for layout in ["3,2,2", "7x1", "1x7"] {
        passes_on(layout, "block", "intercomms", "disagreements");
    }
}

mod long {
    use super::*;

    #[test]
    fn an_idle_communicator_or_persistent_collective_takes_under_a_mebibyte_of_address_space() {
        for layout in ["1x2", "3,2"] {
            passes_uncompressed_on(layout, "block", "communicators", "idle");
        }
    }

    #[test]
    fn a_hundred_thousand_communicators_of_every_kind_leave_memory_level() {
        Program::test("groups").job("churn").layout("2,1").reporting_progress().run().assert_passed();
    }
}
