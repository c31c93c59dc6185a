//! The supervisor's event loop, and its policy on failures.
//!
//! Until Shoal's start-up is over, a failure on any machine ends the job on all, and all end together. From then
//! on each supervisor minds its own ranks, and nothing that another says or fails to say can end them.

use std::io;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use shoal_plan::Rank;
use shoal_pmi::STARTED_KEY;
use signal_hook::consts::{SIGCONT, SIGPIPE, SIGSTOP, SIGTERM, SIGTSTP};

use super::console::say;
use super::crew::Crew;
use super::fault::Origin;
use super::injector::Injector;
use super::limits::{LAST_WORDS, SIGNAL_GRACE, STALL};
use super::machines::{Heard, Note, Tree};
use super::roster::{Roster, State};
use super::wire::{Ending, Pairs, Report};
use super::{Job, signals};

pub enum Event {
    Report(Report),
    /// A keeper's stream has ended.
    Left,
    Heard(Heard),
    Signal(i32),
    /// The job's output cannot be written.
    Unwritable(io::Error),
}

pub struct Supervisor<'job> {
    job: &'job Job,
    crew: Crew,
    keepers_present: usize,
    tree: Tree,
    injector: Injector<'job>,
    roster: Roster,
    barrier: Barrier,
    /// Why no barrier can be completed any more, once that is known.
    absence: Option<String>,
    /// How many of this machine and its children have yet to see all ranks below them end.
    unfinished: usize,
    /// Whether Shoal's start-up is over. For other programs it never is.
    has_started: bool,
    /// Since when ranks have been waiting at a barrier while one is stopped.
    stalled_since: Option<Instant>,
    /// Since when only stopped ranks have been left.
    deserted_since: Option<Instant>,
    /// When whatever still runs is to be killed.
    curfew: Option<Instant>,
    /// An exit status that overrides those of the ranks.
    verdict: Option<u8>,
    /// The status of the first rank that failed by itself, on any machine. An abort that follows is only its echo.
    first_cause: Option<u8>,
    /// That rank, if it is this machine's.
    culprit: Option<Rank>,
}

/// The next barrier.
#[derive(Default)]
struct Barrier {
    /// Whether a rank of this machine waits at it.
    is_entered: bool,
    /// Of keepers and children.
    arrivals: usize,
    news: Pairs,
}

impl<'job> Supervisor<'job> {
    pub fn new(job: &'job Job, crew: Crew, tree: Tree, injector: Injector<'job>) -> Self {
        Self {
            job,
            keepers_present: crew.size(),
            crew,
            unfinished: 1 + tree.children(),
            tree,
            injector,
            roster: Roster::new(&job.site),
            barrier: Barrier::default(),
            absence: None,
            has_started: false,
            stalled_since: None,
            deserted_since: None,
            curfew: None,
            verdict: None,
            first_cause: None,
            culprit: None,
        }
    }

    /// Sees the job to its end, and returns its exit status.
    pub fn supervise(mut self, inbox: &Receiver<Event>) -> u8 {
        self.injector.start_clock(Origin::Launch);
        while !self.is_over() {
            let patience = self.next_alarm().map_or(Duration::MAX, |alarm| alarm - Instant::now());
            if let Ok(event) = inbox.recv_timeout(patience) {
                self.handle(event);
            }
            self.injector.apply_due(&self.crew, &mut self.roster);
            self.watch_barrier();
            let is_deserted = self.roster.are_only_stragglers_left()
                && !self.roster.have_all_ended()
                && !self.injector.will_wake_ranks();
            time_while(is_deserted, &mut self.deserted_since);
        }
        self.wind_up(inbox)
    }

    fn is_over(&self) -> bool {
        let is_needed_by_others = !self.tree.is_alone() && !self.has_started && self.curfew.is_none();
        (self.has_finished() && !is_needed_by_others)
            || self.closing_time().is_some_and(|time| time <= Instant::now())
    }

    fn has_finished(&self) -> bool {
        self.roster.have_all_ended() && !self.injector.is_restarting()
    }

    /// Stragglers get a moment too, since a suspended job's ranks are not all woken at the same instant.
    fn closing_time(&self) -> Option<Instant> {
        self.deserted_since.map(|since| since + LAST_WORDS).into_iter().chain(self.curfew).min()
    }

    fn next_alarm(&self) -> Option<Instant> {
        let stall = self.stalled_since.map(|since| since + STALL);
        [self.closing_time(), stall, self.injector.next_due()].into_iter().flatten().min()
    }

