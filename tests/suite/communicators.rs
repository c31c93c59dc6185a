//! Communicators other than the world.

use crate::{passes_on, passes_on_every_shape};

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
    passes_on("3,2", "cyclic", "communicators", "churn");
}
