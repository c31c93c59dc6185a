//! Finding the launcher.

use std::str::FromStr;
use std::time::Instant;
use std::{env, process, thread};

use shoal_os::launch;
use shoal_pmi::Bootstrap;
use shoal_pmi::pmi1::Client;

use super::limits::{COMPLAINT_TIMEOUT, DEFERENCE};
use super::{ForeignTask, StartupError};

const COMPLAINT_KEY: &str = "shoal-bad-setting";

/// Opens a session with the launcher that the environment names, if it names one. A launcher that offers no
/// PMI-1 is an error, unless it has started just this process.
pub fn find(deadline: Instant) -> Result<Option<Box<dyn Bootstrap>>, StartupError> {
    let client = if env::var_os("PMI_FD").is_some() {
        let socket = launch::inherited(number("PMI_FD")?)
            .map_err(|cause| StartupError::Descriptor { variable: "PMI_FD", cause })?;
        Client::over(socket, number("PMI_RANK")?, number("PMI_SIZE")?, deadline)?
    } else if let Ok(address) = env::var("PMI_PORT") {
        Client::connect(&address, number("PMI_ID")?, deadline)?
    } else {
        return ForeignTask::from_env().map_or(Ok(None), |task| Err(StartupError::ForeignLauncher(task)));
    };
    // Hydra tells the survivors of a failure with this signal, which would kill them.
    launch::ignore_unless_handled(rustix::process::Signal::USR1);
    Ok(Some(Box::new(client)))
}

/// Comes before a complaint about the settings, which every process probably shares. If rank 0 has one too, the
/// others leave without a word.
pub fn defer_to_rank_0() {
    let Ok(Some(mut pmi)) = find(Instant::now() + COMPLAINT_TIMEOUT) else { return };
    if pmi.rank() == 0 {
        // Hydra would take an unfinished session for a crash, and might drop the complaint.
        let _ = pmi.put(COMPLAINT_KEY, "1").and_then(|()| pmi.fence());
        pmi.finalize();
    } else if pmi.fence().is_ok() && pmi.get(COMPLAINT_KEY).is_ok_and(|value| value == "1") {
        pmi.finalize();
        thread::sleep(DEFERENCE);
        process::exit(1);
    }
}

fn number<T: FromStr>(variable: &'static str) -> Result<T, StartupError> {
    env::var(variable).ok().and_then(|text| text.parse().ok()).ok_or(StartupError::Variable(variable))
}
