//! One rank, as the proxy that started it sees it.
//!
//! The process that the proxy starts may be a wrapper, such as a script or `timeout`. The rank is then also
//! the process that calls `MPI_Init`. It is stopped if either is, and has ended once both have.

use std::collections::HashSet;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::sync::LazyLock;
use std::time::Duration;

use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process};
use shoal::init::input::{GIVEN_VARIABLE, STAND_IN_VARIABLE};
use shoal::link::KEEPER_NAME;
use shoal_os::process::children;
use shoal_plan::{Node, Rank};
use shoal_pmi::pmi1::StatusChannel;
use shoal_program::missing_input;

use super::Source;
use super::lines::Lines;
use super::logs::Log;
use super::session::Session;
use crate::launch::Program;
use crate::launch::family::{self, Process};
use crate::launch::limits::{TICK, WRAPPED_POLL};
use crate::launch::wire::{Assignment, Ending, Report, Stream};

/// The limit on open files that the proxy was started with, and that its ranks get.
pub static FILE_LIMIT: LazyLock<Rlimit> = LazyLock::new(|| getrlimit(Resource::Nofile));

pub struct ChildRank {
    pub rank: Rank,
    pub node: Node,
    /// None once it has been reaped.
    pub pid: Option<Pid>,
    pub group: Pid,
    /// The process that has called `MPI_Init`, if that is another and has not ended.
    pub wrapped: Option<Process>,
    /// How the proxy's own child has ended, until that is reported.
    pub ending: Option<Ending>,
    /// Whether that child has called `MPI_Init` itself.
    is_child_the_program: bool,
    pub is_child_stopped: bool,
    pub is_reported_stopped: bool,
    pub session: Session,
    /// Known only if it may be respawned.
    pub logs: HashSet<Log>,
    /// Indexed by [`Stream`].
    pub lines: [Lines; 2],
}

impl ChildRank {
    /// Starts a rank in its node's process group, or in a new one.
    pub fn start(
        assignment: &Assignment,
        rank: Rank,
        node: Node,
        group: Option<Pid>,
        handover: RawFd,
        is_respawned: bool,
    ) -> io::Result<Self> {
        let (pmi, their_pmi) = UnixStream::pair()?;
        let ((output, their_output), (errors, their_errors)) = (io::pipe()?, io::pipe()?);
        let number = Program::number(&assignment.programs, rank);
        let (mut session, lines) = (Session::new(pmi, number)?, [Lines::new(output)?, Lines::new(errors)?]);
        // Only this thread starts processes, so no other child can inherit this before it is closed again.
        fcntl_setfd(&their_pmi, FdFlags::empty())?;

        let is_spare = is_respawned || rank >= assignment.first_spare;
        let stand_in = (assignment.may_have_input && is_spare).then(missing_input::create).transpose()?;
        let mut command = assignment.programs[number].command();
        command.env_remove(GIVEN_VARIABLE).env_remove(STAND_IN_VARIABLE);
        let input = if let Some(stand_in) = &stand_in {
            fcntl_setfd(stand_in, FdFlags::empty())?;
            command.env(STAND_IN_VARIABLE, stand_in.as_raw_fd().to_string());
            stand_in.try_clone()?.into()
        } else if rank == 0 {
            command.envs(assignment.may_have_input.then_some((GIVEN_VARIABLE, "1")));
            Stdio::inherit()
        } else {
            Stdio::null()
        };
        let neighbours = || assignment.ranks.iter().filter(|it| it.1 == node);
        command
            .envs(crate::launch::place_on_node(
                neighbours().filter(|it| it.0 < rank).count(),
                neighbours().count(),
            ))
            .env("PMI_FD", their_pmi.as_raw_fd().to_string())
            .env("PMI_RANK", rank.to_string())
            .env("PMI_SIZE", assignment.size.to_string())
            .env("SHOAL_HANDOVER", handover.to_string())
            .env("SHOAL_NODE", &assignment.names[&node])
            .envs([StatusChannel::offer(their_pmi.as_fd())?])
            .envs(is_respawned.then_some(("SHOAL_JOIN", "alone")))
            .stdin(input)
            .stdout(their_output)
            .stderr(their_errors)
            .process_group(Pid::as_raw(group));
        if let Some(processors) = assignment.bindings.get(&rank) {
            shoal_os::launch::start_bound(&mut command, processors);
        }
        shoal_os::launch::die_with_parent(&mut command);
        shoal_os::launch::start_unblocked(&mut command);
        shoal_os::launch::start_with_file_limit(&mut command, *FILE_LIMIT);
        let pid = Pid::from_child(&command.spawn()?);
        session.note_start(pid);
        Ok(Self {
            rank,
            node,
            pid: Some(pid),
            group: group.unwrap_or(pid),
            wrapped: None,
            ending: None,
            is_child_the_program: false,
            is_child_stopped: false,
            is_reported_stopped: false,
            session,
            logs: HashSet::new(),
            lines,
        })
    }

