//! The options by which new spares join a running job.

use std::env;
use std::ffi::OsString;
use std::fs::Permissions;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use shoal::init::settings::{Join, Settings};
use tempfile::TempDir;

use crate::shape::Shape;

/// By this a launcher that a rank runs knows that the directory which it has inherited is another job's.
const OUTER_DIRECTORY: &str = "PMI_SHOAL_JOIN_DIR";

#[derive(Debug, Default, clap::Args)]
#[command(next_help_heading = "New spares for a running job")]
pub struct Joining {
    /// Let new spares join the job by way of this directory, which all machines share and no other job has used
    #[arg(long, value_name = "DIR")]
    join_dir: Option<PathBuf>,

    /// Start no job, but join the running job of --join-dir as one node of spares
    #[arg(long, conflicts_with_all = ["machines", "spares", "loss_ppm", "packets"])]
    pub join: bool,

    /// When a process crashes or is left out, start a new one on its node, which joins as a spare
    #[arg(long)]
    pub respawn: bool,
}

impl Joining {
    /// Puts the options into `settings`. Returns any directory that it has made, which must last as long as the job.
    pub fn apply(&self, settings: &mut Settings, has_machines: bool) -> Result<Option<TempDir>> {
        if !self.join
            && settings
                .join_directory
                .take_if(|it| env::var_os(OUTER_DIRECTORY).is_some_and(|outer| outer == **it))
                .is_some()
        {
            settings.join = Join::Off;
        }
        if let Some(directory) = &self.join_dir {
            settings.join_directory = Some(std::path::absolute(directory).context("--join-dir")?);
        }
        if self.join {
            settings.join = Join::On;
        }
        if settings.join_directory.is_some() {
            return Ok(None);
        }
        ensure!(settings.join == Join::Off, "--join needs the running job's --join-dir");
        if !self.respawn {
            return Ok(None);
        }
        ensure!(!has_machines, "with --machines, --respawn needs a --join-dir that all machines share");
        let directory = tempfile::Builder::new()
            .prefix("shoal-join-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir()
            .context("--respawn cannot make a directory; see --join-dir")?;
        settings.join_directory = Some(directory.path().into());
        Ok(Some(directory))
    }
}

/// The ports that a launch's processes and nodes listen on. A respawned process has an agent of its own, and applies from one more.
pub fn ports_needed(shape: &Shape, respawns: usize) -> usize {
    shape.ranks() + shape.0.len() + 2 * respawns.min(shape.ranks())
}

/// The path for [`shoal::init::ENDING_VARIABLE`]. Each of a job's launchers has its own.
pub fn ending_mark(settings: &Settings) -> Option<PathBuf> {
    Some(settings.join_directory.as_ref()?.join(format!("ending-{:x}", RandomState::new().hash_one(0))))
}

/// What gives the ranks these settings.
pub fn environment(settings: &Settings, respawns: usize) -> impl Iterator<Item = (OsString, OsString)> {
    let directory = settings.join_directory.clone().unwrap_or_default().into_os_string();
    let join = if settings.join == Join::On { "on" } else { "" };
    let respawn = if respawns > 0 { "on" } else { "" };
    let all = [
        ("SHOAL_JOIN_DIR", directory.clone()),
        (OUTER_DIRECTORY, directory),
        ("SHOAL_JOIN", join.into()),
        (shoal::init::RESPAWN_VARIABLE, respawn.into()),
    ];
    // An empty one is as good as unset.
    let is_needed = |(name, value): &(&str, OsString)| !value.is_empty() || env::var_os(name).is_some();
    all.into_iter().filter(is_needed).map(|(name, value)| (name.into(), value))
}
