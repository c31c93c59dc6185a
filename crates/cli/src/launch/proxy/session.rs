//! A proxy's PMI conversation with one rank.

use std::io::{self, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg, sockopt};
use rustix::process::Pid;
use shoal_plan::Rank;
use shoal_pmi::pmi1::{Action, Server};

pub struct Session {
    /// None once either side has hung up.
    socket: Option<UnixStream>,
    unread: Vec<u8>,
    /// Whether a process holds this rank's place, or held it and never finalized. A script may run several
    /// programs in turn, but none may step into the place of one that failed.
    is_taken: bool,
    has_finalized: bool,
    /// Which of the job's programs the rank runs.
    program: usize,
}

/// A request that concerns more than the rank that made it.
pub enum Request {
    /// This process has taken the rank's place.
    Init(Pid),
    Barrier,
    Withdraw,
    Excuse(Vec<Range<Rank>>),
    Fail,
    Abort(i32),
    Unknown(String),
}

impl Session {
    pub fn new(socket: UnixStream, program: usize) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        // The kernel then says which process has sent each request.
        sockopt::set_socket_passcred(&socket, true)?;
        Ok(Self { socket: Some(socket), unread: Vec::new(), is_taken: false, has_finalized: false, program })
    }

    pub fn file(&self) -> Option<BorrowedFd<'_>> {
        self.socket.as_ref().map(AsFd::as_fd)
    }

    /// Whether a process has begun a session and not finalized it.
    pub fn is_taken(&self) -> bool {
        self.is_taken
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
                    self.reply(&Server::refusal(
                        "this rank was started before, and cannot join its job again",
                    ));
                }
                Action::Init => {
                    self.is_taken = true;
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
                    requests.push(Request::Withdraw);
                }
                Action::Program => self.reply(&Server::program(self.program)),
                Action::Barrier => requests.push(Request::Barrier),
                Action::Excuse(ranks) => requests.push(Request::Excuse(ranks)),
                Action::Fail => requests.push(Request::Fail),
                Action::Abort(code) => requests.push(Request::Abort(code)),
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
