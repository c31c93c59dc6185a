//! A keeper: the parent of some nodes' ranks, with one event loop.

mod lines;
mod session;
mod standby;
mod ward;

use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::buffer::spare_capacity;
use rustix::event::epoll;
use rustix::fd::OwnedFd;
use rustix::io::retry_on_intr;
use rustix::process::{self, Pid, Signal, WaitOptions, WaitStatus};
use shoal_plan::{Node, Rank};
use shoal_pmi::Server;
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};

use self::session::Request;
use self::standby::Standby;
use self::ward::Ward;
use super::Program;
use super::limits::{LAST_READS, PASS_EVENTS, READ_BYTES};
use super::orphans;
use super::wire::{self, Assignment, Ending, Order, Report, Stream};

/// What has become readable. Wards are named by their index.
#[derive(Clone, Copy)]
enum Source {
    Supervisor,
    Children,
    Pmi(usize),
    Lines(usize, Stream),
}

struct Keeper {
    assignment: Assignment,
    supervisor: UnixStream,
    /// Gets a byte with each SIGCHLD.
    children: UnixStream,
    epoll: OwnedFd,
    /// Indexed by the tokens given to epoll.
    sources: Vec<Source>,
    wards: Vec<Ward>,
    server: Server,
    standby: Standby,
    /// The wards that are at the barrier.
    waiting: Vec<usize>,
    chunk: Vec<u8>,
}

/// Serves the supervisor, whose stream is on standard output, until that ends.
pub fn keep() -> Result<()> {
    let supervisor = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    let assignment = wire::receive(&supervisor).context("only `shoal run` can start a keeper")?;
    let orphans = orphans::adopt()?;
    let mut keeper = Keeper::new(assignment, supervisor)?;
    if let Err(error) = keeper.start_all().and_then(|()| keeper.serve()) {
        keeper.report(Report::Trouble(keeper.explain(&error), exit_status(&error)));
    }
    keeper.kill_all();
    drop(orphans);
    (0..keeper.wards.len()).for_each(|ward| keeper.forward_rest(ward));
    if keeper.assignment.has_other_machines {
        keeper.standby.finish();
    }
    Ok(())
}

impl Keeper {
    fn new(assignment: Assignment, supervisor: UnixStream) -> io::Result<Self> {
        let (children, notifier) = UnixStream::pair()?;
        signal_hook::low_level::pipe::register(SIGCHLD, notifier)?;
        for signal in [SIGINT, SIGTERM] {
            // Whoever signals every process named shoal reaches the supervisor too, which ends the job in
            // good order. A handler that does nothing is not inherited by the ranks, as ignoring would be.
            signal_hook::flag::register(signal, Arc::default())?;
        }
        let (name, pairs) = assignment.store.clone();
        let mut server = Server::new(name, assignment.size);
        server.learn(pairs);
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let mut sources = Vec::new();
        watch(&epoll, &mut sources, &supervisor, Source::Supervisor)?;
        watch(&epoll, &mut sources, &children, Source::Children)?;
        let (wards, waiting, chunk) = (Vec::new(), Vec::new(), vec![0; READ_BYTES]);
        let standby = Standby::start()?;
        Ok(Self { assignment, supervisor, children, epoll, sources, wards, server, standby, waiting, chunk })
    }

    fn start_all(&mut self) -> io::Result<()> {
        for (rank, node) in self.assignment.ranks.clone() {
            let ward = self.start(self.wards.len(), rank, node)?;
            self.wards.push(ward);
        }
        Ok(())
    }

    fn start(&mut self, index: usize, rank: Rank, node: Node) -> io::Result<Ward> {
        let ward = Ward::start(&self.assignment, rank, node, self.group(node), self.standby.descriptor())?;
        for (file, source) in ward.sources(index) {
            watch(&self.epoll, &mut self.sources, file, source)?;
        }
        Ok(ward)
    }

    /// A node's process group, if a rank that has not been reaped is in it. Otherwise the number may have
    /// become a stranger's.
    fn group(&self, node: Node) -> Option<Pid> {
        self.wards.iter().rev().find(|ward| ward.node == node && ward.pid.is_some()).map(|ward| ward.group)
    }

    fn serve(&mut self) -> io::Result<()> {
        let mut events = Vec::with_capacity(PASS_EVENTS);
        loop {
            retry_on_intr(|| epoll::wait(&self.epoll, spare_capacity(&mut events), None))?;
            for event in events.drain(..) {
                match self.sources[event.data.u64() as usize] {
                    Source::Supervisor => match wire::receive(&self.supervisor) {
                        Ok(order) => self.obey(order)?,
                        Err(_) => return Ok(()),
                    },
                    Source::Children => self.reap()?,
                    Source::Pmi(ward) => self.answer(ward),
                    Source::Lines(ward, stream) => drop(self.forward(ward, stream)),
                }
            }
        }
    }

    fn obey(&mut self, order: Order) -> io::Result<()> {
        match order {
            Order::Release(news) => {
                self.server.learn(news);
                self.waiting.drain(..).for_each(|ward| self.wards[ward].session.release());
            }
            Order::SignalRank(rank, signal) => self.wards[self.index_of(rank)].signal(named(signal)),
            Order::SignalNode(node, signal) => {
                let _ = self.group(node).map(|group| process::kill_process_group(group, named(signal)));
            }
            Order::Restart(rank) => self.restart(self.index_of(rank))?,
        }
        Ok(())
    }

    fn index_of(&self, rank: Rank) -> usize {
        self.wards.iter().position(|ward| ward.rank == rank).expect("orders go to the rank's own keeper")
    }

