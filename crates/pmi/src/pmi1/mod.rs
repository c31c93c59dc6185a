//! PMI-1, a protocol between a launcher and the ranks that it starts.
//!
//! A rank inherits a socket and sends lines such as `cmd=put kvsname=job key=colour value=blue`, each
//! answered by one line. There are three verbs of substance: *put* a value under a key, wait at a
//! *barrier*, and *get* what anyone put before it. Slurm, Hydra and Flux all speak it.
//!
//! [`Client`] is the rank's end. [`Server`] is the launcher's, and does no I/O of its own.

mod client;
mod line;
mod mapping;
mod server;
mod status;

pub use client::Client;
pub use mapping::{MAPPING_KEY, process_mapping};
pub use server::{Action, Server};
pub use status::{Loss, Status, StatusChannel};