    /// What its proxy must watch, if it knows the child rank by `index`.
    pub fn sources(&self, index: usize) -> impl Iterator<Item = (BorrowedFd<'_>, Source)> {
        let lines = |stream| (self.lines[stream as usize].file(), Source::Lines(index, stream));
        let all = [(self.session.file(), Source::Pmi(index)), lines(Stream::Output), lines(Stream::Errors)];
        all.into_iter().filter_map(|(file, source)| Some((file?, source)))
    }

    pub fn keeper(&self) -> Option<Process> {
        let wrapped = self.wrapped.as_ref().and_then(Process::again);
        wrapped.or_else(|| Process::find(self.pid?)?.again()).filter(|it| it.name == KEEPER_NAME)
    }

    pub fn signal(&self, signal: Signal) {
        let wrapped = self.wrapped.as_ref().and_then(Process::again).map(|process| process.pid);
        // A keeper passes on no signal of a launcher's, and could not pass on SIGSTOP.
        let kept = self.keeper().map(|it| children(&it.pid.to_string()));
        for pid in self.pid.into_iter().chain(wrapped).chain(kept.into_iter().flatten()) {
            let _ = kill_process(pid, signal);
        }
    }

    pub fn kill_program(&self) {
        // An inner wrapper or a filter may have been stopped with the program, and would never end.
        let helpers = self.pid.filter(|_| self.is_reported_stopped).map(family::descendants_of);
        let wrapped = self.wrapped.as_ref().and_then(Process::again).map(|process| process.pid);
        // But what is below a keeper must never write again.
        if let Some(keeper) = self.keeper().filter(|_| self.is_reported_stopped) {
            let held = family::descendants_of(keeper.pid).into_iter();
            for member in held.filter(|it| it.is_stopped) {
                let _ = kill_process(member.pid, Signal::KILL);
            }
        }
        for pid in
            self.pid.filter(|_| self.is_child_stopped || self.is_child_the_program).into_iter().chain(wrapped)
        {
            let _ = kill_process(pid, Signal::KILL);
        }
        for helper in helpers.iter().flatten().filter_map(Process::again).filter(|it| it.is_stopped) {
            let _ = kill_process(helper.pid, Signal::CONT);
        }
    }

    /// Notes which process has called `MPI_Init`.
    pub fn note_holder(&mut self, pid: Pid) {
        // A rank whose end has been reported cannot come back.
        let is_there = self.pid.is_some() || self.ending.is_some();
        self.is_child_the_program = self.pid == Some(pid);
        self.wrapped = (is_there && !self.is_child_the_program).then(|| Process::find(pid)).flatten();
    }

    pub fn find_logs(&mut self) {
        if let Some(outermost) = self.pid {
            self.logs = Log::find(outermost, self.session.wrapped().unwrap_or(outermost));
        }
    }

    pub fn look_at_wrapped(&mut self) {
        self.wrapped = self.wrapped.as_ref().and_then(Process::again);
    }

    pub fn has_just_ended(&self) -> bool {
        self.ending.is_some() && self.wrapped.is_none()
    }

    /// What has become of the rank since the last report. Its PMI requests must have been served.
    pub fn news(&mut self) -> Option<Report> {
        if self.pid.is_none() && self.wrapped.is_none() {
            return Some(Report::Ended(self.rank, self.session.ending(self.ending.take()?)));
        }
        let is_stopped = self.is_child_stopped || self.wrapped.as_ref().is_some_and(|it| it.is_stopped);
        match (std::mem::replace(&mut self.is_reported_stopped, is_stopped), is_stopped) {
            (false, true) => {
                Some(Report::Stopped { rank: self.rank, has_finalized: self.session.has_finalized() })
            }
            (true, false) => Some(Report::Continued(self.rank)),
            _ => None,
        }
    }

    /// How soon to look for news of which no SIGCHLD will tell.
    pub fn poll_interval(&self) -> Option<Duration> {
        self.wrapped.as_ref().map(|it| if it.is_stopped || self.pid.is_none() { TICK } else { WRAPPED_POLL })
    }
}
