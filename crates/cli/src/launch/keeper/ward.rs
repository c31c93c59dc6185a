//! A ward: one rank's process, as its keeper holds it.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Stdio;

use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Pid, Signal, kill_process};
use shoal_plan::{Node, Rank};

use super::Source;
use super::lines::Lines;
use super::session::Session;
use crate::launch::Program;
use crate::launch::wire::{Assignment, Stream};

pub struct Ward {
    pub rank: Rank,
    pub node: Node,
    /// None once it has been reaped.
    pub pid: Option<Pid>,
    pub group: Pid,
    pub session: Session,
    /// Indexed by [`Stream`].
    pub lines: [Lines; 2],
}

impl Ward {
    /// Starts a rank in its node's process group, or in a new one.
    pub fn start(
        assignment: &Assignment,
        rank: Rank,
        node: Node,
        group: Option<Pid>,
        handover: RawFd,
    ) -> io::Result<Self> {
        let (pmi, their_pmi) = UnixStream::pair()?;
        let ((output, their_output), (errors, their_errors)) = (io::pipe()?, io::pipe()?);
        let number = Program::number(&assignment.programs, rank);
        let (session, lines) = (Session::new(pmi, number)?, [Lines::new(output)?, Lines::new(errors)?]);
        // Only this thread starts processes, so no other child can inherit this before it is closed again.
        fcntl_setfd(&their_pmi, FdFlags::empty())?;

        let mut command = assignment.programs[number].command();
        command
            .env("PMI_FD", their_pmi.as_raw_fd().to_string())
            .env("PMI_RANK", rank.to_string())
            .env("PMI_SIZE", assignment.size.to_string())
            .env("SHOAL_HANDOVER", handover.to_string())
            .env("SHOAL_NODE", &assignment.names[&node])
            .stdin(if rank == 0 { Stdio::inherit() } else { Stdio::null() })
            .stdout(their_output)
            .stderr(their_errors)
            .process_group(Pid::as_raw(group));
        shoal_os::launch::die_with_parent(&mut command);
        let pid = Pid::from_child(&command.spawn()?);
        Ok(Self { rank, node, pid: Some(pid), group: group.unwrap_or(pid), session, lines })
    }

    /// What its keeper must watch, if it knows the ward by `index`.
    pub fn sources(&self, index: usize) -> impl Iterator<Item = (BorrowedFd<'_>, Source)> {
        let lines = |stream| (self.lines[stream as usize].file(), Source::Lines(index, stream));
        let all = [(self.session.file(), Source::Pmi(index)), lines(Stream::Output), lines(Stream::Errors)];
        all.into_iter().filter_map(|(file, source)| Some((file?, source)))
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid {
            let _ = kill_process(pid, signal);
        }
    }
}
