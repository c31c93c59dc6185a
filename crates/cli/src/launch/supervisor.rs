//! The supervisor's event loop, and its policy on failures.
//!
//! Until Shoal's start-up is over, a failure on any machine ends the job on all, and all end together. From then
//! on each supervisor minds its own ranks, and only a member's abort on another machine can end them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use shoal_plan::{Node, Rank};
use shoal_pmi::{KEEPERS, STARTED_KEY};
use signal_hook::consts::{SIGCONT, SIGINT, SIGPIPE, SIGSTOP, SIGTERM, SIGTSTP};

use super::clock::Clock;
use super::console::{self, say};
use super::ending_mark::EndingMark;
use super::fault::Origin;
use super::injector::Injector;
use super::ledger::{Objection, Process};
use super::limits::{
    CRASH_NEWS_INTERVAL, LAST_WORDS, LINGER, OBEDIENCE, READER_TIMEOUT, SAVING_GRACE, SIGNAL_ECHO,
    SIGNAL_NOTICE, SILENCE, STALL, STRANDED, TICK,
};
use super::machines::{Extinction, Heard, Note, Survivors, Tree, Vigil};
use super::notice::Notice;
use super::noticeboard::Noticeboard;
use super::proxies::Proxies;
use super::rank_table::{RankTable, State};
use super::wire::{Ending, Order, Pace, Pairs, Report, Statement};
use super::{Job, signals};

/// The status of a job that has reached `--timeout`. It is Open MPI's, and the number of `ETIMEDOUT`.
pub const TIMED_OUT: u8 = 110;

/// Once this launcher's job is over: the nodes of any machine that it has finished without.
pub static EXCUSED_NODES: std::sync::OnceLock<Vec<Node>> = std::sync::OnceLock::new();

/// No wrapper reports a signal by this status or a higher one, such as that of `exit(-1)`.
const ABOVE_ALL_SIGNALS: u8 = 128 + 65;

pub enum Event {
    Report(Report),
    /// A proxy's stream has ended, after all that it had to say or not.
    Left {
        is_orderly: bool,
    },
    /// The proxy of this node is owed a receipt for its output.
    ReceiptDue(Node),
    /// The last output has been written.
    Flushed,
    Heard(Heard),
    Signal(i32),
    /// The drain for which SIGTERM is [held](Notice) has ended, and may have left no process to get that.
    NoticeOver {
        is_empty: bool,
    },
    /// The job's output cannot be written.
    Unwritable(io::Error),
}

pub struct Supervisor<'job> {
    job: &'job Job,
    proxies: Proxies,
    proxies_present: usize,
    tree: Tree,
    vigil: Vigil,
    survivors: Survivors,
    extinction: Extinction,
    /// For how long no machine is known to have had a rank.
    extinct_for: Option<Duration>,
    has_told_of_extinction: bool,
    notice: Notice,
    events: Sender<Event>,
    /// Whether the ranks have said that they are keepers.
    has_keepers: bool,
    noticeboard: Option<Noticeboard>,
    ending_mark: EndingMark,
    injector: Injector<'job>,
    rank_table: RankTable,
    respawns_left: usize,
    /// The processes that the job has left out. Only a job that nodes can join keeps them.
    left_out: BTreeSet<Process>,
    barrier: Barrier,
    /// Why no barrier can be completed any more, once that is known.
    absence: Option<String>,
    /// How many of this machine and its children have yet to see all ranks below them end.
    unfinished: usize,
    /// Whether Shoal's start-up is over. For other programs it never is.
    has_started: bool,
    /// Whether a rank has put one of Shoal's keys.
    is_shoals: bool,
    /// When an abort that a member began ends the job here, and with which status. Ranks that have heard of it end sooner.
    abort: Option<(Instant, u8)>,
    clock: Clock,
    /// For how long ranks have been waiting at a barrier while one is stopped.
    stalled_for: Option<Duration>,
    /// For how long only ranks have been left that the job has gone on without.
    deserted_for: Option<Duration>,
    /// For how long only ranks have run that may be waiting, behind a cut, for a job that has finished.
    stranded_for: Option<Duration>,
    has_killed_stragglers: bool,
    /// The first signal that asked the job to end, and when it came.
    request_to_end: Option<(i32, Instant)>,
    /// When the last SIGINT or SIGTERM came. The other requests to end may be mere warnings.
    last_order_to_end: Option<Instant>,
    /// Whether a rank of any machine has chosen to end since then.
    is_order_obeyed: bool,
    /// The spares that have ignored a request to end, and when.
    heedless_spares: BTreeMap<Rank, Instant>,
    has_met_other_library: bool,
    /// Whether such a signal may have ended a rank here, or has found none left. Ranks may also outlive one, and crash later.
    is_ending_on_request: bool,
    /// When to say that ranks have outlived that signal.
    reminder: Option<Instant>,
    /// When `--timeout` ends the job.
    time_limit: Option<Instant>,
    /// How the proxies have been told to finish.
    pace: Option<Pace>,
    /// When whatever still runs is to be killed.
    curfew: Option<Instant>,
    /// An exit status that overrides those of the ranks.
    verdict: Option<u8>,
    /// The status that stands in for 0, since output, a rank or a message has been lost or may have been.
    loss: Option<u8>,
    has_lost_reader: bool,
    /// The signals that have ended something which a rank had left behind. A script may do that to a helper on purpose.
    fatal_signals: BTreeSet<i32>,
    /// The signals to the job that a rank cannot answer for, since it had ended.
    late_signals: BTreeSet<i32>,
    /// All signals to the job.
    signals: BTreeSet<i32>,
    /// When the other machines were last told of a crash on this one.
    last_crash_news: Option<Instant>,
    /// Likewise of any machine's departure.
    last_departure_news: Option<Instant>,
    /// The rank of this machine whose failure has been announced.
    culprit: Option<Rank>,
}

