//! A job on the nodes of an allocation of PBS or LSF.
//!
//! ```text
//!     mpiexec -- starter ~~ shoal --shoal-agent -- shoal --shoal-machine -- ranks
//!        ^                        |
//!        +--- output, status -----+
//! ```
//!
//! The batch system's own [starter] runs an [agent] on each node, and that runs the node's launcher, as one of `--machines`.
//! Starters differ in what they pass on of the environment, the folder, the output, signals and the status, so none of that is left
//! to them. What to run is in an [`Order`], in a private folder that all nodes share. The rest goes by a connection to the [head].

mod agent;
mod head;
mod input;
mod starter;

use std::ffi::OsString;
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shoal::init::settings::Settings;

pub use self::agent::{AGENT, MACHINE, run_agent, run_machine};
pub use self::head::run_on_hosts;
pub use self::starter::Starter;
use super::Program;
use super::wire::Stream;

const ORDER_FILE: &str = "order";
const SECRET_FILE: &str = "secret";

/// All that the nodes must know.
#[derive(Serialize, Deserialize)]
struct Order {
    /// Where the head listens.
    head: String,
    directory: PathBuf,
    environment: Vec<(OsString, OsString)>,
    /// Those of `shoal run`, but for the number of ranks.
    options: Vec<OsString>,
    programs: Vec<Program>,
    /// Each machine's name, and its number of processes.
    machines: Vec<(String, usize)>,
    /// Whether machine 0 needs the head's standard input, and the file that this is.
    sends_input: bool,
    input_file: Option<input::InputFile>,
}

impl Order {
    fn read(folder: &Path) -> Result<Self> {
        let file = folder.join(ORDER_FILE);
        let bytes = fs::read(&file).with_context(|| {
            let host = shoal::init::host_name();
            format!(
                "{host} cannot read {}; all nodes must share your home folder, or else this one",
                file.display()
            )
        })?;
        Ok(postcard::from_bytes(&bytes)?)
    }
}

/// From an agent to the head.
#[derive(Serialize, Deserialize)]
enum Report {
    /// The first. Machine 0 says where the launchers are to meet.
    Here {
        machine: usize,
        rendezvous: Option<String>,
    },
    Output(Stream, #[serde(with = "serde_bytes")] Vec<u8>),
    /// Its launcher could not begin, and has said why. The others would wait for it.
    Refused,
    /// Machine 0 has room for the next piece of standard input.
    WantsInput,
    /// The machine is not frozen.
    Runs,
    /// The last. If the job has finished, it names the machines that it has done without.
    Ended {
        status: u8,
        excused: Vec<usize>,
    },
}

/// From the head to an agent. The end of the connection orders it to kill its ranks.
#[derive(Serialize, Deserialize)]
enum Instruction {
    Meet(String),
    Signal(i32),
    /// The answer to [`Report::WantsInput`]. It is empty at the input's end.
    Input(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// Listens where the settings allow. Also returns how others are to call there, given the `name` that they know this machine by.
fn listen(settings: &Settings, name: &str) -> Result<(std::net::TcpListener, String)> {
    let given = match &settings.addresses[..] {
        [] => None,
        addresses => shoal::init::choose_interfaces(addresses)?.first().map(|it| it.ip),
    };
    let ip = given.unwrap_or(std::net::Ipv4Addr::UNSPECIFIED.into());
    // Ranks take their ports from the bottom.
    let mut ports = settings.ports.clone().unwrap_or(RangeInclusive::new(0, 0)).rev();
    let listener = ports
        .find_map(|port| std::net::TcpListener::bind((ip, port)).ok())
        .context("there is no free port")?;
    let address = listener.local_addr()?;
    let is_private =
        name.to_lowercase().starts_with("localhost") || name.starts_with("127.") || name.contains(':');
    let name = if is_private { &shoal::init::host_name() } else { name };
    Ok((listener, if given.is_some() { address.to_string() } else { format!("{name}:{}", address.port()) }))
}
