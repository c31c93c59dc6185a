//! Joining a job that is already running, by way of what it has left in `SHOAL_JOIN_DIR`.
//!
//! | File | Written by | Holds |
//! |---|---|---|
//! | `ticket` | Rank 0, in start-up | The terms, and then all that the launcher's store gave the job's first processes |
//! | `node-N` | Each newcomer | Its address, since the job may outlive all the nodes that it began with |
//! | `job-ID` | A newcomer in another Slurm job | Nothing. A job that is queued again removes the ticket, and then cancels those that are listed |
//!
//! The files only lead to the job. Its vote decides who a newcomer is, so stale ones do no harm.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{env, thread};

use serde::{Deserialize, Serialize};
use shoal_agent::Admission;
use shoal_os::process::spawn_library_thread;
use shoal_pmi::Bootstrap;

use super::StartupError::{self, CannotJoin};
use super::input::Input;
use super::launcher::{ENDING_VARIABLE, RESPAWN_VARIABLE};
use super::limits::{ADDRESS_PAUSE, ADDRESS_STACK_BYTES, NEWCOMER_PORTS};
use super::modex::{self, Writer};
use super::program::Fingerprint;
use super::records::{self, Record, encode};
use super::sample::Fetching;
use super::settings::{Address, Join, Settings, Transport};
use super::{TransportChoice, terms};
use crate::control::{self, Reception};
use crate::directory::{Arrival, Node, SECRET_BYTES, Secret};
use crate::progress::report;

/// The name of the ticket in the join directory.
pub const TICKET_FILE: &str = "ticket";
const NODE_PREFIX: &str = "node-";

/// What a newcomer must know of the job.
#[derive(Serialize, Deserialize)]
pub struct Ticket {
    #[serde(skip)]
    folder: PathBuf,
    secret: [u8; SECRET_BYTES],
    launch: Option<u64>,
    batch_job: Option<String>,
    spares: usize,
    vacancies: Option<usize>,
    /// The machine's parameters, as the launcher's store has them.
    pub machine: String,
    /// What rank 0 had on its standard input.
    pub first_input: Input,
    records: Vec<Record>,
}

fn batch_job() -> Option<String> {
    env::var("SLURM_JOB_ID").ok()
}

impl Ticket {
    /// Writes the ticket, if the job is open to newcomers.
    pub fn issue(pmi: &mut dyn Bootstrap, settings: &Settings, machine: String) -> Result<(), StartupError> {
        let Some(folder) = &settings.join_directory else { return Ok(()) };
        let (secret, records) = (*records::get_secret(pmi)?.0.expose(), records::collect(pmi)?);
        let Settings { spares, vacancies, .. } = *settings;
        let (launch, first_input) = (launch_name(pmi), Input::own());
        let ticket = Self {
            folder: folder.clone(),
            secret,
            launch,
            batch_job: batch_job(),
            spares,
            vacancies,
            machine,
            first_input,
            records,
        };
        let write = || {
            make_private(folder)?;
            // All ranks are in this start-up, so an earlier program of their script has ended.
            if launch.is_some()
                && Self::load(folder, Vec::new()).is_ok_and(|earlier| earlier.launch == launch)
            {
                fs::remove_file(folder.join(TICKET_FILE))?;
            }
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(folder.join(TICKET_FILE))?;
            // The tools would take the nodes that had joined an earlier job for this one's.
            arrivals(folder)
                .try_for_each(|(node, _)| fs::remove_file(folder.join(format!("{NODE_PREFIX}{node}"))))?;
            file.write_all(&encode(&(terms::for_newcomers(settings), ticket)))?;
            file.sync_all()
        };
        write().map_err(|cause| match cause.kind() {
            // Its job may still run, and that one's newcomers must not come to this one.
            io::ErrorKind::AlreadyExists => StartupError::OldJoinDirectory(folder.clone()),
            _ => StartupError::JoinDirectory(folder.clone(), cause),
        })
    }

