//! How machines that start in any order find one another.
//!
//! Each calls machine 0 until it answers, enrols and waits. When the last has come, each is told where its
//! parent is, calls that, and gets the roll from it. Machine 0 thus sends every machine a few bytes, and only
//! its children anything long.

mod enrol;
mod preside;

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, TcpStream, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use sha2::{Digest, Sha256};
use shoal::directory::{Interface, Secret};
use shoal::init::settings::Settings;
use shoal::net::listeners;
use shoal_os::process::thread_with_stack;

use super::channel::{self, Channel};
use super::job_name::JobName;
use super::listener::{self, Call, Entrance, Listener};
use super::roll::{Entry, Roll, Terms, name_machines};
use super::tree::{self, Neighbour};
use super::{Listening, Machines, marks};
use crate::allocation;
use crate::launch::limits::{
    CALL_TIMEOUT, FIRST_CALL_TIMEOUT, LINK_TIMEOUT, RECONNECT, RESERVED_FILES, STACK_BYTES, STRANGERS,
    SUCCESSION,
};
use crate::launch::supervisor::TIMED_OUT;
use crate::launch::{Program, Site, capacity, signals};
use crate::shape::{Placement, Shape};

/// This machine's place among the others, once all have come.
pub struct Meeting {
    pub listening: Listening,
    pub(super) parent: Option<Neighbour>,
    pub(super) children: Vec<Neighbour>,
    pub(super) client: Client,
}

/// This machine, on its way to the rendezvous.
#[derive(Clone)]
pub(super) struct Client {
    pub me: usize,
    name: JobName,
    terms: Terms,
    entry: Entry,
    secret: Secret,
    rendezvous: String,
    /// Empty unless they were given.
    interfaces: Vec<Interface>,
    ports: Option<RangeInclusive<u16>>,
    timeout: Duration,
    deadline: Instant,
}

/// What a machine has once it knows the roll.
struct Enrolled {
    roll: Roll,
    ip: IpAddr,
    listener: Option<Listener>,
    parent: Option<Channel>,
}

/// A launch that is on record, whatever becomes of it.
pub struct Departure {
    options: Machines,
    secret: Secret,
    name: JobName,
    terms: Terms,
}

impl Departure {
    /// To be called before anything else can fail.
    pub fn new(options: Machines, place: Placement, spares: usize) -> Result<Self> {
        signals::obey_until_relayed()?;
        let (me, machines) = (options.machine as usize, options.machines as usize);
        ensure!(
            me < machines,
            "--machine is {me}, but {machines} machines are numbered 0 to {}",
            machines - 1
        );
        let secret = channel::read_secret(&options.secret_file)
            .with_context(|| format!("--secret-file {}", options.secret_file.display()))?;
        let launch = fingerprint((&secret.mac("marks", &[])[..], &options.rendezvous, me, &options.job));
        let batch_job = allocation::batch_job_of(machines).map(fingerprint);
        let is_reused = !marks::add(&options.secret_file, launch);
        ensure!(
            batch_job.map_or(!is_reused, |batch_job| marks::add(&options.secret_file, launch ^ batch_job)),
            "machine {me} was launched with --job {} before, and cannot join that job again; for a new job or a retry, give all machines a new name",
            options.job
        );
        let name = JobName { given: fingerprint(&options.job), batch_job, is_reused };
        Ok(Self { options, secret, name, terms: Terms { machines, place, spares } })
    }

    /// The variable by which ranks find out whether their machines were given one command.
    pub fn name_command(programs: &[Program]) -> (OsString, OsString) {
        let words: Vec<_> = programs.iter().map(|program| &program.words).collect();
        (shoal_pmi::COMMAND_VARIABLE.into(), format!("{:x}", fingerprint(words)).into())
    }
}

/// Waits for all machines. This one holds `shape`, and may start so many `respawns`.
pub fn meet(
    departure: Departure,
    settings: &Settings,
    shape: Shape,
    respawns: usize,
    time_limit: Option<Instant>,
) -> Result<(Site, Meeting)> {
    let _alarm = time_limit.map(exit_at).transpose()?;
    let client = Client::new(departure, settings, shape, respawns)?;
    let Enrolled { roll, ip, listener, parent } =
        if client.me == 0 { client.preside()? } else { client.enrol()? };
    let children = listener.map_or(Ok(Vec::new()), |listener| client.await_children(listener, &roll))?;
    let parent = parent.map(|channel| Neighbour { name: roll.describe(tree::parent(client.me)), channel });
    let interfaces = if client.interfaces.is_empty() { vec![ip.into()] } else { client.interfaces.clone() };
    let listening = Listening { interfaces, ports: client.ports.clone() };
    Ok((roll.site(client.me, client.terms)?, Meeting { listening, parent, children, client }))
}

