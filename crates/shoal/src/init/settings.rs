//! The settings: a few environment variables, all named `SHOAL_*`, in one table.

use std::ffi::OsString;
use std::fmt;
use std::net::IpAddr;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::time::Duration;

use crate::directory::{Directory, Interface};
use crate::init::calibration::Given;
use crate::net::SocketOptions;

const PREFIX: &str = "SHOAL_";

/// What the environment asks of this process. [`SETTINGS`] explains each field.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// `SHOAL_ADDRESS`, which is empty if it is unset.
    pub addresses: Vec<Address>,
    /// `SHOAL_ALGORITHM`
    pub algorithm: Option<String>,
    /// `SHOAL_BEFORE_RESTART`
    pub before_restart: Option<String>,
    /// Since 1970.
    pub job_start: Option<Duration>,
    /// `SHOAL_CHECKPOINT_DIR`
    pub checkpoint_directory: Option<PathBuf>,
    /// `SHOAL_CHECKPOINT_INTERVAL`
    pub checkpoint_interval: Duration,
    /// `SHOAL_COMPRESSION`
    pub compression: bool,
    /// `SHOAL_DEADLINE`
    pub deadline: Duration,
    /// `SHOAL_EMULATION`
    pub emulation: Option<RawFd>,
    /// `SHOAL_EXCUSED`
    pub excused: Option<PathBuf>,
    /// `SHOAL_GATE`. It keeps a rank that recovers by hand from writing after it was left out. Unless it is set, the binding decides.
    /// Turn it off only if survivors take over no file of a lost rank's, to save 3.5 s of a recovery from silence. See journal/gate.md.
    pub gate: Option<bool>,
    /// `SHOAL_HANDOVER`
    pub handover: Option<RawFd>,
    /// `SHOAL_HOST_VARIABLES`
    pub host_variables: Vec<String>,
    /// `SHOAL_JOIN`
    pub join: Join,
    /// `SHOAL_JOIN_DIR`
    pub join_directory: Option<PathBuf>,
    /// `SHOAL_MACHINE`
    pub machine: Given,
    /// `SHOAL_MESSAGE_DEADLINE`
    pub message_deadline: Option<Duration>,
    /// `SHOAL_NODE`
    pub node: Option<String>,
    /// `SHOAL_OUTAGE_DEADLINE`
    pub outage_deadline: Duration,
    /// `SHOAL_PORTS`
    pub ports: Option<RangeInclusive<u16>>,
    /// `SHOAL_PROGRAM`
    pub program: Option<usize>,
    /// `SHOAL_PROOF`
    pub proving: Proving,
    /// `SHOAL_RACK`
    pub rack: Option<String>,
    /// `SHOAL_REPLACE_SLOW_NODES`
    pub replaces_slow_nodes: bool,
    /// `SHOAL_REPORT`
    pub report: Option<PathBuf>,
    /// `SHOAL_RESTARTS`
    pub restarts: u32,
    /// `SHOAL_RESUME`
    pub resume: Resume,
    /// `SHOAL_ROLE`
    pub role: Option<String>,
    /// `SHOAL_SINGLE_COPY`
    pub single_copy: bool,
    /// `SHOAL_CONGESTION` and `SHOAL_DSCP`
    pub sockets: SocketOptions,
    /// `SHOAL_SPARES`
    pub spares: usize,
    /// `SHOAL_STARTUP_DEADLINE`
    pub startup_deadline: Duration,
    /// `SHOAL_TIMEOUTS`
    pub timeouts: bool,
    /// `SHOAL_TRACE`
    pub trace: Option<PathBuf>,
    /// `SHOAL_TRANSPORT`
    pub transport: Transport,
    /// `SHOAL_VACANCIES`
    pub vacancies: Option<usize>,
    /// A line for each `SHOAL_*` variable that is no setting. One process of a job prints them.
    pub warnings: Vec<String>,
}

/// A variable in which Slurm describes this node. Hydra and `mpirun` hand on those of the batch script, or of their own host.
pub(super) fn slurm_node_variable(name: &str) -> Option<String> {
    let is_set = |name| std::env::var_os(name).is_some();
    // Shoal's own launcher sets Hydra's variable too, beside Open MPI's for the same.
    let is_inherited =
        is_set("OMPI_COMM_WORLD_RANK") || is_set("MPI_LOCALRANKID") && !is_set("OMPI_COMM_WORLD_LOCAL_RANK");
    std::env::var(name).ok().filter(|_| !is_inherited || has_slurm_ancestor())
}