    /// Reads the ticket, and holds this process's terms against the job's.
    pub fn read(settings: &Settings) -> Result<Self, StartupError> {
        let folder = settings.join_directory.clone().ok_or(CannotJoin("SHOAL_JOIN_DIR is not set".into()))?;
        let load = || Self::load(&folder, terms::for_newcomers(settings));
        let ticket = load()?;
        let Some(own) = batch_job().filter(|own| ticket.batch_job.as_ref() != Some(own)) else {
            return Ok(ticket);
        };
        let listing = folder.join(format!("job-{own}"));
        File::create(&listing).map_err(|cause| CannotJoin(format!("{}: {cause}", listing.display())))?;
        // If the ticket is still there, whoever removes it will find the listing.
        load()
    }

    /// Fails if this process would be respawned after a crash, and could not then find the job. All call it, once the ticket is issued.
    pub fn check_shared(
        pmi: &mut dyn Bootstrap,
        settings: &Settings,
        is_first_of_node: bool,
    ) -> Result<(), StartupError> {
        let Some(folder) = &settings.join_directory else { return Ok(()) };
        pmi.fence()?;
        if !is_first_of_node || env::var_os(RESPAWN_VARIABLE).is_none_or(|it| it.is_empty()) {
            return Ok(());
        }
        // NFS remembers that a name was missing, until its folder is opened.
        Vec::from_iter(folder.ancestors()).into_iter().rev().for_each(|it| drop(fs::read_dir(it)));
        let secret = *records::get_secret(pmi)?.0.expose();
        match Self::load(folder, Vec::new()) {
            Ok(ticket) if ticket.secret == secret => Ok(()),
            _ => Err(StartupError::UnsharedJoinDirectory(folder.clone())),
        }
    }

    fn load(folder: &Path, own_terms: Vec<(&str, String)>) -> Result<Self, StartupError> {
        let (path, mut bytes) = (folder.join(TICKET_FILE), Vec::new());
        let unusable = |why: &dyn std::fmt::Display| CannotJoin(format!("{}: {why}", path.display()));
        let read = File::open(&path).and_then(|mut file| file.read_to_end(&mut bytes).and(file.metadata()));
        if read.map_err(|cause| unusable(&cause))?.uid() != rustix::process::geteuid().as_raw() {
            return Err(unusable(&"it is another user's"));
        }
        let (theirs, rest) =
            postcard::take_from_bytes::<Vec<(&str, &str)>>(&bytes).map_err(|_| unusable(&"it is damaged"))?;
        for ((name, own), (_, theirs)) in own_terms.into_iter().zip(theirs) {
            if own != theirs {
                return Err(CannotJoin(format!("{name} is `{theirs}` in the job, but `{own}` here")));
            }
        }
        let ticket = postcard::from_bytes::<Self>(rest).ok().filter(|ticket| !ticket.records.is_empty());
        Ok(Self { folder: folder.into(), ..ticket.ok_or_else(|| unusable(&"it is damaged"))? })
    }

    pub fn secret(&self) -> Secret {
        Secret::from_bytes(self.secret)
    }

    /// `own`, with the job's numbers of spares and vacancies. Unless it has an address, it gets the one that leads to the job.
    pub fn settings(&self, own: &Settings) -> Settings {
        let mut settings = Settings { spares: self.spares, vacancies: self.vacancies, ..own.clone() };
        if settings.addresses.is_empty() {
            settings.addresses.extend(self.route().map(Address::Ip));
        }
        settings.ports = own.ports.clone().map(|ports| self.unused(ports));
        settings
    }

    /// The ports above those of all agents, if that leaves plenty. A newcomer that took the port of an agent that has ended
    /// would keep other newcomers from seeing so.
    fn unused(&self, ports: RangeInclusive<u16>) -> RangeInclusive<u16> {
        let highest = self.nodes().map(|(_, node)| node.agent_port).filter(|port| ports.contains(port)).max();
        let mut hosts = HashMap::<_, usize>::new();
        for record in &self.records {
            *hosts.entry(record.node().ip()).or_default() += record.residents.len();
        }
        let plenty = NEWCOMER_PORTS * hosts.into_values().max().unwrap_or(0);
        highest
            .map(|port| port.saturating_add(1)..=*ports.end())
            .filter(|rest| rest.len() > plenty)
            .unwrap_or(ports)
    }

