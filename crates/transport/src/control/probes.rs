//! Finding out whether TCP passes to another node: a SYN to a port on which nobody listens, and the RST that answers it.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use rustix::io::Errno;
use shoal_engine::Probe;
use socket2::{Domain, Socket, Type};

use super::limits::{BUSY_PROBES, CROWDED_PROBES, PROBE_LIFE, PROBES_PER_LINK, SYN_RETRIES};
use crate::directory::Interface;
use crate::tcp::endpoint::mark_urgent;

pub struct Probes {
    dscp: u8,
    /// Those that await an answer, oldest first. There are only a few for a link, and the agent's rate bounds their sum.
    open: Vec<Open>,
    /// Those whose answers have yet to be taken.
    answered: Vec<Probe>,
}

struct Open {
    link: Probe,
    socket: Socket,
    started: Duration,
}

impl Probes {
    pub fn new(dscp: u8) -> Self {
        Self { dscp, open: Vec::new(), answered: Vec::new() }
    }

    /// Without a descriptor to spare there is no probe. That is not held against the link, unless an earlier probe waits.
    /// Nor is there one from a `source` that has gone, which is.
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
        let open = || Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None);
        let Ok(socket) = shoal_os::descriptor::above_standard(open) else {
            return self.answered.extend((seen == 0).then_some(link));
        };
        if source.is_some_and(|source| source.bind_to_dial(&socket).is_err()) {
            return;
        }
        mark_urgent(&socket, self.dscp);
        let _ = shoal_os::socket::limit_syn_retries(&socket, SYN_RETRIES);
        // Should somebody listen there after all, closing leaves nothing behind.
        let _ = socket.set_linger(Some(Duration::ZERO));
        match socket.connect(&address.into()).err() {
            Some(error) if Errno::from_io_error(&error) == Some(Errno::INPROGRESS) => {
                self.open.push(Open { link, socket, started: now });
            }
            error => self.answered.extend(is_answer(error).then_some(link)),
        }
    }

    pub fn take_for_answered(&mut self, link: Probe) {
        self.answered.push(link);
    }

    /// Whether a node has answered so soon that its probe has no socket to wait on.
    pub fn has_answers(&self) -> bool {
        !self.answered.is_empty()
    }

    /// Each becomes writable when its probe has ended.
    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.open.iter().map(|probe| probe.socket.as_fd())
    }

    /// Closes the probes that have ended or expired, and returns those that were answered. `have_ended` is in the
    /// order of [`sockets`](Self::sockets).
    pub fn finish(&mut self, have_ended: &[bool], now: Duration) -> Vec<Probe> {
        let (mut have_ended, mut answered) = (have_ended.iter(), std::mem::take(&mut self.answered));
        self.open.retain(|probe| {
            let has_ended = have_ended.next() == Some(&true);
            if has_ended && probe.socket.take_error().is_ok_and(is_answer) {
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
            let patience = Timespec::try_from(PROBE_LIFE).ok();
            assert!(poll(&mut watched, patience.as_ref()).unwrap() > 0, "no answer");
            let have_ended: Vec<_> = watched.iter().map(|file| !file.revents().is_empty()).collect();
            answered.extend(probes.finish(&have_ended, Duration::ZERO));
        }
        answered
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
