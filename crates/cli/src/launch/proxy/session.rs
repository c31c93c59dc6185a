//! A proxy's PMI conversation with one rank.

use std::io::{self, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg, sockopt};
use rustix::process::{Pid, test_kill_process};
use shoal_pmi::pmi1::{Action, Loss, Server};

use super::retries::Retries;
use super::wrapped::Wrapped;
use crate::launch::ledger::Process;
use crate::launch::wire::{Ending, Statement};

pub struct Session {
    /// None once either side has hung up.
    socket: Option<UnixStream>,
    unread: Vec<u8>,
    /// Whether a process holds this rank's place, or held it and never finalized. A script may run several
    /// programs in turn, but none may step into the place of one that failed.
    is_taken: bool,
    retries: Retries,
    /// Whether an MPI program has begun since a wrapped one ended.
    has_later_program: bool,
    has_finalized: bool,
    /// The process that was started for the rank.
    outermost: Option<Pid>,
    /// Its latest program, if that is another process.
    wrapped: Option<Wrapped>,
    /// The status with which an earlier one has failed.
    earlier_failure: Option<u8>,
    /// What it has listed for the abort that is to follow.
    recovered: Option<Vec<Range<Process>>>,
    /// Which of the job's programs the rank runs.
    program: usize,
}

/// A request that concerns more than the rank that made it.
pub enum Request {
    /// This process has taken the rank's place.
    Init(Pid),
    /// Its wrapper has been [refused](Retries) for too long.
    KeepsRetrying,
    Barrier,
    /// It waits for [`Session::give_receipt`].
    Flush,
    /// It is a keeper that waits for the disk.
    Saving,
    Note(Statement),
    Unknown(String),
}

