//! Finding the launcher.

use std::str::FromStr;
use std::time::Instant;
use std::{env, thread};

use shoal_os::launch;
use shoal_pmi::Client;

use super::StartupError;
use super::limits::DEFERENCE;

/// Opens a session with the launcher that the environment names, if it names one.
pub fn find(deadline: Instant) -> Result<Option<Client>, StartupError> {
    let client = if env::var_os("PMI_FD").is_some() {
        let socket = launch::inherited(number("PMI_FD")?)
            .map_err(|cause| StartupError::Descriptor { variable: "PMI_FD", cause })?;
        Client::over(socket, number("PMI_RANK")?, number("PMI_SIZE")?, deadline)?
    } else if let Ok(address) = env::var("PMI_PORT") {
        Client::connect(&address, number("PMI_ID")?, deadline)?
    } else {
        return Ok(None);
    };
    // Hydra tells the survivors of a failure with this signal, which would kill them.
    launch::ignore_unless_handled(rustix::process::Signal::USR1);
    Ok(Some(client))
}

/// Comes before a complaint that every process probably has. A launcher ends the job when a process leaves its
/// session unfinished, so if the others hold back, only rank 0 is heard.
pub fn defer_to_rank_0() {
    let session = find(Instant::now() + DEFERENCE);
    // A launcher that does not answer is probably ending the job already.
    if !session.as_ref().is_ok_and(|session| session.as_ref().is_none_or(|session| session.rank() == 0)) {
        thread::sleep(DEFERENCE);
    }
    // The session must not end before the complaint has been made.
    std::mem::forget(session);
}

fn number<T: FromStr>(variable: &'static str) -> Result<T, StartupError> {
    env::var(variable).ok().and_then(|text| text.parse().ok()).ok_or(StartupError::Variable(variable))
}
