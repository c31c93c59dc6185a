//! The UDP socket for a process's [datagrams](crate::link::Link::send_datagram). It has the port of the TCP listener.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use rustix::net::{self, RecvFlags, SendFlags};
use shoal_os::descriptor::above_standard;
use shoal_wire::Process;
use socket2::{Domain, Socket, Type};

use super::endpoint::mark_urgent;
use super::poller::{Events, Poller, Watched};
use crate::channel::job_tag;
use crate::directory::{Directory, Secret};
use crate::interface::Interface;
use crate::link::Token;

/// A socket's filter sees the UDP header before the data.
pub(crate) const UDP_HEADER_BYTES: u32 = 8;

fn open(interface: &Interface, dscp: u8) -> io::Result<Socket> {
    let domain = Domain::for_address(interface.at(0));
    let socket = above_standard(|| Socket::new(domain, Type::DGRAM.nonblocking(), None))?;
    mark_urgent(&socket, dscp);
    // A datagram that is too large for the path then fails at once, and its frame goes by the connection.
    let _ = sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO);
    let _ = sockopt::set_ipv6_mtu_discover(&socket, Ipv6PathMtuDiscovery::DO);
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

/// Where to send datagrams for `peer`, unless that is not known yet or the socket's interface does not lead there.
pub(super) fn address(directory: &Directory, me: Process, peer: Process) -> Option<SocketAddr> {
    let own = directory.interface(directory.node_of(me), directory.rail(me));
    let leads_there = directory.source(me, peer).is_none_or(|source| source == own);
    (leads_there && directory.exists(peer)).then(|| directory.address(peer))
}

pub(super) struct Udp {
    socket: Watched,
}

impl Udp {
    pub fn new(socket: Socket, poller: &Poller, secret: &Secret) -> io::Result<Self> {
        // Where the system has no filters, the MACs must do.
        let _ = shoal_os::socket::require_tag(&socket, UDP_HEADER_BYTES, &job_tag(secret));
        let mut socket = poller.adopt(socket);
        socket.watch(Token::Datagram, Events::FRAMES)?;
        Ok(Self { socket })
    }

    pub fn watch(&mut self, is_wanted: bool) -> io::Result<()> {
        self.socket.watch(Token::Datagram, if is_wanted { Events::FRAMES } else { Events::NONE })
    }

    #[inline]
    pub fn send(&mut self, to: &SocketAddr, datagram: &[u8]) -> io::Result<()> {
        net::sendto(self.socket.socket()?, datagram, SendFlags::NOSIGNAL, to)?;
        Ok(())
    }

    /// Fails only if the program has taken the socket's number.
    #[inline]
    pub fn read(&mut self, room: &mut [u8]) -> io::Result<Option<usize>> {
        Ok(net::recv(self.socket.socket()?, room, RecvFlags::DONTWAIT).ok().map(|(bytes, _)| bytes))
    }
}
