//! One start of one rank's model, as its keeper sees it.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{ExitStatus, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::io::{FdFlags, fcntl_setfd, retry_on_intr};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::{self, Pid, Signal, WaitOptions};
use shoal::Communicator;
use shoal::link::moves::{self, Plan};
use shoal::link::page::{self, Welcome, Word};
use shoal::link::{self, Request, shelf};
use shoal::progress::ending::abort_status;
use shoal_os::{launch, warden};
use shoal_pmi::pmi1::StatusChannel;

use crate::birth::Variables;
use crate::input::Input;
use crate::limits::STALL;
use crate::pipes::Pipes;
use crate::reason::{self, Kind, Reason};
use crate::server::{Session, Stage};
use crate::signals::Signals;

/// The variables that give the keeper a descriptor of its launcher's.
const LAUNCHERS_FILES: [&str; 3] = ["PMI_FD", "SHOAL_HANDOVER", "PMI_SHOAL_STATUS"];

/// The launcher is to see those close when the keeper ends.
pub fn withhold_launchers_files() {
    let number = |name| std::env::var(name).ok()?.split(':').next()?.parse().ok().filter(|&it| it > 2);
    LAUNCHERS_FILES.into_iter().filter_map(number).for_each(launch::keep_from_children);
}

static MARK: LazyLock<warden::Mark> = LazyLock::new(warden::Mark::choose);

/// From now on nothing that a model starts runs without this keeper's lease, or outlives the keeper.
pub fn post_warden() -> io::Result<()> {
    warden::watch_models(link::lease(), page::word(Word::Model), *MARK).map(std::mem::forget)
}

/// For a job that ends in good order. What the model has left running is then its launcher's business.
pub fn dismiss_warden() {
    page::word(Word::Model).store(0, Relaxed);
}

/// Where the model is, as to the time in which it can be started again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// It may never enter the loop.
    Before,
    Restartable,
    /// It waits for the keepers' vote on leaving that time.
    Leaving,
    After,
}

pub struct Model {
    pid: Pid,
    /// Such as `rank 3 on node n0`.
    name: String,
    /// Once it has been reaped.
    pub ending: Option<ExitStatus>,
    pub session: Session,
    /// `None` once the model has hung up.
    pub link: Option<OwnedFd>,
    pub phase: Phase,
    pub has_entered_loop: bool,
    /// What it has reported, and now waits to be killed for.
    pub report: Option<Reason>,
    /// Where its rank is to go, if it asks to start again.
    pub plan: Option<Plan>,
    /// It has said that the last move stands.
    pub has_settled_move: bool,
    /// `None` unless it is stopped.
    stopped_for: Option<Duration>,
    /// Whether other ranks would wait for it, and the job has time limits.
    may_stall: bool,
}

impl Model {
    /// Only the thread that lives as long as the keeper may call it, since the model dies with that.
    pub fn start(
        comm: &Communicator,
        welcome: &Welcome,
        variables: Variables,
        input: Stdio,
        signals: &Signals,
    ) -> io::Result<Self> {
        page::write_welcome(welcome)?;
        page::word(Word::Ending).store(0, Relaxed);
        let (pmi, their_pmi) = UnixStream::pair()?;
        let (link, their_link) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        for theirs in [their_pmi.as_fd(), their_link.as_fd()] {
            fcntl_setfd(theirs, FdFlags::empty())?;
        }
        let mut command = shoal_program::beginning::command();
        command.env_clear().envs(variables).env_remove("SHOAL_HANDOVER");
        command
            .env("PMI_FD", their_pmi.as_raw_fd().to_string())
            .env("PMI_RANK", comm.rank().to_string())
            .env("PMI_SIZE", comm.size().to_string())
            .env(link::VARIABLE, link::offer(their_link.as_fd()))
            .envs([StatusChannel::offer(their_pmi.as_fd())?])
            .stdin(input);
        launch::die_with_parent(&mut command);
        MARK.give_to(&mut command);
        signals.relay.start_ignoring(&mut command);
        let session = Session::new(pmi, comm.size(), comm.job().program().unwrap_or(0))?;
        let child = command.spawn()?;
        page::word(Word::Model).store(child.id().into(), Relaxed);
        Ok(Self {
            session,
            pid: Pid::from_child(&child),
            name: format!("rank {} on node {}", comm.rank(), comm.node_name()),
            ending: None,
            link: Some(link),
            phase: if welcome.is_restartable { Phase::Restartable } else { Phase::Before },
            has_entered_loop: false,
            report: None,
            plan: None,
            has_settled_move: false,
            stopped_for: None,
            may_stall: comm.size() > 1 && comm.has_timeouts(),
        })
    }

    /// `None` once it has been reaped, and the number may be a stranger's.
    pub fn pid(&self) -> Option<Pid> {
        self.ending.is_none().then_some(self.pid)
    }

    /// Also reaps the orphans that the keeper has adopted.
    pub fn reap(&mut self) {
        let options = WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED;
        while let Ok(Some((pid, status))) = process::wait(options) {
            if Some(pid) == self.pid() {
                self.stopped_for = status.stopped().then_some(Duration::ZERO);
                self.ending =
                    (status.exited() || status.signaled()).then(|| ExitStatus::from_raw(status.as_raw()));
            }
        }
    }

