//! One of a node's network interfaces, and how a socket is made to use it.

use std::io;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use socket2::Socket;

/// An address of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interface {
    /// The address.
    pub ip: IpAddr,
    /// How many of its leading bits name its subnet.
    pub prefix_bits: u8,
    /// The device to which its sockets are tied. It is set where another of the node's interfaces is in the same subnet,
    /// since the routes would then send everything by one of them.
    pub device: Option<String>,
}

/// An address that is alone in its subnet.
impl From<IpAddr> for Interface {
    fn from(ip: IpAddr) -> Self {
        Self { ip, prefix_bits: if ip.is_ipv4() { 32 } else { 128 }, device: None }
    }
}

impl Interface {
    /// Whether `other` is in its subnet.
    pub fn is_neighbour(&self, other: IpAddr) -> bool {
        let equal_bits = match (self.ip, other) {
            (IpAddr::V4(own), IpAddr::V4(other)) => (own.to_bits() ^ other.to_bits()).leading_zeros(),
            (IpAddr::V6(own), IpAddr::V6(other)) => (own.to_bits() ^ other.to_bits()).leading_zeros(),
            _ => return false,
        };
        equal_bits >= self.prefix_bits.into()
    }

    pub(crate) fn at(&self, port: u16) -> SocketAddr {
        SocketAddr::new(self.ip, port)
    }

    /// Binds a socket to a port of this interface, or to any if that is zero. Returns the port.
    pub(crate) fn bind(&self, socket: &Socket, port: u16) -> io::Result<u16> {
        if let Some(device) = &self.device {
            socket.bind_device(Some(device.as_bytes()))?;
        }
        socket.bind(&self.at(port).into())?;
        Ok(socket.local_addr()?.as_socket().ok_or(io::ErrorKind::Unsupported)?.port())
    }

    /// Binds a TCP socket that is about to connect. Connections to different peers can still share a port.
    pub(crate) fn bind_to_connect(&self, socket: &Socket) -> io::Result<()> {
        shoal_os::socket::choose_port_on_connect(socket)?;
        self.bind(socket, 0).map(drop)
    }
}