/// The next barrier.
#[derive(Default)]
struct Barrier {
    /// Whether a rank of this machine waits at it.
    is_entered: bool,
    /// How many proxies and child machines have arrived.
    arrivals: usize,
    news: Pairs,
}

impl<'job> Supervisor<'job> {
    pub fn new(
        job: &'job Job,
        proxies: Proxies,
        tree: Tree,
        injector: Injector<'job>,
        events: Sender<Event>,
    ) -> Self {
        Self {
            job,
            proxies_present: proxies.size(),
            proxies,
            unfinished: 1 + tree.children(),
            vigil: Vigil::new(&tree),
            extinction: Extinction::new(tree.links()),
            extinct_for: None,
            has_told_of_extinction: false,
            survivors: Survivors::new(&tree, job.outage_deadline),
            notice: Notice::default(),
            events,
            has_keepers: false,
            noticeboard: None,
            ending_mark: EndingMark::new(job.ending_mark.clone()),
            tree,
            injector,
            rank_table: RankTable::new(&job.site, job.timeouts, job.is_newcomer),
            respawns_left: job.respawns,
            left_out: BTreeSet::new(),
            barrier: Barrier::default(),
            absence: None,
            has_started: false,
            is_shoals: false,
            abort: None,
            clock: Clock::start(),
            stalled_for: None,
            deserted_for: None,
            stranded_for: None,
            has_killed_stragglers: false,
            request_to_end: None,
            last_order_to_end: None,
            is_order_obeyed: false,
            heedless_spares: BTreeMap::new(),
            has_met_other_library: false,
            is_ending_on_request: false,
            reminder: None,
            time_limit: job.time_limit,
            pace: None,
            loss: None,
            has_lost_reader: false,
            fatal_signals: BTreeSet::new(),
            late_signals: BTreeSet::new(),
            signals: BTreeSet::new(),
            curfew: None,
            verdict: None,
            last_crash_news: None,
            last_departure_news: None,
            culprit: None,
        }
    }

    /// Sees the job to its end, and returns its exit status.
    pub fn supervise(mut self, inbox: &Receiver<Event>) -> u8 {
        self.injector.start_clock(Origin::Launch);
        while self.proxies_present > 0 {
            let timeout = self.next_alarm().map_or(Duration::MAX, |alarm| alarm - Instant::now());
            let event = inbox.recv_timeout(timeout);
            self.count_time();
            if let Ok(event) = event {
                self.handle(event);
            }
            if self.pace.is_none() {
                self.injector.apply_due(&self.proxies, &mut self.rank_table);
                self.watch_barrier();
                self.look_for_epitaph();
                self.kill_for_respawning();
                self.kill_heedless_spares();
                let is_deserted = self.rank_table.are_only_stragglers_left(self.has_started)
                    && !self.injector.will_wake_ranks();
                time_while(is_deserted, &mut self.deserted_for);
                time_while(self.rank_table.are_only_stranded_left(), &mut self.stranded_for);
                self.kill_stranded();
            }
            self.ending_mark.update(|| self.rank_table.ledger.has_open_loss());
            self.watch_extinction();
            self.remind();
            if self.time_limit.take_if(|time| *time <= Instant::now()).is_some() {
                self.proxies.order_all(&Order::StopAnnouncing);
                if !self.has_finished() {
                    self.fail("the job has reached its --timeout; ending it", TIMED_OUT);
                }
            }
            if let Some((_, status)) = self.pending_abort().filter(|&(time, _)| time <= Instant::now()) {
                self.fail("the job was aborted on another machine; ending it", status);
            }
            self.finish_if_over();
        }
        self.await_recovery(inbox);
        let excused = self.rank_table.ledger.excused();
        if let Some(board) = self.noticeboard.as_ref().filter(|_| excused.is_some() || self.abort.is_some()) {
            board.post_epitaph(excused);
        }
        self.wind_up(inbox)
    }

    fn watch_extinction(&mut self) {
        let has_no_ranks = self.has_started
            && !self.rank_table.ledger.has_finished()
            && (self.has_finished() || self.rank_table.are_only_applicants_left());
        for (link, is_extinct) in self.extinction.update(has_no_ranks, Instant::now()) {
            self.tree.send_on(link, &Note::Extinct(is_extinct));
        }
        time_while(self.extinction.is_complete(), &mut self.extinct_for);
        if self.extinct_for >= Some(STALL) && !std::mem::replace(&mut self.has_told_of_extinction, true) {
            self.proxies.order_all(&Order::StopAnnouncing);
        }
    }

