//! All that [channels](crate::channel) ask of the world: streams of bytes between processes, and a clock.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use shoal_os::Region;
use shoal_plan::Lane;
use shoal_wire::Process;

/// How much an initiator writes, and a listener reads, before the listener [identifies](Link::identify) a
/// stream.
pub const HELLO_BYTES: usize = 32;

/// The largest datagram. With IPv6's and UDP's headers it fits a jumbo packet of 8,950 bytes, as tunnels have.
pub const DATAGRAM_BYTES: usize = 8900;

/// The largest datagram that needs no jumbo packet. It fits one of 1,450 bytes, as tunnels over ordinary Ethernet have.
pub const ORDINARY_DATAGRAM_BYTES: usize = 1400;

/// A range of memory that others may reach too, and to which there can therefore be no slice.
#[derive(Clone, Copy)]
pub struct Span<'a> {
    /// What holds it.
    pub region: &'a Region,
    /// Where in that it starts.
    pub offset: usize,
    /// Its size.
    pub bytes: usize,
}

impl Span<'_> {
    /// Extends a checksum by the first `bytes`.
    #[inline]
    pub fn extend_sum(self, sum: &mut u32, bytes: usize) {
        *sum = self.region.extend_checksum(*sum, self.offset, bytes);
    }
}

/// Something that may be ready. It may outlive its stream, so each handler allows for having nothing to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Token {
    /// A stream, by the tag with which it is [watched](Link::watch). Tags have at most 60 bits.
    Stream(u64),
    /// There are datagrams to read.
    Datagram,
    /// There is a stream to accept.
    Listener,
    /// The [`Clock`]'s alarm has rung.
    Clock,
}

/// What a stream waits for, besides bytes to read and its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interest {
    /// Room to write, which a connect first has once it is open.
    pub write: bool,
    /// Whether all of this must wake the service thread. The stream's end always does.
    pub is_urgent: bool,
    /// Its reader has no room, so bytes to read and the stream's end need not be reported.
    pub is_full: bool,
}

impl Interest {
    /// For a stream that cannot wait while the program computes.
    pub fn urgent(write: bool) -> Self {
        Self { write, is_urgent: true, is_full: false }
    }
}

/// How far the bytes written to a stream have come. The peer's host says so, whether or not its process runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// The bytes from the first that the peer's host has not acknowledged.
    pub undelivered_bytes: usize,
    /// If bytes wait because the peer's host has no room: how long ago it last said so.
    pub zero_window_age: Option<Duration>,
    /// If any wait: how many packets the stream has had to send again, in all.
    pub resent_packets: u32,
}

/// The addresses of a stream's two ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ends {
    /// The address of the end that connected.
    pub initiator: SocketAddr,
    /// The address of the end that accepted.
    pub listener: SocketAddr,
}

impl Ends {
    /// Stands for the ends of a stream whose initiator has already shown that it belongs to the job. Behind a relay, the two
    /// processes see different addresses.
    pub const AFTER_TRIAL: Self = {
        let nowhere = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);
        Self { initiator: nowhere, listener: nowhere }
    };
}

/// How a stream is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Connect {
    /// As anybody can.
    Plain,
    /// To a queue that strangers cannot fill. The stream may be much slower.
    Signed,
    /// As anybody can, between the two nodes' interfaces on this rail.
    OnRail(usize),
}

/// How a stream is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// At once, with as few packets as may be.
    Abort,
    /// After what has been written, even if the process ends first.
    Flush,
}

/// A way to make streams. A stream keeps its bytes in order, and may at any time damage them, end or fall silent.
///
/// No method blocks. Each returns `WouldBlock` instead.
pub trait Link {
    /// One end of a connection.
    type Stream;

