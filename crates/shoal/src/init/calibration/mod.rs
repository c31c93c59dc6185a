//! Measuring the [`Machine`] at start-up, and agreeing on it.
//!
//! Process 0 times messages to *echoes*. One is on its own node, and a few are on other [hosts], spread over the job. The
//! farthest of those gives the hop. The nearest gives the rate of a host's port, with as many more pairs as it takes: the farthest
//! may just be the most disturbed. Everybody else sleeps in the launcher's barrier, and so takes no core or link from them. Process 0 then puts the result in the
//! launcher's store, where every process reads the same integers. journal/machine.md has the measurements.

mod echo;
mod given;
mod hosts;
mod limits;
mod stack;
mod timing;

use std::collections::BTreeSet;
use std::time::Instant;

use shoal_plan::Machine;
use shoal_pmi::Bootstrap;
use shoal_wire::Process;

use self::echo::Echo;
pub use self::given::Given;
use self::given::Parameter::{Burst, Cohosted, Copy, Fetch, Hop, Link, Message, Signal, Socket, Tunnel};
pub(crate) use self::given::{decode, encode};
use self::hosts::Hosts;
use self::limits::{
    BURST_LOAD_BYTES, EAGER_BYTES, EXPOSED_BYTES, FEW_NODES, FIRST_LOAD_BYTES, LEAST_GAIN_ONE_IN,
    LOAD_ROUND_TRIPS, LOADING_PAIRS, LONGEST_LOAD_BYTES, PACKET_BYTES, SLOWEST_SIGNAL_NS,
    USUAL_COPY_BYTES_PER_MS, USUAL_FETCH_BYTES_PER_MS, USUAL_SIGNAL_NS, load_time,
};
use self::stack::Stack;
use self::timing::{best, confirmed, least, nanoseconds, preferred, settled, slope, typical, unless_unusual};
use crate::directory::{Directory, Node};
use crate::init::settings::Settings;
use crate::progress::Runtime;
use crate::{Failure, init};

const MACHINE_KEY: &str = "shoal-machine";