    /// All that the job has had, with their numbers.
    fn nodes(&self) -> impl Iterator<Item = (usize, Node)> {
        let founders = self.records.iter().map(Record::node).enumerate();
        founders.chain(arrivals(&self.folder).map(|(number, arrival)| (number, arrival.node)))
    }

    /// This machine's address on the route to the job's first node. Nothing is sent.
    fn route(&self) -> Option<IpAddr> {
        let target = SocketAddr::new(self.records[0].interfaces.first()?.ip, self.records[0].agent_port);
        let socket = UdpSocket::bind(if target.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
        socket.connect(target).and_then(|()| socket.local_addr()).ok().map(|address| address.ip())
    }

    /// Has the job admit the node that `own` describes, and returns the node's modex.
    pub fn present(
        &self,
        own: &Record,
        settings: &Settings,
        deadline: Instant,
    ) -> Result<File, StartupError> {
        self.check(own, settings).map_err(CannotJoin)?;
        let sponsor = |(number, node): (usize, Node)| (number, SocketAddr::new(node.ip(), node.agent_port));
        let mut sponsors: Vec<_> =
            self.nodes().filter(|(_, node)| !node.interfaces.is_empty()).map(sponsor).collect();
        // The latest nodes are the likeliest to be there still.
        sponsors.sort_by_key(|&(number, _)| std::cmp::Reverse(number));
        let arrival = own.arrival();
        let is_respawned = settings.join == Join::Alone;
        let outage_end = Instant::now().checked_add(settings.outage_deadline).filter(|_| is_respawned);
        let reason = match control::apply(
            &arrival,
            &sponsors,
            &self.secret(),
            settings.ports.clone(),
            outage_end.map_or(deadline, |end| end.max(deadline)),
            is_respawned,
            || {
                report(
                    "the job's timeouts are suspended, so this node joins only once `shoal suspend-timeouts` has ended",
                )
            },
        )? {
            Reception::Answered(Admission::Granted(node)) => {
                leave_address(self.folder.join(format!("{NODE_PREFIX}{node}")), arrival.encode());
                let size = self.records.iter().map(|record| record.residents.len()).sum();
                return modex::write(
                    &self.records,
                    size,
                    settings,
                    Writer::Newcomer(node, own),
                    &self.secret(),
                );
            }
            Reception::Answered(Admission::Pending) => {
                "it has had no quorum to vote on that; try again, or raise SHOAL_STARTUP_DEADLINE"
            }
            Reception::Answered(Admission::NoRoom) => "it has used all of its vacancies (SHOAL_VACANCIES)",
            Reception::Answered(Admission::TooLate) => "it is ending",
            Reception::Ended => "it has ended",
            Reception::Silence => {
                "none of its nodes answers; it has ended, or UDP does not pass from this node's SHOAL_ADDRESS"
            }
        };
        Err(CannotJoin(reason.into()))
    }

    /// Whether the node could do the work of any of the job's.
    fn check(&self, own: &Record, settings: &Settings) -> Result<(), String> {
        let room = self.records.iter().map(|record| record.residents.len()).max().unwrap_or(0);
        let rails = self.records[0].interfaces.len();
        let program = self.records.iter().flat_map(Record::programs).max().and_then(|(_, program)| program);
        let mut alike: Vec<_> =
            self.records.iter().flat_map(Record::fingerprints).filter_map(|it| it.1).collect();
        alike.retain(|it| Some(it.by_path) == program);
        // Another launch has another login's variables. So they count only in a job whose own processes differ by theirs.
        let variables = self
            .records
            .iter()
            .flat_map(Record::fingerprints)
            .max_by_key(|it| it.0)
            .and_then(|it| Some(it.1?.variables));
        let are_uniform = alike.iter().all(|it| Some(it.variables) == variables);
        let fits = |own: Fingerprint| {
            alike.iter().any(|it| it.by_path == own.by_path || it.by_inode == own.by_inode)
                && (are_uniform || Some(own.variables) == variables)
        };
        if !settings.timeouts {
            Err("it holds no votes, since SHOAL_TIMEOUTS is off".into())
        } else if own.residents.len() > room {
            Err(format!("its largest node has {room} processes, so a new one can have no more"))
        } else if own.interfaces.len() != rails {
            Err(format!(
                "its nodes have {rails} entries in SHOAL_ADDRESS, and this one has {}",
                own.interfaces.len()
            ))
        } else if !own.fingerprints().all(|(_, own)| own.is_some_and(fits)) {
            Err("its spares run another program or other libraries, have other arguments or variables, or have another working directory or SHOAL_ROLE".into())
        } else if own.fetching == Fetching::Off
            && own.residents.len() > 1
            && Fetching::is_planned(&self.records)
        {
            Err("its ranks read each other's memory, which this node does not allow (SHOAL_SINGLE_COPY)"
                .into())
        } else if matches!(settings.transport, Transport::Ofi(_))
            && TransportChoice::new(&self.records, &settings.transport).uses_libfabric
            && own.residents.iter().any(|it| it.provider != self.records[0].residents[0].provider)
        {
            Err(format!(
                "it uses libfabric's {}, which this node lacks or has on another network, and SHOAL_TRANSPORT demands it",
                self.records[0].transport
            ))
        } else {
            Ok(())
        }
    }
}

/// Only later newcomers and the tools need the file. So a disk that is full costs the job no spare, and is tried again.
fn leave_address(path: PathBuf, address: Vec<u8>) {
    if let Err(cause) = fs::write(&path, &address) {
        report(&format!(
            "cannot write {} ({cause}), so new spares and `shoal status` cannot find this node yet",
            path.display()
        ));
        let _ = spawn_library_thread("shoal-address", ADDRESS_STACK_BYTES, move || {
            while fs::write(&path, &address).is_err() {
                thread::sleep(ADDRESS_PAUSE);
            }
        });
    }
}

/// The same for all programs that one `shoal run` has its ranks run in turn.
fn launch_name(pmi: &dyn Bootstrap) -> Option<u64> {
    env::var_os(ENDING_VARIABLE).map(|mark| shoal_wire::hash((mark, pmi.store())))
}

/// Fails as the start-up of a new job would with this join directory, but changes nothing.
pub fn check_join_directory(folder: &Path) -> Result<(), StartupError> {
    if folder.join(TICKET_FILE).exists() {
        return Err(StartupError::OldJoinDirectory(folder.into()));
    }
    match is_open_to_others(folder) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
            Err(StartupError::JoinDirectory(folder.into(), cause))
        }
        _ => Ok(()),
    }
}