/// Whether one of Slurm's daemons has started this process, however indirectly, and so has set those variables on this host.
fn has_slurm_ancestor() -> bool {
    shoal_os::process::lineage()
        .any(|process| std::fs::read(format!("/proc/{process}/comm")).is_ok_and(|it| it == b"slurmstepd\n"))
}

/// Whether a process joins a job that is already running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Join {
    /// It starts a job.
    Off,
    /// All processes of its launch join, as one node.
    On,
    /// It joins as a node of its own, since the rest of its launch is in the job already.
    Alone,
}

/// Where a process listens for other nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// This address.
    Ip(IpAddr),
    /// The machine's address in the subnet of this one.
    Subnet(Interface),
    /// The address of the network interface with this name.
    Interface(String),
}

/// What is to carry data between nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Transport {
    /// Like `Ofi` if that works on every node, and otherwise TCP.
    Auto(Option<String>),
    /// TCP.
    Tcp,
    /// libfabric, with the provider of this name or else that of the RDMA adapter. Start-up fails without it.
    Ofi(Option<String>),
}

impl fmt::Display for Transport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Auto(None) => write!(formatter, "auto"),
            Self::Auto(Some(provider)) => write!(formatter, "auto:{provider}"),
            Self::Tcp => write!(formatter, "tcp"),
            Self::Ofi(None) => write!(formatter, "ofi"),
            Self::Ofi(Some(provider)) => write!(formatter, "ofi:{provider}"),
        }
    }
}

/// A row of [`SETTINGS`].
#[derive(Debug)]
pub struct Setting {
    /// The environment variable.
    pub name: &'static str,
    /// The values that it takes.
    pub takes: &'static str,
    /// What holds if it is unset or empty.
    pub default: &'static str,
    /// What it does.
    pub about: &'static str,
    apply: fn(&mut Settings, &str) -> Option<()>,
}

