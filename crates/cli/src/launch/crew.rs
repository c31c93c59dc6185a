//! The supervisor's hold on its keepers.

use std::io::{self, BufReader};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::{env, thread};

use rustix::io::{FdFlags, fcntl_setfd};
use shoal::emulation::Switchboard;
use shoal::startup::list_addresses;
use shoal_plan::Node;
use shoal_pmi::{MAPPING_KEY, process_mapping};

use super::machines::Listening;
use super::supervisor::Event;
use super::wire::{self, Assignment, Order, Pairs, Report};
use super::{Job, console};

/// The keepers of a job. Orders to one that has gone are dropped: its [`Event::Left`] is on the way.
pub struct Crew(Vec<Keeper>);

struct Keeper {
    /// In ascending order.
    nodes: Vec<Node>,
    stream: Arc<UnixStream>,
}

impl Crew {
    /// Starts a keeper for each share of the nodes, and with it their ranks.
    pub fn hire(
        job: &Job,
        shares: Vec<Vec<Node>>,
        listening: Option<&Listening>,
        switchboard: Option<&Switchboard>,
        events: &Sender<Event>,
    ) -> io::Result<Self> {
        let (layout, store) = (&job.site.layout, first_store(job));
        let mut keepers = Vec::new();
        for nodes in shares {
            let (stream, theirs) = UnixStream::pair()?;
            // Rank 0 is on node 0.
            let input = if nodes[0] == 0 { console::input()? } else { Stdio::null() };
            keeper_command(job, listening, switchboard)?
                .stdin(input)
                .stdout(OwnedFd::from(theirs))
                .spawn()?;

            let ranks = nodes.iter().flat_map(|&node| layout.ranks_on(node).map(move |rank| (rank, node)));
            let (programs, store) = (job.programs.clone(), store.clone());
            let names = nodes.iter().map(|&node| (node, job.site.names[node].clone())).collect();
            let (size, has_other_machines) = (layout.size(), job.site.own.len() < layout.nodes());
            let assignment =
                Assignment { programs, store, size, has_other_machines, ranks: ranks.collect(), names };
            wire::send(&stream, &assignment)?;

            let (stream, events) = (Arc::new(stream), events.clone());
            keepers.push(Keeper { nodes, stream: stream.clone() });
            thread::Builder::new().spawn(move || listen(&stream, &events))?;
        }
        Ok(Self(keepers))
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// Gives an order to the keeper of `node`, unless that is on another machine.
    pub fn order(&self, node: Node, order: &Order) {
        if let Some(keeper) = self.0.iter().find(|keeper| keeper.nodes.binary_search(&node).is_ok()) {
            let _ = wire::send(&*keeper.stream, order);
        }
    }

    pub fn release_barrier(&self, news: Pairs) {
        let order = Order::Release(news);
        self.0.iter().for_each(|keeper| self.order(keeper.nodes[0], &order));
    }

    pub fn signal_all(&self, signal: i32) {
        for node in self.0.iter().flat_map(|keeper| keeper.nodes.clone()) {
            self.order(node, &Order::SignalNode(node, signal));
        }
    }

    /// Has each keeper kill what remains of its ranks, report that, and leave.
    pub fn dismiss(&self) {
        for keeper in &self.0 {
            let _ = keeper.stream.shutdown(Shutdown::Write);
        }
    }
}

fn first_store(job: &Job) -> (String, Pairs) {
    let nodes: Vec<_> = (0..job.site.layout.size()).map(|rank| job.site.layout.node_of(rank)).collect();
    let mapping = process_mapping(&nodes).map(|mapping| (MAPPING_KEY.to_owned(), mapping));
    (job.site.store.clone(), mapping.into_iter().collect())
}

/// A keeper's environment is that of its ranks, less what differs among them.
fn keeper_command(
    job: &Job,
    listening: Option<&Listening>,
    switchboard: Option<&Switchboard>,
) -> io::Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    // In a group of its own, a keeper outlives a signal to the supervisor's.
    command.arg0("shoal").arg("keep").process_group(0);
    command.env(
        "SHOAL_ADDRESS",
        listening.map_or("127.0.0.1".into(), |listening| list_addresses(&listening.interfaces)),
    );
    if let Some(ports) = listening.and_then(|listening| listening.ports.as_ref()) {
        command.env("SHOAL_PORTS", format!("{}-{}", ports.start(), ports.end()));
    }
    command.env("SHOAL_SPARES", job.spares.to_string());
    // Python buffers by itself, out of the library's reach.
    command.env("PYTHONUNBUFFERED", env::var_os("PYTHONUNBUFFERED").unwrap_or("1".into()));
    command.env_remove("SHOAL_EMULATION").env_remove("PMI_PORT");
    if let Some(switchboard) = switchboard {
        fcntl_setfd(switchboard, FdFlags::empty())?;
        command.env("SHOAL_EMULATION", switchboard.as_fd().as_raw_fd().to_string());
    }
    Ok(command)
}

/// Output is written from here, so that a slow reader holds up its source and nothing piles up in between.
fn listen(stream: &UnixStream, events: &Sender<Event>) {
    let mut stream = BufReader::new(stream);
    while let Ok(report) = wire::receive(&mut stream) {
        let event = match report {
            Report::Output(rank, stream, bytes) => match console::forward(rank, stream, &bytes) {
                Ok(()) => continue,
                Err(error) => Event::Unwritable(error),
            },
            report => Event::Report(report),
        };
        let _ = events.send(event);
    }
    let _ = events.send(Event::Left);
}
