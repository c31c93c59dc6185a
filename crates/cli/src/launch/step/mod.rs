//! A job as a step of Slurm's.
//!
//! ```text
//!     mpiexec -- srun ~~ slurmstepd -- shoal task -- rank
//! ```
//!
//! The status of `srun` is no evidence: it is 0 if a node is lost, and 137 for a crash that the job recovered from. So each
//! [task] sends [records](record) to the launcher, which keeps the same [`Ledger`] as `shoal run`.

mod courier;
mod record;
mod relay;
mod roster;
mod task;

use std::collections::BTreeSet;
use std::io;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use shoal_os::process::thread_with_stack;
use shoal_plan::Rank;
use shoal_program::relay::LAST_CALL;
use signal_hook::consts::{SIGCONT, SIGINT, SIGPIPE, SIGTERM, SIGTSTP, SIGURG};

use self::record::Record;
use self::relay::{HAS_LOST_READER, IS_WAITING};
use self::roster::Roster;
pub use self::task::run_task;
use super::clock::Clock;
use super::console::{self, say};
use super::ledger::Objection;
use super::limits::{READER_TIMEOUT, SAVERS_SILENCE, SAVING_GRACE, SIGNAL_ECHO, STACK_BYTES, TICK};
use super::signals;
use super::supervisor::TIMED_OUT;
use super::wire::{Ending, Statement};

/// What the launcher must know of a job that `srun` starts.
#[derive(Clone, Copy)]
pub struct StepJob {
    pub is_newcomer: bool,
    pub timeouts: bool,
    pub is_labelled: bool,
    pub time_limit: Option<Duration>,
}

enum Event {
    Record(Rank, Record),
    Damaged(Rank),
    Signal(i32),
    Unwritable(io::Error),
    /// One of the two streams has ended.
    Relayed,
    /// Both have, and all that they held has been written.
    Flushed,
}

struct Step {
    job: StepJob,
    srun: Child,
    /// How `srun` has ended. Its number may then be a stranger's.
    outcome: Option<ExitStatus>,
    courier: Sender<i32>,
    /// The other end of that, until a task has said what `scancel` calls the step.
    early_signals: Option<Receiver<i32>>,
    roster: Roster,
    /// The tasks that wait for what their ranks have left running.
    lingering: BTreeSet<Rank>,
    /// Those whose ranks have left something that has yet to end.
    leftovers: BTreeSet<Rank>,
    /// The first signal that asked the job to end, and when it came.
    request_to_end: Option<(i32, Instant)>,
    /// How much longer the ranks of an aborted job have to end by themselves.
    abort_grace: Option<Duration>,
    /// When `srun` is next to be made to end, and by which signal.
    curfew: Option<(Instant, Signal)>,
    /// The ranks that are keepers, and have not ended.
    keepers: BTreeSet<Rank>,
    has_called_keepers: bool,
    /// An exit status that overrides those of the ranks.
    verdict: Option<u8>,
    /// The status that stands in for 0, since output has been lost or may have been.
    loss: Option<u8>,
}

/// Runs `srun`, whose command is to start `shoal --shoal-task` for each rank, and returns the job's exit status.
pub fn run_step(mut srun: Command, job: StepJob) -> Result<u8> {
    let (events, inbox) = mpsc::channel();
    signals::relay(events.clone(), Event::Signal)?;
    console::open(events.clone(), Event::Unwritable)?;
    // In a group of its own, it gets none of the terminal's signals, which it would turn into SIGKILL.
    srun.process_group(0).stdin(console::input()?).stdout(Stdio::piped()).stderr(Stdio::piped());
    shoal_os::launch::die_with_parent(&mut srun);
    let mut srun = srun.spawn().context("cannot run srun")?;
    let (output, errors) = srun.stdout.take().zip(srun.stderr.take()).expect("both are pipes");
    start_relay(&events, move |events| relay::output(output, job.is_labelled, events))?;
    start_relay(&events, move |_| relay::errors(errors))?;

    let mut step = Step::new(srun, job);
    let mut time_limit = job.time_limit.and_then(|time| Instant::now().checked_add(time));
    let (mut relays, mut is_flushed, mut progress) = (2, false, 0);
    let (mut clock, mut next_look, mut unread_for) = (Clock::start(), Instant::now(), Duration::ZERO);
    loop {
        match inbox.recv_timeout(TICK) {
            Ok(Event::Record(rank, record)) => step.note(rank, record)?,
            Ok(Event::Damaged(rank)) => step.lose(1, &format!("Slurm has damaged the output of rank {rank}")),
            Ok(Event::Signal(signal)) => step.pass_on(signal),
            Ok(Event::Unwritable(error)) => step.lose_output(&error),
            Ok(Event::Relayed) if relays > 1 => relays -= 1,
            Ok(Event::Relayed) => console::flush(events.clone(), Event::Flushed),
            Ok(Event::Flushed) => is_flushed = true,
            Err(_) => {}
        }
        if Instant::now() < next_look {
            continue;
        }
        next_look = Instant::now() + TICK;
        step.outcome = step.srun.try_wait()?;
        if let Some(outcome) = step.outcome.filter(|_| is_flushed || HAS_LOST_READER.load(Relaxed)) {
            if let Some(rank) = step.leftovers.first() {
                step.lose(
                    1,
                    &format!("giving up on what rank {rank} has left running; its output may be lost"),
                );
            }
            let (status, (sender, flushed)) = (step.status(outcome), mpsc::channel());
            console::flush(sender, ());
            let _ = flushed.recv_timeout(if is_flushed { READER_TIMEOUT } else { TICK });
            return Ok(status);
        }
        let (time, is_behind) = (clock.step(), console::is_writing());
        let is_stuck = std::mem::replace(&mut progress, console::progress()) == progress && is_behind;
        unread_for =
            if is_stuck && step.request_to_end.is_some() { unread_for + time } else { Duration::ZERO };
        if let Some((signal, _)) = step.request_to_end.filter(|_| unread_for >= READER_TIMEOUT) {
            step.verdict.get_or_insert(Ending::Killed(signal).status());
            HAS_LOST_READER.store(true, Relaxed);
        }
        if !IS_WAITING.load(Relaxed) {
            step.advance(time);
        }
        if time_limit.take_if(|time| *time <= Instant::now()).is_some() && step.outcome.is_none() {
            step.time_out();
        }
        step.enforce_curfew();
    }
}

