//! Two-level collectives with exact results and bounded failure.

pub mod directory;
pub mod emulation;
pub mod fabric;
pub mod net;
pub mod runtime;
pub mod settings;
pub mod startup;
