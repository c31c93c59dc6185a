//! Finding a provider that works, and saying why there is none.

use std::fmt;
use std::net::IpAddr;

use rustix::process::{Resource, getrlimit};
use rustix::thread::{CapabilitySet, capabilities};
use shoal_os::dry_run::dry_run;
use shoal_os::libfabric::{self, Library, Needs, Provider};

use super::Device;
use super::adapters::{adapters, deal, near_cores};
use super::limits::{
    CHECK_TIMEOUT, CONNECTED_PEERS, DRY_RUN_TIMEOUT, LEAST_PEERS, PEER_FILES, PROVIDER_FILES,
};
use super::rules::Rules;

/// The providers for RDMA adapters, in the order in which they are tried. `verbs` can drive some of the others' adapters too,
/// but more slowly. All other providers are used only when named.
const HARDWARE_PROVIDERS: [&str; 6] = ["cxi", "efa", "opx", "psm2", "verbs;ofi_rxm", "psm3"];

/// What a process asks of libfabric.
#[derive(Clone, Copy, Default)]
pub struct Wish<'a> {
    /// The provider's name. Without one, the best for the machine's adapter is taken.
    pub provider: Option<&'a str>,
    /// The process's own. Where adapters have addresses, it takes one of those that have these.
    pub addresses: &'a [IpAddr],
    /// Decides among adapters that are equally near.
    pub rank: usize,
    /// The same for all processes that were launched together, and for no others.
    pub launch: &'a str,
}

/// Why a process cannot use libfabric.
#[derive(Debug)]
pub enum Unavailable {
    /// The machine has no RDMA adapter.
    NoAdapter,
    /// The dynamic linker's complaint.
    NoLibrary(String),
    /// The provider that was wanted, if one was named, is missing or has no device.
    NoProvider(Option<String>),
    /// The limit on locked memory is too low.
    LockedMemory {
        /// The limit.
        bytes: u64,
        /// What the provider needs.
        needed_bytes: u64,
    },
    /// The limit on open files leaves the provider no room for a peer's sockets.
    OpenFiles,
    /// The provider of this name has failed to open, or has failed its check.
    Failed(String, libfabric::Error),
    /// What went wrong in a child process that tried the provider first.
    DryRun(String),
    /// The names of the nodes with which a check has failed.
    Unreachable(String, libfabric::Error),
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
            Self::LockedMemory { bytes, needed_bytes } => write!(
                formatter,
                "a process may lock only {} KiB of memory, and RDMA needs {}; raise `ulimit -l`",
                bytes >> 10,
                needed_bytes >> 10
            ),
            Self::OpenFiles => {
                let least = 4 * (PROVIDER_FILES + LEAST_PEERS as u64 * PEER_FILES);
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

/// Whether a provider's long messages go by Shoal's own [rendezvous](super::rendezvous). On `tcp` all messages are eager.
pub(super) fn needs_rendezvous(name: &str) -> bool {
    name.strip_suffix(";ofi_rxm").is_some_and(|core| core != "tcp")
}

fn check_locked_memory(needed_bytes: u64) -> Result<(), Unavailable> {
    let is_exempt = capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::IPC_LOCK));
    match getrlimit(Resource::Memlock).current {
        Some(bytes) if bytes < needed_bytes && !is_exempt => {
            Err(Unavailable::LockedMemory { bytes, needed_bytes })
        }
        _ => Ok(()),
    }
}

/// The descriptors that are set aside for a provider which needs some for each peer: half of the network's half.
pub(super) fn file_share(provider: &Provider) -> Option<u64> {
    let limits = Rules::of(&provider.name()).has_sockets.then(|| getrlimit(Resource::Nofile))?;
    // Its descriptors stay below the soft limit, and leave the program half of that.
    let limit = limits.maximum?.min(2 * limits.current?);
    Some((limit / 4).min(PROVIDER_FILES + CONNECTED_PEERS as u64 * PEER_FILES))
}