    fn look_for_epitaph(&mut self) {
        let are_all_stopped = self.rank_table.count(State::Running) == 0 && !self.rank_table.have_all_ended();
        if let Some(excused) =
            self.noticeboard.as_ref().filter(|_| are_all_stopped).and_then(Noticeboard::epitaph)
        {
            if let Some(excused) = excused {
                self.excuse(excused);
            }
            self.rank_table.note_departure();
        }
    }

    /// Keeps a machine that has lost all its ranks until it hears whether the job has finished without them.
    fn await_recovery(&mut self, inbox: &Receiver<Event>) {
        while self.has_started
            && self.verdict.is_none()
            && !self.is_ending_on_request
            && self.abort.is_none()
            && self.job.time_limit.is_none_or(|time| Instant::now() < time)
            && self.rank_table.needs_word_of_recovery()
            && self.survivors.sides() > 0
        {
            self.survivors.advance(self.clock.step(), &self.tree);
            if let Ok(event) = inbox.recv_timeout(TICK) {
                self.handle(event);
            }
        }
    }

    fn count_time(&mut self) {
        let step = self.clock.step();
        self.rank_table.advance(step, self.has_started);
        self.vigil.advance(step);
        for time in
            [&mut self.stalled_for, &mut self.deserted_for, &mut self.stranded_for, &mut self.extinct_for]
                .into_iter()
                .flatten()
        {
            *time += step;
        }
    }

    fn next_alarm(&self) -> Option<Instant> {
        let keeps_vigil = !self.tree.is_alone() && !self.has_started;
        let tick = (keeps_vigil
            || self.stranded_for.or(self.extinct_for).is_some()
            || self.rank_table.count(State::Stopped) > 0)
            .then(|| Instant::now() + TICK);
        let curfew = self.curfew.filter(|_| self.pace < Some(Pace::Hasty));
        let fault = self.injector.next_due().filter(|_| self.pace.is_none());
        let abort = self.pending_abort().map(|(time, _)| time);
        [tick, curfew, fault, abort, self.reminder, self.time_limit, self.ending_mark.next_due()]
            .into_iter()
            .flatten()
            .min()
    }

    fn has_finished(&self) -> bool {
        self.rank_table.have_all_ended() && !self.injector.is_restarting()
    }

    /// Whether this machine has yet to hear that a job that is not Shoal's has ended on all.
    fn is_needed_by_others(&self) -> bool {
        !self.tree.is_alone() && !self.has_started && self.verdict.is_none() && self.request_to_end.is_none()
    }

    /// Kills the programs that the job has finished without. Their wrappers may have files to save, and are waited for.
    fn kill_stranded(&mut self) {
        let has_stragglers = self.deserted_for >= Some(LAST_WORDS)
            && self.rank_table.stranded().next().is_some()
            && !std::mem::replace(&mut self.has_killed_stragglers, true);
        if has_stragglers || self.stranded_for >= Some(STRANDED) {
            if has_stragglers {
                self.announce_stragglers();
            }
            (self.deserted_for, self.stranded_for) = (None, Some(Duration::ZERO));
            self.proxies.order_all(&Order::StopAnnouncing);
            for rank in Vec::from_iter(self.rank_table.stranded()) {
                self.rank_table.hit(rank);
                self.proxies.order(self.job.site.layout.node_of(rank), &Order::KillProgram(rank));
            }
        }
    }

    fn announce_stragglers(&self) {
        if let Some(rank) = self.rank_table.first(State::Stopped) {
            let example = self.job.site.describe(rank);
            say(format_args!("only stopped ranks are left, such as {example}; killing them"));
        }
    }

    fn finish_if_over(&mut self) {
        // Stragglers get a moment too, since the last thing that another rank did may have been to wake them.
        // One whose program was killed counts as stopped until its proxy has seen that.
        let grace = if self.has_killed_stragglers { STALL } else { LAST_WORDS };
        let is_deserted = self.deserted_for >= Some(grace)
            || (!self.job.has_other_machines || self.extinct_for >= Some(STALL))
                && self.rank_table.are_only_applicants_left();
        let pace = match self.curfew {
            Some(curfew) if self.has_finished() || curfew <= Instant::now() => Pace::Hasty,
            None if is_deserted || (self.has_finished() && !self.is_needed_by_others()) => Pace::Patient,
            _ => return,
        };
        if self.pace < Some(pace) {
            if pace == Pace::Patient {
                self.announce_stragglers();
            }
            self.pace = Some(pace);
            if is_deserted && self.rank_table.ledger.has_finished() {
                // Nobody is left to hear of those that are killed now.
                self.proxies.order_all(&Order::StopAnnouncing);
            }
            self.proxies.order_all(&Order::Finish(pace));
        }
    }

    /// Returns the exit status, once all output is out.
    fn wind_up(mut self, inbox: &Receiver<Event>) -> u8 {
        self.report_later_failures();
        self.report_failed_finalize();
        self.report_cut_off();
        self.injector.report_unused();
        self.flush(inbox);
        // That may have failed, and said so.
        self.flush(inbox);
        let status =
            match self.verdict.filter(|&status| status != 0).unwrap_or(self.rank_table.ledger.status()) {
                0 => self.loss.unwrap_or(0),
                status => status,
            };
        self.flush(inbox);
        EXCUSED_NODES.get_or_init(|| self.excused_nodes());
        self.tree.part();
        status
    }