/// Every setting, with its documentation.
pub const SETTINGS: &[Setting] = &[
    Setting {
        name: "SHOAL_ADDRESS",
        takes: "an IP address, a subnet such as 10.1.0.0/16, the name of a network interface, or a list of up to 16 such as eth0,eth1",
        default: "the fastest IPv4 network that all nodes are on",
        about: "Where processes listen for other nodes. Those of a node take the entries in turn. Give every node as many.",
        apply: |settings, text| addresses(text).map(|addresses| settings.addresses = addresses),
    },
    Setting {
        name: "SHOAL_ALGORITHM",
        takes: "the name of an algorithm",
        default: "the cheapest by the cost model",
        about: "Forces an algorithm on the calls that it applies to. Start-up fails unless every process has the same.",
        apply: |settings, text| name(text).map(|name| settings.algorithm = Some(name)),
    },
    Setting {
        name: "SHOAL_BEFORE_RESTART",
        takes: "a command for `sh`",
        default: "no command",
        about: "Runs once before each of `SHOAL_RESTARTS`, where rank 0 does, when no old rank can write. The job fails if it does, or if it outlasts `SHOAL_STARTUP_DEADLINE`. Give it to every process.",
        apply: |settings, text| {
            settings.before_restart = Some(text.into());
            Some(())
        },
    },
    Setting {
        name: "SHOAL_CC",
        takes: "a command",
        default: "cc",
        about: "The compiler that `mpicc` runs.",
        apply: |_, _| Some(()),
    },
    Setting {
        name: "SHOAL_CHECKPOINT_DIR",
        takes: "the name of a directory that all nodes share",
        default: "checkpoints stay in memory",
        about: "Where the resilient loop also saves checkpoints. Give it to every process.",
        apply: |settings, text| {
            std::path::absolute(text).ok().map(|path| settings.checkpoint_directory = Some(path))
        },
    },
    Setting {
        name: "SHOAL_CHECKPOINT_INTERVAL",
        takes: "a duration such as 90s or 2h",
        default: "10m",
        about: "The first commit goes to disk, and then the next that comes this long after the last that did.",
        apply: |settings, text| duration(text).map(|time| settings.checkpoint_interval = time),
    },
    Setting {
        name: "SHOAL_COMPRESSION",
        takes: "on or off",
        default: "on",
        about: "Whether large messages for other nodes are compressed where that saves time.",
        apply: |settings, text| switch(text).map(|on| settings.compression = on),
    },
    Setting {
        name: "SHOAL_CONGESTION",
        takes: "a name such as cubic or bbr",
        default: "the system's own",
        about: "TCP's congestion control for what this process sends.",
        apply: |settings, text| name(text).map(|name| settings.sockets.congestion = Some(name)),
    },
    Setting {
        name: "SHOAL_CXX",
        takes: "a command",
        default: "c++",
        about: "The compiler that `mpicxx` runs.",
        apply: |_, _| Some(()),
    },
    Setting {
        name: "SHOAL_DEADLINE",
        takes: "a duration such as 90s or 2h",
        default: "1h",
        about: "How long a collective or an agreement waits for live ranks that have not entered it.",
        apply: |settings, text| duration(text).map(|time| settings.deadline = time),
    },
    Setting {
        name: "SHOAL_DSCP",
        takes: "a number from 0 to 63",
        default: "46",
        about: "The class that marks small calls and control traffic, so that switches can let them pass bulk data. Start-up fails unless every process has the same.",
        apply: |settings, text| {
            text.parse().ok().filter(|&dscp| dscp < 64).map(|dscp| settings.sockets.dscp = dscp)
        },
    },
    Setting {
        name: "SHOAL_EMULATION",
        takes: "a file descriptor",
        default: "the real network",
        about: "Set by `shoal run`, to pass on the state of its emulated links.",
        apply: |settings, text| {
            text.parse().ok().filter(|&fd| fd >= 0).map(|fd| settings.emulation = Some(fd))
        },
    },
    Setting {
        name: "SHOAL_EXCUSED",
        takes: "the name of a file that does not exist",
        default: "no list",
        about: "Under another launcher than Shoal's, where a job that has finished lists the processes whose statuses do not count: those that it recovered from, and idle spares.",
        apply: |settings, text| path(text).map(|path| settings.excused = Some(path)),
    },
    Setting {
        name: "SHOAL_FC",
        takes: "a command",
        default: "gfortran",
        about: "The compiler that `mpifort` runs.",
        apply: |_, _| Some(()),
    },
    Setting {
        name: "SHOAL_GATE",
        takes: "on or off",
        default: "on in an MPI program that has the calls of a recovery by hand",
        about: "Whether a rank that is out of touch with the job is held outside its calls, until one has given it an error. An agree, shrink or rebuild then returns only when no such rank can write unwarned. A rank under a keeper is always held. Start-up fails unless every process has the same.",
        apply: |settings, text| switch(text).map(|on| settings.gate = Some(on)),
    },
    Setting {
        name: "SHOAL_HANDOVER",
        takes: "a file descriptor",
        default: "the death of a whole node looks like silence",
        about: "Set by `shoal run`, so that it can tell the other nodes when all processes of one have ended.",
        apply: |settings, text| {
            text.parse().ok().filter(|&fd| fd >= 0).map(|fd| settings.handover = Some(fd))
        },
    },
    Setting {
        name: "SHOAL_HOST_VARIABLES",
        takes: "a list of names such as SCRATCH,SITE_*",
        default: "those of launchers, `HOST`, `NODE`, `TMPDIR` and their like",
        about: "More variables that describe a host. A spare keeps its own. Under a keeper it gets all others from the lost rank, and otherwise it must have the same.",
        apply: |settings, text| {
            settings.host_variables = text.split(',').map(String::from).collect();
            let is_name =
                |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
            settings.host_variables.iter().all(|it| is_name(it.strip_suffix('*').unwrap_or(it))).then_some(())
        },
    },
    Setting {
        name: "SHOAL_JOB_START",
        takes: "seconds since 1970",
        default: "when the ranks started",
        about: "Given to the command of `SHOAL_BEFORE_RESTART`, so that it can tell this job's restart files from older ones. job.sbatch sets it, so that it outlasts a requeue.",
        apply: |settings, text| {
            settings.job_start = Some(Duration::try_from_secs_f64(text.parse().ok()?).ok()?);
            Some(())
        },
    },
    Setting {
        name: "SHOAL_JOIN",
        takes: "on, off or alone",
        default: "off",
        about: "Whether this launch joins the running job of `SHOAL_JOIN_DIR`, as one node of spares. `shoal run --respawn` sets alone, for a single process.",
        apply: |settings, text| {
            let whole = || switch(text).map(|on| if on { Join::On } else { Join::Off });
            (text == "alone").then_some(Join::Alone).or_else(whole).map(|join| settings.join = join)
        },
    },
    Setting {
        name: "SHOAL_JOIN_DIR",
        takes: "the name of a directory that all nodes share, new for each job",
        default: "nobody can join",
        about: "Lets new spares join the running job, which leaves its secret and its addresses there. Give it to every process.",
        apply: |settings, text| {
            std::path::absolute(text).ok().map(|path| settings.join_directory = Some(path))
        },
    },
    Setting {
        name: "SHOAL_MACHINE",
        takes: "a list such as hop=65us,link=2500mbit: times hop, message, tunnel, signal; rates link, socket, copy, fetch; burst in bytes; crowding, cohosted",
        default: "measured at start-up",
        about: "Gives the cost model these parameters instead of measuring them. Rank 0's hold for all.",
        apply: |settings, text| Given::parse(text).map(|given| settings.machine = given),
    },
    Setting {
        name: "SHOAL_MESSAGE_DEADLINE",
        takes: "a duration such as 90s or 2h",
        default: "no deadline",
        about: "How long a send, receive or probe waits for a live rank. Spares that have been idle for so long exit.",
        apply: |settings, text| duration(text).map(|time| settings.message_deadline = Some(time)),
    },
    Setting {
        name: "SHOAL_NODE",
        takes: "a name of up to 255 bytes",
        default: "Slurm's name for the node, or else the host's",
        about: "Sets processes of one machine apart: only those with the same name share memory.",
        apply: |settings, text| name(text).map(|name| settings.node = Some(name)),
    },
    Setting {
        name: "SHOAL_OUTAGE_DEADLINE",
        takes: "a duration such as 90s or 2h",
        default: "10m",
        about: "How long an agree, shrink or rebuild that has no quorum may be called again, before the rank fails for good. Idle spares and launchers wait as long.",
        apply: |settings, text| duration(text).map(|time| settings.outage_deadline = time),
    },
    Setting {
        name: "SHOAL_PORTS",
        takes: "a range such as 10000-10999",
        default: "any free port",
        about: "The ports on which processes listen. Each takes one for both TCP and UDP, and each node one for UDP.",
        apply: |settings, text| ports(text).map(|ports| settings.ports = Some(ports)),
    },
    Setting {
        name: "SHOAL_PROGRAM",
        takes: "a number",
        default: "the first",
        about: "`MPI_APPNUM`, if the launcher gives none. Set by `mpiexec` when it hands over to `srun`.",
        apply: |settings, text| text.parse().ok().map(|number| settings.program = Some(number)),
    },
    Setting {
        name: "SHOAL_PROOF",
        takes: "on, off or rehearse",
        default: "on",
        about: "Whether each recovery in the resilient loop is checked, so that state which the model has not protected is an error. `rehearse` also makes that check after the first two commits, with no fault. `--rehearse` sets it.",
        apply: |settings, text| Proving::parse(text).map(|proving| settings.proving = proving),
    },
    Setting {
        name: "SHOAL_RACK",
        takes: "a name of up to 255 bytes",
        default: "the node's switches in Slurm's topology, or else unknown",
        about: "The rack of this node. The copy of a checkpoint is kept in another. Give it to every process or to none.",
        apply: |settings, text| name(text).map(|name| settings.rack = Some(name)),
    },
    Setting {
        name: "SHOAL_REPLACE_SLOW_NODES",
        takes: "on or off",
        default: "off",
        about: "Whether the resilient loop starts the model again to move the ranks of a node that has turned slow to spares, or only names the node. Rank 0's holds for all.",
        apply: |settings, text| switch(text).map(|on| settings.replaces_slow_nodes = on),
    },
    Setting {
        name: "SHOAL_REPORT",
        takes: "the name of a file",
        default: "no report",
        about: "Where rank 0 writes a page that shows where the job's time went. Give it to every process.",
        apply: |settings, text| path(text).map(|path| settings.report = Some(path)),
    },
    Setting {
        name: "SHOAL_RESTARTS",
        takes: "a count",
        default: "0",
        about: "How often the program is started again after a fault, to go on from restart files of its own. Start-up fails unless every process has the same.",
        apply: |settings, text| text.parse().ok().map(|count| settings.restarts = count),
    },
    Setting {
        name: "SHOAL_RESUME",
        takes: "on, off, own or finished",
        default: "off",
        about: "Whether the resilient loop goes on from an earlier job's checkpoint in `SHOAL_CHECKPOINT_DIR`. If not, finding one is an error. With `own`, only if that job had the same `SLURM_JOB_ID`. `finished` is like `on`, but also goes on from the last checkpoint of a job that finished, which `on` refuses. All but `off` need the directory.",
        apply: |settings, text| Resume::parse(text).map(|resume| settings.resume = resume),
    },
    Setting {
        name: "SHOAL_ROLE",
        takes: "a name of up to 255 bytes",
        default: "the working directory, and without a keeper the variables too",
        about: "What a spare must share with the rank that it replaces, beside the program and its arguments. Set it if ranks that are alike run in different directories, or have different variables.",
        apply: |settings, text| name(text).map(|name| settings.role = Some(name)),
    },
    Setting {
        name: "SHOAL_SINGLE_COPY",
        takes: "on or off",
        default: "on",
        about: "Whether ranks of a node may read each other's buffers directly, where the system allows it.",
        apply: |settings, text| switch(text).map(|on| settings.single_copy = on),
    },
    Setting {
        name: "SHOAL_SPARES",
        takes: "a count",
        default: "0",
        about: "How many of the processes launched, the last ones, wait to replace ranks that fail. Start-up fails unless every process has the same.",
        apply: |settings, text| text.parse().ok().map(|count| settings.spares = count),
    },
    Setting {
        name: "SHOAL_STARTUP_DEADLINE",
        takes: "a duration such as 90s or 2h",
        default: "10m",
        about: "How long start-up waits for the launcher and the other processes.",
        apply: |settings, text| duration(text).map(|time| settings.startup_deadline = time),
    },
    Setting {
        name: "SHOAL_TIMEOUTS",
        takes: "on or off",
        default: "on",
        about: "Turn it off under a debugger: silence is then no failure, and no deadline applies. Start-up fails unless every process has the same.",
        apply: |settings, text| switch(text).map(|on| settings.timeouts = on),
    },
    Setting {
        name: "SHOAL_TRACE",
        takes: "the name of a file",
        default: "no trace",
        about: "Where rank 0 writes a timeline of all calls, which Perfetto opens. Give it to every process.",
        apply: |settings, text| path(text).map(|path| settings.trace = Some(path)),
    },
    Setting {
        name: "SHOAL_TRANSPORT",
        takes: "auto, tcp, ofi, or auto or ofi with a provider, such as ofi:verbs",
        default: "auto",
        about: "What carries data between nodes. `auto` takes RDMA if every node has it, and otherwise TCP. `ofi` insists on libfabric. Start-up fails unless every process has the same.",
        apply: |settings, text| transport(text).map(|transport| settings.transport = transport),
    },
    Setting {
        name: "SHOAL_VACANCIES",
        takes: "a count from 1 to 1000",
        default: "64, or twice the processes of the largest node",
        about: "How many nodes may join a job that has `SHOAL_JOIN_DIR`, over its whole life. Start-up fails unless every process has the same.",
        apply: |settings, text| {
            text.parse()
                .ok()
                .filter(|count| (1..=1000).contains(count))
                .map(|count| settings.vacancies = Some(count))
        },
    },
];

