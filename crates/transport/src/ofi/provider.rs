//! Finding a provider that works, and saying why there is none.

use std::fmt;
use std::net::IpAddr;

use rustix::process::{Resource, getrlimit};
use rustix::thread::{CapabilitySet, capabilities};
use shoal_os::dry_run::dry_run;
use shoal_os::libfabric::{self, Library, Provider};

use super::Device;
use super::limits::{
    ADAPTER_SENDS, CHECK_TIMEOUT, DRY_RUN_TIMEOUT, LANES, LOCKED_BYTES, PACKET_BYTES, PEER_SENDS,
    PROVIDER_FILES, ROUTE_FILES, ROUTES,
};

/// The providers for RDMA adapters, in the order in which they are tried. `verbs` can drive some of the others' adapters too,
/// but more slowly. All other providers are used only when named.
const HARDWARE_PROVIDERS: [&str; 5] = ["cxi", "efa", "opx", "psm2", "verbs;ofi_rxm"];

/// The software providers that open a socket for each peer.
const SOCKET_PROVIDERS: [&str; 3] = ["tcp", "net", "sockets"];

/// Where Linux lists the adapters of those providers.
const ADAPTER_CLASSES: [&str; 2] = ["/sys/class/infiniband", "/sys/class/cxi"];

/// Why a process cannot use libfabric.
#[derive(Debug)]
pub enum Unavailable {
    /// The machine has no RDMA adapter.
    NoAdapter,
    /// The dynamic linker's complaint.
    NoLibrary(String),
    /// The provider that was wanted, if one was named, is missing or has no device.
    NoProvider(Option<String>),
    /// The limit on locked memory, in bytes, is too low.
    LockedMemory(u64),
    /// The limit on open files leaves the provider no room for a peer's sockets.
    OpenFiles,
    /// The provider of this name has failed to open, or has failed its check.
    Failed(String, libfabric::Error),
    /// What went wrong in a child process that tried the provider first.
    DryRun(String),
    /// The names of the nodes with which a check has failed.
    Unreachable(String, libfabric::Error),
}

impl Unavailable {
    /// Whether the machine is meant to have RDMA, so that its user should be told.
    pub fn is_fault(&self) -> bool {
        matches!(
            self,
            Self::NoProvider(Some(_))
                | Self::LockedMemory(_)
                | Self::OpenFiles
                | Self::Failed(..)
                | Self::DryRun(_)
                | Self::Unreachable(..)
        )
    }
}

impl fmt::Display for Unavailable {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::NoAdapter => write!(formatter, "there is no RDMA adapter"),
            Self::NoLibrary(cause) => write!(formatter, "libfabric cannot be loaded ({cause})"),
            Self::NoProvider(None) => {
                write!(formatter, "libfabric has no provider for the RDMA adapter, or its port is down")
            }
            Self::NoProvider(Some(name)) => {
                write!(formatter, "libfabric has no provider `{name}` with reliable unconnected endpoints")
            }
            Self::LockedMemory(bytes) => write!(
                formatter,
                "a process may lock only {} KiB of memory, and RDMA needs {}; raise `ulimit -l`",
                bytes >> 10,
                LOCKED_BYTES >> 10
            ),
            Self::OpenFiles => {
                let least = 4 * (PROVIDER_FILES + LANES.len() as u64 * ROUTE_FILES);
                write!(formatter, "the provider's sockets need `ulimit -n` of at least {least}")
            }
            Self::DryRun(text) => write!(formatter, "{text}"),
            Self::Unreachable(nodes, error) => {
                write!(formatter, "test messages by RDMA do not pass to and from {nodes} ({error})")
            }
            Self::Failed(name, error) => write!(formatter, "provider `{name}` does not work ({error})"),
        }
    }
}

impl std::error::Error for Unavailable {}

/// What libfabric is told, unless the user has set the variable. journal/libfabric.md says what each gains.
fn environment(is_tcp: bool) -> Vec<(&'static str, String)> {
    let fixed = [
        // Some providers' libraries would install signal handlers, or bind the process to a core.
        ("IPATH_NO_BACKTRACE", "1"),
        ("HFI_NO_BACKTRACE", "1"),
        ("HFI_NO_CPUAFFINITY", "1"),
        ("RDMAV_FORK_SAFE", "1"),
        // The pool is registered once, so nothing need intercept the program's `munmap`.
        ("FI_MR_CACHE_MAX_COUNT", "0"),
        ("FI_MR_CACHE_MONITOR", "disabled"),
        // With its defaults `ofi_rxm` pins 33 MiB, and 2 MiB more for each peer.
        ("FI_OFI_RXM_BUFFER_SIZE", &PACKET_BYTES.to_string()),
        ("FI_OFI_RXM_USE_SRX", "1"),
        ("FI_OFI_RXM_MSG_RX_SIZE", "256"),
        // Each peer has a send queue, whose length plus one is rounded up to a power of two.
        ("FI_OFI_RXM_MSG_TX_SIZE", &PEER_SENDS.to_string()),
        ("FI_OFI_RXM_RX_SIZE", "64"),
        ("FI_OFI_RXM_TX_SIZE", "256"),
        // The adapter's queue of completions gets room for so many full send queues, and overflowing it would break every connection.
        // However many peers there are, Shoal has only so many operations. The factor is for completions that are yet to be read.
        ("FI_UNIVERSE_SIZE", &(2 * ADAPTER_SENDS).div_ceil(PEER_SENDS).to_string()),
        // A message that finds no receive stays in its socket. `tcp` would allocate a buffer, and copy it once more.
        ("FI_TCP_MAX_SAVED", "0"),
        // In microseconds. Each step of a new connection would wait for up to 10 ms.
        ("FI_OFI_RXM_CM_PROGRESS_INTERVAL", "500"),
    ];
    let eager = is_tcp.then(|| ("FI_OFI_RXM_EAGER_LIMIT", LANES[1].message_bytes.to_string()));
    fixed.map(|(name, value)| (name, value.to_owned())).into_iter().chain(eager).collect()
}

