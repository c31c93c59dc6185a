//! The supervisor's event loop, and its policy on failures.

use std::io;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use shoal_plan::Rank;
use shoal_pmi::STARTED_KEY;
use signal_hook::consts::{SIGCONT, SIGPIPE, SIGSTOP, SIGTSTP};

use super::console::say;
use super::crew::Crew;
use super::fault::Origin;
use super::injector::Injector;
use super::limits::{LAST_WORDS, SIGNAL_GRACE, STALL};
use super::roster::{Roster, State};
use super::wire::{Ending, Pairs, Report};
use super::{Job, signals};

pub enum Event {
    Report(Report),
    /// A keeper's stream has ended.
    Left,
    Signal(i32),
    /// The job's output cannot be written.
    Unwritable(io::Error),
}

pub struct Supervisor<'job> {
    job: &'job Job,
    crew: Crew,
    keepers_present: usize,
    injector: Injector<'job>,
    roster: Roster,
    barrier: Option<Barrier>,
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
}

/// A barrier that some rank has entered.
#[derive(Default)]
struct Barrier {
    keepers_arrived: usize,
    news: Pairs,
}

impl<'job> Supervisor<'job> {
    pub fn new(job: &'job Job, crew: Crew, injector: Injector<'job>) -> Self {
        Self {
            job,
            keepers_present: crew.size(),
            crew,
            injector,
            roster: Roster::new(job.layout.size()),
            barrier: None,
            has_started: false,
            stalled_since: None,
            deserted_since: None,
            curfew: None,
            verdict: None,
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
            let is_deserted = self.roster.are_only_stragglers_left() && !self.injector.will_wake_ranks();
            time_while(is_deserted, &mut self.deserted_since);
        }
        self.wind_up(inbox)
    }

    fn is_over(&self) -> bool {
        let have_all_ended = self.roster.count(State::Ended) == self.job.layout.size();
        (have_all_ended && !self.injector.is_restarting())
            || self.closing_time().is_some_and(|time| time <= Instant::now())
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
                self.job.describe(rank)
            ));
        }
        self.crew.dismiss();
        while self.keepers_present > 0 {
            match inbox.recv() {
                Ok(Event::Report(Report::Ended(rank, ending))) => self.roster.end(rank, ending.status()),
                Ok(Event::Left) | Err(_) => self.keepers_present -= 1,
                Ok(_) => {}
            }
        }
        self.injector.report_unused();
        self.verdict.unwrap_or(self.roster.status())
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Report(report) => self.handle_report(report),
            Event::Signal(signal) => self.pass_on(signal),
            Event::Left => {
                self.keepers_present -= 1;
                self.fail("one of the launcher's own processes has died; ending the job", 1);
            }
            Event::Unwritable(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                self.end(Ending::Killed(SIGPIPE).status());
            }
            Event::Unwritable(error) => self.fail(&format!("cannot write the job's output: {error}"), 1),
        }
    }

    fn handle_report(&mut self, report: Report) {
        match report {
            Report::Output(..) => unreachable!("the crew forwards output itself"),
            Report::Waiting => drop(self.barrier.get_or_insert_default()),
            Report::Arrived(news) => self.arrive(news),
            Report::Stopped(rank) => self.roster.set(rank, State::Stopped),
            Report::Continued(rank) => self.roster.set(rank, State::Running),
            Report::Ended(rank, ending) => self.bury(rank, ending),
            Report::Restarted(rank) => {
                self.injector.note_restart();
                self.roster.set(rank, State::Running);
            }
            // A node that is really frozen or cut off could not reach the launcher either.
            Report::Abort(rank, _) if self.roster.is_victim(rank) => {}
            // A status has eight bits, and a failure must not turn into success for that.
            Report::Abort(_, code) => self.end((code as u8).max(u8::from(code != 0))),
            Report::Trouble(text, status) => self.fail(&text, status),
        }
    }

    fn arrive(&mut self, news: Pairs) {
        let barrier = self.barrier.get_or_insert_default();
        barrier.keepers_arrived += 1;
        barrier.news.extend(news);
        let Some(Barrier { news, .. }) = self.barrier.take_if(|it| it.keepers_arrived == self.crew.size())
        else {
            return;
        };
        let ends_startup = news.iter().any(|(key, _)| key == STARTED_KEY);
        self.crew.release_barrier(news);
        if ends_startup {
            self.has_started = true;
            self.injector.start_clock(Origin::Startup);
        }
    }

    fn bury(&mut self, rank: Rank, ending: Ending) {
        let is_news = self.curfew.is_none() && !self.roster.has_failure() && !self.roster.is_victim(rank);
        self.roster.end(rank, ending.status());
        let text = format!("{} {ending}", self.job.describe(rank));
        let has_company = self.roster.count(State::Ended) < self.job.layout.size();
        if ending.status() != 0 && !self.has_started && has_company && self.curfew.is_none() {
            self.fail(&format!("{text}; ending the job"), ending.status());
        } else if is_news && matches!(ending, Ending::Killed(_)) {
            // One that exits has had the chance to explain itself.
            say(text);
        }
    }

    /// Ends a job whose ranks wait for one that will not come.
    fn watch_barrier(&mut self) {
        let is_waiting =
            self.barrier.is_some() && self.curfew.is_none() && self.roster.count(State::Running) > 0;
        let is_stalled = is_waiting && self.job.timeouts && self.roster.count(State::Stopped) > 0;
        time_while(is_stalled, &mut self.stalled_since);
        let (state, what) = if is_waiting && self.roster.count(State::Ended) > 0 {
            (State::Ended, "has ended".into())
        } else if self.stalled_since.is_some_and(|since| since.elapsed() >= STALL) {
            (State::Stopped, format!("has been stopped for {STALL:?}"))
        } else {
            return;
        };
        let culprit = self.job.describe(self.roster.first(state).expect("the roster counted one"));
        self.fail(&format!("{culprit} {what} while others wait for it in start-up; ending the job"), 1);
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
        self.end(status);
    }

    fn end(&mut self, status: u8) {
        self.verdict.get_or_insert(status);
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
