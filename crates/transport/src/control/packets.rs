//! The node's UDP socket, and the packets that pass through it.
//!
//! ```text
//! | a tag | the kind | the sender's node | a MAC over the kind, both nodes and the bytes | the bytes |
//! ```
//! The kernel drops whatever lacks the tag, so a stranger's flood takes neither the socket's queue nor the agent's time.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use rustix::io::Errno;
use rustix::net::{SendFlags, sendto};
use shoal_os::descriptor::Checked;
use socket2::{Domain, Socket, Type};
use zerocopy::IntoBytes;

use super::limits::RECEIVE_QUEUE_BYTES;
use super::ping::PING_BYTES;
use crate::directory::{Interface, Secret};
use crate::tcp::endpoint::{dscp_of, mark_urgent};
use crate::tcp::udp::UDP_HEADER_BYTES;

const PURPOSE: &str = "shoal 1 control packet";

/// What stands for the job's owner in a packet, where a node's number would.
pub const OWNER: usize = u32::MAX as usize;

/// What every packet starts with. Its first word is the job's, and its second the receiving node's. Both come
/// from the owner's key. A stranger that takes the port of a dead node is sent that node's tag, which is of
/// no use at any other.
type Tag = [[u8; 4]; 2];

/// What a packet is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The agents' own protocols.
    Agent,
    /// A control message from one node's holder to another's.
    Note,
    /// A ping or its echo. Padding may follow, which the MAC does not cover.
    Ping,
    /// A control message from or to the job's owner. Only these have a MAC by the owner's key.
    Owner,
    /// A newcomer's application, or the answer. The newcomer has no number yet, and goes by [`OWNER`].
    Application,
}

const KINDS: [Kind; 5] = [Kind::Agent, Kind::Note, Kind::Ping, Kind::Owner, Kind::Application];

/// The keys that make and check the MACs of packets.
pub struct Keys {
    jobs_word: [u8; 4],
    secret: Secret,
    owners_key: Secret,
}

impl Keys {
    /// The keys of the job's processes.
    pub fn of_job(secret: &Secret) -> Self {
        Self { secret: secret.clone(), ..Self::of_owner(&secret.owners_key()) }
    }

    /// The keys of the owner, which are good only for [`Kind::Owner`].
    pub fn of_owner(key: &Secret) -> Self {
        let jobs_word = *key.mac("control tag", &[]).first_chunk().expect("a MAC is longer");
        Self { jobs_word, secret: key.clone(), owners_key: key.clone() }
    }

    /// What goes on the wire.
    pub fn pack(&self, kind: Kind, from: usize, to: usize, bytes: &[u8]) -> Vec<u8> {
        let envelope = [kind as u32, from as u32, to as u32];
        let mac = self.key(kind).mac(PURPOSE, &[envelope.as_bytes(), bytes]);
        [self.tag(to).as_flattened(), &[kind as u8], envelope[1].as_bytes(), &mac, bytes].concat()
    }

    /// The kind, the sender and the bytes, if somebody with the key sent just those to `to`.
    pub fn unpack<'a>(&self, to: usize, packed: &'a [u8]) -> Option<(Kind, usize, &'a [u8])> {
        let (kind, rest) = packed.strip_prefix(self.tag(to).as_flattened())?.split_first()?;
        let kind = *KINDS.get(usize::from(*kind))?;
        let (from, rest) = rest.split_first_chunk()?;
        let (mac, bytes) = rest.split_first_chunk()?;
        let bytes = if kind == Kind::Ping { bytes.get(..PING_BYTES)? } else { bytes };
        let envelope = [kind as u32, u32::from_ne_bytes(*from), to as u32];
        let is_true = self.key(kind).verifies(mac, PURPOSE, &[envelope.as_bytes(), bytes]);
        is_true.then_some((kind, envelope[1] as usize, bytes))
    }

    fn tag(&self, to: usize) -> Tag {
        let mac = self.owners_key.mac("node's control tag", &[(to as u32).as_bytes()]);
        [self.jobs_word, *mac.first_chunk().expect("a MAC is longer")]
    }

    fn key(&self, kind: Kind) -> &Secret {
        if kind == Kind::Owner { &self.owners_key } else { &self.secret }
    }
}

/// A socket that receives only packets with the job's word. It is [narrowed](narrow) once its node has a number.
pub fn bind(interface: &Interface, port: u16, dscp: u8, keys: &Keys) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(interface.at(port)), Type::DGRAM.nonblocking(), None)?;
    filter(&socket, &[keys.jobs_word]);
    socket.set_recv_buffer_size(RECEIVE_QUEUE_BYTES)?;
    mark_urgent(&socket, dscp);
    interface.bind(&socket, port)?;
    Ok(socket)
}

/// Has the socket receive only packets with the whole tag of `node`.
pub fn narrow(socket: impl AsFd, keys: &Keys, node: usize) {
    filter(socket, &keys.tag(node));
}

/// Where the system has no filters, the packets' MACs must do.
fn filter(socket: impl AsFd, words: &[[u8; 4]]) {
    let _ = shoal_os::socket::require_tag(socket, UDP_HEADER_BYTES, words.as_flattened());
}