    fn excused_nodes(&self) -> Vec<Node> {
        let (layout, excused) = (&self.job.site.layout, self.rank_table.ledger.excused().unwrap_or_default());
        let excused: std::collections::BTreeSet<_> = excused.into_iter().flatten().collect();
        (0..layout.nodes())
            .filter(|&node| layout.ranks_on(node).all(|rank| excused.contains(&rank)))
            .collect()
    }

    /// Waits for the reader for as long as it takes, unless a signal has asked for the end and it reads nothing.
    fn flush(&mut self, inbox: &Receiver<Event>) {
        console::flush(self.events.clone(), Event::Flushed);
        let mut progress = console::progress();
        while !self.has_lost_reader {
            match inbox.recv_timeout(READER_TIMEOUT) {
                Ok(Event::Flushed) => return,
                Ok(event) => self.handle(event),
                Err(_) => {
                    let is_stuck = std::mem::replace(&mut progress, console::progress()) == progress;
                    if let Some((signal, _)) = self.request_to_end.filter(|_| is_stuck) {
                        self.loss.get_or_insert(Ending::Killed(signal).status());
                        self.has_lost_reader = true;
                    }
                }
            }
        }
    }

    /// The status is the first cause's, which would hide that the survivors did not finish well either.
    fn report_later_failures(&self) {
        if !self.rank_table.ledger.has_crash() || self.curfew.is_some() || self.request_to_end.is_some() {
            return;
        }
        let mut later = self.rank_table.ledger.failures().filter(|&(rank, _)| Some(rank) != self.culprit);
        if let Some((rank, ending)) = later.next() {
            let (count, example) = (1 + later.count(), self.describe_ended(rank));
            say(format_args!("{count} more failed later; first, {example} {ending}"));
        }
    }

    fn report_cut_off(&mut self) {
        if let Some(&signal) = self.fatal_signals.intersection(&self.late_signals).next()
            && self.verdict.or(self.loss).unwrap_or(0) == 0
            && self.rank_table.ledger.status() == 0
        {
            let ending = Ending::Killed(signal);
            say(format_args!("a process that a rank had left running {ending}; its output may be lost"));
            self.loss = Some(ending.status());
        }
    }

    /// A program that ignores that error would otherwise end with 0, though it has lost a rank or a message.
    fn report_failed_finalize(&mut self) {
        if let Some(Objection::FailedFinalize(rank)) = self.rank_table.ledger.objection()
            && self.verdict.is_none()
        {
            say(format_args!(
                "MPI_Finalize failed for {}, so the job has failed",
                self.job.site.describe(rank)
            ));
            self.loss.get_or_insert(1);
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Report(report) => self.handle_report(report),
            Event::Heard(Heard { link, note: Some(note) }) => self.handle_note(note, link),
            Event::Heard(Heard { link, note: None }) => self.lose(link),
            Event::Signal(signal) => self.take_signal(signal),
            Event::NoticeOver { is_empty: true } => _ = self.notice.release(),
            Event::NoticeOver { is_empty: false } => self.end_notice(),
            Event::ReceiptDue(node) => {
                // A program that was asked to end may have stopped short.
                let is_whole = self.loss.is_none() && self.request_to_end.is_none() && self.curfew.is_none();
                self.proxies.order(node, &Order::Receipt { is_whole })
            }
            Event::Flushed => {}
            Event::Left { is_orderly } => {
                self.proxies_present -= 1;
                if !is_orderly {
                    self.loss.get_or_insert(1);
                    self.fail("one of the launcher's own processes has died; ending the job", 1);
                }
            }
            Event::Unwritable(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                self.lose_output(Ending::Killed(SIGPIPE).status(), None);
            }
            Event::Unwritable(error) => {
                self.lose_output(1, Some(format!("cannot write the job's output: {error}")));
            }
        }
    }

    /// The job's status then cannot be 0, however its ranks end.
    fn lose_output(&mut self, status: u8, reason: Option<String>) {
        if self.loss.is_none() {
            self.loss = Some(status);
            reason.iter().for_each(say);
        }
        if self.pace.is_some() {
            self.set_curfew(LAST_WORDS);
        } else if self.request_to_end.is_none() {
            // Otherwise the ranks may be saving their work, and the signal has ended the reader, as Ctrl-C ends `tee`.
            self.end(status, reason);
        }
    }