    /// The clock of a model that is stopped before its job's failure detector runs.
    pub fn stall(&mut self) -> Option<&mut Duration> {
        self.stopped_for.as_mut().filter(|_| self.may_stall && self.session.stage < Stage::Running)
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            let _ = process::kill_process(pid, signal);
        }
    }

    /// Returns once it is dead.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        if let Some(pid) = self.pid() {
            let _ = retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty()));
            self.ending = Some(ExitStatus::from_raw(Signal::KILL.as_raw()));
        }
    }

    /// Whether it has begun to abort, exit or crash.
    pub fn is_ending(&self) -> bool {
        self.ending.is_none() && page::word(Word::Ending).load(Relaxed) != 0
    }

    /// Acts on what it has said on its link. If that `is_ready` and has nothing, the model has hung up.
    pub fn listen(
        &mut self,
        is_ready: bool,
        input: &mut Input,
        pipes: &Pipes,
        signals: &mut Signals,
    ) -> crate::Result {
        let mut has_heard = false;
        while let Some(socket) = &self.link
            && let Some((request, file)) = link::receive(socket)
        {
            has_heard = true;
            match request {
                Request::Shelf(call) => {
                    let (reply, file) = shelf::answer(call, file);
                    let _ = link::send(socket, &reply, file.as_ref().map(AsFd::as_fd));
                }
                Request::EnterLoop => (self.phase, self.has_entered_loop) = (Phase::Restartable, true),
                Request::EndSetup { is_from_checkpoint } => {
                    if let Some(feeder) = input.feeder() {
                        feeder.end_setup(is_from_checkpoint)?;
                    }
                    let _ = link::send(socket, &(), None);
                    self.pid().into_iter().for_each(|pid| signals.pay(pid));
                }
                Request::ReachKeeper => {
                    input.feeder().map_or(Ok(()), |feeder| feeder.reach_keeper())?;
                    let _ = link::send(socket, &(), None);
                }
                Request::PipedReading => {
                    let reading = input.feeder().map_or(Ok(None), |feeder| feeder.reading())?;
                    let _ = link::send(socket, &reading, None);
                }
                Request::Objection { is_leaving } => {
                    drop(link::send(socket, &input.objection(is_leaving).or(pipes.objection()), None))
                }
                Request::ReadySpares => drop(link::send(socket, &moves::ready_spares(), None)),
                Request::PlanMove(plan) => self.plan = Some(plan),
                Request::SettleMove => self.has_settled_move = true,
                Request::LeaveLoop => self.phase = Phase::Leaving,
                Request::GiveUp => self.phase = Phase::After,
                Request::FailedStart(text) => {
                    reason::note(&mut self.report, Reason::new(Kind::FailedStart, text))
                }
                Request::StartAgain(text) => reason::note(&mut self.report, Reason::new(Kind::Purpose, text)),
                Request::Fault { text, was_slow_to_find, .. } => {
                    let kind = if was_slow_to_find { Kind::Outage } else { Kind::Fault };
                    reason::note(&mut self.report, Reason::new(kind, text));
                }
            }
        }
        self.link.take_if(|_| is_ready && !has_heard);
        Ok(())
    }

    /// The keepers have voted that it may leave the loop.
    pub fn let_leave(&mut self) {
        self.phase = Phase::After;
        if let Some(socket) = &self.link {
            let _ = link::send(socket, &(), None);
        }
    }

    /// Whether it has exited with 0, and never called `MPI_Init`, as a program does for `--help`.
    pub fn is_absent(&self) -> bool {
        self.session.stage == Stage::Uninitialized && self.ending.is_some_and(|it| it.success())
    }

    /// Why the pass cannot go on, as far as this model shows.
    pub fn trouble(&self) -> Option<Reason> {
        let Session { stage, abort, has_failed_finalize, .. } = self.session;
        let silent = |kind, status| Some(Reason { kind, text: String::new(), status });
        match (self.ending, abort) {
            (_, Some(code)) if page::word(Word::Ending).load(Relaxed) == page::ECHO => {
                silent(Kind::Echo, abort_status(code))
            }
            (_, Some(code)) => silent(Kind::Abort, abort_status(code)),
            (Some(ending), _) if has_failed_finalize => Some(Reason {
                kind: Kind::Abort,
                text: format!("MPI_Finalize failed for {}, so the job has failed", self.name),
                ..Reason::of_ending(&self.name, ending)
            }),
            (Some(ending), _) if stage == Stage::Uninitialized && ending.code().is_some() => {
                silent(Kind::Exit, ending.code()?).filter(|_| !ending.success())
            }
            (Some(ending), _) if stage != Stage::Finalized => Some(Reason::of_ending(&self.name, ending)),
            _ if self.stopped_for >= Some(STALL) => {
                Some(Reason::new(Kind::FailedStart, format!("{} stayed stopped in start-up", self.name)))
            }
            _ => self.report.clone(),
        }
    }
}
