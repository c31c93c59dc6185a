//! The ways in which start-up fails.

use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use super::ForeignTask;

/// Why a process could not join its job.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's text says it all")]
pub enum StartupError {
    #[error("{0} is missing or is no number, although the launcher offers PMI")]
    Variable(&'static str),
    #[error(
        "the descriptor in {variable} did not reach this process ({cause}); a wrapper must leave it open"
    )]
    Descriptor { variable: &'static str, cause: io::Error },
    #[error("{0}")]
    ForeignLauncher(ForeignTask),
    #[error(
        "cannot reach {launcher} by PMIx ({cause}); put its libpmix.so.2 on LD_LIBRARY_PATH, or use `srun --mpi=pmi2`"
    )]
    NoPmix { launcher: &'static str, cause: shoal_pmi::Error },
    #[error(transparent)]
    Launcher(shoal_pmi::Error),
    #[error(
        "not every process got through start-up in time; look for one that died or hangs, or raise \
         SHOAL_STARTUP_DEADLINE"
    )]
    Late,
    #[error("SHOAL_SPARES is {spares}, which leaves no ranks in a job of {size}")]
    OnlySpares { spares: usize, size: usize },
    #[error(
        "the program has set SHOAL_SPARES after its keeper had started the job; set it before the program starts"
    )]
    LateSpares,
    #[error("the program has set {0} after its keeper had started the job; set it before the program starts")]
    LateSetting(&'static str),
    #[error(
        "{name} is `{first}` on rank 0, but `{own}` on rank {rank} on node {node}; give every process the same"
    )]
    OtherTerms { name: &'static str, first: String, own: String, rank: usize, node: String },
    #[error(
        "rank {rank} on node {node} was launched by another command than rank 0, with another program or other arguments; give all machines one command, and each job a new --job"
    )]
    OtherCommand { rank: usize, node: String },
    #[error("SHOAL_ADDRESS names `{0}`, but no interface of that name is up and has an address")]
    NoInterface(String),
    #[error("SHOAL_ADDRESS names the subnet {subnet}, but this machine has only {own}")]
    NoSubnet { subnet: String, own: String },
    #[error("SHOAL_ADDRESS names {0} twice")]
    RepeatedAddress(IpAddr),
    #[error(
        "{0} shares its subnet with another interface in SHOAL_ADDRESS, and would answer ARP for it; run \
         `sysctl -w net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2` on every node"
    )]
    SharedSubnet(String),
    #[error("SHOAL_ADDRESS must have as many entries on every node, but {} has {} and {} has {}", .nodes[0], .counts[0], .nodes[1], .counts[1])]
    UnequalRails { nodes: [String; 2], counts: [usize; 2] },
    #[error("SHOAL_CONGESTION is `{name}`, which this system lacks or does not allow; it allows: {allowed}")]
    NoCongestionControl { name: String, allowed: String },
    #[error(
        "cannot listen on {addresses} ({cause}); set SHOAL_ADDRESS to an address or interface of this machine"
    )]
    Listen { addresses: String, cause: io::Error },
    #[error("processes of one node listen on {0} and on {1}; give them the same SHOAL_ADDRESS")]
    TwoAddresses(String, String),
    #[error(
        "UDP does not pass between all nodes: {node} has not heard from {unheard} in {} s; unless a node is cut \
         off or SHOAL_ADDRESS should name another network, let the firewall pass UDP between the nodes, on {ports}",
        .waited.as_secs()
    )]
    UdpBlocked { node: String, unheard: String, waited: Duration, ports: String },
    #[error("SHOAL_TRANSPORT asks for libfabric, but {0}")]
    Transport(String),
    #[error("cannot join the running job: {0}")]
    CannotJoin(String),
    #[error("cannot write to SHOAL_JOIN_DIR, which is {path}: {1}", path = .0.display())]
    JoinDirectory(PathBuf, io::Error),
    #[error("another job has used {} as its SHOAL_JOIN_DIR; give each job a new one", .0.display())]
    OldJoinDirectory(PathBuf),
    #[error("{} lacks what rank 0 has written there; --respawn needs a --join-dir that all machines share", .0.display())]
    UnsharedJoinDirectory(PathBuf),
    #[error("SHOAL_EXCUSED names {}, which exists and would pass for this job's list; remove it", .0.display())]
    OldExcuses(PathBuf),
    #[error("SHOAL_JOIN and SHOAL_JOIN_DIR need a launcher, such as `shoal run`")]
    JoinWithoutLauncher,
    /// These tasks have run an MPI program before.
    #[error("under PMIx, a task cannot run a second MPI program; launch each by itself, or use `shoal run`")]
    SecondProgram,
    #[error("the process that hosts this node's start-up has gone")]
    LeaderGone,
    #[error("the start-up records are damaged; all processes must use the same version of Shoal")]
    Damaged,
    #[error("cannot meet the other processes of this node, or set up its memory: {0}")]
    System(#[from] io::Error),
}

impl From<shoal_pmi::Error> for StartupError {
    fn from(error: shoal_pmi::Error) -> Self {
        match error {
            shoal_pmi::Error::Late => Self::Late,
            other => Self::Launcher(other),
        }
    }
}

impl From<rustix::io::Errno> for StartupError {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::System(errno.into())
    }
}
