//! Measuring the [`Machine`] at start-up, and agreeing on it.
//!
//! Process 0 times messages to *echoes*: one on its own node, one on each of the next few, and as many more pairs
//! between its node and the next as it takes to fill the link. Everybody else sleeps in
//! the launcher's barrier, and so takes no core or link from them. Process 0 then puts the result in the
//! launcher's store, where every process reads the same integers. journal/machine.md has the measurements.

mod echo;
mod given;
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
use self::given::Parameter::{Burst, Copy, Fetch, Hop, Link, Message, Signal, Socket, Tunnel};
pub(crate) use self::given::{decode, encode};
use self::limits::{
    BURST_LOAD_BYTES, EAGER_BYTES, EXPOSED_BYTES, FEW_NODES, FIRST_LOAD_BYTES, LEAST_GAIN_ONE_IN,
    LOAD_ROUND_TRIPS, LOADING_PAIRS, LONGEST_LOAD_BYTES, PACKET_BYTES, ROUND_PEERS, SLOWEST_SIGNAL_NS,
    USUAL_COPY_BYTES_PER_MS, USUAL_FETCH_BYTES_PER_MS, USUAL_SIGNAL_NS, load_time,
};
use self::stack::Stack;
use self::timing::{best, confirmed, least, nanoseconds, preferred, settled, slope, typical, unless_unusual};
use crate::directory::Directory;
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
#[derive(Default)]
struct Echoes {
    /// The echoes on process 0's own node, on the next, and on the one after.
    near: Option<Process>,
    far: Option<Process>,
    farther: Option<Process>,
    /// The peers of a round, each on another node. None if the nodes are few, or if ranks wait for cores and not for messages.
    round: Vec<Process>,
    /// More senders on its node, each with a receiver on the next. No more than there are cores for.
    pairs: Vec<(Process, Process)>,
    /// How many interfaces a node has. The first so many of its processes each use another.
    rails: usize,
}

impl Echoes {
    fn new(directory: &Directory, crowding: usize) -> Self {
        // valgrind takes a flattened `Option` of this iterator for a branch on unset bytes.
        let nodes = directory.nodes().len();
        let residents =
            |node: usize| directory.residents(node.min(nodes - 1)).take_while(move |_| node < nodes);
        let cores = (residents(0).count() / crowding).max(directory.rails());
        // The directory also has the places of nodes that may join later.
        let has_many_nodes = residents(FEW_NODES).next().is_some();
        let round_peers = if has_many_nodes && crowding == 1 { ROUND_PEERS } else { 0 };
        Self {
            round: (1..=round_peers).filter_map(|node| residents(node).next()).collect(),
            near: residents(0).nth(1),
            far: residents(1).next(),
            farther: residents(2).next(),
            pairs: residents(0).zip(residents(1)).take(cores.min(LOADING_PAIRS)).skip(1).collect(),
            rails: directory.rails(),
        }
    }

    /// What follows a failure. These are the job's first messages, so a wrong network is likelier than a fault.
    fn advice(&self, directory: &Directory) -> String {
        if self.far.is_none() {
            return String::new();
        }
        let describe = |process| init::address::describe(&directory.nodes()[directory.node_of(process)]);
        let nodes: Vec<_> = [Some(0), self.far, self.farther].into_iter().flatten().map(describe).collect();
        format!("; if {} cannot reach each other, set SHOAL_ADDRESS to another network", nodes.join(" and "))
    }

