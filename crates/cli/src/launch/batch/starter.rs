//! The commands by which batch systems start a task on one node of a job.

use std::env;
use std::path::PathBuf;
use std::process::Command;

/// For each: the variable that shows its job, its name, its options before the host, and a variable that leads to its folder.
/// OpenPBS and PBS Professional have the first. Their `pbsdsh` takes no name of a host, but Torque's does.
const STARTERS: [(&str, &str, &[&str], &str); 3] = [
    ("PBS_JOBID", "pbs_tmrsh", &[], "PBS_EXEC"),
    ("PBS_JOBID", "pbsdsh", &["-h"], "PBS_EXEC"),
    ("LSB_JOBID", "blaunch", &[], "LSF_BINDIR"),
];

/// Where OpenPBS is installed, unless the site has chosen otherwise.
const USUAL_FOLDER: &str = "/opt/pbs/bin";

pub struct Starter {
    pub name: &'static str,
    program: PathBuf,
    options: &'static [&'static str],
}

impl Starter {
    /// That of the batch job which this process is in, if it is installed.
    pub fn find() -> Option<Self> {
        let mut known = STARTERS.into_iter().filter(|(job, ..)| env::var_os(job).is_some());
        known.find_map(|(_, name, options, home)| {
            let path = env::var_os("PATH").unwrap_or_default();
            let homes = env::var_os(home).into_iter().map(PathBuf::from).flat_map(|it| [it.join("bin"), it]);
            let folders = env::split_paths(&path).chain(homes).chain([USUAL_FOLDER.into()]);
            let program = folders.map(|folder| folder.join(name)).find(|it| it.is_file())?;
            Some(Self { name, program, options })
        })
    }

    /// The task's command is to follow. Some starters give that to a shell, and others do not.
    pub(super) fn command(&self, host: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(self.options).arg(host);
        command
    }
}
