//! Start-up: from a process that a launcher has started to a member of a job.
//!
//! The launcher's store holds one record for each node, not for each rank, and only one rank of each node
//! reads it. Four barriers separate the stages:
//!
//! 1. Rank 0 puts the job's secret, and the [terms] that all must share.
//! 2. The ranks of each node meet at a socket named after it. One becomes the *node leader*, and the others,
//!    its *followers*, introduce themselves.
//! 3. Each node leader puts its node's record.
//! 4. Each node leader gets all records, and hands their [modex] to its followers together with the node's
//!    memory and its agent's files. It [hands those over](handover) to `shoal run` too, or else to a
//!    [node_monitor].
//!
//! The last barrier keeps a quick node from taking a slow one's start-up for silence. Once the engine runs,
//! [calibration] ends start-up.
//!
//! A launch that joins a running job is one node. It has the secret and the other records from the job's [ticket].

mod address;
pub mod calibration;
mod command;
mod cores;
mod default_interface;
pub(crate) mod descriptors;
mod error;
mod foreign;
pub mod handover;
pub(crate) mod holder;
pub mod input;
mod launcher;
mod limits;
mod modex;
mod node_leader;
pub mod node_monitor;
pub mod outlet;
mod program;
pub mod rank_monitor;
mod records;
mod sample;
mod scripts;
pub mod settings;
pub mod task;
mod terms;
mod ticket;
mod transport;
mod udp_check;
pub mod variables;

use std::fs::File;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Instant;

use rustix::fs::{MemfdFlags, memfd_create};
use shoal_pmi::pmi1::StatusChannel;
use shoal_pmi::{Bootstrap, STARTED_KEY};
use shoal_wire::Process;

pub use self::address::{check_congestion, choose_interfaces, list_addresses, usable_interfaces};
use self::cores::Cores;
pub use self::error::StartupError;
pub use self::foreign::ForeignTask;
use self::input::Input;
pub use self::launcher::{ENDING_VARIABLE, RESPAWN_VARIABLE, defer_to_rank_0};
pub use self::modex::{JobOverview, MODEX_NAME};
use self::modex::{Modex, Writer};
use self::node_leader::{Follower, NodeLeader, Role};
pub use self::program::hash_executable;
use self::records::{Record, Resident};
use self::sample::{Fetching, Sample};
pub use self::scripts::read_scripts;
use self::settings::{Join, Settings, Transport};
use self::task::Task;
pub use self::terms::build_name;
use self::ticket::Ticket;
pub use self::ticket::{TICKET_FILE, check_join_directory};
pub use self::transport::{Attempt, TransportChoice};
pub(crate) use self::udp_check::check_udp;
use crate::control::{AgentSocket, ControlFiles};
use crate::directory::{Directory, Interface, Secret};
use crate::emulation::EmulatedNetwork;
use crate::net::{Carrier, Endpoint, Wish};

/// Rank 0 adds this to its terms if it has RDMA. The node leaders then [check](Attempt::check_neighbours) that between stages 2 and 3.
const CHECK_RDMA: &str = "check RDMA";

/// All that start-up gives a process.
pub struct Joined {
    /// This process.
    pub me: Process,
    /// Every process. Nodes are numbered in the order of their lowest processes.
    pub directory: Arc<Directory>,
    /// The job's secret.
    pub secret: Secret,
    /// Where this process listens.
    pub endpoint: Endpoint,
    /// What carries its data between nodes.
    pub carrier: Carrier,
    /// The job's choice of that.
    pub transport: TransportChoice,
    /// An empty memfd, the same for all processes of the node.
    pub segment: OwnedFd,
    /// What the node's processes share with their agent.
    pub control: ControlFiles,
    /// How many spares the job began with.
    pub spares: usize,
    /// The machine's parameters, if the job was running already and has measured them.
    pub machine: Option<shoal_plan::Machine>,
    /// What rank 0 had on its standard input, if the job was running already.
    pub first_input: Option<Input>,
    /// The processes that run another program than the last spare.
    pub other_programs: Vec<Range<Process>>,
    /// How many working processes share a core, where they are densest.
    pub crowding: usize,
    /// Whether collectives are planned with single copy.
    pub may_fetch: bool,
    /// The emulated links, if there are any.
    pub emulated_network: Option<EmulatedNetwork>,
    /// The launcher, if there is one. It expects to hear `finalize` or `abort`, from an idle spare too.
    pub pmi: Option<Box<dyn Bootstrap>>,
}

