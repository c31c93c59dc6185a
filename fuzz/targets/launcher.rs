//! A launcher that says its piece, whatever it is asked.

use std::io::Write;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use shoal_pmi::Error;
use shoal_pmi::pmi1::{Client, Server};

/// What opens a session.
pub fn greeting() -> String {
    format!("{}cmd=maxes vallen_max=64\ncmd=my_kvsname kvsname=job\n", Server::WELCOME)
}

/// Lets `converse` be rank 0 of `size`, under a launcher that says `script` and nothing more.
pub fn recite<T>(script: &[u8], size: usize, converse: impl FnOnce(Client) -> T) -> Result<T, Error> {
    let (mut launcher, rank) = UnixStream::pair()?;
    launcher.write_all(script)?;
    launcher.shutdown(Shutdown::Write)?;
    Client::over(rank.into(), 0, size, Instant::now() + Duration::from_millis(100)).map(converse)
}