    fn restart(&mut self, index: usize) -> io::Result<()> {
        let Ward { rank, node, .. } = self.wards[index];
        self.wards[index].signal(Signal::KILL);
        self.await_end(index);
        self.forward_rest(index);
        self.wards[index] = self.start(index, rank, node)?;
        self.wards[index].session.bar();
        self.report(Report::Restarted(rank));
        Ok(())
    }

    fn kill_all(&mut self) {
        self.wards.iter().for_each(|ward| ward.signal(Signal::KILL));
        (0..self.wards.len()).for_each(|ward| self.await_end(ward));
    }

    fn await_end(&mut self, ward: usize) {
        if let Some(pid) = self.wards[ward].pid
            && let Ok(Some((_, status))) = retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty()))
        {
            self.note_change(ward, status);
        }
    }

    fn reap(&mut self) -> io::Result<()> {
        let _notices = self.children.read(&mut self.chunk)?;
        let changes = WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED;
        while let Ok(Some((pid, status))) = process::wait(changes) {
            // Any other child is an adopted orphan.
            if let Some(ward) = self.wards.iter().position(|ward| ward.pid == Some(pid)) {
                self.note_change(ward, status);
            }
        }
        Ok(())
    }

    fn note_change(&mut self, ward: usize, status: WaitStatus) {
        let rank = self.wards[ward].rank;
        let exited = status.exit_status().map(|code| Ending::Exited(code as u8));
        match exited.or(status.terminating_signal().map(Ending::Killed)) {
            Some(ending) => {
                self.wards[ward].pid = None;
                self.standby.note_end(rank);
                // Its last words, and an abort among them, come before the news of its end.
                self.forward_pending(ward);
                self.answer(ward);
                let ending = match ending {
                    Ending::Exited(status) if self.wards[ward].session.is_taken() => {
                        Ending::Unfinalized(status)
                    }
                    ending => ending,
                };
                self.report(Report::Ended(rank, ending));
            }
            None if status.stopped() => self.report(Report::Stopped(rank)),
            None => self.report(Report::Continued(rank)),
        }
    }

    fn answer(&mut self, ward: usize) {
        let rank = self.wards[ward].rank;
        for request in self.wards[ward].session.serve(&mut self.server, &mut self.chunk) {
            match request {
                Request::Barrier => self.enter_barrier(ward),
                Request::Withdraw => self.report(Report::Withdrew(rank)),
                Request::Abort(code) => self.report(Report::Abort(rank, code)),
                Request::Unknown(line) => {
                    self.report(Report::Trouble(format!("rank {rank} sent `{line}`, which is not PMI-1"), 1));
                }
            }
        }
    }

    fn enter_barrier(&mut self, ward: usize) {
        self.waiting.push(ward);
        if self.waiting.len() == self.wards.len() {
            let news = self.server.news();
            self.report(Report::Arrived(news));
        } else if self.waiting.len() == 1 {
            self.report(Report::Waiting);
        }
    }

    /// Reads a stream once, and says whether there was anything in it.
    fn forward(&mut self, ward: usize, stream: Stream) -> bool {
        let lines = self.wards[ward].lines[stream as usize].read(&mut self.chunk);
        lines.map(|lines| self.report_output(ward, stream, lines)).is_some()
    }

    fn forward_pending(&mut self, ward: usize) {
        for stream in [Stream::Output, Stream::Errors] {
            (0..LAST_READS).all(|_| self.forward(ward, stream));
        }
    }

    /// For a ward that will not be heard again, even if it has not finished its line.
    fn forward_rest(&mut self, ward: usize) {
        self.forward_pending(ward);
        for stream in [Stream::Output, Stream::Errors] {
            let rest = self.wards[ward].lines[stream as usize].close();
            self.report_output(ward, stream, rest);
        }
    }

    fn report_output(&self, ward: usize, stream: Stream, bytes: Vec<u8>) {
        if !bytes.is_empty() {
            self.report(Report::Output(self.wards[ward].rank, stream, bytes));
        }
    }

    /// If the supervisor has gone, the event loop will find the end of its stream.
    fn report(&self, report: Report) {
        let _ = wire::send(&self.supervisor, &report);
    }

    fn explain(&self, error: &io::Error) -> String {
        let Assignment { programs, ranks, .. } = &self.assignment;
        let (unstarted, _) = ranks.get(self.wards.len()).unwrap_or(&ranks[0]);
        let program = programs[Program::number(programs, *unstarted)].words[0].display();
        let advice = match error.kind() {
            io::ErrorKind::NotFound => "check its name, and write ./NAME for a program in this folder",
            io::ErrorKind::PermissionDenied => "check that it is an executable file",
            _ => "check the program, and the machine's limits on processes, files and memory",
        };
        format!("cannot run `{program}`: {error}; {advice}")
    }
}

fn watch(epoll: &OwnedFd, sources: &mut Vec<Source>, file: impl AsFd, source: Source) -> io::Result<()> {
    epoll::add(epoll, file, epoll::EventData::new_u64(sources.len() as u64), epoll::EventFlags::IN)?;
    sources.push(source);
    Ok(())
}

fn named(signal: i32) -> Signal {
    Signal::from_named_raw(signal).expect("the supervisor sends only signals that have names")
}

/// What a shell gives for a program that it cannot find, or cannot run.
fn exit_status(error: &io::Error) -> u8 {
    if error.kind() == io::ErrorKind::NotFound { 127 } else { 126 }
}