/// Joins the job that this process was launched into. With no launcher, that is a job of one.
pub fn join(settings: &Settings) -> Result<Joined, StartupError> {
    let timeout = if settings.timeouts { settings.startup_deadline } else { Settings::FOREVER };
    let deadline = Instant::now() + timeout;
    if settings.spares > 0 || settings.join_directory.is_some() {
        program::note_libraries();
    }
    if let Some(mut channel) = std::env::var_os("SLURM_STEP_ID").and_then(|_| StatusChannel::from_env()) {
        channel.tell(shoal_pmi::pmi1::Status::Calling);
    }
    let mut pmi = launcher::find(deadline)?;
    if pmi.is_none() && settings.join_directory.is_some() {
        pmi = launcher::find_for_sole_task(deadline);
    }
    if let Some(pmi) = pmi.take_if(|pmi| holder::is_impossible(pmi.as_ref())) {
        crate::progress::ending::refuse_to_start(pmi, holder::ADOPTED);
    }
    if let Some(pmi) = pmi.as_deref_mut() {
        crate::progress::ending::tell_of_start(pmi);
    }
    match (join_under(&mut pmi, settings, deadline), pmi) {
        // The job may well finish without this process, so its launcher must not count it as a failure.
        (Err(error), Some(pmi)) if settings.join == Join::Alone => {
            eprintln!("shoal: a respawned process gives up: {error}");
            pmi.withdraw();
            std::process::exit(0)
        }
        // It is the launch that is refused, whatever error handler the program has.
        (Err(error @ StartupError::OtherCommand { .. }), Some(pmi)) => {
            crate::progress::ending::refuse_to_start(pmi, &error.to_string())
        }
        (result, _) => result,
    }
}

