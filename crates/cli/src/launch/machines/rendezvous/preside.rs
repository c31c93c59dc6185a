//! Machine 0's part of the rendezvous: it seats the others as they come, and draws up the roll.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use shoal::init::build_name;

use super::{Client, Enrolled, pause};
use crate::launch::limits::SUCCESSION;
use crate::launch::machines::channel::Channel;
use crate::launch::machines::listener::{Answer, Call, Entrance, Listener, two_builds};
use crate::launch::machines::roll::{Entry, Roll, Terms, name_machines};
use crate::launch::machines::tree;

/// A machine that waits at the rendezvous.
struct Seat {
    entry: Entry,
    channel: Channel,
    deadline: Instant,
}

impl Client {
    pub(super) fn preside(&self) -> Result<Enrolled> {
        let listener = self.listen_at_rendezvous().with_context(|| {
            format!("cannot listen at {}, which must be a free port of machine 0", self.rendezvous)
        })?;
        let bound = listener.local_addr()?;
        let entrance = self.open_listener(listener, self.terms.machines)?;
        let mut seats: Vec<_> = (0..self.terms.machines).map(|_| None).collect();
        if let Err(error) = self.fill(&mut seats, &entrance) {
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
            let parent = roll.entries[tree::parent(machine)].listener;
            // A machine that has just gone will be missed by its parent.
            let _ = seat.channel.sending.send(&Answer::Proceed { job: roll.job, parent });
        }
        Ok(Enrolled { roll, ip: self.ip_or(reached_at.ip()), listener: Some(entrance), parent: None })
    }

    /// The job before may still hold the port. To give up at once would leave all others waiting for their deadline.
    fn listen_at_rendezvous(&self) -> io::Result<Entrance> {
        let (address, deadline) = (self.listening_address()?, self.deadline.min(Instant::now() + SUCCESSION));
        loop {
            match Entrance::bind(address, &self.secret) {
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

    /// Takes calls until every seat but the first is taken, or any machine's deadline passes.
    fn fill(&self, seats: &mut [Option<Seat>], listener: &Listener) -> Result<()> {
        let (mut running_since, mut refused) = (None, String::new());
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
                    "{} did not come to the rendezvous in time; see --rendezvous-deadline{refused}",
                    name_machines(&missing)
                );
            }
            match listener.next_call(deadline) {
                Some((Call::Enrol { name, .. }, mut channel)) if !name.is_same_launch(self.name) => {
                    let _ = channel.sending.send(&Answer::OtherJob);
                }
                // This is the next job, and the caller will come to it when it has finished the last.
                Some((Call::Running { name, .. }, _)) if !name.is_same_launch(self.name) => {}
                Some((Call::Enrol { machine, terms, entry, timeout, .. }, mut channel)) => {
                    match self.objection(seats, machine, terms) {
                        Some(why) => drop(channel.sending.send(&Answer::Refused(why))),
                        None => {
                            seats[machine] = Some(Seat { entry, channel, deadline: Instant::now() + timeout })
                        }
                    }
                }
                Some((Call::Running { machine, .. }, _)) => ensure!(
                    running_since.get_or_insert_with(Instant::now).elapsed() < SUCCESSION,
                    "the job is already running on machine {machine}, and machine 0 cannot join it again"
                ),
                // It may be of the next job, or come again once it has been upgraded.
                Some((Call::Greeting(build), _)) => {
                    refused = format!("; a caller was refused: {}", two_builds(&build, build_name()))
                }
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
}
