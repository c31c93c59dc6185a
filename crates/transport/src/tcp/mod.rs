//! The [`Link`] that every machine has.

pub(crate) mod endpoint;
pub(crate) mod poller;

use std::io::{self, ErrorKind, IoSlice};
use std::net::Shutdown;
use std::sync::Arc;

use rustix::event::epoll::EventFlags;
use rustix::net::{self, SendAncillaryBuffer, SendFlags, SocketFlags};
use shoal_engine::Process;
use shoal_plan::Lane;

use self::endpoint::{Endpoint, SocketOptions};
use self::poller::{Events, Poller, Watched};
use crate::directory::Directory;
use crate::link::{Ending, Interest, Link, Receipt, Span, Token};

pub(crate) struct Tcp {
    pub listener: Watched,
    poller: Poller,
    me: Process,
    directory: Arc<Directory>,
    options: SocketOptions,
}

impl Tcp {
    pub fn new(endpoint: Endpoint, poller: Poller, me: Process, directory: Arc<Directory>) -> Self {
        Self { listener: poller.adopt(endpoint.listener), poller, me, directory, options: endpoint.options }
    }
}

impl Link for Tcp {
    type Stream = Watched;

    /// The kernel picks another port each time, and so another path where there are several.
    fn connect(&mut self, peer: Process, lane: Lane) -> io::Result<Watched> {
        let (source, address) = (self.directory.source(self.me, peer), self.directory.address(peer));
        Ok(self.poller.adopt(endpoint::connect(source, address, lane, &self.options)?))
    }

    fn is_open(&mut self, stream: &mut Watched) -> io::Result<bool> {
        match self.write(stream, &[]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    fn listen(&mut self, is_wanted: bool) -> io::Result<()> {
        self.listener.watch(Token::Listener, if is_wanted { Events::READ } else { Events::NONE })
    }

    fn accept(&mut self) -> io::Result<Watched> {
        let socket = shoal_os::descriptor::above_standard(|| {
            net::accept_with(&*self.listener, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK)
        })?;
        Ok(self.poller.adopt(socket.into()))
    }

    fn identify(&mut self, stream: Watched, _: Process, lane: Lane) -> Watched {
        match lane {
            // Not every kernel hands the listener's priority down.
            Lane::Small => endpoint::mark_urgent(&stream, self.options.dscp),
            _ => endpoint::unmark(&stream),
        }
        stream
    }

    /// Never raises SIGPIPE, which would end a C program.
    #[inline]
    fn write(&mut self, stream: &mut Watched, parts: &[IoSlice]) -> io::Result<usize> {
        Ok(net::sendmsg(&**stream, parts, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?)
    }

    #[inline]
    fn write_frame(&mut self, stream: &mut Watched, prefix: &[u8], payload: Span) -> io::Result<usize> {
        payload.region.send(&**stream, prefix, payload.offset, payload.bytes)
    }

    #[inline]
    fn read(&mut self, stream: &mut Watched, room: Span) -> io::Result<usize> {
        room.region.receive(&**stream, room.offset, room.bytes)
    }

    fn receipt(&mut self, stream: &mut Watched) -> Receipt {
        // A socket that cannot say has failed, which reading it will show.
        let undelivered_bytes = shoal_os::socket::unacknowledged_bytes(&**stream).unwrap_or(usize::MAX);
        let age = (undelivered_bytes > 0).then(|| shoal_os::socket::zero_window_age(&**stream));
        Receipt { undelivered_bytes, zero_window_age: age.flatten() }
    }

    /// Closing alone would tell the peer nothing while a forked child holds the socket. A reset is one packet where
    /// an orderly end is three, and leaves no port in TIME_WAIT.
    fn close(&mut self, stream: Watched, ending: Ending) {
        let _ = match ending {
            Ending::Abort => net::connect_unspec(&*stream).map_err(io::Error::from),
            Ending::Flush => stream.shutdown(Shutdown::Write),
        };
    }

    #[inline]
    fn watch(&mut self, stream: &mut Watched, tag: u64, interest: Interest) -> io::Result<()> {
        let any = if interest.write { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
        let control = if interest.is_urgent { any } else { EventFlags::RDHUP };
        stream.watch(Token::Stream(tag), Events { any, control })
    }

    #[inline]
    fn poll(&mut self, ready: &mut Vec<Token>) {
        self.poller.poll(ready);
    }
}