/// A setting with a value that it does not take.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{name} is `{value}`, but takes {takes}")]
pub struct SettingsError {
    name: &'static str,
    value: String,
    takes: String,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            addresses: Vec::new(),
            algorithm: None,
            before_restart: None,
            job_start: None,
            checkpoint_directory: None,
            checkpoint_interval: Duration::from_secs(10 * 60),
            compression: true,
            deadline: Duration::from_secs(60 * 60),
            emulation: None,
            excused: None,
            gate: None,
            handover: None,
            host_variables: Vec::new(),
            join: Join::Off,
            join_directory: None,
            machine: Given::default(),
            message_deadline: None,
            node: None,
            outage_deadline: shoal_agent::OUTAGE_DEADLINE,
            ports: None,
            program: None,
            proving: Proving::On,
            rack: None,
            replaces_slow_nodes: false,
            report: None,
            restarts: 0,
            resume: Resume::Off,
            role: None,
            single_copy: true,
            sockets: SocketOptions::default(),
            spares: 0,
            startup_deadline: Duration::from_secs(10 * 60),
            timeouts: true,
            trace: None,
            transport: Transport::Auto(None),
            vacancies: None,
            warnings: Vec::new(),
        }
    }
}

/// When the resilient loop checks that a model has protected all its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proving {
    /// Never.
    Off,
    /// After each fault.
    On,
    /// Also early in the run, which finds forgotten state before a fault does. It is not the default, since it starts the model
    /// twice more and repeats two intervals, with their output. Use it after each change of a model. See journal/proof-of-recovery.md.
    Rehearse,
}

