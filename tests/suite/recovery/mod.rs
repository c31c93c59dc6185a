//! The resilient loop, its checkpoints and its spares.

#[path = ""]
pub mod long {
    mod buffers;
    mod checkpoints;
    mod gate;
    mod joining;
    mod keepers;
    mod mishaps;
    mod moved_arrays;
    mod moves;
    mod proof;
    mod resilient_loop;
    mod restarts;
    mod rollback;
    mod saving;
    mod set_up;
    mod spare_identity;
    pub mod spares;
    mod streams;
}

mod mitgcm_hook;
