//! Shoal under strain that must not break it: slow ranks, floods of messages, strangers, idle spares and many nodes.
//!
//! Most trials have a short test, and an ignored one at full size that `tests/run endurance` runs. Each prints its
//! figures.

mod floods;
mod patience;
mod scale;
mod spares;
mod strangers;

use std::time::Duration;

/// Only there to end a hang in a trial of full size.
const HANG: Duration = Duration::from_secs(3600);
