//! The UDP socket for a process's [datagrams](crate::link::Link::send_datagram). It has the port of the TCP listener.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery};
use rustix::net::{self, RecvFlags, SendFlags};
use rustix::process::{Resource, getrlimit};
use shoal_engine::Process;
use shoal_os::descriptor::{Checked, above_standard};
use socket2::{Domain, Socket, Type};

use super::endpoint::{dscp_of, mark_urgent};
use super::poller::{Events, Poller, Watched};
use crate::channel::job_tag;
use crate::directory::{Directory, Secret};
use crate::interface::Interface;
use crate::link::Token;

/// A socket's filter sees the UDP header before the data.
pub(crate) const UDP_HEADER_BYTES: u32 = 8;

/// The most connected sockets of a process, and how many files it must be allowed for each.
const CONNECTED_SOCKETS: usize = 16;
const FILES_PER_CONNECTED_SOCKET: usize = 256;

/// One in this many datagrams that have no connected socket gets its peer one. It is a prime, so that peers which take
/// turns are all reached.
const SENDS_PER_CONNECT: u64 = 61;

/// A connected socket makes way once so many datagrams have gone to other peers.
const IDLE_SENDS: u64 = 4096;

fn open(interface: &Interface, dscp: u8) -> io::Result<Socket> {
    let domain = Domain::for_address(interface.at(0));
    let socket = above_standard(|| Socket::new(domain, Type::DGRAM.nonblocking(), None))?;
    mark_urgent(&socket, dscp);
    // A datagram that is too large for the path then fails at once, and its frame goes by the connection.
    let _ = sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO);
    Ok(socket)
}

/// Fails only if the port is taken. After any other failure the process does without datagrams.
pub(super) fn bind(interface: &Interface, port: u16, dscp: u8) -> io::Result<Option<Socket>> {
    let Ok(socket) = open(interface, dscp) else { return Ok(None) };
    match interface.bind(&socket, port) {
        Err(error) if error.kind() == ErrorKind::AddrInUse => Err(error),
        outcome => Ok(outcome.ok().map(|_| socket)),
    }
}

/// How many connected sockets a process may have, if it may open `file_limit` files.
pub(crate) fn most_connected(file_limit: Option<u64>) -> usize {
    file_limit
        .map_or(CONNECTED_SOCKETS, |limit| CONNECTED_SOCKETS.min(limit as usize / FILES_PER_CONNECTED_SOCKET))
}

pub(super) struct Udp {
    socket: Watched,
    /// Sockets that only send, each to one frequent peer. The kernel keeps their routes, which saves 0.5 us a datagram.
    connected: Vec<Connected>,
    most_connected: usize,
    /// How many datagrams have been sent: in all, and without a connected socket.
    sends: u64,
    plain_sends: u64,
}

struct Connected {
    peer: Process,
    socket: Checked<Socket>,
    last_send: u64,
}

impl Udp {
    pub fn new(socket: Socket, poller: &Poller, secret: &Secret) -> io::Result<Self> {
        // Where the system has no filters, the MACs must do.
        let _ = shoal_os::socket::require_tag(&socket, UDP_HEADER_BYTES, &job_tag(secret));
        let mut socket = poller.adopt_checked(Checked::making_room(socket));
        socket.watch(Token::Datagram, Events::FRAMES)?;
        let most_connected = most_connected(getrlimit(Resource::Nofile).current);
        Ok(Self { socket, connected: Vec::new(), most_connected, sends: 0, plain_sends: 0 })
    }

    #[inline]
    pub fn send(
        &mut self,
        directory: &Directory,
        [me, peer]: [Process; 2],
        datagram: &[u8],
    ) -> io::Result<()> {
        self.sends += 1;
        if let Some(index) = self.connected.iter().position(|it| it.peer == peer) {
            self.connected[index].last_send = self.sends;
            let socket = self.connected[index].socket.get();
            if socket.is_ok_and(|socket| net::send(socket, datagram, SendFlags::NOSIGNAL).is_ok()) {
                return Ok(());
            }
            self.connected.swap_remove(index);
        }
        let own = directory.interface(directory.node_of(me), directory.rail(me));
        if directory.source(me, peer).is_some_and(|source| source != own) {
            return Err(ErrorKind::NetworkUnreachable.into());
        }
        let address = directory.address(peer);
        net::sendto(self.socket.socket()?, datagram, SendFlags::NOSIGNAL, &address)?;
        self.plain_sends += 1;
        if self.plain_sends.is_multiple_of(SENDS_PER_CONNECT) {
            // Without one the peer's datagrams are only slower.
            let _ = self.connect(own, peer, address);
        }
        Ok(())
    }

    #[cold]
    fn connect(&mut self, own: &Interface, peer: Process, address: SocketAddr) -> io::Result<()> {
        self.connected.retain(|it| self.sends - it.last_send < IDLE_SENDS);
        if self.connected.len() < self.most_connected {
            let socket = open(own, dscp_of(self.socket.socket()?))?;
            own.bind(&socket, 0)?;
            socket.connect(&address.into())?;
            self.connected.push(Connected {
                peer,
                socket: Checked::making_room(socket),
                last_send: self.sends,
            });
        }
        Ok(())
    }

    /// Fails only if the program has taken the socket's number.
    #[inline]
    pub fn read(&mut self, room: &mut [u8]) -> io::Result<Option<usize>> {
        Ok(net::recv(self.socket.socket()?, room, RecvFlags::DONTWAIT).ok().map(|(bytes, _)| bytes))
    }
}
