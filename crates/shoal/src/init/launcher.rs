//! Finding the launcher.

use std::str::FromStr;
use std::time::Instant;
use std::{env, process, thread};

use rustix::net::sockopt::socket_type;
use shoal_os::launch;
use shoal_pmi::pmi1::Client;
use shoal_pmi::{Bootstrap, pmix};

use super::limits::{COMPLAINT_TIMEOUT, DEFERENCE};
use super::{ForeignTask, StartupError, task};

/// Names a file that `shoal run` makes once one of its ranks has obeyed a request to end.
pub const ENDING_VARIABLE: &str = "PMI_SHOAL_ENDING";
/// Set by `shoal run --respawn`.
pub const RESPAWN_VARIABLE: &str = "PMI_SHOAL_RESPAWN";

const COMPLAINT_KEY: &str = "shoal-bad-setting";

/// Opens a session with the launcher that the environment names, if it names one. A launcher that offers neither
/// PMI-1 nor PMIx is an error, unless it has started just this process.
pub fn find(deadline: Instant) -> Result<Option<Box<dyn Bootstrap>>, StartupError> {
    let client = if env::var_os("PMI_FD").is_some() && !is_pmi_stale() {
        let socket = launch::inherited(number("PMI_FD")?)
            .map_err(|cause| StartupError::Descriptor { variable: "PMI_FD", cause })?;
        Client::over(socket, number("PMI_RANK")?, number("PMI_SIZE")?, deadline)?
    } else if let Ok(address) = env::var("PMI_PORT") {
        Client::connect(&address, number("PMI_ID")?, deadline)?
    } else {
        return ForeignTask::from_env().map(|task| find_pmix(task, deadline)).transpose();
    };
    // Hydra tells the survivors of a failure with this signal, which would kill them.
    launch::ignore_unless_handled(rustix::process::Signal::USR1);
    Ok(Some(Box::new(client)))
}

/// Whether `PMI_FD` is left over from an outer step, as when the shell of `srun --pty` runs a launcher that serves PMIx.
fn is_pmi_stale() -> bool {
    let is_socket = |descriptor| launch::inherited(descriptor).is_ok_and(|it| socket_type(it).is_ok());
    env::var_os("PMIX_NAMESPACE").is_some() && !number("PMI_FD").is_ok_and(is_socket) && task::is_innermost()
}

/// A session for a launcher's only task, which needs one only to join a job or be joined.
pub fn find_for_sole_task(deadline: Instant) -> Option<Box<dyn Bootstrap>> {
    env::var_os("PMIX_NAMESPACE")?;
    Some(Box::new(pmix::Client::connect(deadline).ok().filter(|client| client.size() == 1)?))
}

fn find_pmix(task: ForeignTask, deadline: Instant) -> Result<Box<dyn Bootstrap>, StartupError> {
    if env::var_os("PMIX_NAMESPACE").is_none() {
        return Err(StartupError::ForeignLauncher(task));
    }
    let client = pmix::Client::connect(deadline);
    let client = client.map_err(|cause| StartupError::NoPmix { launcher: task.launcher, cause })?;
    // The server may be that of an outer launcher, which knows nothing of this task's siblings.
    if task.size.is_some_and(|size| size != client.size() as u64)
        || task.rank.is_some_and(|rank| rank != client.rank() as u64)
    {
        return Err(StartupError::ForeignLauncher(task));
    }
    Ok(Box::new(client))
}

/// Comes before a complaint about the settings, which every process probably shares. If rank 0 has one too, the
/// others leave without a word.
pub fn defer_to_rank_0() {
    let Ok(Some(mut pmi)) = find(Instant::now() + COMPLAINT_TIMEOUT) else { return };
    if pmi.rank() == 0 {
        // Hydra would take an unfinished session for a crash, and might drop the complaint.
        let _ = pmi.put(COMPLAINT_KEY, "1").and_then(|()| pmi.fence());
        pmi.finalize();
    } else if pmi.fence().is_ok() && pmi.get(0, COMPLAINT_KEY).is_ok_and(|value| value == "1") {
        pmi.finalize();
        thread::sleep(DEFERENCE);
        process::exit(1);
    }
}

fn number<T: FromStr>(variable: &'static str) -> Result<T, StartupError> {
    env::var(variable).ok().and_then(|text| text.parse().ok()).ok_or(StartupError::Variable(variable))
}