    fn all(&self) -> BTreeSet<Process> {
        let paired = self.pairs.iter().flat_map(|&(from, to)| [from, to]);
        let singles = [self.near, self.far, self.farther].into_iter().flatten();
        singles.chain(paired).chain(self.round.iter().copied()).collect()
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
    let echoes = if known.is_some() { Echoes::default() } else { Echoes::new(directory, crowding) };
    if echoes.far.is_some() {
        // Processes that are still starting would disturb the measurement.
        launcher.fence()?;
    }
    let start = Instant::now();
    let with_advice = |failure| CalibrationError::Link(failure, echoes.advice(directory));
    if launcher.rank() == 0 {
        let machine = match known {
            Some(machine) => given.over(machine),
            None => measure(runtime, &echoes, given).map_err(with_advice)?,
        };
        for process in echoes.all() {
            Echo::dismiss(runtime, process).map_err(with_advice)?;
        }
        launcher.put(MACHINE_KEY, &given::encode(machine))?;
        init::Ticket::issue(launcher, settings, given::encode(machine))?;
    } else if echoes.all().contains(&launcher.rank()) {
        echo::serve(runtime).map_err(with_advice)?;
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

/// Fills in what is not yet `known`. What the layout has no use for keeps its default.
fn measure(runtime: &Runtime, echoes: &Echoes, mut known: Given) -> Result<Machine, Failure> {
    let Echoes { near, far, farther, .. } = *echoes;
    if let Some(near) = near {
        let echo = Echo::new(runtime, near);
        fill(&mut known[Signal], || Ok(unless_unusual(USUAL_SIGNAL_NS, signal_ns(&echo)?)))?;
        fill(&mut known[Copy], || Ok(unless_unusual(USUAL_COPY_BYTES_PER_MS, copy_bytes_per_ms(&echo)?)))?;
        fill(&mut known[Fetch], || Ok(unless_unusual(USUAL_FETCH_BYTES_PER_MS, fetch_bytes_per_ms(&echo)?)))?;
    }
    if let Some(far) = far {
        let echo = Echo::new(runtime, far);
        // The first message has to open the connection.
        echo.trip(0)?;
        let hop_ns = known[Hop].map_or_else(|| one_way_ns(&echo), Ok)?;
        let link = fill(&mut known[Link], || link_bytes_per_ms(&echo, echoes, hop_ns))?;
        // Receiving is taken to cost what sending does, but a hop includes both.
        let message_ns = hop_ns.min(2 * least(|| echo.marginal_sending_ns())?);
        let stack = Stack::new(runtime.with(|engine| engine.fabric().has_rdma()));
        let message_ns = fill(&mut known[Message], || Ok(stack.message_ns(message_ns)))?;
        let hop_ns = stack.hop_ns(hop_ns, message_ns);
        // On a slow link nearby, hop times rate would make a window of less than a packet.
        fill(&mut known[Hop], || Ok(hop_ns.max(PACKET_BYTES * 1_000_000 / link)))?;
        fill(&mut known[Socket], || {
            let sending_ns = |bytes| least(|| Ok(echo.trip(bytes)?.sending_ns));
            Ok(stack.socket_bytes_per_ms(slope(EAGER_BYTES, sending_ns(EAGER_BYTES)?, sending_ns(0)?)))
        })?;
        if !echoes.round.is_empty() && Machine::software_hop_ns(hop_ns) > 0 {
            fill(&mut known[Tunnel], || tunnel_ns(&echo, &echoes.round))?;
        }
        if let Some(farther) = farther {
            let other = Echo::new(runtime, farther);
            known[Burst] = Some(known[Burst].map_or_else(|| burst_bytes(&echo, &other, link), Ok)?);
        }
    }
    Ok(known.over(Machine::default()))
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

/// What each further peer adds to a round trip to the farthest. The sender's own clock shows none of it, since a tunnel
/// works in another process.
fn tunnel_ns(echo: &Echo, peers: &[Process]) -> Result<usize, Failure> {
    // The first round has to open the connections.
    echo.round_ns(peers)?;
    let mut farthest_ns = 0;
    for &peer in peers {
        farthest_ns = farthest_ns.max(best(|| echo.round_ns(&[peer]))?);
    }
    Ok(typical(|| echo.round_ns(peers))?.saturating_sub(farthest_ns) / (peers.len() - 1))
}

/// One connection fills neither a link that is faster than a core, nor a node's second interface. There, several pairs
/// of processes then send at once.
fn link_bytes_per_ms(echo: &Echo, echoes: &Echoes, hop_ns: usize) -> Result<usize, Failure> {
    let (bytes, long_ns) = load(echo, hop_ns)?;
    // The slope cancels whatever each message pays or gains once: its round trips, and the burst that a shaper lets through.
    let alone = slope(bytes - bytes / 4, long_ns, confirmed(|| Ok(echo.trip(bytes / 4)?.round_ns))?);
    let wanted = if bytes == LONGEST_LOAD_BYTES { LOADING_PAIRS } else { echoes.rails };
    let others = &echoes.pairs[..echoes.pairs.len().min(wanted - 1)];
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
fn burst_bytes(echo: &Echo, other: &Echo, link_bytes_per_ms: usize) -> Result<usize, Failure> {
    let link_ns = BURST_LOAD_BYTES * 1_000_000 / link_bytes_per_ms;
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