impl Proving {
    fn parse(text: &str) -> Option<Self> {
        match &*text.to_ascii_lowercase() {
            "rehearse" => Some(Self::Rehearse),
            _ => switch(text).map(|on| if on { Self::On } else { Self::Off }),
        }
    }
}

/// From which earlier job's checkpoint the resilient loop may go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resume {
    /// From none.
    Off,
    /// From that of an earlier start of the same batch job.
    Own,
    /// From that of any job that has not finished.
    On,
    /// From that too, or else from the last of a job that has finished.
    Finished,
}

impl Resume {
    fn parse(text: &str) -> Option<Self> {
        match &*text.to_ascii_lowercase() {
            "own" => Some(Self::Own),
            "finished" => Some(Self::Finished),
            _ => switch(text).map(|on| if on { Self::On } else { Self::Off }),
        }
    }
}

impl Settings {
    /// This node's rack: `SHOAL_RACK`, or else the switches above it in Slurm's topology.
    pub fn rack_or_switches(&self) -> Option<String> {
        let switches = || {
            // The address ends with the node's name, which may itself have dots.
            let address = slurm_node_variable("SLURM_TOPOLOGY_ADDR")?;
            let node = std::env::var("SLURMD_NODENAME").ok();
            let front = node.and_then(|node| address.strip_suffix(&node)).unwrap_or(&address);
            Some(front.rsplit_once('.')?.0.to_owned())
        };
        self.rack.clone().or_else(switches)
    }