/// Takes the session with the launcher only if it succeeds.
fn join_under(
    pmi: &mut Option<Box<dyn Bootstrap>>,
    settings: &Settings,
    deadline: Instant,
) -> Result<Joined, StartupError> {
    if pmi.is_none() && settings.join_directory.is_some() {
        return Err(StartupError::JoinWithoutLauncher);
    }
    let ticket = (settings.join != Join::Off).then(|| Ticket::read(settings)).transpose()?;
    let mut settings = ticket.as_ref().map_or_else(|| settings.clone(), |ticket| ticket.settings(settings));
    // A card has too few endpoints for both a model and its keeper.
    if crate::link::is_keeper() {
        settings.transport = Transport::Tcp;
    }
    let settings = &settings;
    let (me, size) = pmi.as_ref().map_or((0, 1), |pmi| (pmi.rank(), pmi.size()));
    if me == 0 {
        settings.warnings.iter().for_each(|warning| eprintln!("shoal: {warning}"));
    }
    let spares = settings.spares;
    if spares >= size && ticket.is_none() {
        return Err(StartupError::OnlySpares { spares, size });
    }
    if let Some(path) = settings.excused.as_ref().filter(|path| ticket.is_none() && path.exists()) {
        return Err(StartupError::OldExcuses(path.clone()));
    }
    let emulated_network =
        settings.emulation.filter(|_| ticket.is_none()).map(open_emulated_network).transpose()?;

    check_congestion(&settings.sockets)?;
    let loopback = IpAddr::from(Ipv4Addr::LOCALHOST);
    let is_open = settings.join_directory.is_some();
    let (mut interfaces, speeds_mbit) = match (&settings.addresses[..], &ticket) {
        _ if size == 1 && !is_open => (vec![loopback.into()], Vec::new()),
        ([], None) => default_interface::candidates(&usable_interfaces()?).into_iter().unzip(),
        (given, _) => (choose_interfaces(given)?, Vec::new()),
    };
    let endpoints = Endpoint::bind_each(&interfaces, settings.ports.clone(), &settings.sockets);
    let mut endpoints = endpoints.map_err(|cause| cannot_listen(&interfaces, cause))?;
    let label = settings.node.clone().or_else(|| settings::slurm_node_variable("SLURMD_NODENAME"));
    let sample = if settings.single_copy { Sample::offer()? } else { None };
    let program = match pmi.as_deref_mut() {
        Some(pmi) if spares > 0 || is_open => Some(program::fingerprint(pmi, settings)?),
        _ => None,
    };
    let addresses = Vec::from_iter(
        interfaces.iter().take(if settings.addresses.is_empty() { 1 } else { usize::MAX }).map(|it| it.ip),
    );
    let launch = pmi.as_ref().map_or("", |pmi| pmi.store());
    let wish = Wish { addresses: &addresses, rank: me, launch, ..Wish::default() };
    let mut attempt =
        Attempt::new(if size > 1 || is_open { &settings.transport } else { &Transport::Tcp }, wish);
    let myself = Resident {
        process: me,
        port: endpoints[0].address().port(),
        pid: std::process::id(),
        sample,
        program,
        provider: attempt.fingerprint(),
    };
    let mut record = Record {
        name: label.clone().unwrap_or_else(host_name),
        interfaces: interfaces.clone(),
        speeds_mbit,
        agent_port: 0,
        cores: Cores::default(),
        fetching: Fetching::Off,
        transport: attempt.text(),
        endpoint_name: attempt.endpoint_name(),
        residents: vec![myself],
    };

    let (secret, (modex, segment, control)) = match pmi
        .as_deref_mut()
        .filter(|_| settings.join != Join::Alone)
    {
        Some(pmi) => {
            let wants_check = matches!(settings.transport, Transport::Auto(_)) && myself.provider.is_some();
            let proposal = terms::text(settings, me) + if wants_check { CHECK_RDMA } else { "" };
            let (own_secret, first_terms) = records::share_secret(pmi, &proposal)?;
            let checked = first_terms.ends_with(CHECK_RDMA).then_some(&mut attempt);
            terms::compare(pmi, &first_terms, settings, &record.name)?;
            let secret = ticket.as_ref().map_or(own_secret.clone(), Ticket::secret);
            let outcome =
                match node_leader::attend(&own_secret, &label.unwrap_or_default(), myself, deadline)? {
                    Role::NodeLeader(leader) => {
                        start_as_leader(pmi, &leader, record, settings, &secret, ticket.as_ref(), checked)?
                    }
                    Role::Follower(follower, leader) => {
                        start_as_follower(pmi, &follower, leader, checked.is_some())?
                    }
                };
            (secret, outcome)
        }
        None => {
            let secret = ticket.as_ref().map_or_else(Secret::random, |ticket| Ok(ticket.secret()))?;
            let control = create_control(&mut record, settings, &secret)?;
            let modex = match &ticket {
                Some(ticket) => ticket.present(&record, settings, deadline)?,
                None => modex::write(&[record], size, settings, Writer::Founder(me), &secret)?,
            };
            hand_over(settings, &secret, &modex, &control, size, is_open);
            (secret, (modex, new_segment()?, control))
        }
    };
    let Modex { directory, crowding, may_fetch, other_programs, transport, leader } = modex::read(modex)?;
    if me == 0
        && ticket.is_none()
        && spares > 0
        && other_programs.first().is_some_and(|it| it.start == 0 && it.end >= size - spares)
    {
        crate::progress::report(
            "the spares can replace no rank, since their program, libraries, arguments or directory differ; if only the directory does, set SHOAL_ROLE",
        );
    }
    let me = match settings.join {
        Join::Off => me,
        Join::On => leader + me,
        Join::Alone => leader,
    };
    let first_input = ticket.as_ref().map(|ticket| ticket.first_input);
    let machine =
        ticket.map(|ticket| calibration::decode(&ticket.machine).ok_or(StartupError::Damaged)).transpose()?;
    let directory = Arc::new(directory);
    let chosen = directory.nodes()[directory.node_of(me)].ip();
    if let Some(place) = interfaces.iter().position(|it| it.ip == chosen && settings.addresses.is_empty()) {
        (interfaces, endpoints) = (vec![interfaces.swap_remove(place)], vec![endpoints.swap_remove(place)]);
    }
    check_interfaces(&directory, me, &interfaces)?;
    let endpoint = Endpoint::on_rail(endpoints, directory.rail(me));
    let node_name = &directory.nodes()[directory.node_of(me)].name;
    let carrier = attempt.conclude(&transport, &settings.transport, me, node_name)?;
    Ok(Joined {
        me,
        directory,
        secret,
        endpoint,
        carrier,
        transport,
        segment,
        control,
        spares,
        machine,
        first_input,
        other_programs,
        crowding,
        may_fetch,
        emulated_network,
        pmi: pmi.take(),
    })
}

/// Waits for every process, and tells the launcher that from now on they look after their own failures.
pub fn conclude(pmi: &mut dyn Bootstrap) -> Result<(), shoal_pmi::Error> {
    if pmi.rank() == 0 {
        Input::publish(pmi)?;
        pmi.put(STARTED_KEY, if crate::link::is_keeper() { shoal_pmi::KEEPERS } else { "1" })?;
    }
    pmi.fence()
}

