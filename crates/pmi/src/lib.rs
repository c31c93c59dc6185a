//! How ranks talk to the launcher that started them. Start-up sees only [`Bootstrap`], and each protocol has a module.

mod bootstrap;
pub mod limits;
pub mod pmi1;
pub mod pmix;

pub use bootstrap::{Bootstrap, Error};

/// Shoal's ranks put this key before the last barrier of their start-up. It tells `shoal run` that from
/// then on they look after their own failures. Other launchers store it like any other.
pub const STARTED_KEY: &str = "shoal-started";

/// Its value in a job of keepers. Each then tells [`Status::Started`](pmi1::Status::Started) when its model has started.
pub const KEEPERS: &str = "keepers";

/// How the name of a store of `shoal run` begins.
pub const STORE_PREFIX: &str = "shoal_";

/// With `--machines`, each `shoal run` gives its ranks a hash of its command in this variable.
pub const COMMAND_VARIABLE: &str = "PMI_SHOAL_COMMAND";
