//! How machines that start in any order find one another.
//!
//! Each calls machine 0 until it answers, enrols and waits. When the last has come, each is told where its
//! parent is, calls that, and gets the roll from it. Machine 0 thus sends every machine a few bytes, and only
//! its children anything long.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use shoal::directory::Secret;
use shoal::settings::{Address, Settings};

use super::channel::{self, Channel};
use super::door::{self, Answer, Call, Closing, Door};
use super::roll::{Entry, Roll, Terms, name_machines};
use super::tree::{self, Neighbour};
use super::{Listening, Machines, port_of};
use crate::launch::limits::{CALL_PATIENCE, LINK_PATIENCE, REDIAL, RESERVED_FILES, STRANGERS, SUCCESSION};
use crate::launch::{Site, capacity};
use crate::shape::{Placement, Shape};

/// This machine's place among the others, once all have come.
pub struct Meeting {
    pub listening: Listening,
    pub(super) parent: Option<Neighbour>,
    pub(super) children: Vec<Neighbour>,
    pub(super) guest: Guest,
}

/// This machine, on its way to the rendezvous.
#[derive(Clone)]
pub(super) struct Guest {
    pub me: usize,
    pub closing: Closing,
    terms: Terms,
    entry: Entry,
    secret: Secret,
    rendezvous: String,
    address: Address,
    ports: Option<RangeInclusive<u16>>,
    patience: Duration,
    deadline: Instant,
}

/// What a machine has once it knows the roll.
struct Enrolled {
    roll: Roll,
    ip: IpAddr,
    door: Option<Door>,
    parent: Option<Channel>,
}

/// A machine that waits at the rendezvous.
struct Seat {
    entry: Entry,
    channel: Channel,
    deadline: Instant,
}

/// Waits for all machines. This one holds `shape`.
pub fn meet(
    options: Machines,
    settings: &Settings,
    shape: Shape,
    place: Placement,
    spares: usize,
) -> Result<(Site, Meeting)> {
    let guest = Guest::new(options, settings, shape, place, spares)?;
    let Enrolled { roll, ip, door, parent } = if guest.me == 0 { guest.preside()? } else { guest.enrol()? };
    let children = door.map_or(Ok(Vec::new()), |door| guest.await_children(door, &roll))?;
    let parent = parent.map(|channel| Neighbour { name: roll.describe(tree::parent(guest.me)), channel });
    let listening = Listening { ip, ports: guest.ports.clone() };
    Ok((roll.site(guest.me, guest.terms)?, Meeting { listening, parent, children, guest }))
}

impl Guest {
    fn new(
        options: Machines,
        settings: &Settings,
        shape: Shape,
        place: Placement,
        spares: usize,
    ) -> Result<Self> {
        let (me, machines) = (options.machine as usize, options.machines as usize);
        ensure!(
            me < machines,
            "--machine is {me}, but {machines} machines are numbered 0 to {}",
            machines - 1
        );
        let secret = channel::read_secret(&options.secret_file)
            .with_context(|| format!("--secret-file {}", options.secret_file.display()))?;
        let (ports, needed) = (options.ports.or(settings.ports.clone()), shape.ranks() + 1);
        ensure!(
            ports.as_ref().is_none_or(|ports| ports.len() >= needed),
            "this machine needs {needed} ports; widen --ports"
        );
        let address = match options.address.unwrap_or(settings.address.clone()) {
            Address::Automatic => Address::Automatic,
            given => Address::Ip(shoal::startup::choose_address(&given)?),
        };
        Ok(Self {
            me,
            closing: Closing::default(),
            terms: Terms { machines, place, spares },
            entry: Entry { host: shoal::startup::host_name(), sizes: shape.0, door: None },
            secret,
            rendezvous: options.rendezvous,
            address,
            ports,
            patience: options.rendezvous_deadline,
            deadline: Instant::now() + options.rendezvous_deadline,
        })
    }

    /// Machine 0's part.
    fn preside(&self) -> Result<Enrolled> {
        let listener = self.listen_at_rendezvous().with_context(|| {
            format!("cannot listen at {}, which must be a free port of machine 0", self.rendezvous)
        })?;
        let bound = listener.local_addr()?;
        let door = self.open_door(listener, self.terms.machines)?;
        let mut seats: Vec<_> = (0..self.terms.machines).map(|_| None).collect();
        if let Err(error) = self.fill(&mut seats, &door) {
            for seat in seats.iter_mut().flatten() {
                let _ = seat.channel.sending.send(&Answer::Cancelled(error.to_string()));
            }
            return Err(error);
        }
        let seats: Vec<Seat> = seats.into_iter().flatten().collect();
        let reached_at = seats.first().map_or(Ok(bound), |seat| seat.channel.local_address())?;
        let entries = [&self.entry].into_iter().chain(seats.iter().map(|seat| &seat.entry));
        let roll = Roll { job: fastrand::u64(..), entries: entries.cloned().collect() };
        for (machine, mut seat) in (1..).zip(seats) {
            let parent = roll.entries[tree::parent(machine)].door;
            // One that has just gone will be missed by its parent.
            let _ = seat.channel.sending.send(&Answer::Proceed { job: roll.job, parent });
        }
        Ok(Enrolled { roll, ip: self.ip_or(reached_at.ip()), door: Some(door), parent: None })
    }