/// With how many peers a provider may be used.
pub(super) fn most_peers(provider: &Provider) -> usize {
    let by_files = |files: u64| (files.saturating_sub(PROVIDER_FILES) / PEER_FILES) as usize;
    file_share(provider).map_or(Rules::of(&provider.name()).peers, by_files)
}

/// The provider of this name on each of its devices, best first.
fn find(library: &'static Library, name: &str) -> Vec<Provider> {
    let needs = Needs { is_remote: name != "shm", has_reads: false };
    let found = library.providers(name, needs);
    match found.first().map(Provider::name).filter(|it| needs_rendezvous(it)) {
        Some(layered) => library.providers(&layered, Needs { has_reads: true, ..needs }),
        None => found,
    }
}

/// Picks a process's device among those of one provider.
fn choose(mut found: Vec<Provider>, wish: Wish) -> Option<Provider> {
    let is_own = |it: &Provider| it.ip().is_some_and(|ip| wish.addresses.contains(&ip));
    if found.iter().any(is_own) {
        found.retain(is_own);
    } else if !Rules::of(&found.first()?.name()).is_one_network {
        // The others may be on networks of their own.
        found.truncate(1);
    }
    let mut devices = std::collections::BTreeSet::new();
    found.retain(|it| devices.insert(it.device()));
    let nearness = Vec::from_iter(found.iter().map(|it| it.pci_address().map_or(0, |it| near_cores(&it))));
    Some(found.swap_remove(deal(&nearness, wish.rank)?))
}

impl Device {
    /// Like [`open`](Self::open), but a child process goes first, and closes the device too. Some providers end or hang a
    /// process whose adapter they dislike, and that must not befall a job which would run on TCP.
    pub fn open_after_dry_run(wish: Wish) -> Result<Self, Unavailable> {
        if wish.provider.is_some() || !adapters().is_empty() {
            let failure = dry_run(DRY_RUN_TIMEOUT, || match Self::open(wish) {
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
        Self::open(wish)
    }

    /// Opens and checks a provider. If none is named and the machine has no adapter, libfabric is not even loaded.
    pub fn open(wish: Wish) -> Result<Self, Unavailable> {
        let adapters = adapters();
        // libfabric reads some variables before it says which providers it has.
        let mut cores = HARDWARE_PROVIDERS.iter().map(|name| Rules::of(name).core);
        let expected =
            wish.provider.or_else(|| cores.find(|&core| adapters.iter().any(|it| it.provider() == core)));
        let variables = Rules::of(expected.ok_or(Unavailable::NoAdapter)?).variables(wish.launch);
        let library = Library::load(&variables).map_err(Unavailable::NoLibrary)?;
        let names = if wish.provider.is_some() { wish.provider.as_slice() } else { &HARDWARE_PROVIDERS };
        let best = |name: &&str| {
            let mut found = find(library, name);
            // It would also run on plain sockets.
            if *name == "psm3" && wish.provider.is_none() {
                found.retain(|it| adapters.iter().any(|adapter| adapter.name == it.device()));
            }
            choose(found, wish)
        };
        let provider =
            names.iter().find_map(best).ok_or(Unavailable::NoProvider(wish.provider.map(str::to_owned)))?;
        let name = provider.name();
        if !adapters.is_empty() {
            check_locked_memory(Rules::of(&name).locked_bytes)?;
        }
        if most_peers(&provider) < LEAST_PEERS {
            return Err(Unavailable::OpenFiles);
        }
        let checked = Self::new(provider).and_then(|device| {
            let own = device.name();
            device.check(&[own], CHECK_TIMEOUT)
        });
        checked.map_err(|error| Unavailable::Failed(name, error))
    }

    /// The same for any two devices that can reach each other: the provider, and the job's own network if it has one.
    pub fn network(&self, launch: &str) -> String {
        let name = self.provider().name();
        Rules::of(&name).network(launch) + &name
    }
}
