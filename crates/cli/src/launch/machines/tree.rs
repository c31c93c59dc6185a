//! The tree of supervisors. Barriers go up and down it, and news of an end floods it.
//!
//! Each link has a thread for each direction, so a neighbour that is frozen or cut off holds up nobody. One
//! machine alone is a tree with no links.

use std::io;
use std::net::{Shutdown, TcpStream};
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_os::process::thread_with_stack;

use super::channel::{Channel, encode, set_link_timeout};
use super::rendezvous::{Client, Meeting};
use crate::launch::ledger::Process;
use crate::launch::limits::{LINK_TIMEOUT, PARTING, RADIX, STACK_BYTES};
use crate::launch::supervisor::Event;
use crate::launch::wire::Pairs;

/// What neighbours tell each other.
#[derive(Debug, Serialize, Deserialize)]
pub enum Note {
    /// Up: every rank below is at the barrier, and they have put these.
    Arrived(Pairs),
    /// Down: every rank of the job is at the barrier.
    Release(Pairs),
    /// Both ways, until start-up is over: the sender runs, and whether ranks on its side of the link wait at the barrier.
    Beat { has_waiters: bool },
    /// Up: every rank below has ended, and none has failed.
    Done,
    /// Flooded: no barrier can be completed any more, for this reason.
    Absent(String),
    /// Flooded: this process has failed with this status. That ends nothing, but is the job's status if it then aborts.
    Failed(Process, u8),
    /// Flooded: the job has finished without these processes.
    Excused(Vec<Range<Process>>),
    /// Both ways, from a machine that has lost all its ranks: whether any may still run on its side of the link.
    Ping { has_ranks: bool },
    /// The answer to a ping.
    Pong,
    /// Flooded: the job is over, with this status, and this reason unless a program has given its own.
    End(u8, Option<String>),
    /// Flooded: a rank that was sure to be a member has aborted the job, with this status.
    Aborted(u8),
    /// Passed on: the ranks of some machine have run to their end. So those that are stopped are not merely suspended with the job.
    Departed,
    /// Both ways, as it changes: whether a job that has not finished has no rank left on the sender's side of the link.
    Extinct(bool),
    /// Flooded: the job has left these processes out.
    LeftOut(Vec<Range<Process>>),
    /// Passed on: a launcher of keepers on the sender's side of the link has had SIGTERM.
    Terminated,
}

/// What came over a link: a note, or else its end.
pub struct Heard {
    pub link: usize,
    pub note: Option<Note>,
}

pub(super) struct Neighbour {
    pub name: String,
    pub channel: Channel,
}

#[derive(Default)]
pub struct Tree {
    /// The links to the children, and then to the parent.
    links: Vec<Link>,
    children: usize,
    client: Option<Client>,
    /// Disconnected once every link has ended.
    readers: Option<Receiver<()>>,
}

struct Link {
    name: String,
    outbox: Sender<Arc<[u8]>>,
    stream: Weak<TcpStream>,
}

pub(super) fn parent(machine: usize) -> usize {
    (machine - 1) / RADIX
}

pub(super) fn children(machine: usize, machines: usize) -> Range<usize> {
    machine * RADIX + 1..machines.min((machine + 1) * RADIX + 1)
}

impl Tree {
    /// Turns what neighbours say into events from now on.
    pub fn grow(meeting: Meeting, events: &Sender<Event>) -> io::Result<Self> {
        let (reading, readers) = mpsc::channel();
        let children = meeting.children.len();
        let neighbours = meeting.children.into_iter().chain(meeting.parent).enumerate();
        let links =
            neighbours.map(|(link, neighbour)| Link::start(link, neighbour, events.clone(), reading.clone()));
        let links = links.collect::<io::Result<_>>()?;
        Ok(Self { links, children, client: Some(meeting.client), readers: Some(readers) })
    }

    pub fn is_alone(&self) -> bool {
        self.links.is_empty()
    }

    pub fn is_root(&self) -> bool {
        self.links.len() == self.children
    }

    pub fn children(&self) -> usize {
        self.children
    }

    /// The machine at the other end of a link.
    pub fn name(&self, link: usize) -> &str {
        &self.links[link].name
    }

    pub fn links(&self) -> usize {
        self.links.len()
    }

    pub fn send_on(&self, link: usize, note: &Note) {
        send(&self.links[link..=link], note);
    }

    pub fn send_up(&self, note: &Note) {
        send(&self.links[self.children..], note);
    }

    pub fn send_down(&self, note: &Note) {
        send(&self.links[..self.children], note);
    }

    /// A flood ends because each supervisor passes on only the first note of its kind.
    pub fn flood(&self, note: &Note) {
        send(&self.links, note);
    }

    /// Keeps the links through any outage that the ranks can ride out, so that the job's status still crosses them.
    pub fn outlast_outages(&self, deadline: Duration) {
        for stream in self.links.iter().filter_map(|link| link.stream.upgrade()) {
            // The end of a link is reported by its reader.
            let _ = set_link_timeout(&stream, deadline + LINK_TIMEOUT);
        }
    }

    /// Notes that a link has ended while the job goes on.
    pub fn outlive(&self, link: usize) {
        if let Some(client) =
            self.client.clone().filter(|client| link == self.children && parent(client.me) == 0)
        {
            let _ = thread_with_stack(STACK_BYTES).spawn(move || client.haunt_rendezvous());
        }
    }

    /// Gives the last notes a moment to arrive.
    pub fn part(self) {
        drop(self.links);
        let _ = self.readers.map(|readers| readers.recv_timeout(PARTING));
    }
}

fn send(links: &[Link], note: &Note) {
    if !links.is_empty() {
        let bytes: Arc<[u8]> = encode(note).into();
        // The end of a link is reported by its reader.
        links.iter().for_each(|link| drop(link.outbox.send(bytes.clone())));
    }
}

impl Link {
    fn start(
        link: usize,
        neighbour: Neighbour,
        events: Sender<Event>,
        reading: Sender<()>,
    ) -> io::Result<Self> {
        let Channel { mut sending, mut receiving } = neighbour.channel;
        receiving.stream.set_read_timeout(None)?;
        let stream = Arc::downgrade(&receiving.stream);
        let (outbox, queue) = mpsc::channel::<Arc<[u8]>>();
        thread_with_stack(STACK_BYTES).spawn(move || {
            let _ = queue.iter().try_for_each(|note| sending.send_encoded(&note));
            sending.stream.shutdown(Shutdown::Write)
        })?;
        thread_with_stack(STACK_BYTES).spawn(move || {
            while let Ok(note) = receiving.receive() {
                let _ = events.send(Event::Heard(Heard { link, note: Some(note) }));
            }
            let _ = receiving.stream.shutdown(Shutdown::Both);
            let _ = events.send(Event::Heard(Heard { link, note: None }));
            drop(reading);
        })?;
        Ok(Self { name: neighbour.name, outbox, stream })
    }
}