impl Session {
    pub fn new(socket: UnixStream, program: usize) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        // The kernel then says which process has sent each request.
        sockopt::set_socket_passcred(&socket, true)?;
        Ok(Self {
            socket: Some(socket),
            unread: Vec::new(),
            is_taken: false,
            retries: Retries::default(),
            has_later_program: false,
            has_finalized: false,
            outermost: None,
            wrapped: None,
            earlier_failure: None,
            recovered: None,
            program,
        })
    }

    pub fn file(&self) -> Option<BorrowedFd<'_>> {
        self.socket.as_ref().map(AsFd::as_fd)
    }

    pub fn note_start(&mut self, outermost: Pid) {
        self.outermost = Some(outermost);
    }

    pub fn wrapped(&self) -> Option<Pid> {
        self.wrapped.as_ref().map(|it| it.pid)
    }

    fn has_wrapped_ended(&self) -> bool {
        self.wrapped().is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH))
    }

    /// Whether the program has ended, and its wrapper has not tried another.
    pub fn has_only_wrapper(&self) -> bool {
        self.has_wrapped_ended() && !self.has_later_program
    }

    fn hidden_failure(&self) -> Option<u8> {
        self.earlier_failure.or(self.wrapped.as_ref().map(Wrapped::status).filter(|&status| status != 0))
    }

    /// How the rank has ended, given how the process did that was started for it. That may be a wrapper, which hides a failure.
    pub fn ending(&self, outermost: Ending) -> Ending {
        match outermost {
            Ending::Exited(0) if self.is_taken => {
                Ending::Unfinalized(self.wrapped.as_ref().map_or(0, Wrapped::status))
            }
            Ending::Exited(status) if self.is_taken => Ending::Unfinalized(status),
            Ending::Exited(0) => self.hidden_failure().map_or(outermost, Ending::Hidden),
            _ => outermost,
        }
    }

    pub fn has_finalized(&self) -> bool {
        self.has_finalized && !self.is_taken
    }

    /// Refuses whoever asks to begin.
    pub fn bar(&mut self) {
        self.is_taken = true;
    }

    /// Lets the rank leave the barrier.
    pub fn release(&mut self) {
        self.reply(Server::RELEASE);
    }

    pub fn give_receipt(&mut self, is_whole: bool) {
        self.reply(Server::receipt(is_whole));
    }

    /// Reads once, answers what can be answered here, and returns the other requests.
    pub fn serve(&mut self, server: &mut Server, chunk: &mut [u8]) -> Vec<Request> {
        let mut sender = None;
        match self.socket.as_ref().map(|socket| receive(socket, chunk)) {
            Some(Ok((bytes @ 1.., pid))) => {
                self.unread.extend_from_slice(&chunk[..bytes]);
                sender = pid;
            }
            Some(Err(error)) if error.kind() == io::ErrorKind::WouldBlock => {}
            _ => self.socket = None,
        }
        let mut requests = Vec::new();
        while let Some(action) = server.next_action(&mut self.unread) {
            match action {
                Action::Reply(line) => self.reply(&line),
                Action::Init if self.is_taken => {
                    requests.extend(self.retries.note_refusal(sender).then_some(Request::KeepsRetrying));
                    self.reply(&Server::refusal(
                        "this rank was started before, and cannot join its job again",
                    ));
                }
                Action::Init => {
                    (self.is_taken, self.retries) = (true, Retries::default());
                    self.reply(Server::WELCOME);
                    requests.extend(sender.map(Request::Init));
                }
                Action::Finalize => {
                    (self.is_taken, self.has_finalized) = (false, true);
                    self.reply(Server::FAREWELL);
                }
                Action::Withdraw => {
                    self.is_taken = false;
                    self.reply(Server::FAREWELL);
                    requests.push(Request::Note(Statement::Withdrew));
                }
                Action::Program => self.reply(&Server::program(self.program)),
                Action::Barrier => requests.push(Request::Barrier),
                Action::Flush => requests.push(Request::Flush),
                Action::Calling => self.has_later_program |= self.has_wrapped_ended(),
                Action::Starting => requests.push(Request::Barrier),
                Action::Joined(process) => {
                    (self.is_taken, self.earlier_failure) = (true, self.hidden_failure());
                    self.wrapped = sender.filter(|_| sender != self.outermost).map(Wrapped::new);
                    requests.push(Request::Note(Statement::Joined(process)));
                }
                Action::Excuse(processes) => requests.push(Request::Note(Statement::Finished(processes))),
                Action::Lost(Loss::Failed, processes) => {
                    requests.push(Request::Note(Statement::Failed(processes)))
                }
                Action::Lost(Loss::LeftOut, processes) => {
                    requests.push(Request::Note(Statement::LeftOut(processes)))
                }
                Action::Lost(Loss::Recovered, processes) => {
                    requests.push(Request::Note(Statement::Recovered(processes)))
                }
                Action::IgnoredRequest => requests.push(Request::Note(Statement::IgnoredRequest)),
                Action::Saving => requests.push(Request::Saving),
                Action::Keeping => requests.push(Request::Note(Statement::Keeping)),
                Action::Started => requests.push(Request::Note(Statement::Started)),
                Action::Fail => requests.push(Request::Note(Statement::FailedFinalize)),
                Action::Recovered(processes) => self.recovered.get_or_insert_default().extend(processes),
                Action::Ending(status) => {
                    if let Some(wrapped) = &mut self.wrapped {
                        wrapped.last_word = wrapped.last_word.max(Some(status));
                        requests.extend(self.is_taken.then_some(Request::Note(Statement::Crashing(status))));
                    }
                }
                Action::Abort(code) => {
                    let recovered = self.recovered.take();
                    requests.push(Request::Note(Statement::Aborted { code, recovered }));
                }
                Action::Unknown(line) => {
                    (self.socket, self.unread) = (None, Vec::new());
                    requests.push(Request::Unknown(line));
                }
            }
        }
        requests
    }

    /// A rank reads each reply before it asks again, so only a dead or broken one has no room for this.
    fn reply(&mut self, line: &str) {
        self.socket.take_if(|socket| socket.write_all(line.as_bytes()).is_err());
    }
}

/// How many bytes were read, and who sent them.
fn receive(socket: &UnixStream, chunk: &mut [u8]) -> io::Result<(usize, Option<Pid>)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let bytes = recvmsg(socket, &mut [IoSliceMut::new(chunk)], &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
    if bytes > 0
        && let Some(RecvAncillaryMessage::ScmCredentials(sender)) = control.drain().next()
    {
        return Ok((bytes, Some(sender.pid)));
    }
    Ok((bytes, None))
}