    fn handle_report(&mut self, report: Report) {
        match report {
            Report::Output(..) | Report::WantsReceipt | Report::Farewell => {
                unreachable!("the crew takes these itself")
            }
            Report::Waiting => self.barrier.is_entered = true,
            Report::Arrived(news) => {
                self.barrier.is_entered = true;
                self.arrive(news);
            }
            Report::Stopped { rank, has_finalized } => self.rank_table.stop(rank, has_finalized),
            Report::Suspension(has_begun) => self.rank_table.note_suspension(has_begun),
            Report::Continued(rank) => self.rank_table.run(rank),
            Report::Ended(rank, ending) if self.pace.is_some() => {
                if self.rank_table.is_applicant(rank) {
                    self.rank_table.withdraw(rank);
                }
                self.rank_table.end(rank, ending);
            }
            Report::Ended(rank, ending) => self.bury(rank, ending),
            Report::Restarted(rank) => {
                self.injector.note_restart();
                self.rank_table.run(rank);
            }
            Report::Said(rank, statement) => self.handle_statement(rank, statement),
            Report::Warning(text) => say(text),
            Report::OtherLibrary => {
                if !std::mem::replace(&mut self.has_met_other_library, true) {
                    say(
                        "this program is not using Shoal but another MPI library, so Shoal's promises and options do not apply; build it with Shoal's mpicc or mpifort, or if it is for MPICH, put `shoal mpich` before it",
                    );
                }
            }
            Report::Trouble(text, status) => self.fail(&text, status),
            Report::Leftover(name) if self.loss.is_none() => {
                self.loss = Some(1);
                say(format_args!(
                    "killing what the ranks have left running for {LINGER:?}, such as `{name}`; its output may be lost"
                ));
            }
            Report::Leftover(_) => {}
            Report::OrphanKilled { signal, is_filter } => {
                self.fatal_signals.insert(signal);
                // Nor can a rank know that its filter has died with the last of its output.
                self.late_signals.extend(self.signals.get(&signal).filter(|_| is_filter));
            }
        }
    }

    fn handle_statement(&mut self, rank: Rank, statement: Statement) {
        let ledger = &mut self.rank_table.ledger;
        match statement {
            Statement::Joined(process) => ledger.note_joining(rank, process),
            Statement::Started => self.injector.note_models_start(),
            Statement::Keeping => self.injector.await_models_start(),
            Statement::IgnoredRequest => _ = self.heedless_spares.insert(rank, Instant::now()),
            Statement::Crashing(status)
                if self.has_started && self.curfew.is_none() && self.request_to_end.is_none() =>
            {
                if !self.rank_table.is_victim(rank) {
                    self.note_crash(rank, status);
                }
            }
            Statement::Crashing(_) => {}
            Statement::Withdrew => self.rank_table.withdraw(rank),
            Statement::Finished(mut excused) => {
                // Without numbers, a job that nodes can join names nobody, and means all that have not finalized.
                if excused.is_empty() && !ledger.knows_numbers() {
                    excused.push(0..self.job.site.layout.size());
                }
                ledger.note_finish(rank);
                self.excuse(excused);
            }
            Statement::Failed(processes) => self.note_losses(&processes),
            Statement::LeftOut(processes) => self.note_left_out(processes),
            Statement::Recovered(processes) => ledger.note_recovery(&processes),
            Statement::FailedFinalize => ledger.note_failed_finalize(rank),
            Statement::Aborted { code, recovered } => {
                let status = ledger.status_of_abort(code, recovered.as_deref().unwrap_or_default());
                if recovered.is_some() {
                    self.spread_abort(status);
                }
                self.end(status, Some(format!("{} aborted the job", self.job.site.describe(rank))));
            }
        }
    }

    fn handle_note(&mut self, note: Note, link: usize) {
        match note {
            Note::Excused(ranks) => self.excuse(ranks),
            Note::Ping { has_ranks } => {
                if !has_ranks {
                    self.survivors.give_up(link);
                }
                self.tree.send_on(link, &Note::Pong);
            }
            Note::LeftOut(processes) => self.note_left_out(processes),
            Note::Aborted(status) => self.spread_abort(status),
            Note::Departed => {
                self.rank_table.note_departure();
                self.spread_departure(Some(link));
            }
            Note::Extinct(is_extinct) => self.extinction.hear(link, is_extinct, Instant::now()),
            Note::Pong => self.survivors.hear(link),
            Note::Terminated => {
                self.spread_termination(Some(link));
                self.end_notice();
            }
            // The rest no longer matters to ranks that have ended.
            _ if self.pace.is_some() => {}
            Note::Arrived(news) => self.arrive(news),
            Note::Release(news) => self.release(news),
            Note::Beat { has_waiters } => self.vigil.hear(link, has_waiters),
            Note::Done => self.count_finished(),
            Note::Absent(reason) => self.note_absence(reason),
            Note::Failed(process, status) => {
                if self.rank_table.ledger.note_crash(process, status) {
                    self.is_order_obeyed |= status <= 128;
                    self.tree.flood(&Note::Failed(process, status));
                }
            }
            // Its sender had not heard that start-up is over. The ranks will miss it by themselves.
            Note::End(..) if self.has_started => {
                self.note_absence(format!("{} has left", self.tree.name(link)))
            }
            Note::End(status, Some(reason)) => self.fail(&reason, status),
            Note::End(status, None) => self.end(status, None),
        }
    }

    fn lose(&mut self, link: usize) {
        self.extinction.hear(link, true, Instant::now());
        self.survivors.give_up(link);
        if self.pace.is_some() {
            return;
        }
        let machine = self.tree.name(link).to_owned();
        if self.has_started {
            self.note_absence(format!("{machine} has left"));
            self.tree.outlive(link);
        } else {
            self.fail(&format!("lost {machine}; ending the job"), 1);
        }
    }

