//! The one port on which a process can be reached, and how each kind of socket is set up.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use rustix::io::Errno;
use shoal_plan::Lane;
use socket2::{Domain, Socket, Type};

/// The highest priority that needs no privilege. `pfifo_fast` puts it in its first band.
const URGENT_PRIORITY: u32 = 6;

/// "Minimise delay", for switches that look.
const URGENT_TOS: u32 = 0x10;

/// The engine limits its own window, so pacing would only add delay. Reno is always allowed.
const UNPACED_CONGESTION_CONTROLS: [&str; 2] = ["cubic", "reno"];

/// Where to search for a port when the system has none to offer.
const DYNAMIC_PORTS: RangeInclusive<u16> = 32_768..=u16::MAX;

/// A TCP listener.
#[derive(Debug)]
pub struct Endpoint {
    pub(crate) listener: Socket,
    address: SocketAddr,
}

impl Endpoint {
    /// Binds it to any port.
    pub fn bind(ip: IpAddr) -> io::Result<Self> {
        search_ports(ip, None, Self::bind_at)
    }

    /// Binds it to one of `ports`.
    pub fn bind_within(ip: IpAddr, ports: RangeInclusive<u16>) -> io::Result<Self> {
        search_ports(ip, Some(ports), Self::bind_at)
    }

    /// Where it is bound.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    fn bind_at(address: SocketAddr) -> io::Result<Self> {
        // Accepted connections inherit the listener's options.
        let listener = stream_socket(address)?;
        listener.bind(&address.into())?;
        // The kernel cuts this down to its own limit.
        listener.listen(i32::MAX)?;
        // The kernel's acknowledgement of a hello then rides with the welcome. Listening resets this.
        let _ = listener.set_tcp_quickack(false);
        let address = listener.local_addr()?.as_socket().ok_or(Errno::AFNOSUPPORT)?;
        Ok(Self { listener, address })
    }
}

/// Tries `bind` at one of `ports` after another until it finds one free, or else at any port.
pub(crate) fn search_ports<T>(
    ip: IpAddr,
    ports: Option<RangeInclusive<u16>>,
    bind: impl Fn(SocketAddr) -> io::Result<T>,
) -> io::Result<T> {
    // The system offers no port that a connection has used in the last minute, which after a large job on one machine
    // is all of them, and the one that it offers may be taken for UDP.
    let any = ports.is_none().then_some(0);
    let ports = ports.unwrap_or(DYNAMIC_PORTS);
    // At random, or a node's processes would all collide. Twice round, since two that want a port at the same instant
    // may both give it up.
    let (count, start) = (ports.len(), getrandom::u32()? as usize % ports.len());
    for port in any.into_iter().chain(ports.cycle().skip(start).take(2 * count)) {
        match bind((ip, port).into()) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            outcome => return outcome,
        }
    }
    Err(io::Error::new(io::ErrorKind::AddrInUse, "every port that it may use is taken"))
}

/// Starts to connect. The socket becomes writable once that has succeeded or failed.
pub(super) fn connect(address: SocketAddr, lane: Lane) -> io::Result<Socket> {
    let socket = stream_socket(address)?;
    prioritise(&socket, lane);
    // The last packet of the handshake then waits for the hello, and rides with it.
    let _ = socket.set_tcp_quickack(false);
    match socket.connect(&address.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}

/// Lets the small lane overtake. Where the system refuses, it is merely slower.
pub(crate) fn prioritise(socket: &Socket, lane: Lane) {
    if lane == Lane::Small {
        let _ = socket.set_tclass_v6(URGENT_TOS).or_else(|_| socket.set_tos_v4(URGENT_TOS));
        // Last, because setting the TOS resets it.
        let _ = socket.set_priority(URGENT_PRIORITY);
    }
}

fn stream_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    // Connections linger for a minute, and keep the next job's listeners off their ports unless both say this.
    socket.set_reuse_address(true)?;
    let _ = UNPACED_CONGESTION_CONTROLS.iter().any(|name| socket.set_tcp_congestion(name.as_bytes()).is_ok());
    Ok(socket)
}
