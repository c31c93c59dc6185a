//! The machines that are simulated.

use std::time::Duration;

use fastrand::Rng;
use shoal_plan::limits::MESSAGE_BYTES;

/// Speeds, sizes and bad habits. The default is the main job's cluster, with none of the last.
#[derive(Clone, Debug)]
pub struct Hardware {
    /// One way between two nodes.
    pub latency: Duration,
    /// The most that is added to a latency at random, which lets connections overtake each other.
    pub jitter: Duration,
    /// What is added to the latency of each lane's packets, so that the other lane overtakes them.
    pub lane_delays: [Duration; 2],
    /// The rate of each node's link, in each direction.
    pub link_bytes_per_second: f64,
    /// What it costs a process to send or to receive one frame or datagram on the network.
    pub message_cost: Duration,
    /// The rate at which a process copies or combines.
    pub copy_bytes_per_second: f64,
    /// The frame size between nodes.
    pub network_frame_bytes: usize,
    /// The frame size within a node.
    pub node_frame_bytes: usize,
    /// The size of a ring, and of a socket's send buffer and receive window. Each always takes one frame.
    pub connection_bytes: usize,
    /// The chance that a datagram is lost. The chance of an extra copy is the same.
    pub datagram_loss: f64,
    /// The most that a datagram is held up at random.
    pub datagram_delay: Duration,
    /// The most that the first packets from one node to another are held up, after 30 s without any.
    pub first_packet_delay: Duration,
    /// How often the runtime ticks the engine unasked, while a caller waits.
    pub tick: Duration,
    /// How many ranks the channels take to share each core. Nobody really waits for one.
    pub crowding: usize,
    /// Whether the processes of a node may read each other's memory.
    pub single_copy: bool,
    /// Whether such reads fail all the same, as in a sandbox that came after start-up.
    pub refuses_reads: bool,
    /// How the fabric answers where it has the choice.
    pub habits: Habits,
    /// Without any, data crosses in long bursts, nothing of TCP's is lost, no queue fills, and
    /// datagrams pass every queue.
    pub weather: Option<Weather>,
    /// The nodes whose processes and link are slower than the rest, each with how many times.
    pub slow_nodes: Vec<(usize, u32)>,
}

/// Answers of a fabric that send the engine down other paths, and must not change any result.
#[derive(Clone, Copy, Debug, Default)]
pub struct Habits {
    /// Whether a node lends staging memory to each large call.
    pub leases_staging: bool,
    /// How the programs' buffers lie in memory. Processes take these in turn.
    pub textures: [Texture; 3],
    /// Whether frames may be sent from a program's own memory.
    pub takes_zero_copy: bool,
    /// Whether a node keeps the book by which bulk data is paced.
    pub books_link: bool,
    /// Whether a row of counters can be read at once.
    pub counts_leading: bool,
    /// Whether frames are left for the next pass when the engine allows that.
    pub cuts_passes: bool,
    /// Whether frames for other nodes may be compressed.
    pub compresses: bool,
    /// Whether the programs claim to have other threads. That rightly keeps hopeless waits from failing, so a seed does
    /// not choose it for programs that may have such waits.
    pub has_other_callers: bool,
}

/// What a fabric says of a buffer. Each includes the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
#[expect(missing_docs, reason = "each is the question of that name")]
pub enum Texture {
    #[default]
    Dense,
    Scattered,
    Fragmented,
    Sparse,
}

impl Habits {
    fn random(rng: &mut Rng) -> Self {
        use Texture::{Dense, Fragmented, Scattered, Sparse};
        let textures = [(); 3].map(|()| pick(rng, [Dense, Scattered, Fragmented, Sparse]));
        Self {
            leases_staging: rng.bool(),
            textures: pick(rng, [[Dense; 3], textures]),
            takes_zero_copy: rng.bool(),
            books_link: rng.bool(),
            counts_leading: rng.bool(),
            cuts_passes: rng.bool(),
            compresses: rng.bool(),
            has_other_callers: false,
        }
    }
}

/// A poor network, simulated packet by packet. Handshakes, data, acknowledgements and datagrams all share its queues.
#[derive(Clone, Debug)]
pub struct Weather {
    /// The most that a node's link takes in, however small they are.
    pub packets_per_second: f64,
    /// The longest wait in the queue in front of a node. A packet that would wait longer is dropped.
    pub queue: Duration,
    /// The chance that a packet of any kind is lost.
    pub loss: f64,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(50),
            jitter: Duration::ZERO,
            lane_delays: [Duration::ZERO; 2],
            link_bytes_per_second: 12.5e9,
            message_cost: Duration::from_micros(3),
            copy_bytes_per_second: 8e9,
            network_frame_bytes: MESSAGE_BYTES,
            node_frame_bytes: 32 << 10,
            connection_bytes: 4 << 20,
            datagram_loss: 0.0,
            datagram_delay: Duration::ZERO,
            first_packet_delay: Duration::ZERO,
            tick: Duration::from_millis(20),
            crowding: 1,
            single_copy: true,
            refuses_reads: false,
            habits: Habits::default(),
            weather: None,
            slow_nodes: Vec::new(),
        }
    }
}

impl Hardware {
    /// Awkward but healthy machines: nothing about them excuses an error.
    pub fn random(rng: &mut Rng) -> Self {
        Self {
            latency: Duration::from_micros(pick(rng, [1, 50, 2_000])),
            jitter: Duration::from_micros(pick(rng, [0, 100, 5_000])),
            link_bytes_per_second: pick(rng, [125e6, 12.5e9]),
            message_cost: Duration::from_micros(pick(rng, [1, 30])),
            network_frame_bytes: pick(rng, [4 << 10, 64 << 10, MESSAGE_BYTES]),
            node_frame_bytes: pick(rng, [4 << 10, 32 << 10]),
            connection_bytes: pick(rng, [1, 16 << 10, 4 << 20]),
            datagram_loss: pick(rng, [0.0, 0.01, 0.1]),
            datagram_delay: Duration::from_millis(pick(rng, [0, 1, 50])),
            single_copy: rng.bool(),
            // From a copy, so that the habits change nothing else that a seed chooses.
            habits: Habits::random(&mut rng.clone().fork()),
            ..Self::default()
        }
    }

    /// The same machines on a network that is slow, lossy or short of packets, which excuses no error either.
    pub fn in_random_weather(self, nodes: usize, rng: &mut Rng) -> Self {
        let weather = Weather {
            packets_per_second: pick(rng, [1_500.0, 20_000.0, 1e6]),
            queue: Duration::from_millis(pick(rng, [20, 100, 670])),
            loss: pick(rng, [0.0, 0.01, 0.1]),
        };
        Self {
            link_bytes_per_second: pick(rng, [6.25e6, 125e6]),
            // A tenth of the packets is all that may be lost, and the weather sees to that.
            datagram_loss: 0.0,
            weather: Some(weather),
            slow_nodes: (0..pick(rng, [0, 0, 1, 3])).map(|_| (rng.usize(..nodes), rng.u32(2..=4))).collect(),
            ..self
        }
    }
}

/// One of some choices.
pub(crate) fn pick<T: Copy, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)]
}