    /// A machine that was frozen meanwhile would take the ended job for an outage.
    fn spread_abort(&mut self, status: u8) {
        if self.abort.is_none() {
            self.abort = Some((Instant::now() + SAVING_GRACE, status));
            self.tree.flood(&Note::Aborted(status));
        }
    }

    fn pending_abort(&self) -> Option<(Instant, u8)> {
        self.abort.filter(|_| self.verdict.is_none() && self.pace.is_none())
    }

    fn note_absence(&mut self, reason: String) {
        if self.absence.is_none() {
            self.tree.flood(&Note::Absent(reason.clone()));
            self.absence = Some(reason);
        }
    }

    fn note_crash(&mut self, rank: Rank, status: u8) {
        let Some(process) = self.rank_table.ledger.process(rank) else { return };
        self.rank_table.ledger.note_crash(process, status);
        if self.last_crash_news.is_none_or(|time| time.elapsed() >= CRASH_NEWS_INTERVAL) {
            self.last_crash_news = Some(Instant::now());
            self.tree.flood(&Note::Failed(process, status));
        }
    }

    /// Most machines end together, and one word will do for all.
    fn spread_departure(&mut self, source: Option<usize>) {
        if self.last_departure_news.is_none_or(|time| time.elapsed() >= CRASH_NEWS_INTERVAL) {
            self.last_departure_news = Some(Instant::now());
            for link in (0..self.tree.links()).filter(|&link| Some(link) != source) {
                self.tree.send_on(link, &Note::Departed);
            }
        }
    }

    fn excuse(&mut self, processes: Vec<Range<Process>>) {
        if self.rank_table.ledger.excuse(&processes) {
            self.tree.flood(&Note::Excused(processes));
        }
    }

    /// Ends a job that is not Shoal's on all machines, once no rank is left on any.
    fn count_finished(&mut self) {
        if !self.is_needed_by_others() {
            return;
        }
        self.unfinished = self.unfinished.saturating_sub(1);
        match self.unfinished {
            0 if self.tree.is_root() => self.end(0, None),
            0 => self.tree.send_up(&Note::Done),
            _ => {}
        }
    }

    fn arrive(&mut self, news: Pairs) {
        self.barrier.arrivals += 1;
        self.barrier.news.extend(news);
        if self.barrier.arrivals == self.proxies.size() + self.tree.children() {
            let news = std::mem::take(&mut self.barrier.news);
            if self.tree.is_root() { self.release(news) } else { self.tree.send_up(&Note::Arrived(news)) }
        }
    }

    fn release(&mut self, news: Pairs) {
        let ends_startup = news.iter().any(|(key, _)| key == STARTED_KEY);
        if ends_startup {
            self.has_keepers = news.iter().any(|(key, value)| key == STARTED_KEY && value == KEEPERS);
        }
        let awaits_models = self.job.has_workers_here() && self.has_keepers;
        self.is_shoals |= news.iter().any(|(key, _)| key.starts_with("shoal-"));
        self.barrier = Barrier::default();
        self.tree.send_down(&Note::Release(news.clone()));
        self.proxies.order_all(&Order::Release(news));
        if ends_startup {
            if std::mem::replace(&mut self.has_started, true) {
                self.stop_respawning();
            }
            self.noticeboard = self
                .job
                .join_directory
                .as_deref()
                .filter(|_| self.job.has_other_machines)
                .and_then(Noticeboard::of_current_job);
            self.left_out.clear();
            self.rank_table.begin_program();
            self.tree.outlast_outages(self.job.outage_deadline);
            if !awaits_models {
                self.injector.start_clock(Origin::Startup);
            }
        }
    }

    /// An order to end may have come just ahead of the news.
    fn note_losses(&mut self, processes: &[Range<Process>]) {
        self.rank_table.ledger.note_losses(processes);
        if self.last_order_to_end.is_some_and(|time| time.elapsed() < SILENCE) {
            self.end_wait_for_spares();
        }
    }

    fn note_left_out(&mut self, processes: Vec<Range<Process>>) {
        let before = self.left_out.len();
        self.left_out
            .extend(processes.iter().cloned().flatten().filter(|_| self.job.join_directory.is_some()));
        if self.left_out.len() == before {
            return;
        }
        self.note_losses(&processes);
        self.tree.flood(&Note::LeftOut(processes));
        if let Some(board) = &self.noticeboard {
            let _ = board.post_left_out(&self.left_out);
        }
    }

    /// A rank that stays stopped never learns that it was left out, and so would never make room for a new process.
    fn kill_for_respawning(&mut self) {
        if self.respawns_left == 0
            || self.rank_table.count(State::Stopped) == 0
            || self.injector.will_wake_ranks()
        {
            return;
        }
        let posted = self.noticeboard.as_ref().map(Noticeboard::left_out).unwrap_or_default();
        if let Some(rank) = self.rank_table.find_stopped_member(&(&self.left_out | &posted)) {
            say(format_args!(
                "{} is stopped, and was left out; killing it to respawn it",
                self.job.site.describe(rank)
            ));
            self.rank_table.withdraw(rank);
            self.proxies.order(self.job.site.layout.node_of(rank), &Order::KillProgram(rank));
        }
    }

