//! The UDP socket for a process's [datagrams](crate::link::Link::send_datagram). It has the port of the TCP listener.

use std::io::{self, ErrorKind};

use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery};
use rustix::net::{self, RecvFlags, SendFlags};
use shoal_engine::Process;
use socket2::{Domain, Socket, Type};

use super::endpoint::mark_urgent;
use super::poller::{Events, Poller, Watched};
use crate::channel::job_tag;
use crate::directory::{Directory, Secret};
use crate::interface::Interface;
use crate::link::Token;

/// A socket's filter sees the UDP header before the data.
pub(crate) const UDP_HEADER_BYTES: u32 = 8;

/// Fails only if the port is taken. After any other failure the process does without datagrams.
pub(super) fn bind(interface: &Interface, port: u16, dscp: u8) -> io::Result<Option<Socket>> {
    let open = || Socket::new(Domain::for_address(interface.at(port)), Type::DGRAM.nonblocking(), None);
    let Ok(socket) = shoal_os::descriptor::above_standard(open) else { return Ok(None) };
    mark_urgent(&socket, dscp);
    // A packet that may not be split needs no identifier, for which all senders of a host would share a counter.
    let _ = sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO);
    match interface.bind(&socket, port) {
        Err(error) if error.kind() == ErrorKind::AddrInUse => Err(error),
        outcome => Ok(outcome.ok().map(|_| socket)),
    }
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

    #[inline]
    pub fn send(&mut self, directory: &Directory, peer: Process, datagram: &[u8]) -> io::Result<()> {
        net::sendto(self.socket.socket()?, datagram, SendFlags::NOSIGNAL, &directory.address(peer))?;
        Ok(())
    }

    #[inline]
    pub fn read(&mut self, room: &mut [u8]) -> Option<usize> {
        Some(net::recv(self.socket.socket().ok()?, room, RecvFlags::DONTWAIT).ok()?.0)
    }
}
