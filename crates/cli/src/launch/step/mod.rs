//! A job as a step of Slurm's.
//!
//! ```text
//!     mpiexec -- srun ~~ slurmstepd -- shoal task -- rank
//! ```
//!
//! The status of `srun` is no evidence: it is 0 if a node is lost, and 137 for a crash that the job recovered from. So each
//! [task] sends [records](record) to the launcher, which keeps the same [`Ledger`] as `shoal run`.

mod record;
mod relay;
mod task;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io::{self, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use shoal_os::process::thread_with_stack;
use shoal_plan::Rank;
use signal_hook::consts::{SIGCONT, SIGINT, SIGPIPE, SIGSTOP, SIGTERM, SIGTSTP};

use self::record::{Mark, Record};
pub use self::task::run_task;
use super::clock::Clock;
use super::ledger::{Ledger, Objection};
use super::limits::{SAVING_GRACE, SIGNAL_ECHO, STACK_BYTES, STRANDED, TICK};
use super::wire::{Ending, Statement};
use super::{console, signals};

enum Event {
    Record(Record),
    Signal(i32),
    Unwritable(io::Error),
    /// One of the two streams has ended.
    Relayed,
}

struct Step {
    srun: Child,
    /// How `srun` has ended. Its number may then be a stranger's.
    outcome: Option<ExitStatus>,
    /// What `scancel` calls the step, once a task has said so.
    name: Option<String>,
    /// The signals that have come before that.
    early_signals: Vec<i32>,
    ledger: Ledger,
    /// The tasks that have not been seen to end.
    running: BTreeSet<Rank>,
    withdrawn: BTreeSet<Rank>,
    failed_finalizes: usize,
    request_to_end: Option<Instant>,
    /// When `srun` is next to be made to end, and by which signal.
    curfew: Option<(Instant, Signal)>,
    /// An exit status that overrides those of the ranks.
    verdict: Option<u8>,
}

/// Runs `srun`, whose command is to start `shoal task` for each of the `ranks`, and returns the job's exit status.
pub fn run_step(mut srun: Command, ranks: usize, is_newcomer: bool) -> Result<u8> {
    let ((events, inbox), mark) = (mpsc::channel(), Mark::draw());
    signals::relay(events.clone(), Event::Signal)?;
    // In a group of its own, it gets none of the terminal's signals, which it would turn into SIGKILL.
    srun.env(Mark::VARIABLE, &mark.0).process_group(0);
    srun.stdin(console::input()?).stdout(Stdio::piped()).stderr(Stdio::piped());
    shoal_os::launch::die_with_parent(&mut srun);
    let mut srun = srun.spawn().context("cannot run srun")?;
    let (output, errors) = srun.stdout.take().zip(srun.stderr.take()).expect("both are pipes");
    start_relay(&events, move |events| relay::output(output, events))?;
    start_relay(&events, move |events| relay::errors(errors, &mark, events))?;

    let mut step = Step::new(srun, ranks, is_newcomer);
    let (mut relays, mut writes) = (2, 0);
    let (mut clock, mut next_look, mut deserted_for) = (Clock::start(), Instant::now(), Duration::ZERO);
    loop {
        match inbox.recv_timeout(TICK) {
            Ok(Event::Record(record)) => step.note(record),
            Ok(Event::Signal(signal)) => step.pass_on(signal),
            Ok(Event::Unwritable(error)) => step.lose_output(&error),
            Ok(Event::Relayed) => relays -= 1,
            Err(_) => {}
        }
        if Instant::now() < next_look {
            continue;
        }
        next_look = Instant::now() + TICK;
        step.outcome = step.srun.try_wait()?;
        if let Some(outcome) = step.outcome.filter(|_| relays == 0) {
            return Ok(step.status(outcome));
        }
        deserted_for += clock.step();
        if relay::was_busy(&mut writes) || !step.is_deserted() {
            deserted_for = Duration::ZERO;
        } else if deserted_for >= STRANDED {
            step.set_curfew(Duration::ZERO);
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
    fn new(srun: Child, ranks: usize, is_newcomer: bool) -> Self {
        Self {
            srun,
            outcome: None,
            name: None,
            early_signals: Vec::new(),
            ledger: Ledger::new(0..ranks, is_newcomer),
            running: (0..ranks).collect(),
            withdrawn: BTreeSet::new(),
            failed_finalizes: 0,
            request_to_end: None,
            curfew: None,
            verdict: None,
        }
    }

    fn note(&mut self, record: Record) {
        match record {
            Record::Began(name) => {
                self.name = Some(name);
                for signal in std::mem::take(&mut self.early_signals) {
                    self.signal_ranks(signal);
                }
            }
            Record::Said(rank, Statement::Joined(process)) => self.ledger.note_joining(rank, process),
            Record::Said(rank, Statement::Withdrew) => _ = self.withdrawn.insert(rank),
            Record::Said(rank, Statement::Finished(excused)) => {
                self.ledger.note_finish(rank);
                self.ledger.excuse(&excused);
            }
            Record::Said(rank, Statement::FailedFinalize) => {
                self.ledger.note_failed_finalize(rank);
                self.failed_finalizes += 1;
            }
            Record::Said(_, Statement::Aborted { code, recovered }) => {
                self.verdict.get_or_insert_with(|| self.ledger.status_of_abort(code, &recovered));
                self.set_curfew(SAVING_GRACE);
            }
            Record::Ended(rank, ending) => {
                let has_withdrawn = self.withdrawn.contains(&rank);
                self.running.remove(&rank);
                self.ledger.end(rank, ending, has_withdrawn);
                if let Some(process) =
                    self.ledger.process(rank).filter(|_| ending.is_crash() && !has_withdrawn)
                {
                    self.ledger.note_crash(process, ending.status());
                }
            }
        }
    }

    /// Whether the job has ended without all tasks that are left. They may be frozen, and `srun` would wait for ever.
    /// `MPI_Finalize` waits for every rank that answers, so once it has failed for most ranks, the rest are silent.
    fn is_deserted(&self) -> bool {
        let has_failed = self.failed_finalizes > self.running.len();
        let is_left =
            |&rank: &Rank| self.ledger.is_excused(rank) || has_failed && !self.ledger.has_finalized(rank);
        self.running.iter().all(is_left)
    }

    /// As under `shoal run`, only a second Ctrl-C kills the ranks.
    fn pass_on(&mut self, signal: i32) {
        if signal == SIGTSTP {
            self.signal_ranks(SIGSTOP);
            // This returns when the launcher is continued.
            let _ = signal_hook::low_level::raise(SIGSTOP);
            return self.signal_ranks(SIGCONT);
        }
        let is_second =
            signal == SIGINT && self.request_to_end.is_some_and(|time| time.elapsed() >= SIGNAL_ECHO);
        if signals::asks_to_end(signal) {
            self.request_to_end.get_or_insert_with(Instant::now);
            if is_second || self.name.is_none() {
                self.verdict.get_or_insert(Ending::Killed(signal).status());
                self.set_curfew(if is_second { Duration::ZERO } else { SAVING_GRACE });
            }
        }
        self.signal_ranks(signal);
    }

    /// `srun` itself would turn most signals into SIGKILL.
    fn signal_ranks(&mut self, signal: i32) {
        let Some(name) = &self.name else { return self.early_signals.push(signal) };
        let mut scancel = Command::new("scancel");
        scancel.args(["--quiet", &format!("--signal={signal}"), name]).stdin(Stdio::null()).process_group(0);
        if let Err(error) = scancel.status() {
            say(format_args!("cannot run scancel to pass on signal {signal}: {error}"));
        }
    }

    fn lose_output(&mut self, error: &io::Error) {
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
            self.signal_ranks(SIGTERM);
            self.set_curfew(SAVING_GRACE);
        }
    }

    fn set_curfew(&mut self, grace: Duration) {
        self.curfew.get_or_insert((Instant::now() + grace, Signal::TERM));
    }

    /// At SIGTERM `srun` has all tasks killed. It then waits even for those of a frozen node.
    fn enforce_curfew(&mut self) {
        if let Some((_, signal)) =
            self.curfew.filter(|&(time, _)| time <= Instant::now() && self.outcome.is_none())
        {
            let _ = kill_process(Pid::from_child(&self.srun), signal);
            self.curfew = Some((Instant::now() + SAVING_GRACE, Signal::KILL));
        }
    }

    fn status(&self, outcome: ExitStatus) -> u8 {
        let killed = outcome.signal().map(|signal| Ending::Killed(signal).status());
        let of_srun = killed.or(outcome.code().map(|code| code as u8)).unwrap_or(1);
        match (self.verdict, self.ledger.objection()) {
            (Some(status), _) => status,
            (None, Some(Objection::NeverEnded(rank))) => {
                if self.name.is_some() {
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
            // `srun` reports excused tasks too. But if it has died, output may have gone with it.
            (None, None) if self.curfew.is_some() || self.ledger.has_finished() && killed.is_none() => 0,
            (None, None) => of_srun,
        }
    }
}

fn say(text: impl Display) {
    // If this fails there is nowhere to say so.
    let _ = io::stderr().write_all(format!("shoal: {text}\n").as_bytes());
}