    /// Kills what remains, and waits until all output is out.
    fn wind_up(mut self, inbox: &Receiver<Event>) -> u8 {
        if let (None, Some(rank)) = (self.curfew, self.roster.first(State::Stopped)) {
            say(format_args!(
                "only stopped ranks are left, such as {}; killing them",
                self.job.site.describe(rank)
            ));
        }
        self.crew.dismiss();
        while self.keepers_present > 0 {
            match inbox.recv() {
                Ok(Event::Report(Report::Ended(rank, ending))) => self.roster.end(rank, ending),
                Ok(Event::Left) | Err(_) => self.keepers_present -= 1,
                Ok(_) => {}
            }
        }
        self.report_later_failures();
        self.injector.report_unused();
        let status = self.verdict.unwrap_or(self.roster.status());
        if status == 0 {
            self.tree.close_doors();
        }
        self.tree.part();
        status
    }

    /// The status is the first cause's, which would hide that the survivors did not finish well either.
    fn report_later_failures(&self) {
        if self.first_cause.is_none() || self.curfew.is_some() {
            return;
        }
        let mut later = self.roster.failures().filter(|&(rank, _)| Some(rank) != self.culprit);
        if let Some((rank, ending)) = later.next() {
            let (count, example) = (1 + later.count(), self.job.site.describe(rank));
            say(format_args!("{count} more failed later; first, {example} {ending}"));
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Report(report) => self.handle_report(report),
            Event::Heard(Heard { link, note: Some(note) }) => self.handle_note(note, link),
            Event::Heard(Heard { link, note: None }) => self.lose(link),
            Event::Signal(signal) => self.pass_on(signal),
            Event::Left => {
                self.keepers_present -= 1;
                self.fail("one of the launcher's own processes has died; ending the job", 1);
            }
            Event::Unwritable(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                self.end(Ending::Killed(SIGPIPE).status(), None);
            }
            Event::Unwritable(error) => self.fail(&format!("cannot write the job's output: {error}"), 1),
        }
    }

    fn handle_report(&mut self, report: Report) {
        match report {
            Report::Output(..) => unreachable!("the crew forwards output itself"),
            Report::Waiting => self.barrier.is_entered = true,
            Report::Arrived(news) => {
                self.barrier.is_entered = true;
                self.arrive(news);
            }
            Report::Stopped(rank) => self.roster.set(rank, State::Stopped),
            Report::Continued(rank) => self.roster.set(rank, State::Running),
            Report::Ended(rank, ending) => self.bury(rank, ending),
            Report::Restarted(rank) => {
                self.injector.note_restart();
                self.roster.set(rank, State::Running);
            }
            Report::Withdrew(rank) => self.roster.hit(rank),
            Report::Abort(rank, code) => self.abort(rank, code),
            Report::Trouble(text, status) => self.fail(&text, status),
        }
    }

    fn handle_note(&mut self, note: Note, link: usize) {
        match note {
            Note::Arrived(news) => self.arrive(news),
            Note::Release(news) => self.release(news),
            Note::Done => self.count_finished(),
            Note::Absent(reason) => self.note_absence(reason),
            Note::Failed(status) => self.note_cause(status),
            Note::Closing => self.tree.close_doors(),
            // Its sender had not heard that start-up is over. The ranks will miss it by themselves.
            Note::End(..) if self.has_started => {
                self.note_absence(format!("{} has left", self.tree.name(link)))
            }
            Note::End(status, Some(reason)) => self.fail(&reason, status),
            Note::End(status, None) => self.end(status, None),
        }
    }

    fn lose(&mut self, link: usize) {
        let machine = self.tree.name(link).to_owned();
        if self.has_started {
            self.note_absence(format!("{machine} has left"));
            self.tree.outlive(link);
        } else {
            self.fail(&format!("lost {machine}; ending the job"), 1);
        }
    }

    fn note_absence(&mut self, reason: String) {
        if self.absence.is_none() {
            self.tree.flood(&Note::Absent(reason.clone()));
            self.absence = Some(reason);
        }
    }

    fn note_cause(&mut self, status: u8) {
        if self.first_cause.is_none() {
            self.first_cause = Some(status);
            self.tree.flood(&Note::Failed(status));
        }
    }