    /// They would take the places of the ranks that obey, and run the job to its end.
    fn kill_heedless_spares(&mut self) {
        let is_recent = |time: Instant| time.elapsed() < OBEDIENCE;
        if self.is_order_obeyed && self.last_order_to_end.is_some_and(is_recent) {
            for (rank, _) in
                std::mem::take(&mut self.heedless_spares).into_iter().filter(|it| is_recent(it.1))
            {
                self.rank_table.hit(rank);
                self.respawns_left = 0;
                self.ending_mark.end_all_waits();
                self.proxies.order(self.job.site.layout.node_of(rank), &Order::KillProgram(rank));
            }
        }
    }

    /// A new process would run the script from its start, and take a rank of this program with the settings of the first.
    fn stop_respawning(&mut self) {
        if std::mem::take(&mut self.respawns_left) > 0 {
            say("--respawn covers only a script's first MPI program; to cover this one, launch it by itself");
            if !self.job.has_other_machines {
                self.ending_mark.end_all_waits();
            }
        }
    }

    /// Ranks that wait for spares run no step, in which they would act on a signal. A respawn may yet let them.
    fn end_wait_for_spares(&mut self) {
        let may_respawn = self.respawns_left > 0 && self.rank_table.count(State::Ended) == 0;
        self.ending_mark.end_this_wait(if may_respawn { STRANDED } else { Duration::ZERO });
    }

    /// The launcher does not know which rank a spare has taken, so it gives that one's number in the job.
    fn describe_ended(&self, rank: Rank) -> String {
        let (site, process) = (&self.job.site, self.rank_table.ledger.process(rank));
        let node = &site.names[site.layout.node_of(rank)];
        match process {
            Some(process)
                if process == rank
                    && !self.job.is_newcomer
                    && rank + self.job.spares < site.layout.size() =>
            {
                site.describe(rank)
            }
            Some(process) => format!("process {process} on {node}"),
            None => format!("a new process on {node}"),
        }
    }

    fn bury(&mut self, rank: Rank, ending: Ending) {
        let ending = match ending {
            // The launcher cannot see when the start-up of another library's program is over.
            Ending::Unfinalized(0) if !self.is_shoals && self.request_to_end.is_none() => ending,
            // It never came out of `MPI_Init`.
            Ending::Unfinalized(status) if !self.has_started => Ending::Exited(status),
            ending => ending,
        };
        let is_as_asked = self
            .signals
            .iter()
            .any(|&it| signals::asks_to_end(it) && ending.status() == Ending::Killed(it).status());
        let is_crash =
            self.curfew.is_none() && !is_as_asked && !self.rank_table.is_victim(rank) && ending.is_crash();
        let is_news = is_crash && !self.rank_table.has_failure();
        self.rank_table.end(rank, ending);
        let text = format!("{} {ending}", self.describe_ended(rank));
        let has_company = self.rank_table.count(State::Ended) < self.job.site.layout.size();
        // After a request to end, the others may still be saving their work.
        let is_ending = self.curfew.is_some() || self.request_to_end.is_some();
        if ending.status() != 0 && !self.has_started && has_company && !is_ending {
            self.fail(&format!("{text}; ending the job"), ending.status());
        } else if is_crash {
            self.note_crash(rank, ending.status());
            if is_news {
                say(text);
                self.culprit = Some(rank);
            }
        }
        self.note_absence(format!("{} has ended", self.job.site.describe(rank)));
        // A program may handle a request to end, and go on. So a rank that dies of another signal is still replaced.
        let has_chosen_to_end = ending.status() <= 128 && !self.rank_table.is_victim(rank)
            || matches!(ending, Ending::Unfinalized(ABOVE_ALL_SIGNALS..));
        let has_obeyed = is_as_asked || self.request_to_end.is_some() && has_chosen_to_end;
        self.is_ending_on_request |= has_obeyed || self.request_to_end.is_some() && ending.status() <= 128;
        self.heedless_spares.remove(&rank);
        self.is_order_obeyed |= has_obeyed && matches!(ending, Ending::Unfinalized(_));
        if has_obeyed && self.has_started {
            self.ending_mark.end_all_waits();
        }
        let may_respawn =
            self.has_started && self.curfew.is_none() && !has_obeyed && !self.injector.is_restarting();
        if may_respawn && self.respawns_left > 0 && self.rank_table.respawn(rank, ending) {
            self.respawns_left -= 1;
            self.proxies.order(self.job.site.layout.node_of(rank), &Order::Respawn(rank));
        }
        if self.has_finished() {
            self.count_finished();
            if self.has_started && self.rank_table.has_member_exited() {
                self.spread_departure(None);
            }
        }
    }

