//! The [`Link`] that every machine has.

pub(crate) mod endpoint;
pub mod listeners;
pub(crate) mod poller;

use std::io::{self, ErrorKind, IoSlice};
use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::epoll::EventFlags;
use rustix::io::Errno;
use rustix::net::{self, SendAncillaryBuffer, SendFlags, SocketFlags};
use shoal_engine::Process;
use shoal_plan::Lane;
use socket2::{Domain, Socket};

use self::endpoint::{Endpoint, SocketOptions};
use self::poller::{Events, Poller, Watched};
use crate::directory::{Directory, Secret};
use crate::link::{Connect, Ending, Interest, Link, Receipt, Span, Token};

pub(crate) struct Tcp {
    pub listener: Watched,
    /// Further listeners on the same port. The first is for signed connects.
    twins: Vec<Watched>,
    /// Which listener is asked first at the next `accept`.
    next_listener: usize,
    secret: Secret,
    poller: Poller,
    me: Process,
    directory: Arc<Directory>,
    options: SocketOptions,
}

impl Tcp {
    /// The plain connects are spread over `queues` listeners.
    pub fn new(
        endpoint: Endpoint,
        queues: usize,
        poller: Poller,
        me: Process,
        directory: Arc<Directory>,
        secret: Secret,
    ) -> io::Result<Self> {
        let domain = Domain::for_address(endpoint.address());
        let Endpoint { listener, twin, options, .. } = endpoint;
        let mut twins = vec![twin];
        while twins.len() < queues {
            let twin = options.listening_socket(domain)?;
            listeners::bind_beside(&listener, &twin)?;
            twins.push(twin);
        }
        listeners::open_twins(&twins.iter().collect::<Vec<_>>(), &secret)?;
        let (listener, twins) =
            (poller.adopt(listener), twins.into_iter().map(|it| poller.adopt(it)).collect());
        Ok(Self { listener, twins, next_listener: 0, secret, poller, me, directory, options })
    }
}

impl Link for Tcp {
    type Stream = Watched;

    /// The kernel picks another port each time, and so another path where there are several.
    fn connect(&mut self, peer: Process, lane: Lane, connect: Connect) -> io::Result<Watched> {
        let (source, address) = (self.directory.source(self.me, peer), self.directory.address(peer));
        let signer = (connect == Connect::Signed).then_some(&self.secret);
        Ok(self.poller.adopt(endpoint::connect(source, address, lane, &self.options, signer)?))
    }

    fn is_open(&mut self, stream: &mut Watched) -> io::Result<bool> {
        match self.write(stream, &[]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    fn addresses(&mut self, stream: &mut Watched) -> io::Result<[SocketAddr; 2]> {
        let socket = stream.socket()?;
        let [own, other] = [socket.local_addr()?, socket.peer_addr()?].map(|address| address.as_socket());
        Ok(own.zip(other).ok_or(ErrorKind::Unsupported)?.into())
    }

    fn listen(&mut self, is_wanted: bool) -> io::Result<()> {
        let events = if is_wanted { Events::READ } else { Events::NONE };
        self.twins.iter_mut().chain([&mut self.listener]).try_for_each(|it| it.watch(Token::Listener, events))
    }

    /// The listeners take turns, so a flood at one holds up no other.
    fn accept(&mut self) -> io::Result<Watched> {
        for _ in 0..=self.twins.len() {
            let listener = self.twins.get(self.next_listener).unwrap_or(&self.listener);
            self.next_listener = (self.next_listener + 1) % (self.twins.len() + 1);
            let listener = listener.socket()?;
            let accept = || net::accept_with(listener, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK);
            match shoal_os::descriptor::above_standard(accept) {
                Err(Errno::AGAIN) => {}
                outcome => return Ok(self.poller.adopt(outcome?.into())),
            }
        }
        Err(ErrorKind::WouldBlock.into())
    }

    fn turn_away(&mut self) {
        let twins: io::Result<Vec<&Socket>> = self.twins.iter().map(Watched::socket).collect();
        // If this fails, connects are refused from now on, which their initiators report just the same.
        let _ = twins.and_then(|twins| listeners::turn_away(self.listener.socket()?, &twins, &self.secret));
    }

    fn identify(&mut self, stream: Watched, _: Process, lane: Lane) -> Watched {
        if let Ok(socket) = stream.socket() {
            match lane {
                // Not every kernel hands the listener's priority down.
                Lane::Small => endpoint::mark_urgent(socket, self.options.dscp),
                _ => endpoint::unmark(socket),
            }
        }
        stream
    }

    /// Never raises SIGPIPE, which would end a C program.
    #[inline]
    fn write(&mut self, stream: &mut Watched, parts: &[IoSlice]) -> io::Result<usize> {
        Ok(net::sendmsg(stream.socket()?, parts, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?)
    }

    #[inline]
    fn write_frame(&mut self, stream: &mut Watched, prefix: &[u8], payload: Span) -> io::Result<usize> {
        payload.region.send(stream.socket()?, prefix, payload.offset, payload.bytes)
    }

    #[inline]
    fn read(&mut self, stream: &mut Watched, room: Span) -> io::Result<usize> {
        room.region.receive(stream.socket()?, room.offset, room.bytes)
    }

    fn receipt(&mut self, stream: &mut Watched) -> Receipt {
        // A socket that cannot say has failed, which reading it will show.
        let socket = stream.socket().ok();
        let undelivered_bytes =
            socket.and_then(|it| shoal_os::socket::unacknowledged_bytes(it).ok()).unwrap_or(usize::MAX);
        let state = socket.filter(|_| undelivered_bytes > 0).and_then(shoal_os::socket::tcp_state);
        let (zero_window_age, resent_packets) = state.map_or((None, 0), |it| (it.idle, it.resent_packets));
        Receipt { undelivered_bytes, zero_window_age, resent_packets }
    }

    fn round_trip(&mut self, stream: &mut Watched) -> Option<Duration> {
        shoal_os::socket::tcp_state(stream.socket().ok()?)?.round_trip
    }

    fn average_round_trip(&mut self, stream: &mut Watched) -> Option<Duration> {
        Some(shoal_os::socket::tcp_state(stream.socket().ok()?)?.average_round_trip)
    }

    fn limit_rate(&mut self, stream: &mut Watched, rate: Option<u64>) {
        let _ = stream.socket().and_then(|socket| shoal_os::socket::limit_rate(socket, rate));
    }

    /// Closing alone would tell the peer nothing while a forked child holds the socket. A reset is one packet where
    /// an orderly end is three, and leaves no port in TIME_WAIT.
    fn close(&mut self, stream: Watched, ending: Ending) {
        let _ = stream.socket().and_then(|socket| match ending {
            Ending::Abort => net::connect_unspec(socket).map_err(io::Error::from),
            Ending::Flush => socket.shutdown(Shutdown::Write),
        });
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