fn start_relay(
    events: &Sender<Event>,
    relay: impl FnOnce(&Sender<Event>) -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let events = events.clone();
    let body = move || {
        let failure = relay(&events).err().map(Event::Unwritable);
        failure.into_iter().chain([Event::Relayed]).try_for_each(|event| events.send(event)).ok()
    };
    thread_with_stack(STACK_BYTES).spawn(body).map(drop)
}

impl Step {
    fn new(srun: Child, job: StepJob) -> Self {
        let (courier, early_signals) = mpsc::channel();
        Self {
            job,
            srun,
            outcome: None,
            abort_grace: None,
            courier,
            early_signals: Some(early_signals),
            // Until a task has said how many there are.
            roster: Roster::new(1, job.is_newcomer, job.timeouts),
            lingering: BTreeSet::new(),
            leftovers: BTreeSet::new(),
            request_to_end: None,
            curfew: None,
            keepers: BTreeSet::new(),
            has_called_keepers: false,
            verdict: None,
            loss: None,
        }
    }

    fn note(&mut self, rank: Rank, record: Record) -> io::Result<()> {
        let ledger = &mut self.roster.ledger;
        match record {
            Record::Began { name, tasks } => {
                if let Some(signals) = self.early_signals.take() {
                    self.roster = Roster::new(tasks, self.job.is_newcomer, self.job.timeouts);
                    courier::start(name, signals)?;
                }
                self.roster.hear(rank);
            }
            Record::Output(..) => unreachable!("the relay takes these itself"),
            Record::Starts => self.roster.note_start(rank),
            Record::Runs => self.roster.hear(rank),
            Record::Keeps => _ = self.keepers.insert(rank),
            Record::Saves => {
                if let Some((time, _)) = self.curfew.as_mut().filter(|_| self.has_called_keepers) {
                    *time = Instant::now() + SAVERS_SILENCE;
                }
            }
            Record::WrapperRunsOn => self.roster.wait_for_wrapper(),
            Record::Said(Statement::Joined(process)) => ledger.note_joining(rank, process),
            Record::Said(Statement::Crashing(status)) => {
                if let Some(process) = ledger.process(rank) {
                    ledger.note_crash(process, status);
                }
            }
            Record::Said(Statement::Started) => self.roster.note_end_of_start(rank),
            Record::Said(Statement::Withdrew) => self.roster.withdraw(rank),
            Record::Said(Statement::Finished(excused)) => {
                ledger.note_finish(rank);
                ledger.excuse(&excused);
            }
            Record::Said(
                Statement::Keeping | Statement::IgnoredRequest | Statement::Failed(_) | Statement::LeftOut(_),
            ) => {}
            Record::Said(Statement::Recovered(processes)) => ledger.note_recovery(&processes),
            Record::Said(Statement::FailedFinalize) => self.roster.note_failed_finalize(rank),
            Record::Said(Statement::Aborted { code, recovered }) => {
                self.verdict
                    .get_or_insert_with(|| ledger.status_of_abort(code, &recovered.unwrap_or_default()));
                self.abort_grace.get_or_insert(SAVING_GRACE);
            }
            Record::Lingers => _ = self.lingering.insert(rank),
            Record::Leftover => _ = self.leftovers.insert(rank),
            Record::Drained => _ = self.leftovers.remove(&rank),
            Record::Ended(ending) => {
                self.lingering.remove(&rank);
                self.keepers.remove(&rank);
                self.roster.end(rank, ending, self.request_to_end.is_some());
            }
        }
        Ok(())
    }

