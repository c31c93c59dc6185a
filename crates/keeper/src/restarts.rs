//! Starting an unchanged model again, which goes on from restart files of its own: `SHOAL_RESTARTS` and `SHOAL_BEFORE_RESTART`.
//!
//! Between two starts of the model, rank 0's keeper runs the user's *hook* to its end once. A further fault before the next start
//! is part of the same restart. The hook is begun again only if rank 0's keeper loses its lease meanwhile, or is replaced.

use std::io::Write;
use std::process::Command;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, SystemTime};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};
use serde::{Deserialize, Serialize};
use shoal::init::settings::Settings;
use shoal::link;
use shoal_os::warden::Warden;
use shoal_os::{gate, launch};

use crate::birth::Variables;
use crate::limits::HOOK_POLL;
use crate::{Error, Result, signals};

/// A bad setting is for start-up to report.
static SETTINGS: LazyLock<Settings> = LazyLock::new(|| Settings::from_env().unwrap_or_default());

/// How often a model that has no resilient loop may be started again, if at all.
pub fn restarts() -> Option<u32> {
    Some(SETTINGS.restarts).filter(|&most| most > 0)
}

/// What all keepers know of the restarts so far.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tally {
    /// By this a hook tells the job's restart files from older ones. It counts from 1970.
    job_start: Duration,
    /// How many starts of the model have ended in a fault.
    pub restarts: u32,
    /// The hook has not succeeded since the last of those.
    is_hook_due: bool,
}

impl Default for Tally {
    fn default() -> Self {
        let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { job_start: SETTINGS.job_start.unwrap_or_else(now), restarts: 0, is_hook_due: false }
    }
}

impl Tally {
    /// Takes the vote on a pass.
    pub fn count(&mut self, has_started: bool, has_run_hook: bool, is_fault: bool) {
        if has_started {
            self.restarts += u32::from(is_fault);
            self.is_hook_due = is_fault;
        } else if has_run_hook {
            self.is_hook_due = false;
        }
    }

    /// For rank 0's keeper, once no old model can write. It says that a restart begins, and runs the hook, unless that has been done.
    pub fn prepare(self, cause: &str, mut variables: Variables) -> Result {
        let Some(most) = restarts().filter(|_| self.is_hook_due) else { return Ok(()) };
        shoal::progress::report(&format!("restart {} of {most}, after: {cause}", self.restarts));
        // The hook is no rank, even if it runs a program that uses MPI.
        let is_ranks =
            |name: &[u8]| [&b"PMI_"[..], b"PMIX_", b"SHOAL_"].iter().any(|it| name.starts_with(it));
        variables.retain(|name, _| !is_ranks(name.as_encoded_bytes()));
        variables.insert("SHOAL_JOB_START".into(), format!("{:.3}", self.job_start.as_secs_f64()).into());
        SETTINGS.before_restart.as_deref().map_or(Ok(()), |hook| run(hook, variables))
    }
}

/// The hook begins only when its keeper has written a line, by which time it has a warden.
const ON_CUE: &str = r#"read -r _ && exec /bin/sh -c "$0" < /dev/null"#;

fn run(hook: &str, variables: Variables) -> Result {
    let failed = |how| Error::Final(format!("the command before the restart, `{hook}`, {how}"));
    let has_lease = || u128::from(link::lease().load(SeqCst)) > gate::now().as_nanos();
    loop {
        await_until(has_lease).map_err(|why| failed(format!("was not run, since {why}")))?;
        let (their_cue, mut cue) = std::io::pipe()?;
        let mut command = Command::new("/bin/sh");
        command.args(["-c", ON_CUE, hook]).env_clear().envs(&variables).stdin(their_cue);
        let lifeline = launch::start_on_lifeline(&mut command)?;
        let mut shell = command.spawn().map_err(|cause| failed(format!("cannot start: {cause}")))?;
        let group = Pid::from_child(&shell);
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let outcome = Warden::start(lifeline, link::lease()).and_then(|warden| {
            writeln!(cue)?;
            Ok(await_until(|| !matches!(waitid(WaitId::Pid(group), options), Ok(None)))
                .map(|()| warden.has_let_go()))
        });
        // The shell has not been reaped, so the number is still its own.
        let _ = kill_process_group(group, Signal::KILL);
        let status = shell.wait()?;
        match outcome? {
            Ok(_) if status.success() => return Ok(()),
            Ok(true) => {}
            Ok(false) => return Err(failed(format!("has failed ({status})"))),
            Err(why) => return Err(failed(format!("was killed, since {why}"))),
        }
    }
}

/// An error says why the wait was given up. A suspension uses none of the time.
fn await_until(holds: impl Fn() -> bool) -> std::result::Result<(), &'static str> {
    let mut waited = Duration::ZERO;
    while !holds() {
        if link::lease().load(SeqCst) == gate::EVICTED {
            return Err("the job has gone on without this rank");
        } else if signals::is_ordered_to_end() {
            return Err("the job was asked to end");
        } else if SETTINGS.timeouts && waited > SETTINGS.startup_deadline {
            return Err("it has not ended within SHOAL_STARTUP_DEADLINE");
        }
        thread::sleep(HOOK_POLL);
        waited += HOOK_POLL;
    }
    Ok(())
}