    /// Starts to connect, by another path than last time if there is one. `ConnectionRefused`, here or from
    /// [`is_open`](Self::is_open), says that nobody seems to listen.
    fn connect(&mut self, peer: Process, lane: Lane, connect: Connect) -> io::Result<Self::Stream>;
    /// Whether the peer's host has answered a connect.
    fn is_open(&mut self, stream: &mut Self::Stream) -> io::Result<bool>;
    /// The address of this end of an open stream, and then that of the other.
    fn addresses(&mut self, stream: &mut Self::Stream) -> io::Result<[SocketAddr; 2]>;

    /// Says whether [`Token::Listener`] is wanted. Connects that are not accepted wait in the host.
    fn listen(&mut self, is_wanted: bool) -> io::Result<()>;
    /// Takes a stream that anybody may have opened.
    fn accept(&mut self) -> io::Result<Self::Stream>;
    /// Resets all streams that wait to be accepted. It works where `accept` fails for lack of files.
    /// After an error, connects may be refused until it has been called again.
    fn turn_away(&mut self) -> io::Result<()>;
    /// Says who has opened an accepted stream.
    fn identify(&mut self, stream: Self::Stream, peer: Process, lane: Lane) -> Self::Stream;

    /// Takes the start of `parts`, and returns how many bytes that was.
    fn write(&mut self, stream: &mut Self::Stream, parts: &[IoSlice]) -> io::Result<usize>;
    /// Like [`write`](Self::write), for a prefix and a payload that is still where the engine has it. A link
    /// can save the copy.
    fn write_frame(&mut self, stream: &mut Self::Stream, prefix: &[u8], payload: Span) -> io::Result<usize> {
        let payload = payload.region.to_vec(payload.offset, payload.bytes);
        self.write(stream, &[prefix, &payload].map(IoSlice::new))
    }
    /// Like [`write_frame`](Self::write_frame), but the link may go on reading the payload until the peer has it.
    fn write_zero_copy(
        &mut self,
        stream: &mut Self::Stream,
        prefix: &[u8],
        payload: Span,
    ) -> io::Result<usize> {
        self.write_frame(stream, prefix, payload)
    }
    /// Reads into `room`, and returns how many bytes came: zero at the stream's end.
    fn read(&mut self, stream: &mut Self::Stream, room: Span) -> io::Result<usize>;
    /// Like [`read`](Self::read), and extends a checksum by what came. A link that copies can do both in one pass.
    #[inline]
    fn read_and_sum(&mut self, stream: &mut Self::Stream, room: Span, sum: &mut u32) -> io::Result<usize> {
        self.read(stream, room).inspect(|&bytes| room.extend_sum(sum, bytes))
    }
    /// How far the stream's bytes have come. Asking may cost a system call, but no packet.
    fn receipt(&mut self, stream: &mut Self::Stream) -> Receipt;
    /// The shortest round trip that a stream has lately had, if that is known. For a connect, it is its
    /// handshake's.
    fn round_trip(&mut self, _stream: &mut Self::Stream) -> Option<Duration> {
        None
    }
    /// The running average of its round trips, if that is known.
    fn average_round_trip(&mut self, _stream: &mut Self::Stream) -> Option<Duration> {
        None
    }
    /// The round trip that its next packet can expect, if that is known.
    fn usual_round_trip(&mut self, stream: &mut Self::Stream) -> Option<Duration> {
        /// Linux holds an acknowledgement back for up to this long, so a shorter average shows no queue.
        const DELAYED_ACK: Duration = Duration::from_millis(45);
        self.average_round_trip(stream).filter(|&time| time > DELAYED_ACK).or_else(|| self.round_trip(stream))
    }
    /// How many of a stream's packets are known to have been lost.
    fn lost_packets(&mut self, _stream: &mut Self::Stream) -> u32 {
        0
    }
    /// Has a stream send a lost packet again after as little as `timeout`, if it can.
    fn hasten_resending(&mut self, _stream: &mut Self::Stream, _timeout: Duration) {}
    /// Says whether a stream's writes may wait, and share a packet, while an earlier short packet is unacknowledged. If not, those
    /// that wait leave now.
    fn merge_writes(&mut self, _stream: &mut Self::Stream, _is_wanted: bool) {}
    /// Has this host acknowledge what has been read from a stream, without waiting for an answer to ride on.
    fn acknowledge_now(&mut self, _stream: &mut Self::Stream) {}
    /// The largest packet that this process's interface now sends, if that is known. Asking may cost system calls.
    fn mtu(&self) -> Option<usize> {
        None
    }
    /// Whether streams go by RDMA, except those made by [`Connect::OnRail`]. Even a node's only rail is then a detour.
    fn has_rdma(&self) -> bool {
        false
    }
    /// Keeps a stream that has just opened on TCP.
    fn decline_rdma(&mut self, _stream: &mut Self::Stream) {}
    /// Says that a peer has failed, so that transfers with it may never end.
    fn note_lost_peer(&mut self, _peer: Process) {}
    /// How many of its streams' bytes it has sent by RDMA.
    fn rdma_bytes(&self) -> u64 {
        0
    }
    /// The last complaint of what carries RDMA, for the user.
    fn rdma_error(&self) -> Option<String> {
        None
    }
    /// Whether a thread that sleeps on the link's descriptors wakes as soon as bytes come.
    fn can_wake(&self) -> bool {
        true
    }
    /// Whether bulk data that it has taken may get no further unless it is polled.
    fn is_sending(&self) -> bool {
        false
    }
    /// How many descriptors it may take besides one for each stream.
    fn extra_files(&self) -> u64 {
        0
    }
    /// Ends a stream.
    fn close(&mut self, stream: Self::Stream, ending: Ending);
    /// Says that the process is ending, and has closed its streams. Only this method may block, and only briefly.
    fn finish(&mut self) {}

