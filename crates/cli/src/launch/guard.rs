//! A proxy's guard: its parent, which inherits and kills what the proxy had started if the proxy is killed.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result};
use signal_hook::consts::SIGCHLD;

use super::family;

/// Runs a proxy, which gets this process's streams and its blocked signals.
pub fn guard() -> Result<()> {
    // No child can be waited for while this signal is ignored, as it may be by inheritance.
    signal_hook::flag::register(SIGCHLD, Arc::default())?;
    let _orphans = family::adopt()?;
    Command::new(shoal_os::launch::own_executable())
        .arg0("shoal")
        .arg("proxy")
        .status()
        .context("cannot start a proxy")?;
    Ok(())
}
