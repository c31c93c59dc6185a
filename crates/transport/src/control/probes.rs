//! Finding out whether TCP passes to another node: a SYN to a port on which nobody listens, and the RST that answers it.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use rustix::io::Errno;
use shoal_plan::Lane;
use socket2::{Domain, Socket, Type};

use super::limits::{PROBE_LIFE, SYN_RETRIES};
use crate::tcp::endpoint::prioritise;

#[derive(Default)]
pub struct Probes {
    /// Those that await an answer, oldest first. There are at most two for a node, and the agent's rate bounds their sum.
    open: Vec<Probe>,
    /// The nodes whose answers have yet to be taken.
    answered: Vec<usize>,
}

struct Probe {
    node: usize,
    socket: Socket,
    started: Duration,
}

impl Probes {
    /// Without a descriptor to spare there is no probe. That is not held against the link, unless an earlier probe waits.
    pub fn start(&mut self, node: usize, address: SocketAddr, now: Duration) {
        // The kernel repeats the SYN of each open socket. The oldest stays for a link that is slow, and this one is for a
        // link that has healed.
        let mut seen = 0;
        self.open.retain(|probe| {
            seen += usize::from(probe.node == node);
            probe.node != node || seen == 1
        });
        let Ok(socket) = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None) else {
            return self.answered.extend((seen == 0).then_some(node));
        };
        prioritise(&socket, Lane::Small);
        let _ = shoal_os::socket::limit_syn_retries(&socket, SYN_RETRIES);
        // Should somebody listen there after all, closing leaves nothing behind.
        let _ = socket.set_linger(Some(Duration::ZERO));
        match socket.connect(&address.into()).err() {
            Some(error) if Errno::from_io_error(&error) == Some(Errno::INPROGRESS) => {
                self.open.push(Probe { node, socket, started: now });
            }
            error => self.answered.extend(is_answer(error).then_some(node)),
        }
    }

    /// Whether a node has answered so soon that its probe has no socket to wait on.
    pub fn has_answers(&self) -> bool {
        !self.answered.is_empty()
    }

    /// Each becomes writable when its probe has ended.
    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.open.iter().map(|probe| probe.socket.as_fd())
    }

    /// Closes the probes that have ended or expired, and returns the nodes that have answered. `have_ended` is in the
    /// order of [`sockets`](Self::sockets).
    pub fn finish(&mut self, have_ended: &[bool], now: Duration) -> Vec<usize> {
        let (mut have_ended, mut answered) = (have_ended.iter(), std::mem::take(&mut self.answered));
        self.open.retain(|probe| {
            let has_ended = have_ended.next() == Some(&true);
            if has_ended && probe.socket.take_error().is_ok_and(is_answer) {
                answered.push(probe.node);
            }
            !has_ended && now < probe.started + PROBE_LIFE
        });
        self.open.retain(|probe| !answered.contains(&probe.node));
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
    #[test]
    fn every_probe_waits_for_a_late_answer_however_many_follow_it() {
        const NODES: usize = 100;
        let listener = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        listener.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into()).unwrap();
        listener.listen(0).unwrap();
        let address = listener.local_addr().unwrap().as_socket().unwrap();
        let _queued = TcpStream::connect(address).unwrap();
        let mut probes = Probes::default();
        (0..NODES).for_each(|node| probes.start(node, address, Duration::ZERO));
        assert!(probes.sockets().count() > NODES / 2, "too few are kept waiting");
        drop(listener);

        let mut answered = probes.finish(&[], Duration::ZERO);
        while probes.sockets().count() > 0 {
            let mut watched: Vec<_> =
                probes.sockets().map(|socket| PollFd::from_borrowed_fd(socket, PollFlags::OUT)).collect();
            assert!(poll(&mut watched, Timespec::try_from(PROBE_LIFE).ok().as_ref()).unwrap() > 0);
            let have_ended: Vec<_> = watched.iter().map(|file| !file.revents().is_empty()).collect();
            answered.extend(probes.finish(&have_ended, Duration::ZERO));
        }
        answered.sort_unstable();
        assert_eq!(answered, Vec::from_iter(0..NODES));
    }
}