/// Sends packets so that those for silent nodes never hold up the others.
///
/// A packet for a host that does not answer ARP counts against its socket's send buffer for seconds. So when
/// the node's socket is full, packets leave by an extra socket on any port, which is replaced when it is full
/// too.
pub struct Sender {
    interface: Interface,
    spare: Option<Checked<Socket>>,
}

impl Sender {
    pub fn new(interface: Interface) -> Self {
        Self { interface, spare: None }
    }

    /// The packet may be lost.
    pub fn send(&mut self, socket: impl AsFd, keys: &Keys, packed: &[u8], to: SocketAddr) {
        if is_full(&socket, packed, to) {
            self.send_by_interface(socket, keys, packed, to);
        }
    }

    /// Sends by the extra socket, which is tied to the interface. On several rails, the node's `socket` is tied to none.
    pub fn send_by_interface(&mut self, socket: impl AsFd, keys: &Keys, packed: &[u8], to: SocketAddr) {
        if self
            .spare
            .as_ref()
            .and_then(|spare| spare.get().ok())
            .is_none_or(|spare| is_full(spare, packed, to))
        {
            let spare = bind(&self.interface, 0, dscp_of(&socket), keys).ok();
            // If the program has left no file for one, the routes choose the interface.
            let _ =
                sendto(spare.as_ref().map_or(socket.as_fd(), AsFd::as_fd), packed, SendFlags::DONTWAIT, &to);
            self.spare = spare.map(Checked::new);
        }
    }
}

/// Sends a packet, and returns whether the socket had no room for it.
fn is_full(socket: impl AsFd, packed: &[u8], to: SocketAddr) -> bool {
    sendto(socket, packed, SendFlags::DONTWAIT, &to) == Err(Errno::AGAIN)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{IpAddr, TcpListener, TcpStream, UdpSocket};
    use std::time::Duration;

    use super::*;

    fn keys() -> Keys {
        Keys::of_job(&Secret::random().unwrap())
    }

    #[test]
    fn a_packet_opens_only_whole_and_for_its_node() {
        let (keys, bytes) = (keys(), [7; PING_BYTES]);
        for kind in KINDS {
            let packed = keys.pack(kind, 3, 5, &bytes);
            assert_eq!(keys.unpack(5, &packed), Some((kind, 3, &bytes[..])));
            assert_eq!(keys.unpack(4, &packed), None);
            for index in 0..packed.len() {
                let mut damaged = packed.clone();
                damaged[index] ^= 1;
                assert_eq!(keys.unpack(5, &damaged), None);
                assert_eq!(keys.unpack(5, &packed[..index]), None);
            }
        }
    }

    #[test]
    fn only_the_owners_key_asks_and_it_cannot_speak_for_a_node() {
        let (secret, strangers) = (Secret::random().unwrap(), Secret::random().unwrap());
        let (job, owner) = (Keys::of_job(&secret), Keys::of_owner(&secret.owners_key()));
        let stranger = Keys::of_job(&strangers);
        for kind in KINDS {
            let opens = |keys: &Keys| {
                let mut packed = keys.pack(kind, 3, 5, &[7; PING_BYTES]);
                packed[..size_of::<Tag>()].copy_from_slice(job.tag(5).as_flattened());
                job.unpack(5, &packed).is_some()
            };
            assert_eq!([opens(&owner), opens(&stranger)], [kind == Kind::Owner, false]);
        }
    }

    #[test]
    fn a_packet_leaves_although_the_nodes_socket_is_full() {
        // On loopback no datagram waits, so a stream that nobody reads stands in for that socket.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut full = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        full.set_nonblocking(true).unwrap();
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (keys, address) = (keys(), receiver.local_addr().unwrap());
        let mut sender = Sender::new(address.ip().into());
        mark_urgent(&socket2::SockRef::from(&full), 34);
        while sender.spare.is_none() {
            while full.write(&[0; 1 << 16]).is_ok() {}
            sender.send(&full, &keys, b"tide", address);
        }
        receiver.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        assert_eq!(receiver.recv(&mut [0; 8]).unwrap(), 4);
        assert_eq!(sender.spare.map(|spare| dscp_of(spare.unchecked())), Some(34));
    }

    #[test]
    fn the_tag_of_another_node_does_not_pass() {
        let keys = keys();
        let socket = UdpSocket::from(bind(&IpAddr::from([127, 0, 0, 1]).into(), 0, 0, &keys).unwrap());
        narrow(&socket, &keys, 0);
        let [overheard, own] = [1, 0].map(|to| keys.pack(Kind::Agent, 2, to, b"tide"));
        for packed in [&overheard, &own] {
            socket.send_to(packed, socket.local_addr().unwrap()).unwrap();
        }
        socket.set_nonblocking(false).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut first = [0; 100];
        let bytes = socket.recv(&mut first).unwrap();
        assert_eq!(first[..bytes], own);
    }

    #[test]
    fn a_strangers_flood_takes_no_room_in_the_queue() {
        let (ours, theirs) = (keys(), keys());
        let socket = UdpSocket::from(bind(&IpAddr::from([127, 0, 0, 1]).into(), 0, 0, &ours).unwrap());
        let (sender, address) = (UdpSocket::bind("127.0.0.1:0").unwrap(), socket.local_addr().unwrap());
        let (flood, packed) =
            (theirs.pack(Kind::Agent, 1, 0, &[0; 1000]), ours.pack(Kind::Agent, 1, 0, b"tide"));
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
