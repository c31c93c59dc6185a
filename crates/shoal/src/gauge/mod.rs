//! Measuring the [`Machine`] at start-up, and agreeing on it.
//!
//! Process 0 times messages to *echoes*, one on its own node and one on each of the next two. Everybody else sleeps in
//! the launcher's barrier, and so takes no core or link from them. Process 0 then puts the result in the
//! launcher's store, where every process reads the same integers. journal/machine.md has the measurements.

mod echo;
mod given;
mod limits;
mod timing;

use shoal_engine::Process;
use shoal_plan::Machine;
use shoal_pmi::Client;

use self::echo::Echo;
pub use self::given::Given;
use self::given::Parameter::{Burst, Copy, Fetch, Hop, Link, Message, Signal, Socket};
use self::limits::{
    BURST_LOAD_BYTES, EAGER_BYTES, FIRST_LOAD_BYTES, LENT_BYTES, LOAD_ROUND_TRIPS, LONGEST_LOAD_BYTES,
    PACKET_BYTES, SLOWEST_SIGNAL_NS, load_time,
};
use self::timing::{best, nanoseconds, preferred, slope, typical};
use crate::directory::Directory;
use crate::runtime::Runtime;
use crate::settings::Settings;
use crate::{Failure, startup};

const MACHINE_KEY: &str = "shoal-machine";

/// Why the processes could not agree on a machine.
#[derive(Debug, thiserror::Error)]
pub(crate) enum GaugeError {
    #[error("cannot measure the links at start-up: {0}")]
    Link(#[from] Failure),
    #[error(transparent)]
    Launcher(#[from] shoal_pmi::Error),
    #[error(transparent)]
    Startup(#[from] startup::StartupError),
    #[error("the launcher's store has `{0}` for the machine's parameters")]
    Garbled(String),
}

/// Gives the engine the machine that all processes share. It is the last stage of start-up, for spares too.
pub(crate) fn calibrate(
    runtime: &Runtime,
    launcher: &mut Client,
    directory: &Directory,
    given: Given,
    settings: &Settings,
) -> Result<(), GaugeError> {
    let near = directory.residents(0).nth(1);
    let first_on =
        |node| (node < directory.nodes().len()).then(|| directory.residents(node).next()).flatten();
    let (far, farther) = (first_on(1), first_on(2));
    if far.is_some() {
        // Processes that are still starting would disturb the measurement.
        launcher.barrier()?;
    }
    if launcher.rank() == 0 {
        let machine = measure(runtime, [near, far, farther], given)?;
        launcher.put(MACHINE_KEY, &given::encode(machine))?;
    } else if [near, far, farther].contains(&Some(launcher.rank())) {
        echo::serve(runtime)?;
    }
    startup::check_udp(runtime, directory, launcher.rank(), settings)?;
    startup::conclude(launcher)?;
    let text = launcher.get(MACHINE_KEY)?;
    let machine = given::decode(&text).ok_or(GaugeError::Garbled(text))?;
    runtime.set_machine(machine, directory);
    Ok(())
}

/// Fills in what is not yet `known`. What the layout has no use for keeps its default.
fn measure(
    runtime: &Runtime,
    [near, far, farther]: [Option<Process>; 3],
    mut known: Given,
) -> Result<Machine, Failure> {
    if let Some(near) = near {
        let echo = Echo::new(runtime, near);
        fill(&mut known[Signal], || signal_ns(&echo))?;
        fill(&mut known[Copy], || copy_bytes_per_ms(&echo))?;
        fill(&mut known[Fetch], || fetch_bytes_per_ms(&echo))?;
        echo.dismiss()?;
    }
    if let Some(far) = far {
        let echo = Echo::new(runtime, far);
        // The first message has to open the connection.
        echo.trip(0)?;
        let hop_ns = known[Hop].map_or_else(|| one_way_ns(&echo), Ok)?;
        let link = fill(&mut known[Link], || link_bytes_per_ms(&echo, hop_ns))?;
        // On a slow link nearby, hop times rate would make a window of less than a packet.
        fill(&mut known[Hop], || Ok(hop_ns.max(PACKET_BYTES * 1_000_000 / link)))?;
        // Receiving is taken to cost what sending does.
        let message_ns = fill(&mut known[Message], || Ok(2 * typical(|| Ok(echo.trip(0)?.sending_ns))?))?;
        fill(&mut known[Socket], || {
            let sending_ns = best(|| Ok(echo.trip(EAGER_BYTES)?.sending_ns))?;
            Ok(slope(EAGER_BYTES, sending_ns, message_ns / 2))
        })?;
        if let Some(farther) = farther {
            let other = Echo::new(runtime, farther);
            known[Burst] = Some(known[Burst].map_or_else(|| burst_bytes(&echo, &other, link), Ok)?);
            other.dismiss()?;
        }
        echo.dismiss()?;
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

/// The slope between a long message and one a quarter as long. That cancels whatever each pays or gains once:
/// its round trips, and the burst that a shaper lets through.
fn link_bytes_per_ms(echo: &Echo, hop_ns: usize) -> Result<usize, Failure> {
    let time_ns = |bytes| Ok(echo.trip(bytes)?.round_ns);
    // Doubling also opens TCP's window. A stall can make a trip slow but never quick, so one quick trip is proof.
    let mut bytes = FIRST_LOAD_BYTES;
    let long_ns = loop {
        let enough_ns = nanoseconds(load_time(bytes)).max(LOAD_ROUND_TRIPS * 2 * hop_ns);
        let is_last = bytes == LONGEST_LOAD_BYTES;
        let first_ns = time_ns(bytes)?;
        if is_last || first_ns >= enough_ns {
            let long_ns = best(|| time_ns(bytes))?.min(first_ns);
            if is_last || long_ns >= enough_ns {
                break long_ns;
            }
        }
        bytes *= 2;
    };
    Ok(slope(bytes - bytes / 4, long_ns, best(|| time_ns(bytes / 4))?))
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

/// A long message is lent, and the receiver reads it where it lies.
fn fetch_bytes_per_ms(echo: &Echo) -> Result<usize, Failure> {
    let time_ns = |bytes| {
        echo.freshen(bytes);
        Ok(echo.trip(bytes)?.round_ns)
    };
    Ok(slope(LENT_BYTES, typical(|| time_ns(LENT_BYTES))?, typical(|| time_ns(0))?))
}