    fn advance(&mut self, time: Duration) {
        if let Some((rank, ending)) = self.roster.absentee().filter(|_| self.verdict.is_none()) {
            say(format_args!("rank {rank} {ending} while others wait for it in start-up; ending the job"));
            self.verdict = Some(ending.status().max(1));
            self.abort_grace.get_or_insert(SAVING_GRACE);
        }
        self.abort_grace = self.abort_grace.map(|grace| grace.saturating_sub(time));
        if self.roster.advance(time) || self.abort_grace == Some(Duration::ZERO) {
            self.set_curfew(Duration::ZERO);
        }
    }

    /// As under `shoal run`, only a second Ctrl-C kills the ranks.
    fn pass_on(&mut self, signal: i32) {
        let status = Ending::Killed(signal).status();
        self.signal_ranks(signal);
        if let Some(rank) = self.lingering.first().filter(|_| ![SIGTSTP, SIGURG].contains(&signal)) {
            self.lose(
                status,
                &format!("signal {signal} hits what rank {rank} has left running; its output may be lost"),
            );
        }
        if !signals::asks_to_end(signal) {
            return;
        }
        // A stopped rank could not act on it.
        self.signal_ranks(SIGCONT);
        self.roster.ledger.note_request_to_end();
        let (_, first) = *self.request_to_end.get_or_insert((signal, Instant::now()));
        let is_second = signal == SIGINT && first.elapsed() >= SIGNAL_ECHO;
        if is_second || self.early_signals.is_some() {
            self.verdict.get_or_insert(status);
            self.set_curfew(if is_second { Duration::ZERO } else { SAVING_GRACE });
        }
    }

    fn signal_ranks(&self, signal: i32) {
        let _ = self.courier.send(signal);
    }

    fn lose(&mut self, status: u8, reason: &str) {
        if self.loss.is_none() {
            self.loss = Some(status);
            say(reason);
        }
    }

    fn time_out(&mut self) {
        if self.verdict.is_none() {
            say("the job has reached its --timeout; ending it");
            self.verdict = Some(TIMED_OUT);
        }
        self.end();
    }

    fn lose_output(&mut self, error: &io::Error) {
        self.loss.get_or_insert(1);
        if self.verdict.is_some() {
            return;
        }
        if error.kind() == io::ErrorKind::BrokenPipe {
            self.verdict = Some(Ending::Killed(SIGPIPE).status());
        } else {
            self.verdict = Some(1);
            say(format_args!("cannot write the job's output: {error}"));
        }
        // Otherwise the ranks may be saving their work, and the signal has ended the reader.
        if self.request_to_end.is_none() {
            self.end();
        }
    }

    fn end(&mut self) {
        self.pass_on(SIGTERM);
        self.set_curfew(SAVING_GRACE);
    }

    fn set_curfew(&mut self, grace: Duration) {
        self.curfew.get_or_insert((Instant::now() + grace, Signal::TERM));
    }

    /// At SIGTERM `srun` has all tasks killed. It then waits even for those of a frozen node.
    fn enforce_curfew(&mut self) {
        if let Some((_, signal)) =
            self.curfew.filter(|&(time, _)| time <= Instant::now() && self.outcome.is_none())
        {
            if !self.keepers.is_empty() && !std::mem::replace(&mut self.has_called_keepers, true) {
                self.signal_ranks(LAST_CALL.as_raw());
                self.curfew = Some((Instant::now() + SAVERS_SILENCE, signal));
                return;
            }
            let _ = kill_process(Pid::from_child(&self.srun), signal);
            self.curfew = Some((Instant::now() + SAVING_GRACE, Signal::KILL));
        }
    }

    fn status(&self, outcome: ExitStatus) -> u8 {
        let killed = outcome.signal().map(|signal| Ending::Killed(signal).status());
        let of_srun = killed.or(outcome.code().map(|code| code as u8)).unwrap_or(1);
        let ledger = &self.roster.ledger;
        match (self.verdict, ledger.objection()) {
            (Some(status), _) => status,
            (None, Some(Objection::NeverEnded(rank))) => {
                if self.early_signals.is_none() {
                    say(format_args!("rank {rank} was never seen to end, so the job has failed"));
                }
                of_srun.max(1)
            }
            (None, Some(objection)) => {
                match objection {
                    Objection::FailedFinalize(rank) => {
                        say(format_args!("MPI_Finalize failed for rank {rank}, so the job has failed"))
                    }
                    Objection::Ended(rank, ending) if ending.is_crash() => {
                        say(format_args!("rank {rank} {ending}"))
                    }
                    _ => {}
                }
                objection.status()
            }
            // `srun` reports excused tasks too.
            (None, None) if self.curfew.is_some() || ledger.has_finished() && killed.is_none() => {
                self.loss.unwrap_or(0)
            }
            (None, None) => self.loss.unwrap_or(of_srun),
        }
    }
}
