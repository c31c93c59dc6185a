//! Finding the launcher.

use std::env;
use std::str::FromStr;
use std::time::Instant;

use shoal_os::launch;
use shoal_pmi::Client;

use super::StartupError;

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

fn number<T: FromStr>(variable: &'static str) -> Result<T, StartupError> {
    env::var(variable).ok().and_then(|text| text.parse().ok()).ok_or(StartupError::Variable(variable))
}
