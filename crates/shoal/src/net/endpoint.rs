//! The one port on which a process can be reached.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};

/// A TCP listener and a UDP socket on the same port.
#[derive(Debug)]
pub struct Endpoint {
    _listener: TcpListener,
    _datagrams: UdpSocket,
    address: SocketAddr,
}

impl Endpoint {
    /// Binds both to a port of the system's choice.
    pub fn bind(ip: IpAddr) -> io::Result<Self> {
        let listener = TcpListener::bind((ip, 0))?;
        let address = listener.local_addr()?;
        Ok(Self { _listener: listener, _datagrams: UdpSocket::bind(address)?, address })
    }

    /// Where it is bound.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
