//! The options by which an unchanged model is started again. The ranks' keepers do that, so these only become settings.

use std::ffi::OsString;

#[derive(Debug, Default, clap::Args)]
#[command(next_help_heading = "A model with restart files of its own")]
pub struct Restarts {
    /// After a fault, start the program again on all ranks, at most this often. A lost node needs --spares or --respawn
    #[arg(long, value_name = "COUNT")]
    restarts: Option<u32>,

    /// Have `sh` run this once before each restart, when no old rank can write. If it fails, so does the job
    #[arg(long, value_name = "COMMAND")]
    before_restart: Option<String>,
}

impl Restarts {
    /// The ranks' settings.
    pub fn environment(&self) -> impl Iterator<Item = (OsString, OsString)> + use<> {
        let given = [
            ("SHOAL_RESTARTS", self.restarts.map(|most| most.to_string())),
            ("SHOAL_BEFORE_RESTART", self.before_restart.clone()),
        ];
        given.into_iter().filter_map(|(name, value)| Some((name.into(), value?.into())))
    }
}