fn start_as_leader(
    pmi: &mut dyn Bootstrap,
    leader: &NodeLeader,
    mut own: Record,
    settings: &Settings,
    secret: &Secret,
    ticket: Option<&Ticket>,
    checked: Option<&mut Attempt>,
) -> Result<(File, OwnedFd, ControlFiles), StartupError> {
    own.admit(leader.serve_through_barrier(pmi, &[])?);
    own.cores = Cores::of(own.residents.iter().map(|resident| resident.pid));
    own.try_samples();
    let control = create_control(&mut own, settings, secret)?;
    if let Some(attempt) = checked {
        attempt.check_neighbours(pmi, &mut own)?;
    }
    records::publish(pmi, &own)?;
    pmi.fence()?;
    let is_whole_launch = own.residents.len() == pmi.size();
    let modex = match ticket {
        None => {
            let mut records = records::collect(pmi)?;
            default_interface::settle(&mut records);
            modex::write(&records, pmi.size(), settings, Writer::Founder(pmi.rank()), secret)?
        }
        Some(ticket) if is_whole_launch => ticket.present(&own, settings, leader.deadline)?,
        Some(_) => {
            return Err(StartupError::CannotJoin(
                "this launch has several nodes; launch each by itself".into(),
            ));
        }
    };
    let segment = new_segment()?;
    let is_needed = settings.handover.is_some() || settings.join_directory.is_some() || !is_whole_launch;
    hand_over(settings, secret, &modex, &control, pmi.size(), is_needed);
    leader.serve_through_barrier(
        pmi,
        &[&[modex.as_fd(), segment.as_fd()][..], &control.descriptors()].concat(),
    )?;
    Ok((modex, segment, control))
}

/// Gives the node's agent to whatever will outlive its processes. If that fails, the death of them all looks like silence.
/// Unless that `is_needed` by other nodes, it is done only for a launcher that might miss the crash of all its `processes`.
fn hand_over(
    settings: &Settings,
    secret: &Secret,
    modex: &File,
    control: &ControlFiles,
    processes: usize,
    is_needed: bool,
) {
    // The keepers see for themselves how their models end.
    if crate::link::is_kept() {
        return;
    }
    let lever = Task::find(processes > 1)
        .filter(|task| task.hides_crashes && (processes > 1 || is_needed))
        .map(|task| task.lever);
    if !is_needed && lever.is_none() {
        return;
    }
    let send = |socket| handover::send(socket, settings, secret, modex.as_fd(), control);
    // The launcher of an earlier release would drop the node without a word.
    let _ = match settings.handover.filter(|_| StatusChannel::is_offered()) {
        Some(socket) => send(socket),
        None => node_monitor::summon(lever, send),
    };
}

fn start_as_follower(
    pmi: &mut dyn Bootstrap,
    follower: &Follower,
    leader: Process,
    is_rdma_checked: bool,
) -> Result<(File, OwnedFd, ControlFiles), StartupError> {
    pmi.fence()?;
    records::name_leader(pmi, leader)?;
    if is_rdma_checked {
        pmi.fence()?;
    }
    pmi.fence()?;
    let [modex, segment, control @ ..] = follower.fetch()?;
    pmi.fence()?;
    Ok((modex.into(), segment, ControlFiles::open(control)?))
}

/// Puts the agent's port in the record, which must list all residents by now.
fn create_control(
    record: &mut Record,
    settings: &Settings,
    secret: &Secret,
) -> Result<ControlFiles, StartupError> {
    let socket = AgentSocket::bind(&record.interfaces, settings.ports.clone(), settings.sockets.dscp, secret);
    let socket = socket.map_err(|cause| cannot_listen(&record.interfaces, cause))?;
    record.agent_port = socket.port();
    Ok(ControlFiles::create(record.residents.len(), socket)?)
}

fn cannot_listen(interfaces: &[Interface], cause: io::Error) -> StartupError {
    StartupError::Listen { addresses: list_addresses(interfaces), cause }
}

/// The processes of a node must have the same interfaces, and all nodes as many.
fn check_interfaces(directory: &Directory, me: Process, own: &[Interface]) -> Result<(), StartupError> {
    let nodes = directory.nodes();
    let [leaders, own] = [&nodes[directory.node_of(me)].interfaces, own].map(list_addresses);
    if leaders != own {
        return Err(StartupError::TwoAddresses(leaders, own));
    }
    match nodes.iter().find(|node| node.interfaces.len() != directory.rails()) {
        Some(odd) => Err(StartupError::UnequalRails {
            nodes: [&nodes[0], odd].map(|node| node.name.clone()),
            counts: [&nodes[0], odd].map(|node| node.interfaces.len()),
        }),
        None => Ok(()),
    }
}

fn open_emulated_network(descriptor: i32) -> Result<EmulatedNetwork, StartupError> {
    let emulated_network = shoal_os::launch::inherited(descriptor).and_then(EmulatedNetwork::open);
    emulated_network.map_err(|cause| StartupError::Descriptor { variable: "SHOAL_EMULATION", cause })
}

fn new_segment() -> io::Result<OwnedFd> {
    Ok(memfd_create("shoal-node", MemfdFlags::CLOEXEC)?)
}

/// What this machine calls itself.
pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