/// Whether a provider's long messages go by Shoal's own [rendezvous](super::rendezvous). On `tcp` all messages are eager.
pub(super) fn needs_rendezvous(name: &str) -> bool {
    name.strip_suffix(";ofi_rxm").is_some_and(|core| core != "tcp")
}

fn has_adapter() -> bool {
    ADAPTER_CLASSES.iter().any(|class| std::fs::read_dir(class).is_ok_and(|mut it| it.next().is_some()))
}

fn check_locked_memory() -> Result<(), Unavailable> {
    let is_exempt = capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::IPC_LOCK));
    match getrlimit(Resource::Memlock).current {
        Some(bytes) if bytes < LOCKED_BYTES && !is_exempt => Err(Unavailable::LockedMemory(bytes)),
        _ => Ok(()),
    }
}

/// The descriptors that are set aside for a provider which needs some for each peer: half of the network's half.
pub(super) fn file_share(provider: &Provider) -> Option<u64> {
    let has_sockets = provider.name().split(';').any(|layer| SOCKET_PROVIDERS.contains(&layer));
    let limits = has_sockets.then(|| getrlimit(Resource::Nofile))?;
    // Its descriptors stay below the soft limit, and leave the program half of that.
    let limit = limits.maximum?.min(2 * limits.current?);
    Some((limit / 4).min(PROVIDER_FILES + ROUTES as u64 * ROUTE_FILES))
}

/// On how many [routes](ROUTES) a provider may be used.
pub(super) fn most_routes(provider: &Provider) -> usize {
    file_share(provider).map_or(ROUTES, |files| (files.saturating_sub(PROVIDER_FILES) / ROUTE_FILES) as usize)
}

impl Device {
    /// Like [`open`](Self::open), but a child process goes first, and closes the device too. Some providers end or hang a
    /// process whose adapter they dislike, and that must not befall a job which would run on TCP.
    pub fn open_after_dry_run(name: Option<&str>, ip: IpAddr) -> Result<Self, Unavailable> {
        if name.is_some() || has_adapter() {
            let failure = dry_run(DRY_RUN_TIMEOUT, || match Self::open(name, ip) {
                Err(failure @ Unavailable::Failed(..)) => failure.to_string(),
                // Any other obstacle is quickly met again.
                _ => String::new(),
            });
            let failure =
                failure.unwrap_or_else(|error| format!("a child process that tried libfabric {error}"));
            if !failure.is_empty() {
                return Err(Unavailable::DryRun(failure));
            }
        }
        Self::open(name, ip)
    }

    /// Opens and checks the provider of this `name`, or else the best for the machine's adapter. If the machine has none,
    /// libfabric is not even loaded. A device that has the address `ip` is preferred.
    pub fn open(name: Option<&str>, ip: IpAddr) -> Result<Self, Unavailable> {
        if name.is_none() && !has_adapter() {
            return Err(Unavailable::NoAdapter);
        }
        let core = name.and_then(|name| name.split(';').next());
        let library = Library::load(&environment(core == Some("tcp"))).map_err(Unavailable::NoLibrary)?;
        let names = if name.is_some() { name.as_slice() } else { &HARDWARE_PROVIDERS };
        let best_with = |name: &str, needs_reads| {
            library.providers(name, needs_reads).into_iter().min_by_key(|it| it.ip() != Some(ip))
        };
        let best = |name: &&str| match best_with(name, false)? {
            found if needs_rendezvous(&found.name()) => best_with(&found.name(), true),
            found => Some(found),
        };
        let provider = names.iter().find_map(best).ok_or(Unavailable::NoProvider(name.map(str::to_owned)))?;
        let name = provider.name();
        if HARDWARE_PROVIDERS.contains(&name.as_str()) {
            check_locked_memory()?;
        } else if most_routes(&provider) < LANES.len() {
            return Err(Unavailable::OpenFiles);
        }
        let checked = Self::new(provider).and_then(|device| {
            let own = device.names();
            device.check(&[own], CHECK_TIMEOUT)
        });
        checked.map_err(|error| Unavailable::Failed(name, error))
    }
}
