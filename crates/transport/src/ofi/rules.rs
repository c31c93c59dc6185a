//! How libfabric's providers differ, by their manuals and source. journal/libfabric-providers.md gives the reason for each entry.

use std::env;

use shoal_wire::hash;

use super::limits::{ADAPTER_SENDS, CONNECTED_PEERS, LANES, PACKET_BYTES, PEER_SENDS};

/// What Shoal has to know of one provider.
#[derive(Clone, Copy)]
pub(super) struct Rules {
    /// The provider, without any layer above it.
    pub core: &'static str,
    /// The least limit on locked memory with which it is used.
    pub locked_bytes: u64,
    /// With how many peers at once it is used. Further ones get TCP.
    pub peers: usize,
    /// Whether its descriptor has been shown to wake a sleeper at once. Other providers are polled.
    pub wakes: bool,
    /// Whether any of a node's adapters reaches any of another's, so that ranks may be dealt out among them.
    pub is_one_network: bool,
    /// Whether it opens a socket for each peer.
    pub has_sockets: bool,
    /// Whether its messages go through the kernel, on the caller's core.
    pub is_in_kernel: bool,
    /// Whether short messages are injected, which spares them a completion. Not where that would hide that the provider still
    /// has to be polled for them.
    pub injects: bool,
    /// Into how many injected messages a write is cut, because the next longer protocol costs more than so many.
    pub injected_pieces: usize,
    /// Whether both lanes take their receives from the bulk lane's. `ofi_rxd` loses its place in one message if it is given a
    /// receive for an earlier one.
    pub has_one_queue: bool,
    /// The variable in which it wants an id of the job. Processes with different ids do not reach each other.
    id_variable: Option<&'static str>,
    variables: &'static [(&'static str, &'static str)],
}

/// The pool is registered once, so nothing need intercept the program's `munmap`.
const NO_CACHE: &[(&str, &str)] = &[("FI_MR_CACHE_MAX_COUNT", "0"), ("FI_MR_CACHE_MONITOR", "disabled")];

const UNKNOWN: Rules = Rules {
    core: "",
    locked_bytes: 0,
    peers: CONNECTED_PEERS,
    wakes: false,
    is_one_network: false,
    has_sockets: false,
    is_in_kernel: false,
    injects: false,
    injected_pieces: 1,
    has_one_queue: false,
    id_variable: None,
    variables: NO_CACHE,
};

/// An adapter that keeps no connection for a peer.
const UNCONNECTED: Rules =
    Rules { locked_bytes: 8 << 20, peers: 1 << 20, is_one_network: true, injects: true, ..UNKNOWN };

const ON_SOCKETS: Rules = Rules { wakes: true, has_sockets: true, is_in_kernel: true, ..UNKNOWN };

const PROVIDERS: [Rules; 11] = [
    Rules {
        core: "cxi",
        locked_bytes: 32 << 20,
        // It ignores descriptors, and finds the pool only by its cache. So that stays as the site has it.
        variables: &[
            // It has three and six of these, of 12 MiB each by default.
            ("FI_CXI_OFLOW_BUF_SIZE", "2097152"),
            ("FI_CXI_REQ_BUF_SIZE", "2097152"),
            // Otherwise it aborts if the card runs out of room for messages that have no receive yet.
            ("FI_CXI_RX_MATCH_MODE", "hybrid"),
        ],
        ..UNCONNECTED
    },
    Rules {
        core: "efa",
        locked_bytes: 256 << 20,
        variables: &[
            // Each place in these queues has a buffer of 9 KiB.
            ("FI_EFA_TX_SIZE", "256"),
            ("FI_EFA_RX_SIZE", "1024"),
            ("FI_EFA_ENABLE_SHM_TRANSFER", "0"),
            NO_CACHE[0],
            NO_CACHE[1],
        ],
        ..UNCONNECTED
    },
    Rules { core: "opx", id_variable: Some("FI_OPX_UUID"), ..UNCONNECTED },
    Rules { core: "psm2", id_variable: Some("FI_PSM2_UUID"), is_one_network: false, ..UNCONNECTED },
    Rules { core: "psm3", id_variable: Some("FI_PSM3_UUID"), is_one_network: false, ..UNCONNECTED },
    Rules { core: "verbs", locked_bytes: 8 << 20, wakes: true, ..UNKNOWN },
    Rules { core: "tcp", ..ON_SOCKETS },
    Rules { core: "net", ..ON_SOCKETS },
    Rules { core: "sockets", ..ON_SOCKETS },
    Rules { core: "udp", wakes: true, is_in_kernel: true, has_one_queue: true, ..UNKNOWN },
    // It stands in for a fast network between the emulated nodes of one machine, and has room for 256 addresses.
    Rules { core: "shm", peers: 128, injects: true, injected_pieces: 2, ..UNKNOWN },
];