/// Makes the folder if need be. Whoever could write in it could remove the ticket, and so keep every newcomer out.
fn make_private(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    if is_open_to_others(folder)? {
        fs::set_permissions(folder, fs::Permissions::from_mode(fs::metadata(folder)?.mode() & 0o7755))?;
        // Files may have come meanwhile.
        ensure_empty(folder)?;
    }
    Ok(())
}

/// Fails for a folder that cannot be made private.
fn is_open_to_others(folder: &Path) -> io::Result<bool> {
    let about = fs::metadata(folder)?;
    if about.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other("it is another user's; name a new directory"));
    }
    if about.mode() & 0o022 == 0 { Ok(false) } else { ensure_empty(folder).map(|()| true) }
}

/// A folder that holds files is in use for something else.
fn ensure_empty(folder: &Path) -> io::Result<()> {
    match fs::read_dir(folder)?.next() {
        Some(_) => Err(io::Error::other("other users can write in it; name a new directory")),
        None => Ok(()),
    }
}

/// The nodes that have joined, with their numbers. One whose file cannot be read, or is still being written, is left out.
pub fn arrivals(folder: &Path) -> impl Iterator<Item = (usize, Arrival)> {
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|entry| {
        let node = entry.file_name().to_str()?.strip_prefix(NODE_PREFIX)?.parse().ok()?;
        Some((node, postcard::from_bytes(&fs::read(entry.path()).ok()?).ok()?))
    })
}