    /// For a kept model. Spares and newcomers belong to the keepers' job, and the keepers have given any warnings.
    pub(crate) fn under_keeper(self, addresses: &[IpAddr]) -> Self {
        Self {
            addresses: addresses.iter().copied().map(Address::Ip).collect(),
            excused: None,
            join: Join::Off,
            join_directory: None,
            spares: 0,
            warnings: Vec::new(),
            ..self
        }
    }

    /// How many nodes may join the running job.
    pub fn open_vacancies(&self, room: usize) -> usize {
        if self.join_directory.is_some() { self.vacancies_for(room) } else { 0 }
    }

    /// `SHOAL_VACANCIES`, if the largest node has `room` processes. Each that is respawned takes one, and a whole node's may be.
    pub fn vacancies_for(&self, room: usize) -> usize {
        self.vacancies.unwrap_or((2 * room).clamp(64, 1000))
    }

    /// Longer than any job, and short enough to add to any instant.
    pub const FOREVER: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);

    /// Reads this process's environment.
    pub fn from_env() -> Result<Self, SettingsError> {
        Self::from_variables(std::env::vars_os())
    }

    /// Reads these variables. Of two with one name, the later counts.
    pub fn from_variables(
        variables: impl Iterator<Item = (OsString, OsString)>,
    ) -> Result<Self, SettingsError> {
        let (mut settings, mut has_restarts) = (Self::default(), false);
        for (name, value) in variables {
            let (name, value) = (name.to_string_lossy(), value.to_string_lossy());
            if !name.starts_with(PREFIX) || value.is_empty() {
                continue;
            }
            has_restarts |= name == "SHOAL_RESTARTS";
            match SETTINGS.iter().find(|setting| setting.name == name) {
                Some(setting) => (setting.apply)(&mut settings, &value).ok_or_else(|| SettingsError {
                    name: setting.name,
                    value: value.into(),
                    takes: setting.takes.into(),
                })?,
                None => settings.warnings.push(misspelt(&name)),
            }
        }
        settings.algorithm.as_deref().map_or(Ok(()), check_algorithm)?;
        if settings.before_restart.is_some() && !has_restarts {
            let takes = "a count (--restarts) if there is a command before each restart".into();
            return Err(SettingsError { name: "SHOAL_RESTARTS", value: String::new(), takes });
        }
        Ok(settings)
    }
}

