//! A proxy, as in Hydra: the parent of some nodes' ranks, with one event loop.

mod child;
pub mod lines;
mod logs;
mod retries;
mod sentinel;
pub mod session;
mod standby;
mod wrapped;

use std::cell::LazyCell;
use std::collections::{HashSet, VecDeque};
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::fd::OwnedFd;
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{self, Pid, Resource, Rlimit, Signal, WaitOptions, WaitStatus};
use shoal_os::launch::group_of;
use shoal_plan::{Node, Rank};
use shoal_pmi::pmi1::Server;
use shoal_program::relay::LAST_CALL;
use signal_hook::consts::{SIGCHLD, SIGSTOP};

use self::child::ChildRank;
use self::sentinel::Sentinel;
use self::session::Request;
use self::standby::Standby;
use super::Program;
use super::clock::Clock;
use super::family::{self, Process};
use super::limits::{
    FILTER_SEARCH_PAUSE, HASTY_LINGER, LAST_READS, LINGER, PASS_EVENTS, PASS_PIPES, READ_BYTES,
    RECEIPT_BYTES, SAVERS_SILENCE, TICK, UNHEARD_NOTICE,
};
use super::wire::{self, Assignment, Ending, Order, Pace, Report, Statement, Stream};

/// What has become readable. Child ranks are named by their index.
#[derive(Clone, Copy)]
enum Source {
    Supervisor,
    Children,
    /// The epoll that has the ranks' pipes.
    Pipes,
    Pmi(usize),
    Lines(usize, Stream),
}

struct Proxy {
    assignment: Assignment,
    supervisor: UnixStream,
    /// Gets a byte with each SIGCHLD.
    children: UnixStream,
    epoll: OwnedFd,
    /// A second epoll, for the ranks' output, which is left unread while the supervisor is behind with it.
    pipes: OwnedFd,
    /// Output that has been sent since the last request for a receipt.
    unreceipted_bytes: usize,
    /// Each with the child rank that waits for it, if one does.
    receipts_owed: VecDeque<Option<usize>>,
    /// Indexed by the tokens given to either epoll.
    sources: Vec<Source>,
    child_ranks: Vec<ChildRank>,
    server: Server,
    standby: Standby,
    sentinel: Sentinel,
    /// The child ranks that are at the barrier.
    waiting: Vec<usize>,
    chunk: Vec<u8>,
    /// When to look at what gives no sign of a change.
    next_poll: Option<Instant>,
    /// Whether Ctrl-Z has suspended the job.
    is_suspended: bool,
    /// The last [`Report::Suspension`].
    has_reported_suspension: bool,
    has_killed_stopped: bool,
    /// The processes that were reading a pipe when a signal came.
    filters: HashSet<Pid>,
    next_search: Instant,
    /// Set by the order to finish in haste, until the keepers have ended.
    last_call: Option<LastCall>,
    /// Set by the order to finish.
    lingering: Option<Lingering>,
}

/// The wait for keepers that save their checkpoints.
struct LastCall {
    clock: Clock,
    waited: Duration,
    /// For how long none has said that it is saving.
    silent_for: Duration,
}

/// The wait for what the ranks have left running.
struct Lingering {
    pace: Pace,
    clock: Clock,
    waited: Duration,
}

/// The token of [`Source::Pipes`], which is the first to be watched.
const PIPES: epoll::EventData = epoll::EventData::new_u64(0);

/// Serves the supervisor, whose stream is on standard output, until it is told to finish or that ends.
pub fn serve_as_proxy() -> Result<()> {
    let supervisor = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    let assignment = wire::receive(&supervisor).context("only `shoal run` can start a proxy")?;
    let orphans = family::adopt()?;
    // A respawned process and a wrapped one take more files than the supervisor has counted.
    let limit = *child::FILE_LIMIT;
    let _ = process::setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let mut proxy = Proxy::new(assignment, supervisor)?;
    if let Err(error) = proxy.start_all().and_then(|()| proxy.serve()) {
        proxy.report(Report::Trouble(proxy.explain(&error), exit_status(&error)));
    }
    proxy.kill_all();
    drop(orphans);
    (0..proxy.child_ranks.len()).for_each(|child| proxy.forward_rest(child));
    if proxy.assignment.has_other_machines {
        proxy.standby.finish();
    }
    proxy.report(Report::Farewell);
    Ok(())
}

