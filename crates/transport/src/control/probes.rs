//! Finding out whether TCP passes to another node: a SYN to a port on which nobody listens, and the RST that answers it.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::connect_unspec;
use shoal_engine::Probe;
use shoal_os::descriptor::Checked;
use shoal_os::socket::tcp_state;
use socket2::{Domain, Socket, Type};

use super::limits::{BUSY_PROBES, CROWDED_PROBES, PROBE_LIFE, PROBES_PER_LINK, SYN_RETRIES, reserved_probes};
use crate::directory::{Directory, Interface};
use crate::tcp::endpoint::mark_urgent;

pub struct Probes {
    dscp: u8,
    /// The probes that await an answer, oldest first. There are only a few for a link, and the agent's rate
    /// bounds their sum.
    open: Vec<Open>,
    /// The probes whose answers have yet to be taken.
    answered: Vec<Probe>,
    reserve: Reserve,
}

/// Sockets from a process's start, each with its rail, for when the program has used up the descriptors. They are used
/// again and again, since the program could take the number of one that was closed.
#[derive(Clone, Default)]
pub struct Reserve(Vec<(usize, Arc<Checked<Socket>>)>);

impl Reserve {
    /// For the process of `node` that may open `file_limit` files.
    pub fn new(directory: &Directory, node: usize, file_limit: Option<u64>) -> Self {
        let rails = directory.rails();
        let open = |rail| {
            let interface = directory.interface(node, rail);
            let socket = new_socket(interface.at(0)).ok()?;
            if rails > 1 {
                interface.bind_to_connect(&socket).ok()?;
            }
            // Not every sandbox lets a socket be used twice.
            connect_unspec(&socket).ok()?;
            Some((rail, Arc::new(Checked::new(socket))))
        };
        Self((0..Self::size(directory, file_limit)).filter_map(|index| open(index % rails)).collect())
    }

    /// How many sockets it has, for all rails together.
    pub fn size(directory: &Directory, file_limit: Option<u64>) -> usize {
        let rails = directory.rails();
        if directory.nodes().len() > 1 { rails * reserved_probes(file_limit, rails) } else { 0 }
    }
}

fn new_socket(address: SocketAddr) -> io::Result<Socket> {
    shoal_os::descriptor::above_standard(|| {
        Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)
    })
}

struct Open {
    link: Probe,
    socket: Arc<Checked<Socket>>,
    started: Duration,
}

/// A socket of the reserve sends no more, and is as good as new.
impl Drop for Open {
    fn drop(&mut self) {
        if Arc::strong_count(&self.socket) > 1
            && let Ok(socket) = self.socket.get()
        {
            let _ = connect_unspec(socket);
            let _ = socket.take_error();
        }
    }
}

impl Probes {
    pub fn new(dscp: u8) -> Self {
        Self { dscp, open: Vec::new(), answered: Vec::new(), reserve: Reserve::default() }
    }

    pub fn with_reserve(self, reserve: Reserve) -> Self {
        Self { reserve, ..self }
    }

    /// Starts a probe. With no free descriptor and no socket in reserve none is sent, which is not held
    /// against the link unless an earlier probe waits. None is sent from a `source` that has gone either, and
    /// that is held against the link.
    pub fn start(&mut self, link: Probe, source: Option<&Interface>, address: SocketAddr, now: Duration) {
        // The kernel repeats the SYN of each open socket. So a few make tries enough, and on a slow link their answers still count.
        let seen = self.open.iter().filter(|probe| probe.link == link).count();
        // When many wait at once there may be a queue, which their SYNs would deepen.
        let is_old = |probe: &Open| probe.link == link && now >= probe.started + PROBE_LIFE / 2;
        let is_sparing = self.open.len() >= BUSY_PROBES && !self.open.iter().any(is_old);
        if seen >= if is_sparing { PROBES_PER_LINK / 2 } else { PROBES_PER_LINK } {
            return;
        }
        if seen > 1
            && self.open.len() >= CROWDED_PROBES
            && let Some(newest) = self.open.iter().rposition(|probe| probe.link == link)
        {
            self.open.remove(newest);
        }
        match new_socket(address) {
            Ok(socket) if source.is_some_and(|source| source.bind_to_connect(&socket).is_err()) => {}
            Ok(socket) => {
                self.send(Open { link, socket: Arc::new(Checked::new(socket)), started: now }, address)
            }
            Err(_) => self.start_from_reserve(link, address, now),
        }
    }