/// Which values the parameters after the colon may have depends on the call, so only their form can be checked.
fn check_algorithm(value: &str) -> Result<(), SettingsError> {
    let names: Vec<_> = shoal_plan::ALGORITHMS.iter().map(|algorithm| algorithm.name()).collect();
    let (name, parameters) = value.split_once(':').map_or((value, None), |(name, rest)| (name, Some(rest)));
    if names.contains(&name) && parameters.is_none_or(shoal_plan::are_parameters) {
        return Ok(());
    }
    let takes = format!(
        "one of {}, alone or with all its parameters as `shoal explain` prints them",
        names.join(", ")
    );
    Err(SettingsError { name: "SHOAL_ALGORITHM", value: value.into(), takes })
}

/// Guesses only if at most half of what follows the prefix would have to change, or one name begins the other.
fn misspelt(name: &str) -> String {
    let capitals = name.to_uppercase();
    let edits = |known: &&str| strsim::damerau_levenshtein(known, &capitals);
    let is_like = |known: &&str| {
        2 * edits(known) <= known.len() - PREFIX.len()
            || known.starts_with(&capitals)
            || capitals.starts_with(known)
    };
    match SETTINGS.iter().map(|setting| setting.name).filter(is_like).min_by_key(edits) {
        Some(nearest) => format!("{name} is no setting and has no effect; did you mean {nearest}?"),
        None => format!("{name} is no setting and has no effect; `man shoal` lists them"),
    }
}

/// Reads IP addresses, subnets or names of interfaces, with commas between them.
pub fn addresses(text: &str) -> Option<Vec<Address>> {
    let addresses = text.split(',').map(|entry| address(entry.trim())).collect::<Option<Vec<_>>>()?;
    (addresses.len() <= Directory::MOST_RAILS).then_some(addresses)
}

fn address(text: &str) -> Option<Address> {
    if let Some((ip, bits)) = text.split_once('/') {
        let whole = Interface::from(ip.parse::<IpAddr>().ok()?);
        let prefix_bits = bits.parse().ok().filter(|&bits| bits <= whole.prefix_bits)?;
        return Some(Address::Subnet(Interface { prefix_bits, ..whole }));
    }
    match text.parse::<IpAddr>() {
        // Other nodes are told the address, and could do nothing with a wildcard.
        Ok(ip) => (!ip.is_unspecified()).then_some(Address::Ip(ip)),
        Err(_) => name(text).filter(|name| !name.is_empty()).map(Address::Interface),
    }
}

/// Reads a range of ports, such as `10000-10999`.
pub fn ports(text: &str) -> Option<RangeInclusive<u16>> {
    let (low, high) = text.split_once('-')?;
    Some(low.parse().ok()?..=high.parse().ok()?).filter(|ports| !ports.is_empty() && *ports.start() > 0)
}

fn name(text: &str) -> Option<String> {
    (text.len() <= 255).then(|| text.to_owned())
}

fn path(text: &str) -> Option<PathBuf> {
    (!text.ends_with('/')).then(|| text.into())
}

/// Reads a time with its unit, such as `10m`. `M` would be months, and is refused.
pub fn time(text: &str) -> Option<Duration> {
    humantime::parse_duration(text).ok().filter(|_| !text.contains('M'))
}

fn duration(text: &str) -> Option<Duration> {
    time(text).filter(|time| !time.is_zero()).map(|time| time.min(Settings::FOREVER))
}

