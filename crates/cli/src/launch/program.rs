//! What each rank runs.

use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shoal_plan::Rank;

/// One of a job's programs. Most jobs have one, but a model may be launched together with its I/O servers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Program {
    /// Its ranks run from this one up to the next program's first.
    pub first_rank: Rank,
    /// Its name and its arguments.
    pub words: Vec<OsString>,
    pub environment: Vec<(OsString, OsString)>,
    pub directory: Option<PathBuf>,
}

impl Program {
    /// The program of every rank.
    pub fn sole(words: Vec<OsString>) -> Vec<Self> {
        vec![Self { words, ..Self::default() }]
    }

    /// Which of `programs` a rank runs, which MPI calls its application number.
    pub fn number(programs: &[Self], rank: Rank) -> usize {
        programs.partition_point(|program| program.first_rank <= rank) - 1
    }

    /// Otherwise it would be the program that is not found.
    pub fn check_directory(&self) -> Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        fs::metadata(directory.join(".")).map(drop).with_context(|| format!("-wdir {}", directory.display()))
    }

    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.words[0]);
        command.args(&self.words[1..]).envs(self.environment.iter().cloned());
        self.directory.iter().for_each(|directory| _ = command.current_dir(directory));
        command
    }
}