    fn start_from_reserve(&mut self, link: Probe, address: SocketAddr, now: Duration) {
        let is_free = |socket| !self.open.iter().any(|probe| Arc::ptr_eq(&probe.socket, socket));
        match self.reserve.0.iter().find(|(rail, socket)| *rail == link.rail && is_free(socket)) {
            Some((_, socket)) => self.send(Open { link, socket: socket.clone(), started: now }, address),
            None if self.open.iter().any(|probe| probe.link == link) => {}
            None => self.answered.push(link),
        }
    }

    fn send(&mut self, probe: Open, address: SocketAddr) {
        let Ok(socket) = probe.socket.get() else { return };
        mark_urgent(socket, self.dscp);
        let _ = shoal_os::socket::limit_syn_retries(socket, SYN_RETRIES);
        // Should somebody listen there after all, closing leaves nothing behind.
        let _ = socket.set_linger(Some(Duration::ZERO));
        match socket.connect(&address.into()).err() {
            Some(error) if Errno::from_io_error(&error) == Some(Errno::INPROGRESS) => self.open.push(probe),
            error => self.answered.extend(is_answer(error).then_some(probe.link)),
        }
    }

    pub fn take_for_answered(&mut self, link: Probe) {
        self.answered.push(link);
    }

    /// Whether a node has answered so soon that its probe has no socket to wait on.
    pub fn has_answers(&self) -> bool {
        !self.answered.is_empty()
    }

    /// The sockets of the open probes. Each becomes writable when its probe has ended.
    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.open.iter().map(|probe| probe.socket.unchecked())
    }

    /// Whether each open probe has ended. It asks each socket, without waiting.
    pub fn have_ended(&self) -> Vec<bool> {
        self.sockets().map(|socket| tcp_state(socket).is_none_or(|state| !state.is_connecting)).collect()
    }

    /// Closes the probes that have ended or expired, and returns those that were answered. `have_ended` is in the
    /// order of [`sockets`](Self::sockets).
    pub fn finish(&mut self, have_ended: &[bool], now: Duration) -> Vec<Probe> {
        let (mut have_ended, mut answered) = (have_ended.iter(), std::mem::take(&mut self.answered));
        self.open.retain(|probe| {
            let has_ended = have_ended.next() == Some(&true);
            if has_ended && probe.socket.get().and_then(Socket::take_error).is_ok_and(is_answer) {
                answered.push(probe.link);
            }
            !has_ended && now < probe.started + PROBE_LIFE
        });
        self.open.retain(|probe| !answered.contains(&probe.link));
        answered
    }
}