impl Proxy {
    fn new(assignment: Assignment, supervisor: UnixStream) -> io::Result<Self> {
        let (children, notifier) = UnixStream::pair()?;
        signal_hook::low_level::pipe::register(SIGCHLD, notifier)?;
        // All other signals stay blocked. Whoever signals every process of the job reaches the supervisor too.
        shoal_os::launch::unblock(&[SIGCHLD]);
        let (name, pairs) = assignment.store.clone();
        let mut server = Server::new(name, assignment.size);
        server.learn(pairs);
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let pipes = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let mut sources = Vec::new();
        watch(&epoll, &mut sources, &pipes, Source::Pipes)?;
        watch(&epoll, &mut sources, &supervisor, Source::Supervisor)?;
        watch(&epoll, &mut sources, &children, Source::Children)?;
        let (child_ranks, waiting, chunk) = (Vec::new(), Vec::new(), vec![0; READ_BYTES]);
        let standby = Standby::start()?;
        Ok(Self {
            assignment,
            supervisor,
            children,
            epoll,
            pipes,
            unreceipted_bytes: 0,
            receipts_owed: VecDeque::new(),
            sources,
            child_ranks,
            server,
            standby,
            sentinel: Sentinel::default(),
            waiting,
            chunk,
            next_poll: None,
            is_suspended: false,
            has_reported_suspension: false,
            has_killed_stopped: false,
            filters: HashSet::new(),
            next_search: Instant::now(),
            last_call: None,
            lingering: None,
        })
    }

    fn start_all(&mut self) -> io::Result<()> {
        for (rank, node) in self.assignment.ranks.clone() {
            let child = self.start(self.child_ranks.len(), rank, node, false)?;
            self.child_ranks.push(child);
        }
        self.sentinel.start();
        Ok(())
    }

    fn start(&mut self, index: usize, rank: Rank, node: Node, is_respawned: bool) -> io::Result<ChildRank> {
        let child = ChildRank::start(
            &self.assignment,
            rank,
            node,
            self.group(node),
            self.standby.descriptor(),
            is_respawned,
        )?;
        for (file, source) in child.sources(index) {
            let epoll = if matches!(source, Source::Lines(..)) { &self.pipes } else { &self.epoll };
            watch(epoll, &mut self.sources, file, source)?;
        }
        Ok(child)
    }

    /// A node's process group, if a rank that has not been reaped is in it. Otherwise the number may have
    /// become a stranger's.
    fn group(&self, node: Node) -> Option<Pid> {
        let is_in_group = |child: &ChildRank| child.pid.and_then(group_of) == Some(child.group);
        self.child_ranks
            .iter()
            .rev()
            .find(|child| child.node == node && is_in_group(child))
            .map(|child| child.group)
    }

    fn serve(&mut self) -> io::Result<()> {
        let (mut events, mut was_behind) = (Vec::with_capacity(PASS_EVENTS), false);
        loop {
            let alarm = self.next_poll.into_iter().chain(self.sentinel.next_due()).min();
            let timeout = alarm.and_then(|time| Timespec::try_from(time - Instant::now()).ok());
            retry_on_intr(|| epoll::wait(&self.epoll, spare_capacity(&mut events), timeout.as_ref()))?;
            for event in events.drain(..) {
                match self.sources[event.data.u64() as usize] {
                    Source::Supervisor => match wire::receive(&self.supervisor) {
                        Ok(order) => self.obey(order)?,
                        Err(_) => return Ok(()),
                    },
                    Source::Children => {
                        let _notices = self.children.read(&mut self.chunk)?;
                        if !self.reap() && self.is_done_lingering() {
                            return Ok(());
                        }
                    }
                    Source::Pmi(child) => self.answer(child),
                    Source::Pipes | Source::Lines(..) => self.forward_some()?,
                }
            }
            self.pass_on_due();
            if self.next_poll.take_if(|time| *time <= Instant::now()).is_some() {
                self.poll_wrapped();
                self.await_savers();
                if self.is_done_lingering() {
                    return Ok(());
                }
            }
            self.watch_suspension();
            if std::mem::replace(&mut was_behind, self.is_supervisor_behind()) != was_behind {
                let interest = if was_behind { epoll::EventFlags::empty() } else { epoll::EventFlags::IN };
                epoll::modify(&self.epoll, &self.pipes, PIPES, interest)?;
            }
        }
    }

