//! The keeper as its model's launcher: the answers of PMI-1. A fence is the business of all keepers, and so is left to the caller.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use shoal_pmi::limits::LINE_BYTES;
use shoal_pmi::pmi1::{Action, Server};
use shoal_pmi::{STARTED_KEY, STORE_PREFIX};

pub type Pairs = Vec<(String, String)>;

/// How far the model has come with MPI.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Uninitialized,
    Starting,
    Running,
    Finalized,
}

pub struct Session {
    /// `None` once the model has hung up.
    socket: Option<UnixStream>,
    unread: Vec<u8>,
    server: Server,
    program: usize,
    pub stage: Stage,
    pub is_at_fence: bool,
    /// It waits for [`give_receipt`](Self::give_receipt).
    pub wants_flush: bool,
    pub has_failed_finalize: bool,
    pub abort: Option<i32>,
}

impl Session {
    pub fn new(socket: UnixStream, size: usize, program: usize) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket: Some(socket),
            unread: Vec::new(),
            server: Server::new(format!("{STORE_PREFIX}kept"), size),
            program,
            stage: Stage::Uninitialized,
            is_at_fence: false,
            wants_flush: false,
            has_failed_finalize: false,
            abort: None,
        })
    }

    pub fn file(&self) -> Option<BorrowedFd<'_>> {
        self.socket.as_ref().map(AsFd::as_fd)
    }

    /// Answers all that has come.
    pub fn serve(&mut self) {
        let mut chunk = [0; LINE_BYTES];
        while let Some(socket) = &mut self.socket {
            match socket.read(&mut chunk) {
                Ok(length @ 1..) => self.unread.extend(&chunk[..length]),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                _ => self.socket = None,
            }
        }
        while let Some(action) = self.server.next_action(&mut self.unread) {
            self.answer(action);
        }
    }

    fn answer(&mut self, action: Action) {
        match action {
            Action::Reply(line) => self.reply(&line),
            Action::Init if self.stage == Stage::Uninitialized => {
                self.stage = Stage::Starting;
                self.reply(Server::WELCOME);
            }
            Action::Init => {
                self.reply(&Server::refusal("this rank was started before, and cannot join its job again"))
            }
            Action::Program => self.reply(&Server::program(self.program)),
            Action::Barrier => self.is_at_fence = true,
            Action::Finalize | Action::Withdraw => {
                self.has_failed_finalize |= action == Action::Withdraw;
                self.stage = Stage::Finalized;
                self.reply(Server::FAREWELL);
            }
            Action::Flush => self.wants_flush = true,
            Action::Fail => self.has_failed_finalize = true,
            Action::Abort(code) => self.abort = Some(code),
            Action::Unknown(_) => self.socket = None,
            // The rest is about wrappers, spares and lost processes, which a model's job does not have.
            _ => {}
        }
    }

    /// What the model has put since the last fence.
    pub fn news(&mut self) -> Pairs {
        self.server.news()
    }

    /// Ends a fence, at which all ranks together have put `news`.
    pub fn release(&mut self, news: Pairs) {
        if news.iter().any(|(key, _)| key == STARTED_KEY) {
            self.stage = self.stage.max(Stage::Running);
        }
        self.server.learn(news);
        self.is_at_fence = false;
        self.reply(Server::RELEASE);
    }

    pub fn give_receipt(&mut self, is_whole: bool) {
        self.wants_flush = false;
        self.reply(Server::receipt(is_whole));
    }

    /// A model reads each reply before it asks again, so only a dead one has no room for this.
    fn reply(&mut self, line: &str) {
        self.socket.take_if(|socket| socket.write_all(line.as_bytes()).is_err());
    }
}