/// "Unreachable" comes from this host or a router, and says nothing of the node.
fn is_answer(error: Option<io::Error>) -> bool {
    error
        .is_none_or(|error| matches!(error.kind(), ErrorKind::ConnectionRefused | ErrorKind::ConnectionReset))
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, TcpStream};

    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    use super::*;
    use crate::directory::{Listing, Node};

    /// A listener whose queue is full drops SYNs. Once it is closed, their repetitions are answered a second late.
    fn full_listener() -> ((Socket, TcpStream), SocketAddr) {
        let listener = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        listener.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).unwrap();
        listener.listen(0).unwrap();
        let address = listener.local_addr().unwrap().as_socket().unwrap();
        let queued = TcpStream::connect(address).unwrap();
        poll(&mut [PollFd::new(&listener, PollFlags::IN)], None).unwrap();
        ((listener, queued), address)
    }

    fn wait_for_all(probes: &mut Probes) -> Vec<Probe> {
        let mut answered = probes.finish(&[], Duration::ZERO);
        while probes.sockets().count() > 0 {
            let mut watched: Vec<_> =
                probes.sockets().map(|socket| PollFd::from_borrowed_fd(socket, PollFlags::OUT)).collect();
            let timeout = Timespec::try_from(PROBE_LIFE).ok();
            assert!(poll(&mut watched, timeout.as_ref()).unwrap() > 0, "no answer");
            let have_ended: Vec<_> = watched.iter().map(|file| !file.revents().is_empty()).collect();
            answered.extend(probes.finish(&have_ended, Duration::ZERO));
        }
        answered
    }

    /// Each socket is used after an answer, and after a probe that was given up.
    #[test]
    fn the_sockets_in_reserve_tell_a_silent_link_from_one_that_answers_time_after_time() {
        let ((_deaf, lost), (listener, refusing)) = (full_listener(), full_listener());
        listener.0.shutdown(std::net::Shutdown::Read).unwrap();
        for ips in [&[Ipv4Addr::LOCALHOST][..], &[Ipv4Addr::LOCALHOST, Ipv4Addr::new(127, 0, 0, 2)]] {
            let interfaces = ips.iter().map(|&ip| Interface::from(std::net::IpAddr::from(ip))).collect();
            let node = Node { interfaces, ..Node::new(String::new(), Ipv4Addr::LOCALHOST.into(), 0) };
            let listings = (0..2).map(|node| Listing { pid: 0, node, port: 0 }).collect();
            let reserve = Reserve::new(&Directory::new(vec![node; 2], listings), 0, Some(1024));
            let (mut probes, rail) = (Probes::new(0).with_reserve(reserve), ips.len() - 1);
            let links: Vec<_> = (0..reserved_probes(None, 1)).map(|node| Probe { node, rail }).collect();
            for _ in 0..3 {
                links.iter().for_each(|&link| probes.start_from_reserve(link, lost, Duration::ZERO));
                let source = probes.open[0].socket.get().unwrap().local_addr().unwrap().as_socket().unwrap();
                assert_eq!((source.ip(), probes.sockets().count()), (ips[rail].into(), links.len()));
                assert_eq!(probes.finish(&[], PROBE_LIFE), []);

                links.iter().for_each(|&link| probes.start_from_reserve(link, refusing, Duration::ZERO));
                let mut answered = wait_for_all(&mut probes);
                answered.sort_unstable();
                assert_eq!(answered, links);
            }
        }
    }

    #[test]
    fn many_links_that_are_slow_at_once_get_fewer_probes_at_first() {
        let ((_deaf, lost), mut probes) = (full_listener(), Probes::new(0));
        let mut count_after_rounds = |now| {
            for node in (0..4).flat_map(|_| 0..BUSY_PROBES) {
                probes.start(Probe { node, rail: 0 }, None, lost, now);
            }
            probes.sockets().count() / BUSY_PROBES
        };
        assert_eq!([Duration::ZERO, PROBE_LIFE / 2].map(&mut count_after_rounds), [2, 4]);
    }

    /// All SYNs are lost but the fourth probe's, whose answer comes after ten more probes.
    #[test]
    fn a_slow_link_that_loses_packets_does_not_depend_on_its_first_probe() {
        let [(_deaf, lost), (listener, late)] = [full_listener(), full_listener()];
        let (mut probes, link) = (Probes::new(0), Probe { node: 1, rail: 0 });
        for number in 1..=14 {
            probes.start(link, None, if number == 4 { late } else { lost }, Duration::ZERO);
        }
        assert!(probes.sockets().count() <= PROBES_PER_LINK);
        drop(listener);
        assert_eq!(wait_for_all(&mut probes), [link]);
    }

    #[test]
    fn every_probe_waits_for_a_late_answer_however_many_follow_it() {
        const NODES: usize = 100;
        let (listener, address) = full_listener();
        let mut probes = Probes::new(0);
        let links: Vec<_> = (0..NODES).map(|node| Probe { node, rail: 0 }).collect();
        links.iter().for_each(|&link| probes.start(link, None, address, Duration::ZERO));
        assert!(probes.sockets().count() > NODES / 2, "too few are kept waiting");
        drop(listener);

        let mut answered = wait_for_all(&mut probes);
        answered.sort_unstable();
        assert_eq!(answered, links);
    }
}