    /// Ends a job whose ranks wait for one that will not come.
    fn watch_barrier(&mut self) {
        let is_waiting =
            self.barrier.is_entered && self.curfew.is_none() && self.rank_table.count(State::Running) > 0;
        if !self.has_started {
            self.vigil.beat(&self.tree, is_waiting);
        }
        let is_awaited = self.job.timeouts
            && self.curfew.is_none()
            && (is_waiting || !self.has_started && self.vigil.has_waiters());
        let is_stalled = is_awaited && self.rank_table.count(State::Stopped) > 0;
        time_while(is_stalled, &mut self.stalled_for);
        let reason = if let Some(absence) = self.absence.as_ref().filter(|_| is_waiting) {
            absence.clone()
        } else if self.stalled_for.is_some_and(|time| time >= STALL) {
            let rank = self.rank_table.first(State::Stopped).expect("the roster counted one");
            format!("{} has been stopped for {STALL:?}", self.job.site.describe(rank))
        } else if let Some(link) = self.vigil.silent_link().filter(|_| is_awaited && !self.has_started) {
            format!("{} has been silent for {STALL:?}", self.tree.name(link))
        } else {
            return;
        };
        let reason = format!("{reason} while others wait for it in start-up; ending the job");
        match self.request_to_end {
            Some((signal, _)) => self.end(Ending::Killed(signal).status(), Some(reason)),
            None => self.fail(&reason, 1),
        }
    }

    fn take_signal(&mut self, signal: i32) {
        let is_notice = signal == SIGTERM
            && self.has_keepers
            && self.spread_termination(None)
            && self.job.has_other_machines
            && self.job.site.own.len() == 1
            && self.request_to_end.is_none()
            && self.pace.is_none()
            && self.curfew.is_none();
        if is_notice && self.notice.hold(self.events.clone()) {
            return;
        }
        if signals::asks_to_end(signal) {
            self.end_notice();
        }
        self.pass_on(signal);
    }

    /// Tells the other launchers that this one has had SIGTERM, or one beyond the link `source`. Returns whether that is the first lately.
    fn spread_termination(&mut self, source: Option<usize>) -> bool {
        for link in (0..self.tree.links()).filter(|&link| Some(link) != source) {
            if self.notice.is_news_on(link) {
                self.tree.send_on(link, &Note::Terminated);
            }
        }
        self.notice.note_signal()
    }

    fn end_notice(&mut self) {
        if self.notice.release() {
            self.pass_on(SIGTERM);
        }
    }

    /// How long ranks may take to act on a signal is for its sender to say. Only a second Ctrl-C kills them.
    fn pass_on(&mut self, signal: i32) {
        if signal == SIGTSTP {
            self.signal_all(SIGSTOP);
            signals::stay_suspended();
            self.signal_all(SIGCONT);
            (self.stalled_for, self.deserted_for) = (None, None);
            return;
        }
        self.signal_all(signal);
        self.signals.insert(signal);
        self.late_signals.extend((self.rank_table.count(State::Ended) > 0).then_some(signal));
        if !signals::asks_to_end(signal) {
            return;
        }
        self.proxies.order_all(&Order::StopAnnouncing);
        self.rank_table.ledger.note_request_to_end();
        self.is_ending_on_request |= self.pace.is_some();
        if [SIGINT, SIGTERM].contains(&signal) && self.has_started {
            (self.last_order_to_end, self.is_order_obeyed) = (Some(Instant::now()), false);
            self.end_wait_for_spares();
        }
        // A stopped rank could not act on it.
        self.signal_all(SIGCONT);
        self.deserted_for = None;
        match self.request_to_end {
            None => {
                self.request_to_end = Some((signal, Instant::now()));
                self.reminder = Some(Instant::now() + SIGNAL_NOTICE);
            }
            Some((_, time)) if signal == SIGINT && time.elapsed() >= SIGNAL_ECHO && self.curfew.is_none() => {
                say("interrupted again; killing the job");
                self.loss.get_or_insert(Ending::Killed(SIGINT).status());
                self.set_curfew(LAST_WORDS);
            }
            Some(_) => {}
        }
    }

    fn remind(&mut self) {
        if self.reminder.take_if(|time| *time <= Instant::now()).is_some() && self.pace.is_none() {
            say(
                "the ranks were asked to end, and some still run; to end them now, press Ctrl-C or send me signal 9",
            );
        }
    }

    fn signal_all(&self, signal: i32) {
        self.proxies.order_all(&Order::SignalAll(signal));
    }

    /// Only the first reason is given, since the rest are likely its echoes.
    fn fail(&mut self, reason: &str, status: u8) {
        if self.verdict.is_none() {
            say(reason);
        }
        self.end(status, Some(reason.into()));
    }

    /// Ends the job here, and tells the other machines why.
    fn end(&mut self, status: u8, reason: Option<String>) {
        let is_success = status == 0 && reason.is_none();
        if self.verdict.is_none() {
            self.verdict = Some(status);
            if !self.has_started {
                self.tree.flood(&Note::End(status, reason));
            }
        }
        if is_success || self.curfew.is_some() {
            return;
        }
        if self.has_started && self.pace.is_none() {
            // This has a rank save its output, even one that is stopped or cut off and has heard of no abort.
            self.proxies.order_all(&Order::SignalRanks(SIGTERM));
            self.signal_all(SIGCONT);
        }
        self.set_curfew(if self.has_started { SAVING_GRACE } else { LAST_WORDS });
    }

    fn set_curfew(&mut self, grace: Duration) {
        self.curfew = self.curfew.into_iter().chain([Instant::now() + grace]).min();
    }
}

/// Has `time` count for as long as `condition` holds without a break.
fn time_while(condition: bool, time: &mut Option<Duration>) {
    *time = condition.then(|| time.unwrap_or_default());
}
