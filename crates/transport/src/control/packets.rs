//! The node's UDP socket, and the packets that agents send each other.
//!
//! ```text
//! | the job's tag | the sender's node | a seal over both nodes and the bytes | the bytes |
//! ```
//! The kernel drops whatever lacks the tag, so a stranger's flood takes neither the socket's queue nor the agent's time.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;

use rustix::io::Errno;
use rustix::net::{SendFlags, sendto};
use shoal_plan::Lane;
use socket2::{Domain, SockFilter, Socket, Type};
use zerocopy::IntoBytes;

use super::limits::RECEIVE_QUEUE_BYTES;
use crate::directory::Secret;
use crate::tcp::endpoint::prioritise;

const PURPOSE: &str = "shoal 1 control packet";

/// It comes from the secret, so only somebody on the packets' path can learn it.
pub type Tag = [u8; 8];

pub fn tag(secret: &Secret) -> Tag {
    *secret.seal("control tag", &[]).first_chunk().expect("a seal is longer")
}

pub fn pack(secret: &Secret, from: usize, to: usize, bytes: &[u8]) -> Vec<u8> {
    let ends = [from as u32, to as u32];
    [&tag(secret), ends[0].as_bytes(), &secret.seal(PURPOSE, &[ends.as_bytes(), bytes]), bytes].concat()
}

/// The sender's node and its bytes, if an agent of the job sent just those to node `to`.
pub fn unpack<'a>(secret: &Secret, to: usize, packed: &'a [u8]) -> Option<(usize, &'a [u8])> {
    let (from, rest) = packed.get(size_of::<Tag>()..)?.split_first_chunk()?;
    let (seal, bytes) = rest.split_first_chunk()?;
    let ends = [u32::from_ne_bytes(*from), to as u32];
    secret.verifies(seal, PURPOSE, &[ends.as_bytes(), bytes]).then_some((ends[0] as usize, bytes))
}

/// A socket that receives only packets with the job's tag. Where the system has no filters, their seals must do.
pub fn bind(address: SocketAddr, secret: &Secret) -> io::Result<Socket> {
    // Classic BPF, which needs no privilege. It sees the UDP header first.
    const LOAD_WORD: u16 = 0x20;
    const JUMP_IF_EQUAL: u16 = 0x15;
    const RETURN: u16 = 0x06;
    const UDP_HEADER_BYTES: u32 = 8;
    let tag = u64::from_be_bytes(tag(secret));
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    let _ = socket.attach_filter(&[
        SockFilter::new(LOAD_WORD, 0, 0, UDP_HEADER_BYTES),
        SockFilter::new(JUMP_IF_EQUAL, 0, 3, (tag >> 32) as u32),
        SockFilter::new(LOAD_WORD, 0, 0, UDP_HEADER_BYTES + 4),
        SockFilter::new(JUMP_IF_EQUAL, 0, 1, tag as u32),
        SockFilter::new(RETURN, 0, 0, u32::MAX),
        SockFilter::new(RETURN, 0, 0, 0),
    ]);
    socket.set_recv_buffer_size(RECEIVE_QUEUE_BYTES)?;
    prioritise(&socket, Lane::Small);
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Sends packets so that those for silent nodes never hold up the others.
///
/// A packet for a host that does not answer ARP counts against its socket's send buffer for seconds. So when the node's
/// socket is full, packets leave by a spare one from any port, and a spare that is full is replaced.
pub struct Sender {
    ip: IpAddr,
    spare: Option<Socket>,
}

impl Sender {
    pub fn new(ip: IpAddr) -> Self {
        Self { ip, spare: None }
    }

    /// The packet may be lost.
    pub fn send(&mut self, socket: impl AsFd, secret: &Secret, packed: &[u8], to: SocketAddr) {
        let is_full = |socket| sendto(socket, packed, SendFlags::DONTWAIT, &to) == Err(Errno::AGAIN);
        if is_full(socket.as_fd()) && self.spare.as_ref().is_none_or(|spare| is_full(spare.as_fd())) {
            self.spare = bind((self.ip, 0).into(), secret).ok();
            if let Some(spare) = &self.spare {
                let _ = spare.send_to(packed, &to.into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream, UdpSocket};
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_packet_opens_only_whole_and_for_its_node() {
        let secret = Secret::random().unwrap();
        let packed = pack(&secret, 3, 5, b"tide");
        assert_eq!(unpack(&secret, 5, &packed), Some((3, &b"tide"[..])));
        assert_eq!(unpack(&secret, 4, &packed), None);
        for index in size_of::<Tag>()..packed.len() {
            let mut damaged = packed.clone();
            damaged[index] ^= 1;
            assert_eq!(unpack(&secret, 5, &damaged), None);
            assert_eq!(unpack(&secret, 5, &packed[..index]), None);
        }
    }

    #[test]
    fn a_packet_leaves_although_the_nodes_socket_is_full() {
        // On loopback no datagram waits, so a stream that nobody reads stands in for that socket.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut full = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        full.set_nonblocking(true).unwrap();
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (secret, address) = (Secret::random().unwrap(), receiver.local_addr().unwrap());
        let mut sender = Sender::new(address.ip());
        while sender.spare.is_none() {
            while full.write(&[0; 1 << 16]).is_ok() {}
            sender.send(&full, &secret, b"tide", address);
        }
        receiver.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        assert_eq!(receiver.recv(&mut [0; 8]).unwrap(), 4);
    }

    #[test]
    fn a_strangers_flood_takes_no_room_in_the_queue() {
        let (ours, theirs) = (Secret::random().unwrap(), Secret::random().unwrap());
        let socket = UdpSocket::from(bind(([127, 0, 0, 1], 0).into(), &ours).unwrap());
        let (sender, address) = (UdpSocket::bind("127.0.0.1:0").unwrap(), socket.local_addr().unwrap());
        let (flood, packed) = (pack(&theirs, 1, 0, &[0; 1000]), pack(&ours, 1, 0, b"tide"));
        for length in 0..RECEIVE_QUEUE_BYTES / 200 {
            sender.send_to(&flood[..length % flood.len()], address).unwrap();
        }
        sender.send_to(&packed, address).unwrap();
        socket
            .set_nonblocking(false)
            .and_then(|()| socket.set_read_timeout(Some(Duration::from_secs(60))))
            .unwrap();
        let mut first = [0; 2000];
        let bytes = socket.recv(&mut first).unwrap();
        assert_eq!(first[..bytes], packed);
    }
}