    fn obey(&mut self, order: Order) -> io::Result<()> {
        match order {
            Order::Release(news) => {
                self.server.learn(news);
                self.waiting.drain(..).for_each(|child| self.child_ranks[child].session.release());
            }
            Order::SignalRank(rank, signal) => self.child_ranks[self.index_of(rank)].signal(numbered(signal)),
            Order::SignalRanks(signal) => {
                self.child_ranks.iter().for_each(|child| child.signal(numbered(signal)))
            }
            Order::SignalNodes(nodes, signal) => {
                self.signal_nodes(Some(&nodes), numbered(signal), family::descendants)
            }
            Order::SignalAll(signal) => {
                self.is_suspended = signal == SIGSTOP;
                self.find_filters();
                self.sentinel.hold(signal);
            }
            Order::Restart(rank) => self.restart(self.index_of(rank))?,
            Order::Respawn(rank) => self.respawn(rank),
            Order::Receipt { is_whole } => {
                if let Some(child) = self.receipts_owed.pop_front().flatten() {
                    self.child_ranks[child].session.give_receipt(is_whole);
                }
            }
            Order::KillProgram(rank) => {
                let child = &self.child_ranks[self.index_of(rank)];
                self.has_killed_stopped |= child.is_reported_stopped;
                child.kill_program();
            }
            Order::StopAnnouncing => self.standby.give_up(),
            Order::Finish(Pace::Patient) => self.finish(Pace::Patient),
            Order::Finish(Pace::Hasty) => {
                for keeper in self.child_ranks.iter().filter_map(ChildRank::keeper) {
                    let _ = process::kill_process(keeper.pid, LAST_CALL);
                }
                self.last_call = Some(LastCall {
                    clock: Clock::start(),
                    waited: Duration::ZERO,
                    silent_for: Duration::ZERO,
                });
                self.await_savers();
            }
        }
        Ok(())
    }

    /// A keeper gives its disk `SHOAL_DEADLINE`, and then ends by itself.
    fn await_savers(&mut self) {
        let Some(LastCall { clock, waited, silent_for }) = &mut self.last_call else { return };
        let (before, step) = (*waited, clock.step());
        (*waited, *silent_for) = (before + step, *silent_for + step);
        let is_slow = before < SAVERS_SILENCE && *waited >= SAVERS_SILENCE;
        if *silent_for >= SAVERS_SILENCE
            || self.child_ranks.iter().filter_map(ChildRank::keeper).all(|it| it.is_stopped)
        {
            self.last_call = None;
            return self.finish(Pace::Hasty);
        } else if is_slow {
            let line = "the last checkpoint is still being written; to give it up, send me signal 9";
            self.report(Report::Warning(line.into()));
        }
        self.poll_within(TICK);
    }

    fn finish(&mut self, pace: Pace) {
        let has_ranks = self.child_ranks.iter().any(|child| child.pid.is_some() || child.wrapped.is_some());
        self.kill_all();
        if has_ranks || self.has_killed_stopped {
            // Their filters may have been stopped with them.
            self.signal_nodes(None, Signal::CONT, family::descendants);
        }
        self.lingering = Some(Lingering { pace, clock: Clock::start(), waited: Duration::ZERO });
        self.poll_within(Duration::ZERO);
    }

    fn find_filters(&mut self) {
        if self.next_search <= Instant::now() {
            self.filters.extend(family::descendants().iter().filter(|it| it.is_filter()).map(|it| it.pid));
            self.next_search = Instant::now() + FILTER_SEARCH_PAUSE;
        }
    }

    fn pass_on_due(&mut self) {
        if self.sentinel.next_due().is_some_and(|due| due <= Instant::now()) {
            self.reap();
        }
        // A search reads all of `/proc`. With one for each signal, a burst would hold up the order to finish for minutes.
        let family = LazyCell::new(family::descendants);
        while let Some((signal, was_broadcast)) = self.sentinel.release() {
            if !was_broadcast {
                self.signal_nodes(None, numbered(signal), || family.clone());
            } else if let Some(proxy) = Process::find(process::getpid()) {
                let missed = family.iter().filter(|it| !family::are_together(it, &proxy));
                for member in missed.filter_map(|it| it.again()) {
                    let _ = process::kill_process(member.pid, numbered(signal));
                }
            }
        }
    }