/// Ends the launcher at `time`, unless the result has been dropped by then. It has started nothing yet.
fn exit_at(time: Instant) -> io::Result<Sender<()>> {
    let (alarm, cancelled) = mpsc::channel();
    thread_with_stack(STACK_BYTES).spawn(move || {
        if cancelled.recv_timeout(time - Instant::now()) == Err(RecvTimeoutError::Timeout) {
            shoal::progress::report("the job has reached its --timeout before all machines had come");
            std::process::exit(TIMED_OUT.into());
        }
    })?;
    Ok(alarm)
}

impl Client {
    fn new(departure: Departure, settings: &Settings, shape: Shape, respawns: usize) -> Result<Self> {
        let Departure { options, secret, name, terms } = departure;
        let ports = settings.ports.clone();
        let needed = 1 + crate::joining::ports_needed(&shape, respawns);
        ensure!(
            ports.as_ref().is_none_or(|ports| ports.len() >= needed),
            "this machine needs {needed} ports; widen --ports"
        );
        let given = settings.addresses.clone();
        let interfaces = if given.is_empty() { Vec::new() } else { shoal::init::choose_interfaces(&given)? };
        Ok(Self {
            me: options.machine as usize,
            name,
            terms,
            entry: Entry { host: shoal::init::host_name(), sizes: shape.0, listener: None },
            secret,
            rendezvous: options.rendezvous,
            interfaces,
            ports,
            timeout: options.rendezvous_deadline,
            deadline: Instant::now() + options.rendezvous_deadline,
        })
    }

    fn await_children(&self, listener: Listener, roll: &Roll) -> Result<Vec<Neighbour>> {
        let deadline = Instant::now() + LINK_TIMEOUT;
        let mut missing: Vec<_> = tree::children(self.me, self.terms.machines).collect();
        let mut children = Vec::new();
        while !missing.is_empty() {
            let call = listener.next_call(deadline);
            match call.ok_or_else(|| anyhow!("lost {} before the job began", name_machines(&missing)))? {
                (Call::Attach { machine, job }, mut channel)
                    if job == roll.job && missing.contains(&machine) =>
                {
                    missing.retain(|&other| other != machine);
                    // The tree will find a channel that has failed.
                    let _ = channel.sending.send(roll);
                    children.push(Neighbour { name: roll.describe(machine), channel });
                }
                other => listener::refuse_latecomer(other, self.name),
            }
        }
        listener.refuse_the_rest(self.name)?;
        Ok(children)
    }

    /// For as long as the job runs, tells any new machine 0 so. It would otherwise wait for its whole deadline.
    pub fn haunt_rendezvous(&self) {
        loop {
            if let Ok(mut channel) = self.call(&self.rendezvous) {
                let _ = channel.sending.send(&Call::Running { machine: self.me, name: self.name });
            }
            pause();
        }
    }

    fn open_listener(&self, listener: Entrance, expected: usize) -> Result<Listener> {
        let files = RESERVED_FILES + expected + STRANGERS;
        ensure!(
            capacity::allow_files(files)?,
            "meeting {expected} machines needs {files} open files; raise `ulimit -Hn`"
        );
        Ok(Listener::open(listener, expected, self.secret.clone())?)
    }

    /// A plain call that gets nowhere at once may be lost in a stranger's flood, so a signed one follows. If that fails
    /// too, the network may be slow or may spoil signatures, so the last is plain and patient.
    fn call(&self, address: &str) -> io::Result<Channel> {
        let is_verdict = |error: &io::Error| {
            matches!(
                error.kind(),
                ErrorKind::ConnectionRefused | ErrorKind::PermissionDenied | ErrorKind::Unsupported
            )
        };
        match self.call_once(address, false, FIRST_CALL_TIMEOUT) {
            Err(error) if !is_verdict(&error) => self.call_once(address, true, SUCCESSION).or_else(|_| {
                let left = self.deadline.saturating_duration_since(Instant::now());
                self.call_once(address, false, left.clamp(SUCCESSION, CALL_TIMEOUT))
            }),
            outcome => outcome,
        }
    }

    fn call_once(&self, address: &str, is_signed: bool, timeout: Duration) -> io::Result<Channel> {
        let mut stream = Err(ErrorKind::NotFound.into());
        for address in address.to_socket_addrs()? {
            stream = stream.or_else(|_: io::Error| match is_signed {
                true => listeners::connect_signed(address, &self.secret, timeout),
                false => TcpStream::connect_timeout(&address, timeout),
            });
        }
        let mut channel = Channel::call(stream?, &self.secret, timeout)?;
        listener::greet(&mut channel).map(|()| channel)
    }

    fn ip_or(&self, default: IpAddr) -> IpAddr {
        self.interfaces.first().map_or(default, |first| first.ip)
    }
}

/// A hash that is the same on every machine, whatever built its launcher.
fn fingerprint(value: impl Serialize) -> u64 {
    u64::from_le_bytes(Sha256::digest(channel::encode(&value)).as_chunks().0[0])
}

/// Pauses for a random time, so that machines which started together do not keep calling together.
fn pause() {
    thread::sleep(RECONNECT.mul_f64(0.5 + fastrand::f64()));
}
