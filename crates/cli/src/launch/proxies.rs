//! The supervisor's connections to its proxies.

use std::env;
use std::io::{self, BufReader};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::Sender;

use rustix::io::{FdFlags, fcntl_setfd};
use shoal::emulation::EmulatedNetwork;
use shoal::init::list_addresses;
use shoal_os::process::{thread_with_stack, with_signals_blocked};
use shoal_plan::Node;
use shoal_pmi::pmi1::{MAPPING_KEY, process_mapping};

use super::limits::STACK_BYTES;
use super::machines::Listening;
use super::supervisor::Event;
use super::wire::{self, Assignment, Order, Pairs, Report};
use super::{Job, console};

/// The proxies of a job. Orders to one that has gone are dropped: its [`Event::Left`] is on the way.
pub struct Proxies(Vec<Proxy>);

struct Proxy {
    /// The proxy's nodes, in ascending order.
    nodes: Vec<Node>,
    stream: Arc<UnixStream>,
}

impl Proxies {
    /// Starts a proxy for each share of the nodes, and with it their ranks.
    pub fn hire(
        job: &Job,
        shares: Vec<Vec<Node>>,
        listening: Option<&Listening>,
        emulated_network: Option<&EmulatedNetwork>,
        events: &Sender<Event>,
    ) -> io::Result<Self> {
        let (layout, store) = (&job.site.layout, first_store(job));
        let input_bytes = console::input_bytes();
        let may_have_input = job.is_newcomer || !job.site.holds(0) || input_bytes != Some(0);
        // A newcomer's first process keeps a file that its own launcher was given.
        let first_spare = if job.is_newcomer {
            usize::from(input_bytes > Some(0))
        } else {
            layout.size().saturating_sub(job.spares)
        };
        let mut proxies = Vec::new();
        for nodes in shares {
            let (stream, theirs) = UnixStream::pair()?;
            // Rank 0 is on node 0.
            let input = if nodes[0] == 0 { console::input()?.into() } else { Stdio::null() };
            let mut command = proxy_command(job, listening, emulated_network)?;
            command.stdin(input).stdout(OwnedFd::from(theirs));
            let guard = with_signals_blocked(move || command.spawn())?;

            let ranks = nodes.iter().flat_map(|&node| layout.ranks_on(node).map(move |rank| (rank, node)));
            let (programs, store) = (job.programs.clone(), store.clone());
            let names = nodes.iter().map(|&node| (node, job.site.names[node].clone())).collect();
            let (size, has_other_machines) = (layout.size(), job.has_other_machines);
            let assignment = Assignment {
                programs,
                store,
                size,
                has_other_machines,
                may_have_input,
                first_spare,
                may_respawn: job.respawns > 0,
                ranks: ranks.collect(),
                names,
                bindings: job.bindings.clone(),
            };
            wire::send(&stream, &assignment)?;

            let (stream, events, node) = (Arc::new(stream), events.clone(), nodes[0]);
            proxies.push(Proxy { nodes, stream: stream.clone() });
            thread_with_stack(STACK_BYTES).spawn(move || listen(node, guard, &stream, &events))?;
        }
        Ok(Self(proxies))
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// Gives an order to the proxy of `node`, unless that is on another machine.
    pub fn order(&self, node: Node, order: &Order) {
        if let Some(proxy) = self.0.iter().find(|proxy| proxy.nodes.binary_search(&node).is_ok()) {
            let _ = wire::send(&*proxy.stream, order);
        }
    }

    pub fn order_all(&self, order: &Order) {
        for proxy in &self.0 {
            let _ = wire::send(&*proxy.stream, order);
        }
    }
}

fn first_store(job: &Job) -> (String, Pairs) {
    let nodes: Vec<_> = (0..job.site.layout.size()).map(|rank| job.site.layout.node_of(rank)).collect();
    let mapping = process_mapping(&nodes).map(|mapping| (MAPPING_KEY.to_owned(), mapping));
    (job.site.store.clone(), mapping.into_iter().collect())
}

/// A proxy's environment is that of its ranks, less what differs among them.
fn proxy_command(
    job: &Job,
    listening: Option<&Listening>,
    emulated_network: Option<&EmulatedNetwork>,
) -> io::Result<Command> {
    let mut command = Command::new(shoal_os::launch::own_executable());
    // In a group of its own, a proxy outlives a signal to the supervisor's.
    command.arg0("shoal").arg("guard").process_group(0);
    let given =
        env::var("SHOAL_ADDRESS").ok().filter(|given| job.join_directory.is_some() && !given.is_empty());
    let addresses = listening.map(|listening| list_addresses(&listening.interfaces)).or(given);
    command.env("SHOAL_ADDRESS", addresses.unwrap_or(job.default_address().into()));
    if let Some(ports) = listening.and_then(|listening| listening.ports.as_ref()) {
        command.env("SHOAL_PORTS", format!("{}-{}", ports.start(), ports.end()));
    }
    command.env("SHOAL_SPARES", job.spares.to_string());
    // Python buffers by itself, out of the library's reach.
    command.env("PYTHONUNBUFFERED", env::var_os("PYTHONUNBUFFERED").unwrap_or("1".into()));
    command.env_remove("SHOAL_EMULATION").env_remove("PMI_PORT").env_remove(shoal::link::VARIABLE);
    if let Some(emulated_network) = emulated_network {
        fcntl_setfd(emulated_network, FdFlags::empty())?;
        command.env("SHOAL_EMULATION", emulated_network.as_fd().as_raw_fd().to_string());
    }
    Ok(command)
}

/// Passes on the reports of the proxy that has `node`. It waits for nothing else, so a proxy can always
/// report.
fn listen(node: Node, mut guard: Child, stream: &UnixStream, events: &Sender<Event>) {
    let (mut stream, mut is_orderly) = (BufReader::new(stream), false);
    while let Ok(report) = wire::receive(&mut stream) {
        match report {
            Report::Output(rank, stream, bytes) => console::forward(rank, stream, bytes),
            Report::WantsReceipt => {
                let events = events.clone();
                console::when_written(move || drop(events.send(Event::ReceiptDue(node))));
            }
            Report::Farewell => is_orderly = true,
            report => drop(events.send(Event::Report(report))),
        }
    }
    let _ = guard.wait();
    let _ = events.send(Event::Left { is_orderly });
}
