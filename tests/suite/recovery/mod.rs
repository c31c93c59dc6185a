//! The resilient loop, its checkpoints and its spares.

#[path = ""]
pub mod long {
    mod buffers;
    mod checkpoints;
    mod continued;
    mod gate;
    mod given;
    mod histories;
    mod joining;
    mod keepers;
    mod mishaps;
    mod moved_arrays;
    mod moves;
    mod placement;
    mod places;
    mod proof;
    mod resilient_loop;
    mod restarts;
    mod resuming;
    mod rollback;
    mod rounds;
    mod saving;
    mod set_aside;
    mod set_up;
    mod spare_identity;
    pub mod spares;
    mod streams;
}

mod mitgcm_hook;