    /// Signals each process of these nodes, or else of all, once: first their groups, and then whatever has left those.
    fn signal_nodes(
        &mut self,
        nodes: Option<&[Node]>,
        signal: Signal,
        descendants: impl FnOnce() -> Vec<Process>,
    ) {
        let is_meant = |node: &Node| nodes.is_none_or(|nodes| nodes.contains(node));
        let own: Vec<_> = self.assignment.names.keys().copied().filter(is_meant).collect();
        if own.is_empty() {
            return;
        }
        let groups: Vec<_> = own.into_iter().filter_map(|node| self.group(node)).collect();
        for &group in &groups {
            let _ = process::kill_process_group(group, signal);
        }
        let mut family = descendants();
        family.retain(|member| Some(member.pid) != self.sentinel.pid());
        if nodes.is_some() {
            let child_ranks = self.child_ranks.iter().filter(|child| is_meant(&child.node));
            let mut kin: HashSet<_> = child_ranks
                .flat_map(|child| child.pid.into_iter().chain(child.wrapped.as_ref().map(|it| it.pid)))
                .collect();
            family.retain(|member| {
                if member.parent.is_some_and(|parent| kin.contains(&parent)) {
                    kin.insert(member.pid);
                }
                kin.contains(&member.pid)
            });
        }
        family.retain(|member| member.group.is_none_or(|group| !groups.contains(&group)));
        for stray in family.iter().filter_map(Process::again) {
            let _ = process::kill_process(stray.pid, signal);
        }
    }

    fn poll_within(&mut self, time: Duration) {
        self.next_poll = self.next_poll.into_iter().chain([Instant::now() + time]).min();
    }

    fn watch_suspension(&mut self) {
        let has_stopped_rank = self.child_ranks.iter().any(|child| child.is_reported_stopped);
        let is_on = has_stopped_rank && self.standby.are_timeouts_suspended();
        if std::mem::replace(&mut self.has_reported_suspension, is_on) != is_on {
            self.report(Report::Suspension(is_on));
        }
        if has_stopped_rank {
            self.poll_within(TICK);
        }
    }

    fn poll_wrapped(&mut self) {
        for child in 0..self.child_ranks.len() {
            if self.child_ranks[child].wrapped.is_some() {
                self.report_news(child);
            }
        }
    }

    /// Whether the proxy has been told to finish, and need not or may not wait any longer for what its ranks
    /// have left running. That includes daemons, since one may be archiving the result.
    fn is_done_lingering(&mut self) -> bool {
        let is_held_up = self.is_supervisor_behind() || self.is_suspended;
        let Some(Lingering { pace, clock, waited }) = &mut self.lingering else { return false };
        let step = clock.step();
        if *pace == Pace::Hasty || !is_held_up {
            *waited += step;
        }
        let (pace, waited) = (*pace, *waited);
        let has_children = self.reap();
        self.poll_within(TICK);
        if pace == Pace::Patient && self.assignment.has_other_machines && self.standby.is_still_needed() {
            if waited >= UNHEARD_NOTICE && waited.saturating_sub(step) < UNHEARD_NOTICE {
                let line = "no other machine has heard that the ranks here have ended; trying until SHOAL_OUTAGE_DEADLINE";
                self.report(Report::Warning(line.into()));
            }
            return false;
        } else if !has_children {
            return true;
        }
        match pace {
            Pace::Hasty => waited >= HASTY_LINGER,
            Pace::Patient if waited < LINGER => false,
            Pace::Patient => {
                // It may be hidden, as another user's processes can be.
                let name = family::descendants().into_iter().next().map_or("?".into(), |it| it.name);
                self.report(Report::Leftover(name));
                true
            }
        }
    }

    fn index_of(&self, rank: Rank) -> usize {
        self.child_ranks
            .iter()
            .position(|child| child.rank == rank)
            .expect("orders go to the rank's own proxy")
    }

    fn restart(&mut self, index: usize) -> io::Result<()> {
        self.start_again(index, false)?;
        self.child_ranks[index].session.bar();
        self.report(Report::Restarted(self.child_ranks[index].rank));
        Ok(())
    }

    /// The job may well go on without the new process.
    fn respawn(&mut self, rank: Rank) {
        let index = self.index_of(rank);
        if let Err(why) = self
            .save_logs(index)
            .and_then(|()| self.start_again(index, true).map_err(|error| self.explain(&error)))
        {
            self.report(Report::Warning(format!("rank {rank} is not respawned: {why}")));
            self.report(Report::Said(rank, Statement::Withdrew));
            self.report(Report::Ended(rank, Ending::Exited(0)));
        }
    }

