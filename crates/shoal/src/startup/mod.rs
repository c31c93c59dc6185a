//! Start-up: from a process that a launcher has started to a member of a job.
//!
//! The launcher's store holds one record for each node, not for each rank, and only one rank of each node
//! reads it. Four barriers separate the stages:
//!
//! 1. Rank 0 puts the job's secret.
//! 2. The ranks of each node meet at a socket named after it. One becomes the *host*, and the
//!    others, its *guests*, introduce themselves.
//! 3. Each host puts its node's record.
//! 4. Each host gets all records, and hands their [census] to its guests together with the node's memory.
//!
//! The last barrier keeps a quick node from taking a slow one's start-up for silence. Once the engine runs,
//! the [gauge](crate::gauge) ends start-up.

mod address;
mod census;
mod cores;
mod error;
mod foreign;
mod launcher;
mod limits;
mod meeting;
mod records;
mod sample;

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Instant;
use std::{env, io};

use rustix::fs::{MemfdFlags, memfd_create};
use shoal_engine::Process;
use shoal_pmi::{Client, STARTED_KEY};

pub use self::address::{choose_address, usable_interfaces};
use self::census::Census;
pub use self::census::{CENSUS_NAME, Survey};
use self::cores::Cores;
pub use self::error::StartupError;
pub use self::foreign::ForeignTask;
pub use self::launcher::defer_to_rank_0;
use self::meeting::{Guest, Host, Role};
use self::records::{Record, Resident};
use self::sample::Sample;
use crate::directory::{Directory, Secret};
use crate::emulation::Switchboard;
use crate::net::Endpoint;
use crate::settings::Settings;

/// All that start-up gives a process.
#[derive(Debug)]
pub struct Joined {
    /// This process.
    pub me: Process,
    /// Every process. Nodes are numbered in the order of their lowest processes.
    pub directory: Arc<Directory>,
    /// The job's secret.
    pub secret: Secret,
    /// Where this process listens.
    pub endpoint: Endpoint,
    /// An empty memfd, the same for all processes of the node.
    pub segment: OwnedFd,
    /// How many of the last processes are spares.
    pub spares: usize,
    /// How many working processes share a core, where they are densest.
    pub crowding: usize,
    /// Whether every process may read the memory of the others on its node.
    pub may_fetch: bool,
    /// The emulated links, if there are any.
    pub switchboard: Option<Switchboard>,
    /// The launcher, if there is one. It expects to hear `finalize` or `abort`, from an idle spare too.
    pub pmi: Option<Client>,
}

/// Joins the job that this process was launched into. With no launcher, that is a job of one.
pub fn join(settings: &Settings) -> Result<Joined, StartupError> {
    let patience = if settings.timeouts { settings.startup_deadline } else { Settings::FOREVER };
    let deadline = Instant::now() + patience;
    let mut pmi = launcher::find(deadline)?;
    let (me, size) = pmi.as_ref().map_or((0, 1), |pmi| (pmi.rank(), pmi.size()));
    if me == 0 {
        settings.warnings.iter().for_each(|warning| eprintln!("shoal: {warning}"));
    }
    let spares = settings.spares;
    if spares >= size {
        return Err(StartupError::OnlySpares { spares, size });
    }
    let switchboard = settings.emulation.map(open_switchboard).transpose()?;

    let ip = if size > 1 { choose_address(&settings.address)? } else { Ipv4Addr::LOCALHOST.into() };
    let endpoint =
        settings.ports.clone().map_or_else(|| Endpoint::bind(ip), |ports| Endpoint::bind_within(ip, ports));
    let endpoint = endpoint.map_err(|cause| StartupError::Listen { ip, cause })?;
    let label = settings.node.clone().or_else(|| env::var("SLURMD_NODENAME").ok());
    let sample = if settings.single_copy { Sample::offer()? } else { None };
    let myself = Resident { process: me, port: endpoint.address().port(), pid: std::process::id(), sample };
    let record = Record {
        name: label.clone().unwrap_or_else(host_name),
        ip,
        cores: Cores::default(),
        may_fetch: false,
        residents: vec![myself],
    };

    let (secret, (census, segment)) = match &mut pmi {
        Some(pmi) => {
            let secret = records::share_secret(pmi)?;
            let outcome = match meeting::attend(&secret, &label.unwrap_or_default(), myself, deadline)? {
                Role::Host(host) => start_as_host(pmi, &host, record, spares, &secret)?,
                Role::Guest(guest) => start_as_guest(pmi, &guest)?,
            };
            (secret, outcome)
        }
        None => {
            let secret = Secret::random()?;
            let census = census::write(vec![record], size, spares, me, &secret)?;
            (secret, (census, new_segment()?))
        }
    };
    let Census { directory, crowding, may_fetch } = census::read(census, size)?;
    let directory = Arc::new(directory);
    if directory.address(me) != endpoint.address() {
        return Err(StartupError::TwoAddresses(directory.address(me).ip(), ip));
    }
    Ok(Joined { me, directory, secret, endpoint, segment, spares, crowding, may_fetch, switchboard, pmi })
}

/// Waits for every process, and tells the launcher that from now on they look after their own failures.
pub fn conclude(pmi: &mut Client) -> Result<(), shoal_pmi::Error> {
    if pmi.rank() == 0 {
        pmi.put(STARTED_KEY, "1")?;
    }
    pmi.barrier()
}

fn start_as_host(
    pmi: &mut Client,
    host: &Host,
    mut own: Record,
    spares: usize,
    secret: &Secret,
) -> Result<(File, OwnedFd), StartupError> {
    own.admit(host.serve_through_barrier(pmi, &[])?);
    own.cores = Cores::of(own.residents.iter().map(|resident| resident.pid));
    own.try_samples();
    records::publish(pmi, &own)?;
    pmi.barrier()?;
    let census = census::write(records::collect(pmi)?, pmi.size(), spares, pmi.rank(), secret)?;
    let segment = new_segment()?;
    host.serve_through_barrier(pmi, &[census.as_fd(), segment.as_fd()])?;
    Ok((census, segment))
}

fn start_as_guest(pmi: &mut Client, guest: &Guest) -> Result<(File, OwnedFd), StartupError> {
    pmi.barrier()?;
    pmi.barrier()?;
    let [census, segment] = guest.fetch()?;
    pmi.barrier()?;
    Ok((census.into(), segment))
}

fn open_switchboard(descriptor: i32) -> Result<Switchboard, StartupError> {
    let switchboard = shoal_os::launch::inherited(descriptor).and_then(Switchboard::open);
    switchboard.map_err(|cause| StartupError::Descriptor { variable: "SHOAL_EMULATION", cause })
}

fn new_segment() -> io::Result<OwnedFd> {
    Ok(memfd_create("shoal-node", MemfdFlags::CLOEXEC)?)
}

/// What this machine calls itself.
pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