/// Reads a rate above zero with its unit, such as `2500mbit`.
pub fn bits_per_second(text: &str) -> Option<NonZeroU64> {
    let lowercase = text.to_lowercase();
    let units = [("kbit", 1e3), ("mbit", 1e6), ("gbit", 1e9), ("tbit", 1e12)];
    let in_unit = |(unit, bits): (&str, f64)| Some(lowercase.strip_suffix(unit)?.parse::<f64>().ok()? * bits);
    let rate = units.into_iter().find_map(in_unit).filter(|rate| rate.is_finite());
    rate.and_then(|rate| NonZeroU64::new(rate as u64))
}

fn transport(text: &str) -> Option<Transport> {
    let is_name = |name: &&str| {
        (1..=64).contains(&name.len())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || "_;".contains(it))
    };
    let (kind, provider) = match text.split_once(':') {
        Some((kind, name)) => (kind, Some(Some(name).filter(is_name)?.to_owned())),
        None => (text, None),
    };
    match kind {
        "auto" => Some(Transport::Auto(provider)),
        "tcp" if provider.is_none() => Some(Transport::Tcp),
        "ofi" => Some(Transport::Ofi(provider)),
        _ => None,
    }
}

fn switch(text: &str) -> Option<bool> {
    match text {
        "on" => Some(true),
        "off" => Some(false),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(variables: &[(&str, &str)]) -> Result<Settings, SettingsError> {
        Settings::from_variables(variables.iter().map(|&(name, value)| (name.into(), value.into())))
    }

    #[test]
    fn documented_defaults_are_the_real_ones() {
        for setting in SETTINGS.iter().filter(|setting| !setting.default.contains(' ')) {
            assert_eq!(read(&[(setting.name, setting.default)]).unwrap(), Settings::default());
        }
    }

    #[test]
    fn values_reach_their_fields() {
        let settings =
            read(&[("SHOAL_DEADLINE", "90s"), ("SHOAL_ADDRESS", "ib0,10.0.0.1"), ("PATH", "/bin")]).unwrap();
        let addresses = vec![Address::Interface("ib0".into()), Address::Ip([10, 0, 0, 1].into())];
        assert_eq!(
            settings,
            Settings { deadline: Duration::from_secs(90), addresses, ..Settings::default() }
        );
    }

    #[test]
    fn a_bad_value_is_an_error_that_says_what_is_taken() {
        let error = read(&[("SHOAL_TIMEOUTS", "no")]).unwrap_err();
        assert_eq!(error.to_string(), "SHOAL_TIMEOUTS is `no`, but takes on or off");
    }

    #[test]
    fn a_class_has_six_bits_and_a_list_no_gaps() {
        assert_eq!(read(&[("SHOAL_DSCP", "63")]).unwrap().sockets.dscp, 63);
        assert!(read(&[("SHOAL_DSCP", "64")]).is_err() && read(&[("SHOAL_ADDRESS", "eth0,")]).is_err());
    }

    #[test]
    fn an_unknown_algorithm_is_an_error_that_lists_the_known_ones() {
        let error = read(&[("SHOAL_ALGORITHM", "quick")]).unwrap_err().to_string();
        assert!(shoal_plan::ALGORITHMS.iter().all(|algorithm| error.contains(algorithm.name())), "{error}");
        assert!(read(&[("SHOAL_ALGORITHM", "tree:radix=2,leaders=1")]).is_ok());
    }

    #[test]
    fn parameters_that_no_algorithm_has_are_an_error() {
        for value in ["tree:nonsense", "tree:", "tree:radix=two,leaders=1", "tree:leaders=1", "tree:width=2"]
        {
            assert!(read(&[("SHOAL_ALGORITHM", value)]).is_err(), "{value}");
        }
    }

    #[test]
    fn a_misspelt_name_is_reported_with_the_nearest() {
        let warnings = read(&[("SHOAL_TIMEOUT", "off")]).unwrap().warnings;
        assert_eq!(warnings, ["SHOAL_TIMEOUT is no setting and has no effect; did you mean SHOAL_TIMEOUTS?"]);
    }

    #[test]
    fn a_name_that_is_like_no_setting_gets_no_guess() {
        assert!(!read(&[("SHOAL_VERBOSITY", "3")]).unwrap().warnings[0].contains("did you mean"));
    }

    #[test]
    fn the_wrappers_variables_are_settings() {
        assert_eq!(
            read(&["SHOAL_CC", "SHOAL_CXX", "SHOAL_FC"].map(|name| (name, "x"))).unwrap(),
            Settings::default()
        );
    }
}
