//! The one port on which a process can be reached, and how each kind of socket is set up.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::os::fd::AsFd;

use rustix::io::Errno;
use shoal_plan::Lane;
use socket2::{Domain, SockRef, Socket, Type};

use super::{listeners, udp};
use crate::directory::Secret;
use crate::interface::Interface;

/// The highest priority that needs no privilege. `pfifo_fast` puts it in its first band.
const URGENT_PRIORITY: u32 = 6;

/// Expedited forwarding (RFC 3246), the class that switches most often let go first.
const DEFAULT_DSCP: u8 = 46;

/// A DSCP is the upper six bits of an IP header's traffic class. The others are for congestion notices.
const DSCP_SHIFT: u32 = 2;

/// Where to search for a port when the system has none to offer.
const DYNAMIC_PORTS: RangeInclusive<u16> = 32_768..=u16::MAX;

/// What the site chooses about sockets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SocketOptions {
    /// The class of the small lane and of control traffic, from 0 to 63.
    pub dscp: u8,
    /// TCP's congestion control, unless it is to be the system's default.
    pub congestion: Option<String>,
}

impl Default for SocketOptions {
    fn default() -> Self {
        Self { dscp: DEFAULT_DSCP, congestion: None }
    }
}

impl SocketOptions {
    /// Fails if this process may not use the congestion control.
    pub fn check_congestion(&self) -> io::Result<()> {
        self.stream_socket(Domain::IPV4).map(drop)
    }

    /// A socket to listen on. Accepted connections inherit its options.
    pub(super) fn listening_socket(&self, domain: Domain) -> io::Result<Socket> {
        let socket = self.stream_socket(domain)?;
        // A SYN does not say which lane it is for, so all are answered as urgent. A bulk connection loses the mark at its hello.
        mark_urgent(&socket, self.dscp);
        Ok(socket)
    }

    pub(super) fn stream_socket(&self, domain: Domain) -> io::Result<Socket> {
        let socket =
            shoal_os::descriptor::above_standard(|| Socket::new(domain, Type::STREAM.nonblocking(), None))?;
        socket.set_tcp_nodelay(true)?;
        if let Some(name) = &self.congestion {
            socket.set_tcp_congestion(name.as_bytes())?;
        }
        Ok(socket)
    }
}

/// A TCP listener, on a port that no other user shares.
#[derive(Debug)]
pub struct Endpoint {
    pub(crate) listener: Socket,
    /// Bound to the same port. It does not listen yet.
    pub(crate) twin: Socket,
    /// Listeners on the same port of the node's other interfaces.
    pub(crate) other_rails: Vec<Socket>,
    /// For datagrams, on the same port.
    pub(crate) udp: Option<Socket>,
    pub(crate) options: SocketOptions,
    address: SocketAddr,
}

impl Endpoint {
    /// Binds an endpoint to any port, with the default options.
    pub fn bind(ip: IpAddr) -> io::Result<Self> {
        Ok(Self::bind_each(&[ip.into()], None, &SocketOptions::default())?.remove(0))
    }

    /// Binds an endpoint on each interface, all to the same port: one of `ports`, or else any. A process has
    /// to publish its port before it learns which of them is its own.
    pub fn bind_each(
        interfaces: &[Interface],
        ports: Option<RangeInclusive<u16>>,
        options: &SocketOptions,
    ) -> io::Result<Vec<Self>> {
        search_ports(ports, |mut port| {
            let bind = |interface| {
                let endpoint = Self::bind_at(interface, port, options)?;
                port = endpoint.address.port();
                Ok(Self { udp: udp::bind(interface, port, options.dscp)?, ..endpoint })
            };
            interfaces.iter().map(bind).collect()
        })
    }

    /// The endpoint on `rail`, out of those from [`bind_each`](Self::bind_each). The others go on listening, for detours.
    pub fn on_rail(mut endpoints: Vec<Self>, rail: usize) -> Self {
        let own = endpoints.swap_remove(rail);
        Self { other_rails: endpoints.into_iter().map(|endpoint| endpoint.listener).collect(), ..own }
    }

    /// Where it is bound.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) fn bind_at(interface: &Interface, port: u16, options: &SocketOptions) -> io::Result<Self> {
        let domain = Domain::for_address(interface.at(port));
        let (twin, listener) = (options.listening_socket(domain)?, options.listening_socket(domain)?);
        listener.set_reuse_address(true)?;
        let port = interface.bind(&listener, port)?;
        listeners::claim(&listener, &twin)?;
        Ok(Self {
            listener,
            twin,
            udp: None,
            other_rails: Vec::new(),
            options: options.clone(),
            address: interface.at(port),
        })
    }
}

/// Tries `bind` with one of `ports` after another until it finds one free, or else with any port.
pub(crate) fn search_ports<T>(
    ports: Option<RangeInclusive<u16>>,
    bind: impl Fn(u16) -> io::Result<T>,
) -> io::Result<T> {
    // The system offers no port that a connection has used in the last minute, which after a large job on one machine
    // is all of them, and the one that it offers may be taken for UDP.
    let any = ports.is_none().then_some(0);
    let ports = ports.unwrap_or(DYNAMIC_PORTS);
    // At random, or a node's processes would all collide. Twice round, since two that want a port at the same instant
    // may both give it up.
    let (count, start) = (ports.len(), getrandom::u32()? as usize % ports.len());
    for port in any.into_iter().chain(ports.cycle().skip(start).take(2 * count)) {
        match bind(port) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            outcome => return outcome,
        }
    }
    Err(io::Error::new(io::ErrorKind::AddrInUse, "every port that it may use is taken"))
}

/// Starts to connect. The socket becomes writable once that has succeeded or failed.
pub(super) fn connect(
    socket: &Socket,
    source: Option<&Interface>,
    address: SocketAddr,
    lane: Lane,
    options: &SocketOptions,
    signer: Option<&Secret>,
) -> io::Result<()> {
    listeners::allow_successors(socket)?;
    if let Some(secret) = signer {
        // Where the kernel cannot, a plain connect is better than none.
        let _ = listeners::sign(socket, address, secret);
    }
    if lane == Lane::Small {
        mark_urgent(socket, options.dscp);
    }
    if let Some(source) = source {
        source.bind_to_connect(socket)?;
    }
    // The last packet of the handshake then waits for the hello, and rides with it.
    let _ = socket.set_tcp_quickack(false);
    match socket.connect(&address.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(()),
    }
}

/// Lets a socket's packets overtake, in this host and in switches. Where the system refuses, it is merely slower.
pub(crate) fn mark_urgent(socket: &Socket, dscp: u8) {
    mark(socket, dscp, URGENT_PRIORITY);
}

/// Undoes [`mark_urgent`].
pub(super) fn unmark(socket: &Socket) {
    mark(socket, 0, 0);
}

/// The class that a socket has been marked with.
pub(crate) fn dscp_of(socket: impl AsFd) -> u8 {
    let socket = SockRef::from(&socket);
    let class = socket.tclass_v6().or_else(|_| socket.tos_v4());
    class.map_or(DEFAULT_DSCP, |class| (class >> DSCP_SHIFT) as u8)
}

fn mark(socket: &Socket, dscp: u8, priority: u32) {
    let class = u32::from(dscp) << DSCP_SHIFT;
    let _ = socket.set_tclass_v6(class).or_else(|_| socket.set_tos_v4(class));
    // Last, because setting the class resets it.
    let _ = socket.set_priority(priority);
}