/// Why the processes could not agree on a machine.
#[derive(Debug, thiserror::Error)]
pub(crate) enum CalibrationError {
    #[error("cannot measure the links at start-up: {0}{1}")]
    Link(Failure, String),
    #[error(transparent)]
    Launcher(#[from] shoal_pmi::Error),
    #[error(transparent)]
    Startup(#[from] init::StartupError),
    #[error("the launcher's store has `{0}` for the machine's parameters")]
    Garbled(String),
}

/// The processes that help process 0 to measure.
struct Echoes {
    hosts: Hosts,
    /// The echo on process 0's own node.
    near: Option<Process>,
    /// Those that can load the port of its host, itself first. No more than there are cores for.
    senders: Vec<Process>,
    /// As many on each surveyed host. The first of each answers the survey, and dismisses the rest.
    receivers: Vec<Vec<Process>>,
    /// Whether to time a round. Not if the nodes are few, or if ranks wait for cores and not for messages.
    times_round: bool,
    /// How many interfaces a node has. The first so many of its processes each use another.
    rails: usize,
}

impl Echoes {
    fn new(directory: &Directory, crowding: usize) -> Self {
        let (nodes, rails) = (directory.founders(), directory.rails());
        let hosts = Hosts::new(nodes.iter().map(Node::ip));
        let cores =
            hosts.first().iter().map(|&node| directory.residents(node).len()).sum::<usize>() / crowding;
        let loaders = |host: &[usize]| {
            let processes = host.iter().flat_map(|&node| directory.residents(node));
            Vec::from_iter(processes.take(cores.max(rails).min(LOADING_PAIRS)))
        };
        let receivers: Vec<_> = hosts.surveyed().map(loaders).collect();
        Self {
            near: directory.residents(0).nth(1),
            senders: if receivers.is_empty() { vec![0] } else { loaders(hosts.first()) },
            times_round: nodes.len() > FEW_NODES && crowding == 1 && receivers.len() > 1,
            receivers,
            hosts,
            rails,
        }
    }

    /// One on each surveyed host.
    fn scouts(&self) -> Vec<Process> {
        self.receivers.iter().map(|host| host[0]).collect()
    }

    /// What follows a failure. These are the job's first messages, so a wrong network is likelier than a fault.
    fn advice(&self, directory: &Directory) -> String {
        if self.receivers.is_empty() {
            return String::new();
        }
        let describe = |process| init::address::describe(&directory.nodes()[directory.node_of(process)]);
        let nodes: Vec<_> = [0].into_iter().chain(self.scouts()).map(describe).collect();
        format!("; if {} cannot reach each other, set SHOAL_ADDRESS to another network", nodes.join(" and "))
    }

    fn includes(&self, process: Process) -> bool {
        self.near.iter().chain(&self.senders).chain(self.receivers.iter().flatten()).any(|&it| it == process)
    }

    /// Those to whom `process` passes the news that the measuring is over. So process 0 needs few connections.
    fn dismissed_by(&self, process: Process) -> BTreeSet<Process> {
        if process == 0 {
            return self.near.iter().chain(&self.senders[1..]).copied().chain(self.scouts()).collect();
        }
        let own_host = self.receivers.iter().filter(|host| host[0] == process);
        own_host.flat_map(|host| &host[1..]).copied().collect()
    }
}

/// Gives the engine the machine that all processes share. It is the last stage of start-up, for spares too.
pub(crate) fn calibrate(
    runtime: &Runtime,
    launcher: &mut dyn Bootstrap,
    directory: &Directory,
    given: Given,
    crowding: usize,
    settings: &Settings,
) -> Result<(), CalibrationError> {
    // All must pick the same echoes, and only rank 0's `given` counts, so this is the crowding that the modex
    // found.
    let known = crate::link::welcome().and_then(|welcome| decode(&welcome.site.machine));
    let (me, echoes) = (launcher.rank(), Echoes::new(directory, crowding));
    if known.is_none() && !echoes.receivers.is_empty() {
        // Processes that are still starting would disturb the measurement.
        launcher.fence()?;
    }
    let start = Instant::now();
    let machine = match known {
        Some(machine) => (me == 0).then(|| given.over(machine)),
        None => take_part(runtime, &echoes, me, given)
            .map_err(|failure| CalibrationError::Link(failure, echoes.advice(directory)))?,
    };
    if let Some(machine) = machine {
        launcher.put(MACHINE_KEY, &given::encode(machine))?;
        init::Ticket::issue(launcher, settings, given::encode(machine))?;
    }
    init::check_udp(runtime, directory, launcher.rank(), settings, start)?;
    let is_first_of_node =
        directory.residents(directory.node_of(launcher.rank())).next() == Some(launcher.rank());
    init::Ticket::check_shared(launcher, settings, is_first_of_node)?;
    init::conclude(launcher)?;
    let text = launcher.get(0, MACHINE_KEY)?;
    let machine = given::decode(&text).ok_or(CalibrationError::Garbled(text))?;
    runtime.set_machine(machine, directory, settings.compression);
    Ok(())
}

/// The last stage of start-up on a node that joins a running job, which has measured `machine`.
pub(crate) fn adopt(
    runtime: &Runtime,
    machine: Machine,
    directory: &Directory,
    me: Process,
    settings: &Settings,
) -> Result<(), CalibrationError> {
    runtime.set_machine(machine, directory, settings.compression);
    init::check_udp(runtime, directory, me, settings, Instant::now())?;
    if settings.join == init::settings::Join::On {
        runtime.with_launcher(init::conclude).transpose()?;
    }
    Ok(())
}

/// Does what `me` has to for the measuring. Only process 0 learns the result.
fn take_part(
    runtime: &Runtime,
    echoes: &Echoes,
    me: Process,
    given: Given,
) -> Result<Option<Machine>, Failure> {
    let machine = (me == 0).then(|| measure(runtime, echoes, given)).transpose()?;
    if me != 0 && echoes.includes(me) {
        echo::serve(runtime)?;
    }
    for process in echoes.dismissed_by(me) {
        Echo::dismiss(runtime, process)?;
    }
    Ok(machine)
}

/// Fills in what is not yet `known`. What the layout has no use for keeps its default.
fn measure(runtime: &Runtime, echoes: &Echoes, mut known: Given) -> Result<Machine, Failure> {
    known[Cohosted].get_or_insert(echoes.hosts.run_length());
    if let Some(near) = echoes.near {
        let echo = Echo::new(runtime, near);
        fill(&mut known[Signal], || Ok(unless_unusual(USUAL_SIGNAL_NS, signal_ns(&echo)?)))?;
        fill(&mut known[Copy], || Ok(unless_unusual(USUAL_COPY_BYTES_PER_MS, copy_bytes_per_ms(&echo)?)))?;
        fill(&mut known[Fetch], || Ok(unless_unusual(USUAL_FETCH_BYTES_PER_MS, fetch_bytes_per_ms(&echo)?)))?;
    }
    if !echoes.receivers.is_empty() {
        measure_network(runtime, echoes, &mut known)?;
    }
    Ok(known.over(Machine::default()))
}

fn measure_network(runtime: &Runtime, echoes: &Echoes, known: &mut Given) -> Result<(), Failure> {
    let scouts = echoes.scouts();
    let first = Echo::new(runtime, scouts[0]);
    let ranking = survey(&first, &scouts)?;
    let ((near_trip_ns, host), (_, far_host)) = (ranking[0], ranking[ranking.len() - 1]);
    let [near, far] = [host, far_host].map(|host| first.towards(scouts[host]));
    let hop_ns = known[Hop].map_or_else(|| one_way_ns(&far), Ok)?;
    let near_hop_ns = hop_ns.min(near_trip_ns / 2);
    let port = known[Link].map_or_else(|| port_bytes_per_ms(&near, echoes, host, near_hop_ns), Ok)?;
    let link = fill(&mut known[Link], || Ok(echoes.hosts.share_of(port)))?;
    // Receiving is taken to cost what sending does, but a hop includes both.
    let message_ns = hop_ns.min(2 * least(near_hop_ns, || near.marginal_sending_ns())?);
    let stack = Stack::new(runtime.with(|engine| engine.fabric().has_rdma()));
    let message_ns = fill(&mut known[Message], || Ok(stack.message_ns(message_ns)))?;
    let hop_ns = stack.hop_ns(hop_ns, message_ns);
    // On a slow link nearby, hop times rate would make a window of less than a packet.
    fill(&mut known[Hop], || Ok(hop_ns.max(PACKET_BYTES * 1_000_000 / link)))?;
    fill(&mut known[Socket], || {
        let sending_ns = |bytes| least(near_hop_ns, || Ok(near.trip(bytes)?.sending_ns));
        Ok(stack.socket_bytes_per_ms(slope(EAGER_BYTES, sending_ns(EAGER_BYTES)?, sending_ns(0)?)))
    })?;
    if echoes.times_round && Machine::software_hop_ns(hop_ns) > 0 {
        fill(&mut known[Tunnel], || tunnel_ns(&far, &scouts))?;
    }
    if let (None, Some(&(_, next))) = (known[Burst], ranking.get(1)) {
        known[Burst] = Some(echoes.hosts.share_of(burst_bytes(&near, &near.towards(scouts[next]), port)?));
    }
    Ok(())
}

fn fill(
    slot: &mut Option<usize>,
    measure: impl FnOnce() -> Result<usize, Failure>,
) -> Result<usize, Failure> {
    match *slot {
        Some(given) => Ok(given),
        None => Ok(*slot.insert(preferred(measure()?))),
    }
}

fn one_way_ns(echo: &Echo) -> Result<usize, Failure> {
    Ok(typical(|| Ok(echo.trip(0)?.round_ns))? / 2)
}

/// The quickest trip to each of `peers`, with its index, nearest first. All are timed at once, since trips in turn would add up.
fn survey(echo: &Echo, peers: &[Process]) -> Result<Vec<(usize, usize)>, Failure> {
    // The first round has to open the connections.
    let mut quickest_ns = echo.round_ns(peers)?;
    settled(|| {
        for (quickest_ns, answer_ns) in quickest_ns.iter_mut().zip(echo.round_ns(peers)?) {
            *quickest_ns = answer_ns.min(*quickest_ns);
        }
        Ok(0)
    })?;
    let mut ranking: Vec<_> = quickest_ns.into_iter().zip(0..).collect();
    ranking.sort_unstable();
    Ok(ranking)
}

/// What each further peer adds to a round trip to the farthest. The sender's own clock shows none of it, since a tunnel
/// works in another process.
fn tunnel_ns(echo: &Echo, peers: &[Process]) -> Result<usize, Failure> {
    let farthest_ns = best(|| Ok(echo.trip(0)?.round_ns))?;
    let round_ns = typical(|| Ok(echo.round_ns(peers)?.into_iter().fold(0, usize::max)))?;
    Ok(round_ns.saturating_sub(farthest_ns) / (peers.len() - 1))
}

/// One connection fills neither a link that is faster than a core, nor a node's second interface. There, several pairs
/// of processes then send at once.
fn port_bytes_per_ms(echo: &Echo, echoes: &Echoes, host: usize, hop_ns: usize) -> Result<usize, Failure> {
    let (bytes, long_ns) = load(echo, hop_ns)?;
    // The slope cancels whatever each message pays or gains once: its round trips, and the burst that a shaper lets through.
    let alone = slope(bytes - bytes / 4, long_ns, confirmed(|| Ok(echo.trip(bytes / 4)?.round_ns))?);
    let wanted = if bytes == LONGEST_LOAD_BYTES { LOADING_PAIRS } else { echoes.rails };
    let pairs = echoes.senders.iter().copied().zip(echoes.receivers[host].iter().copied());
    let others = &Vec::from_iter(pairs.take(wanted).skip(1));
    if others.is_empty() {
        return Ok(alone);
    }
    let together = slope((1 + others.len()) * bytes, settled(|| echo.trips_ns(others, bytes))?, 0);
    Ok(if together > alone + alone / LEAST_GAIN_ONE_IN { together } else { alone })
}

/// The size and the time of a message that loads the link.
fn load(echo: &Echo, hop_ns: usize) -> Result<(usize, usize), Failure> {
    let time_ns = |bytes| Ok(echo.trip(bytes)?.round_ns);
    // Doubling also opens TCP's window. A stall can make a trip slow but never quick, so one quick trip is proof.
    let mut bytes = FIRST_LOAD_BYTES;
    loop {
        let enough_ns = nanoseconds(load_time(bytes)).max(LOAD_ROUND_TRIPS * 2 * hop_ns);
        let is_last = bytes == LONGEST_LOAD_BYTES;
        let first_ns = time_ns(bytes)?;
        if is_last || first_ns >= enough_ns {
            let long_ns = confirmed(|| time_ns(bytes))?.min(first_ns);
            if is_last || long_ns >= enough_ns {
                return Ok((bytes, long_ns));
            }
        }
        bytes *= 2;
    }
}

/// Whether a message can leave for one node without waiting for an equal one to another. Only a shaper allows that.
fn burst_bytes(echo: &Echo, other: &Echo, port_bytes_per_ms: usize) -> Result<usize, Failure> {
    let link_ns = BURST_LOAD_BYTES * 1_000_000 / port_bytes_per_ms.max(1);
    let alone_ns = best(|| Ok(echo.trip(BURST_LOAD_BYTES)?.round_ns))?;
    let behind_ns = best(|| {
        other.trip(0)?;
        echo.trip_behind_ns(other, BURST_LOAD_BYTES)
    })?;
    Ok(if behind_ns < alone_ns + link_ns / 2 { 2 * BURST_LOAD_BYTES } else { 0 })
}

/// A message crosses a ring in two cache misses, for its count and for its bytes. A signal takes one.
fn signal_ns(echo: &Echo) -> Result<usize, Failure> {
    let signal_ns = one_way_ns(echo)? / 2;
    Ok(if signal_ns <= SLOWEST_SIGNAL_NS { signal_ns } else { Machine::default().signal_ns })
}

/// A message is copied into the ring by one core, and out of it by another.
fn copy_bytes_per_ms(echo: &Echo) -> Result<usize, Failure> {
    let time_ns = |bytes| typical(|| Ok(echo.trip(bytes)?.round_ns));
    Ok(slope(2 * EAGER_BYTES, time_ns(EAGER_BYTES)?, time_ns(0)?))
}

/// A long message goes by single copy: the receiver reads it where it lies.
fn fetch_bytes_per_ms(echo: &Echo) -> Result<usize, Failure> {
    let time_ns = |bytes| {
        echo.freshen(bytes);
        Ok(echo.trip(bytes)?.round_ns)
    };
    Ok(slope(EXPOSED_BYTES, typical(|| time_ns(EXPOSED_BYTES))?, typical(|| time_ns(0))?))
}