    /// The job before may still hold the port. To give up at once would leave all others waiting for their deadline.
    fn listen_at_rendezvous(&self) -> io::Result<TcpListener> {
        let (address, deadline) = (self.listening_address()?, self.deadline.min(Instant::now() + SUCCESSION));
        loop {
            match TcpListener::bind(address) {
                Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => pause(),
                outcome => return outcome,
            }
        }
    }

    /// Many systems resolve their own name to loopback, which is not where other machines will call.
    fn listening_address(&self) -> io::Result<SocketAddr> {
        let address = self.rendezvous.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
        let address = address.ok_or(ErrorKind::NotFound)?;
        let is_meant =
            self.rendezvous.parse::<SocketAddr>().is_ok() || self.rendezvous.starts_with("localhost:");
        if address.ip().is_loopback() && !is_meant {
            return Ok((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        Ok(address)
    }

    /// Takes calls until every seat but the first is taken, or any machine's patience ends.
    fn fill(&self, seats: &mut [Option<Seat>], door: &Door) -> Result<()> {
        let mut running_since = None;
        loop {
            let deadline = seats.iter().flatten().map(|seat| seat.deadline).fold(self.deadline, Instant::min);
            let is_late = deadline <= Instant::now();
            if is_late || seats[1..].iter().all(Option::is_some) {
                seats.iter_mut().for_each(|seat| drop(seat.take_if(|seat| !seat.channel.is_open())));
                let missing: Vec<_> = (1..seats.len()).filter(|&machine| seats[machine].is_none()).collect();
                if missing.is_empty() {
                    return Ok(());
                }
                ensure!(
                    !is_late,
                    "{} did not come to the rendezvous in time; see --rendezvous-deadline",
                    name_machines(&missing)
                );
            }
            match door.next_call(deadline) {
                Some((Call::Enrol { machine, terms, entry, patience }, mut channel)) => {
                    match self.objection(seats, machine, terms) {
                        Some(why) => drop(channel.sending.send(&Answer::Refused(why))),
                        None => {
                            seats[machine] =
                                Some(Seat { entry, channel, deadline: Instant::now() + patience })
                        }
                    }
                }
                Some((Call::Running { machine }, _)) => ensure!(
                    running_since.get_or_insert_with(Instant::now).elapsed() < SUCCESSION,
                    "the job is already running on machine {machine}, and machine 0 cannot join it again"
                ),
                Some((Call::Attach { .. }, _)) | None => {}
            }
        }
    }

    fn objection(&self, seats: &[Option<Seat>], machine: usize, terms: Terms) -> Option<String> {
        if terms != self.terms {
            return Some(format!("it was given `{}`, and this machine `{terms}`", self.terms));
        }
        let holder = seats[machine].as_ref().filter(|seat| seat.channel.is_open())?;
        Some(format!("{} has already come as machine {machine}", holder.entry.host))
    }

    /// The part of every other machine.
    fn enrol(&self) -> Result<Enrolled> {
        let (mut post, mut refused_since) = (None, None);
        let (job, parent) = loop {
            let refusal = match self.ask(&mut post)? {
                Ok(Answer::Proceed { job, parent }) => break (job, parent),
                Ok(Answer::Cancelled(why)) => bail!(why),
                Ok(Answer::Refused(why)) => why,
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    "it has another secret, or another version of Shoal".into()
                }
                Err(error) => {
                    ensure!(
                        Instant::now() < self.deadline,
                        "machine 0 did not answer at {} in {} ({error}); see --rendezvous-deadline",
                        self.rendezvous,
                        humantime::format_duration(self.patience)
                    );
                    pause();
                    continue;
                }
            };
            ensure!(
                refused_since.get_or_insert_with(Instant::now).elapsed() < SUCCESSION
                    && Instant::now() < self.deadline,
                "refused by machine 0 at {}: {refusal}",
                self.rendezvous
            );
            pause();
        };
        let (ip, listener) = post.expect("an answer follows a call");
        let door = listener
            .map(|listener| self.open_door(listener, tree::children(self.me, self.terms.machines).len()))
            .transpose()?;
        let address = parent.map_or(self.rendezvous.clone(), |address| address.to_string());
        let (roll, parent) = self.attach(&address, job).with_context(|| {
            format!("lost machine {} at {address} before the job began", tree::parent(self.me))
        })?;
        Ok(Enrolled { roll, ip, door, parent: Some(parent) })
    }

    /// Calls machine 0 once. The first connection shows where to listen, which is kept in `post`. An inner
    /// error may pass, and an outer one will not.
    fn ask(&self, post: &mut Option<(IpAddr, Option<TcpListener>)>) -> Result<io::Result<Answer>> {
        let mut channel = match self.call(&self.rendezvous) {
            Ok(channel) => channel,
            Err(error) => return Ok(Err(error)),
        };
        let (_, listener) = match post {
            Some(post) => post,
            None => {
                let ip = self.ip_or(channel.local_address()?.ip());
                let has_children = !tree::children(self.me, self.terms.machines).is_empty();
                post.insert((ip, has_children.then(|| self.listen_for_children(ip)).transpose()?))
            }
        };
        let entry =
            Entry { door: listener.as_ref().map(TcpListener::local_addr).transpose()?, ..self.entry.clone() };
        let patience = self.deadline.saturating_duration_since(Instant::now());
        channel.stream().set_read_timeout(Some(patience + CALL_PATIENCE))?;
        let call = Call::Enrol { machine: self.me, terms: self.terms, entry, patience };
        Ok(channel.sending.send(&call).and_then(|()| channel.receiving.receive()))
    }

    fn listen_for_children(&self, ip: IpAddr) -> Result<TcpListener> {
        // Machine 0 may be on the same host, and is the first to need its port if it starts again.
        let ports =
            self.ports.clone().unwrap_or(0..=0).filter(|&port| Some(port) != port_of(&self.rendezvous));
        let addresses: Vec<_> = ports.map(|port| SocketAddr::new(ip, port)).collect();
        TcpListener::bind(&addresses[..])
            .with_context(|| format!("cannot listen on {ip}; see --address and --ports"))
    }

    fn attach(&self, address: &str, job: u64) -> io::Result<(Roll, Channel)> {
        let deadline = Instant::now() + LINK_PATIENCE;
        let mut channel = loop {
            match self.call(address) {
                // The parent was listening before it enrolled, so a refusal means that it has gone.
                Err(error) if error.kind() != ErrorKind::ConnectionRefused && Instant::now() < deadline => {
                    pause()
                }
                outcome => break outcome?,
            }
        };
        channel.stream().set_read_timeout(Some(LINK_PATIENCE))?;
        channel.sending.send(&Call::Attach { machine: self.me, job })?;
        Ok((channel.receiving.receive()?, channel))
    }

    fn await_children(&self, door: Door, roll: &Roll) -> Result<Vec<Neighbour>> {
        let deadline = Instant::now() + LINK_PATIENCE;
        let mut missing: Vec<_> = tree::children(self.me, self.terms.machines).collect();
        let mut children = Vec::new();
        while !missing.is_empty() {
            let call = door.next_call(deadline);
            match call.ok_or_else(|| anyhow!("lost {} before the job began", name_machines(&missing)))? {
                (Call::Attach { machine, job }, mut channel)
                    if job == roll.job && missing.contains(&machine) =>
                {
                    missing.retain(|&other| other != machine);
                    // The tree will find a channel that has failed.
                    let _ = channel.sending.send(roll);
                    children.push(Neighbour { name: roll.describe(machine), channel });
                }
                other => door::refuse_latecomer(other),
            }
        }
        door.refuse_the_rest()?;
        Ok(children)
    }

    /// For as long as the job runs, tells any new machine 0 so. It would otherwise wait for its whole deadline.
    pub fn haunt_rendezvous(&self) {
        while !self.closing.load(Relaxed) {
            if let Ok(mut channel) = self.call(&self.rendezvous) {
                let _ = channel.sending.send(&Call::Running { machine: self.me });
            }
            pause();
        }
    }

    fn open_door(&self, listener: TcpListener, expected: usize) -> Result<Door> {
        let files = RESERVED_FILES + expected + STRANGERS;
        ensure!(
            capacity::allow_files(files)?,
            "meeting {expected} machines needs {files} open files; raise `ulimit -Hn`"
        );
        Ok(Door::open(listener, expected, self.secret.clone(), self.closing.clone())?)
    }

    fn call(&self, address: &str) -> io::Result<Channel> {
        let left = self.deadline.saturating_duration_since(Instant::now());
        let patience = left.clamp(SUCCESSION, CALL_PATIENCE);
        let mut stream = Err(ErrorKind::NotFound.into());
        for address in address.to_socket_addrs()? {
            stream = stream.or_else(|_: io::Error| TcpStream::connect_timeout(&address, patience));
        }
        Channel::call(stream?, &self.secret)
    }

    fn ip_or(&self, default: IpAddr) -> IpAddr {
        if let Address::Ip(ip) = self.address { ip } else { default }
    }
}

/// Of random length, so that machines which started together do not keep calling together.
fn pause() {
    thread::sleep(REDIAL.mul_f64(0.5 + fastrand::f64()));
}