    fn abort(&mut self, rank: Rank, code: i32) {
        if self.has_started && self.verdict.is_none() {
            // A rank that is stopped or cut off has not heard of the abort. This lets it save its output.
            self.crew.signal_all(SIGTERM);
            self.crew.signal_all(SIGCONT);
        }
        // A status has eight bits, and a failure must not turn into success for that.
        let status = self.first_cause.unwrap_or((code as u8).max(u8::from(code != 0)));
        self.end(status, Some(format!("{} aborted the job", self.job.site.describe(rank))));
    }

    /// Ends a job that is not Shoal's on all machines, once no rank is left on any.
    fn count_finished(&mut self) {
        if self.has_started || self.tree.is_alone() || self.curfew.is_some() {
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
        if self.barrier.arrivals == self.crew.size() + self.tree.children() {
            let news = std::mem::take(&mut self.barrier.news);
            if self.tree.is_root() { self.release(news) } else { self.tree.send_up(&Note::Arrived(news)) }
        }
    }

    fn release(&mut self, news: Pairs) {
        let ends_startup = news.iter().any(|(key, _)| key == STARTED_KEY);
        self.barrier = Barrier::default();
        self.tree.send_down(&Note::Release(news.clone()));
        self.crew.release_barrier(news);
        if ends_startup {
            self.has_started = true;
            self.injector.start_clock(Origin::Startup);
        }
    }

    fn bury(&mut self, rank: Rank, ending: Ending) {
        let ending = match ending {
            // It never came out of `MPI_Init`.
            Ending::Unfinalized(status) if !self.has_started => Ending::Exited(status),
            ending => ending,
        };
        let is_news = self.curfew.is_none() && !self.roster.has_failure() && !self.roster.is_victim(rank);
        self.roster.end(rank, ending);
        let text = format!("{} {ending}", self.job.site.describe(rank));
        let has_company = self.roster.count(State::Ended) < self.job.site.layout.size();
        if ending.status() != 0 && !self.has_started && has_company && self.curfew.is_none() {
            self.fail(&format!("{text}; ending the job"), ending.status());
        } else if is_news && !matches!(ending, Ending::Exited(_)) {
            // One that has finalized has had the chance to explain itself.
            say(text);
            self.culprit = Some(rank);
            self.note_cause(ending.status());
        }
        self.note_absence(format!("{} has ended", self.job.site.describe(rank)));
        if self.has_finished() {
            self.count_finished();
        }
    }

    /// Ends a job whose ranks wait for one that will not come.
    fn watch_barrier(&mut self) {
        let is_waiting =
            self.barrier.is_entered && self.curfew.is_none() && self.roster.count(State::Running) > 0;
        let is_stalled = is_waiting && self.job.timeouts && self.roster.count(State::Stopped) > 0;
        time_while(is_stalled, &mut self.stalled_since);
        let reason = if let Some(absence) = self.absence.as_ref().filter(|_| is_waiting) {
            absence.clone()
        } else if self.stalled_since.is_some_and(|since| since.elapsed() >= STALL) {
            let rank = self.roster.first(State::Stopped).expect("the roster counted one");
            format!("{} has been stopped for {STALL:?}", self.job.site.describe(rank))
        } else {
            return;
        };
        self.fail(&format!("{reason} while others wait for it in start-up; ending the job"), 1);
    }

    fn pass_on(&mut self, signal: i32) {
        if signal == SIGTSTP {
            self.crew.signal_all(SIGSTOP);
            // This returns when the supervisor is continued.
            let _ = signal_hook::low_level::raise(SIGSTOP);
            self.crew.signal_all(SIGCONT);
            (self.stalled_since, self.deserted_since) = (None, None);
            return;
        }
        self.crew.signal_all(signal);
        if signals::asks_to_end(signal) {
            // Whoever asks twice has run out of patience.
            let grace = if self.curfew.is_none() { SIGNAL_GRACE } else { LAST_WORDS };
            self.set_curfew(grace);
        }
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
        if self.verdict.is_none() {
            self.verdict = Some(status);
            if !self.has_started {
                self.tree.flood(&Note::End(status, reason));
            }
        }
        self.set_curfew(LAST_WORDS);
    }

    fn set_curfew(&mut self, grace: Duration) {
        self.curfew = self.curfew.into_iter().chain([Instant::now() + grace]).min();
    }
}

/// Keeps in `since` the time from which `condition` has held without a break.
fn time_while(condition: bool, since: &mut Option<Instant>) {
    *since = condition.then(|| since.unwrap_or_else(Instant::now));
}