    fn save_logs(&self, index: usize) -> Result<(), String> {
        for log in &self.child_ranks[index].logs {
            let path = log.path.display();
            if let Some(aside) = log
                .copy_aside()
                .map_err(|error| format!("that would empty {path}, which cannot be copied: {error}"))?
            {
                self.report(Report::Warning(format!(
                    "a respawn may empty {path}, so a copy is in {}",
                    aside.display()
                )));
            }
        }
        Ok(())
    }

    fn start_again(&mut self, index: usize, is_respawned: bool) -> io::Result<()> {
        let ChildRank { rank, node, .. } = self.child_ranks[index];
        self.child_ranks[index].signal(Signal::KILL);
        self.await_end(index);
        self.forward_rest(index);
        self.child_ranks[index] = self.start(index, rank, node, is_respawned)?;
        Ok(())
    }

    fn kill_all(&mut self) {
        self.sentinel.dismiss();
        self.child_ranks.iter().for_each(|child| child.signal(Signal::KILL));
        (0..self.child_ranks.len()).for_each(|child| self.await_end(child));
    }

    /// For a child rank that has been sent SIGKILL.
    fn await_end(&mut self, child: usize) {
        self.child_ranks[child].wrapped = None;
        match self.child_ranks[child]
            .pid
            .map(|pid| retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty())))
        {
            Some(Ok(Some((_, status)))) => self.note_change(child, status),
            _ => self.report_news(child),
        }
    }

    /// Returns whether any child is left.
    fn reap(&mut self) -> bool {
        self.sentinel.listen();
        loop {
            match process::wait(WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED) {
                Ok(Some((pid, status))) if Some(pid) == self.sentinel.pid() => {
                    self.sentinel.note_change(status)
                }
                Ok(Some((pid, status))) => {
                    // Any other child is an adopted orphan.
                    if let Some(child) = self.child_ranks.iter().position(|child| child.pid == Some(pid)) {
                        self.note_change(child, status);
                    } else if let Some(status @ 129..) = Ending::of(status).map(Ending::status) {
                        let is_filter = self.filters.remove(&pid);
                        self.report(Report::OrphanKilled { signal: i32::from(status) - 128, is_filter });
                    }
                }
                outcome => return outcome.err() != Some(Errno::CHILD),
            }
        }
    }

    fn note_change(&mut self, index: usize, status: WaitStatus) {
        let child = &mut self.child_ranks[index];
        child.is_child_stopped = status.stopped();
        child.ending = Ending::of(status);
        if let Some(ending) = child.ending {
            child.pid = None;
            self.standby.note_end(child.rank, ending);
        }
        self.report_news(index);
    }

    fn report_news(&mut self, child: usize) {
        // Looked at first: the last words of what has ended by now, and an abort among them, come before the news of that.
        self.child_ranks[child].look_at_wrapped();
        if self.child_ranks[child].has_just_ended() {
            self.forward_pending(child);
        }
        self.answer(child);
        if let Some(news) = self.child_ranks[child].news() {
            self.report(news);
        }
        if let Some(interval) = self.child_ranks[child].poll_interval() {
            self.poll_within(interval);
        }
    }

    fn answer(&mut self, child: usize) {
        let rank = self.child_ranks[child].rank;
        for request in self.child_ranks[child].session.serve(&mut self.server, &mut self.chunk) {
            match request {
                Request::Init(pid) => {
                    self.child_ranks[child].note_holder(pid);
                    if let Some(interval) = self.child_ranks[child].poll_interval() {
                        self.poll_within(interval);
                    }
                }
                Request::Flush => {
                    self.forward_pending(child);
                    self.ask_for_receipt(Some(child));
                }
                Request::Saving => self.last_call.iter_mut().for_each(|it| it.silent_for = Duration::ZERO),
                Request::KeepsRetrying => {
                    self.report(Report::Warning(format!(
                        "the wrapper of rank {rank} keeps starting a program that cannot join again; killing it"
                    )));
                    self.child_ranks[child].signal(Signal::KILL);
                }
                Request::Barrier => {
                    if self.server.serves_other_library() {
                        self.report(Report::OtherLibrary);
                    }
                    self.enter_barrier(child);
                }
                Request::Note(statement) => {
                    if self.assignment.may_respawn && matches!(statement, Statement::Joined(_)) {
                        self.child_ranks[child].find_logs();
                    }
                    self.report(Report::Said(rank, statement));
                }
                Request::Unknown(line) => {
                    self.report(Report::Trouble(format!("rank {rank} sent `{line}`, which is not PMI-1"), 1));
                }
            }
        }
    }

    fn enter_barrier(&mut self, child: usize) {
        self.waiting.push(child);
        if self.waiting.len() == self.child_ranks.len() {
            let news = self.server.news();
            self.report(Report::Arrived(news));
        } else if self.waiting.len() == 1 {
            self.report(Report::Waiting);
        }
    }

    fn is_supervisor_behind(&self) -> bool {
        self.receipts_owed.len() >= 2
    }

    /// Reads some of the pipes that have something. Epoll takes them in turn.
    fn forward_some(&mut self) -> io::Result<()> {
        let mut events = Vec::with_capacity(PASS_PIPES);
        retry_on_intr(|| epoll::wait(&self.pipes, spare_capacity(&mut events), Some(&Timespec::default())))?;
        for event in events {
            if let Source::Lines(child, stream) = self.sources[event.data.u64() as usize] {
                self.forward(child, stream);
            }
        }
        Ok(())
    }

    /// Reads a stream once, and says whether there was anything in it.
    fn forward(&mut self, child: usize, stream: Stream) -> bool {
        let lines = self.child_ranks[child].lines[stream as usize].read(&mut self.chunk);
        lines.map(|lines| self.report_output(child, stream, lines)).is_some()
    }

    fn forward_pending(&mut self, child: usize) {
        for stream in [Stream::Output, Stream::Errors] {
            (0..LAST_READS).all(|_| self.forward(child, stream));
        }
    }

    /// For a child rank that will not be heard again, even if it has not finished its line.
    fn forward_rest(&mut self, child: usize) {
        self.forward_pending(child);
        for stream in [Stream::Output, Stream::Errors] {
            let rest = self.child_ranks[child].lines[stream as usize].close();
            self.report_output(child, stream, rest);
        }
    }

    fn report_output(&mut self, child: usize, stream: Stream, bytes: Option<Vec<u8>>) {
        let Some(bytes) = bytes else { return };
        self.unreceipted_bytes += bytes.len();
        self.report(Report::Output(self.child_ranks[child].rank, stream, bytes));
        if self.unreceipted_bytes >= RECEIPT_BYTES {
            self.ask_for_receipt(None);
        }
    }

    fn ask_for_receipt(&mut self, child: Option<usize>) {
        self.unreceipted_bytes = 0;
        self.receipts_owed.push_back(child);
        self.report(Report::WantsReceipt);
    }

    /// If the supervisor has gone, the event loop will find the end of its stream.
    fn report(&self, report: Report) {
        let _ = wire::send(&self.supervisor, &report);
    }

    fn explain(&self, error: &io::Error) -> String {
        let Assignment { programs, ranks, .. } = &self.assignment;
        let (unstarted, _) = ranks.get(self.child_ranks.len()).unwrap_or(&ranks[0]);
        explain(&programs[Program::number(programs, *unstarted)], error)
    }
}

