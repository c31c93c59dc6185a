//! A job on several machines, each with a supervisor of its own.
//!
//! The machines [meet](rendezvous) at machine 0, which draws up the [roll] (the list of machines) and tells
//! each where its parent is. From then on they talk only along a [tree], so none has more than a few dozen
//! neighbours, and nothing crosses the network once for each rank. Every connection is a [channel] that only
//! holders of the secret can open or read.

pub(super) mod channel;
mod extinction;
mod job_name;
mod listener;
mod marks;
mod rendezvous;
mod roll;
mod survivors;
mod tree;
mod vigil;

use std::ffi::OsString;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::NonEmptyStringValueParser;
use shoal::directory::Interface;
use shoal::init::settings;

pub use self::extinction::Extinction;
pub use self::rendezvous::{Departure, Meeting, meet};
pub use self::survivors::Survivors;
pub use self::tree::{Heard, Note, Tree};
pub use self::vigil::Vigil;
use super::limits::MACHINES;
use crate::units;

/// The options that make this machine one of several.
#[derive(Debug, clap::Args)]
#[group(id = "several", requires_all = ["machines", "machine", "rendezvous", "secret_file", "job"])]
#[command(next_help_heading = "Several machines (run the same command on each, with its own --machine)")]
pub struct Machines {
    /// How many machines the job has. -n and --layout then say what this one holds
    #[arg(long, required = false, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=MACHINES))]
    machines: u32,

    /// Which of them this is, from 0
    #[arg(long, required = false, value_name = "INDEX")]
    machine: u32,

    /// Where machine 0 listens for the others
    #[arg(long, required = false, value_name = "HOST:PORT", value_parser = host_and_port)]
    rendezvous: String,

    /// A file that only you can read, with the same 16 or more random bytes on each machine
    #[arg(long, required = false, value_name = "FILE")]
    secret_file: PathBuf,

    /// The job's name: the same on each machine, and new for each launch of a batch job, a retry included
    #[arg(long, required = false, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    job: String,

    /// How long to wait for the other machines
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = units::duration)]
    rendezvous_deadline: Duration,
}

// For a machine that is one of several, from the start or as a newcomer.
#[derive(Debug, Default, clap::Args)]
#[command(group = clap::ArgGroup::new("among_others").args(["machines", "join"]).multiple(true))]
#[command(next_help_heading = "With --machines or --join")]
pub struct Endpoints {
    /// Where this machine listens; its ranks take several in turn [default: the address by which it reaches the rendezvous]
    #[arg(long, requires = "among_others", value_name = "IP|INTERFACE,...", value_parser = addresses)]
    address: Option<String>,

    /// The ports to listen on: one for each process (three with --respawn) and node, and one more [default: any]
    #[arg(long, requires = "among_others", value_name = "LOW-HIGH", value_parser = ports)]
    ports: Option<String>,
}

impl Endpoints {
    /// The settings that the options stand for.
    pub fn variables(&self) -> impl Iterator<Item = (OsString, OsString)> {
        let all = [("SHOAL_ADDRESS", &self.address), ("SHOAL_PORTS", &self.ports)];
        all.into_iter().filter_map(|(name, value)| Some((name.into(), value.as_ref()?.into())))
    }
}

/// Where this machine's processes listen.
pub struct Listening {
    pub interfaces: Vec<Interface>,
    pub ports: Option<RangeInclusive<u16>>,
}

fn host_and_port(text: &str) -> Result<String, &'static str> {
    port_of(text).map(|_| text.into()).ok_or("write a host and a port, such as 10.0.0.1:7000")
}

fn port_of(rendezvous: &str) -> Option<u16> {
    rendezvous.rsplit_once(':')?.1.parse().ok().filter(|&port| port != 0)
}

fn addresses(text: &str) -> Result<String, &'static str> {
    settings::addresses(text)
        .map(|_| text.into())
        .ok_or("write one of this machine's IP addresses, or an interface's name, or a list of them")
}

fn ports(text: &str) -> Result<String, &'static str> {
    settings::ports(text)
        .map(|_| text.into())
        .ok_or("write the lowest and the highest port, such as 10000-10999")
}