impl Rules {
    /// Those of a provider, whose name may have a layer, as in `verbs;ofi_rxm`.
    pub fn of(name: &str) -> Self {
        PROVIDERS.into_iter().find(|it| name.split(';').next() == Some(it.core)).unwrap_or(UNKNOWN)
    }

    /// What tells apart the jobs that the provider keeps from reaching each other. `launch` names this one.
    pub fn network(&self, launch: &str) -> String {
        match self.id_variable {
            Some(variable) => env::var(variable).unwrap_or_else(|_| uuid(launch)),
            // Slurm gives each step a network of its own, and the provider takes the first.
            None if self.core == "cxi" => {
                env::var("SLINGSHOT_VNIS").unwrap_or_default().split(',').take(1).collect()
            }
            None => String::new(),
        }
    }

    /// What libfabric is told if this is the provider that is expected, unless the user has set the variable.
    pub fn variables(&self, launch: &str) -> Vec<(&'static str, String)> {
        // These reach only providers that read them by name.
        let fixed = [
            ("HFI_NO_CPUAFFINITY", "1"),
            // With its defaults `ofi_rxm` pins 33 MiB, and 2 MiB more for each peer.
            ("FI_OFI_RXM_BUFFER_SIZE", &PACKET_BYTES.to_string()),
            ("FI_OFI_RXM_USE_SRX", "1"),
            ("FI_OFI_RXM_MSG_RX_SIZE", "256"),
            // Each peer has a send queue, whose length plus one is rounded up to a power of two.
            ("FI_OFI_RXM_MSG_TX_SIZE", &PEER_SENDS.to_string()),
            ("FI_OFI_RXM_RX_SIZE", "64"),
            ("FI_OFI_RXM_TX_SIZE", "256"),
            // In microseconds. Each step of a new connection would wait for up to 10 ms.
            ("FI_OFI_RXM_CM_PROGRESS_INTERVAL", "500"),
            // A message that finds no receive stays in its socket. `tcp` would allocate a buffer, and copy it once more.
            ("FI_TCP_MAX_SAVED", "0"),
        ];
        let own = self.variables.iter().copied();
        let mut variables: Vec<_> =
            fixed.into_iter().chain(own).map(|(name, it)| (name, it.to_owned())).collect();
        variables.extend(PROVIDERS.iter().filter_map(|it| Some((it.id_variable?, uuid(launch)))));
        // Before Linux 5.13 a `fork` needs this. But EFA aborts if it is also told to use huge pages.
        if env::var_os("FI_EFA_USE_HUGE_PAGE").is_none() {
            variables.push(("RDMAV_FORK_SAFE", "1".into()));
        }
        match self.core {
            // The adapter's queue of completions gets room for so many full send queues, and overflowing it would break every
            // connection. However many peers there are, Shoal has only so many operations. The factor is for unread completions.
            "verbs" | "net" => {
                variables.push(("FI_UNIVERSE_SIZE", (2 * ADAPTER_SENDS).div_ceil(PEER_SENDS).to_string()));
            }
            "tcp" => variables.push(("FI_OFI_RXM_EAGER_LIMIT", LANES[1].message_bytes.to_string())),
            _ => {}
        }
        variables
    }
}

fn uuid(launch: &str) -> String {
    let digits = format!("{:016x}{:016x}", hash(launch), hash([launch, "uuid"].concat()));
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &digits[part]).join("-")
}