    /// Sends a datagram to `peer`, who is at the other end of `beside`. It may be lost, damaged, doubled or late.
    /// False if it has not left.
    fn send_datagram(&mut self, _beside: &mut Self::Stream, _peer: Process, _datagram: &[u8]) -> bool {
        false
    }
    /// Like [`send_datagram`](Self::send_datagram), to a process of any node, to which there need be no stream.
    fn send_datagram_to(&mut self, _peer: Process, _datagram: &[u8]) -> bool {
        false
    }
    /// Reads a datagram that anybody may have sent, and returns its length.
    fn read_datagram(&mut self, _room: &mut [u8]) -> Option<usize> {
        None
    }
    /// Says whether [`poll`](Self::poll) and the link's descriptors must announce datagrams, as they do at first. Not doing
    /// so makes each quicker to deliver. Returns whether they will.
    fn announce_datagrams(&mut self, _is_wanted: bool) -> bool {
        true
    }

    /// Has [`poll`](Self::poll) report a stream for as long as it is ready.
    fn watch(&mut self, stream: &mut Self::Stream, tag: u64, interest: Interest) -> io::Result<()>;
    /// Appends a bounded number of the things that are ready.
    fn poll(&mut self, ready: &mut Vec<Token>);
    /// Like [`poll`](Self::poll), for a caller that has just read the [`Clock`].
    #[inline]
    fn poll_at(&mut self, _now: Duration, ready: &mut Vec<Token>) {
        self.poll(ready);
    }
    /// Whether each poll, and each write, makes a system call.
    fn polls_in_kernel(&self) -> bool {
        true
    }
    /// How soon `poll` will have something that no descriptor announces.
    fn next_due(&self) -> Option<Duration> {
        None
    }
}

/// The time, and one alarm.
pub trait Clock {
    /// The time, which is the same for all processes of a node. It runs on while they are suspended.
    fn now(&self) -> Duration;
    /// What to add to the time so that its multiples of a period fall at the same instants on all nodes.
    fn phase(&self) -> Duration {
        Duration::ZERO
    }
    /// Has [`Token::Clock`] reported from `time` on, until this is called again.
    fn set_alarm(&mut self, time: Option<Duration>);
}
