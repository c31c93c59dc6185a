//! The bounds on what a process holds and waits for on libfabric. journal/libfabric.md has the measurements.

use std::time::Duration;

/// How one lane's part of the registered pool is divided.
pub struct LaneLimits {
    /// The longest message, which is the size of a receive buffer.
    pub message_bytes: usize,
    /// How many receive buffers there are.
    pub receives: usize,
    /// The memory for sends that have not completed. One stream may take half.
    pub send_bytes: usize,
}

impl LaneLimits {
    pub const fn pool_bytes(&self) -> usize {
        self.receives * self.message_bytes + self.send_bytes
    }
}

/// Room for the headers, so that a payload of a round size needs no second message.
const HEADERS_BYTES: usize = 256;

/// For the small lane, and for the bulk lane.
pub const LANES: [LaneLimits; 2] = [
    LaneLimits { message_bytes: (16 << 10) + HEADERS_BYTES, receives: 16, send_bytes: 260 << 10 },
    LaneLimits { message_bytes: (128 << 10) + HEADERS_BYTES, receives: 6, send_bytes: 772 << 10 },
];

/// The memory that Shoal registers in a process for its lanes.
pub const POOL_BYTES: usize = LANES[0].pool_bytes() + LANES[1].pool_bytes();

/// The longest packet of the [rendezvous](super::rendezvous). `ofi_rxm` pins 2,048 buffers of this size.
pub const PACKET_BYTES: usize = 512;
/// A write goes as up to so many packets, which is a halo of 4 KiB. More would cost as much as the rendezvous's two further trips.
pub const PACKET_PIECES: usize = 10;
/// The same where each packet costs a system call.
pub const KERNEL_PACKET_PIECES: usize = 4;
/// How many receives are posted for packets. More wait in the provider.
pub const PACKET_RECEIVES: usize = 32;
/// The rendezvous gives a message up once the provider has put it off for this long.
pub const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);

/// How many sends of one lane may be incomplete. One stream may have half.
pub const SENDS: usize = 64;
/// How many messages a stream injects before the peer has confirmed any. Nothing else would keep a paused peer from filling the
/// provider's queue.
pub const UNCONFIRMED_INJECTIONS: usize = 32;
/// A message of this length is stored past the caches. Whatever reads it is not this core, and would have to take each line from it.
pub const UNCACHED_BYTES: usize = 8 << 10;
/// How many operations an adapter's queue for one peer holds.
pub const PEER_SENDS: usize = 15;
/// The most that Shoal puts in all those queues: each send, and for each receive buffer a read and its acknowledgement.
pub const ADAPTER_SENDS: usize = LANES.len() * SENDS + 2 * (LANES[0].receives + LANES[1].receives);

/// The most peers with which a process uses a provider that keeps a connection for each. Further ones get TCP.
pub const CONNECTED_PEERS: usize = 1024;
/// A provider is not used if it would have files for fewer.
pub const LEAST_PEERS: usize = 2;
/// How many names the address vector may get for each peer. One that has renewed its device, or replaces a failed one, has a new
/// name. None is removed, since a provider may still have transfers for it.
pub const PEER_NAMES: usize = 2;

/// The descriptors that a provider on TCP sockets takes before it has any peer.
pub const PROVIDER_FILES: u64 = 24;
/// What it may take for each peer. While both ends connect at once there are two sockets.
pub const PEER_FILES: u64 = 2;

/// How often a process that keeps polling looks at its sockets too, while no data goes by them.
pub const SOCKET_INTERVAL: Duration = Duration::from_micros(50);
/// How often it empties the provider's event queue.
pub const EVENT_INTERVAL: Duration = Duration::from_millis(10);

/// A peer whose host has taken a query is not running if it has not answered after this long.
pub const ANSWER_TIME: Duration = Duration::from_millis(150);

/// The end of a TCP connection can overtake messages. It is held back until none has come for this long.
pub const LAST_WORDS_TIME: Duration = Duration::from_millis(5);
/// The same if the peer has said that more are on their way. A process that ends waits as long for its last sends.
pub const LINGER_TIME: Duration = Duration::from_millis(400);

/// A lane is jammed if data has waited this long for its buffers, and none has come free. It is less than a search for a
/// detour takes to begin.
pub const JAM_TIME: Duration = Duration::from_millis(1200);
/// A jammed device is renewed only if a peer has failed within this time, or the jam has lasted as long. At 1 Mbit/s, a node of
/// four processes needs 25 s to fill its receive buffers.
pub const LONG_JAM_TIME: Duration = Duration::from_secs(120);
/// A jammed device is closed once no operation has completed for this long.
pub const QUIET_TIME: Duration = Duration::from_millis(100);
/// How many devices that could not be closed are replaced. Each keeps its memory, so after that the process uses TCP.
pub const ABANDONED_DEVICES: usize = 2;
/// The least time between two renewals of a jammed device.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// Where no descriptor announces the provider's work, a sleep lasts a quarter of the time since the last work, within these bounds.
pub const SHORTEST_SLEEP: Duration = Duration::from_micros(100);
/// See [`SHORTEST_SLEEP`].
pub const LONGEST_SLEEP: Duration = Duration::from_millis(50);

/// How long the messages may take with which a new device checks itself.
pub const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// In a check between two devices, one holds its last message back for this long, so that the other has to be woken.
pub const LAST_MESSAGE_DELAY: Duration = Duration::from_millis(20);
/// How long a child process may take to load libfabric, and to open, check and close a device. Loading is slow when
/// thousands of ranks read the libraries from one file server, and one late rank would put the whole job on TCP.
pub const DRY_RUN_TIMEOUT: Duration = Duration::from_secs(120);