/// Says why a program could not be started.
pub fn explain(program: &Program, error: &io::Error) -> String {
    if let Err(error) = program.check_directory() {
        return format!("{error:#}, on {}", shoal::init::host_name());
    }
    let interpreter = program.missing_interpreter();
    let advice = match error.kind() {
        io::ErrorKind::NotFound => {
            interpreter.as_deref().unwrap_or("check its name, and write ./NAME for a program in this folder")
        }
        io::ErrorKind::PermissionDenied => "check that it is an executable file",
        _ => "check the program, and the machine's limits on processes, files and memory",
    };
    format!("cannot run `{}`: {error}; {advice}", program.words[0].display())
}

fn watch(epoll: &OwnedFd, sources: &mut Vec<Source>, file: impl AsFd, source: Source) -> io::Result<()> {
    epoll::add(epoll, file, epoll::EventData::new_u64(sources.len() as u64), epoll::EventFlags::IN)?;
    sources.push(source);
    Ok(())
}

fn numbered(signal: i32) -> Signal {
    shoal_os::launch::signal(signal).expect("the supervisor sends only signals that exist")
}

/// What a shell gives for a program that it cannot find, or cannot run.
pub fn exit_status(error: &io::Error) -> u8 {
    if error.kind() == io::ErrorKind::NotFound { 127 } else { 126 }
}
