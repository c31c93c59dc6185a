//! The [`Link`] that every machine has.

pub(crate) mod endpoint;
pub mod listeners;
pub(crate) mod poller;
pub(crate) mod udp;

use std::io::{self, ErrorKind, IoSlice};
use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::epoll::EventFlags;
use rustix::io::Errno;
use rustix::net::{self, SendAncillaryBuffer, SendFlags, SocketFlags};
use shoal_os::Splicer;
use shoal_plan::Lane;
use shoal_wire::Process;
use socket2::{Domain, Socket};

use self::endpoint::{Endpoint, SocketOptions};
use self::poller::{Events, Poller, Watched};
use self::udp::Udp;
use crate::directory::{Directory, Secret};
use crate::link::{Connect, Ending, Interest, Link, Receipt, Span, Token};

pub(crate) struct Tcp {
    pub listener: Watched,
    /// Further listeners on the same port. The first is for signed connects.
    twins: Vec<Watched>,
    /// A listener on each of the node's other interfaces, for detours.
    other_rails: Vec<Watched>,
    /// Which listener is asked first at the next `accept`.
    next_listener: usize,
    /// A socket for trials, for when the program has used up the descriptors. It is used again and again, since the
    /// program could take the number of one that was closed.
    reserve: Option<Watched>,
    udp: Option<Udp>,
    splicer: Splicer,
    pub secret: Secret,
    pub poller: Poller,
    pub me: Process,
    pub directory: Arc<Directory>,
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
        let Endpoint { listener, twin, other_rails, udp, options, .. } = endpoint;
        let udp = udp.filter(|_| directory.nodes().len() > 1);
        let udp = udp.map(|socket| Udp::new(socket, &poller, &secret)).transpose()?;
        let mut twins = vec![twin];
        while twins.len() < queues {
            let twin = options.listening_socket(domain)?;
            listeners::bind_beside(&listener, &twin)?;
            twins.push(twin);
        }
        listeners::open_twins(&twins.iter().collect::<Vec<_>>(), &secret)?;
        let (listener, twins) = (
            poller.adopt_listener(listener),
            twins.into_iter().map(|it| poller.adopt_listener(it)).collect(),
        );
        let other_rails = other_rails.into_iter().map(|it| poller.adopt_listener(it)).collect();
        let mut reserve = options.stream_socket(domain).ok().map(|socket| poller.adopt(socket));
        reserve.iter_mut().for_each(|stream| stream.is_reserve = true);
        Ok(Self {
            listener,
            twins,
            other_rails,
            next_listener: 0,
            reserve,
            udp,
            splicer: Splicer::default(),
            secret,
            poller,
            me,
            directory,
            options,
        })
    }
}

impl Link for Tcp {
    type Stream = Watched;

    /// The kernel picks another port each time, and so another path where there are several.
    fn connect(&mut self, peer: Process, lane: Lane, connect: Connect) -> io::Result<Watched> {
        // A newcomer may call before this process has heard where it listens.
        if !self.directory.exists(peer) {
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        let (directory, address) = (&self.directory, self.directory.address(peer));
        let (source, address) = match connect {
            Connect::OnRail(rail) if directory.rails() > 1 => {
                let [own, theirs] =
                    [self.me, peer].map(|end| directory.interface(directory.node_of(end), rail));
                (Some(own), theirs.at(address.port()))
            }
            _ => (directory.source(self.me, peer), address),
        };
        let signer = (connect == Connect::Signed).then_some(&self.secret);
        let start = |socket: &Socket| endpoint::connect(socket, source, address, lane, &self.options, signer);
        match self.options.stream_socket(Domain::for_address(address)) {
            Ok(socket) => start(&socket).map(|()| self.poller.adopt(socket)),
            Err(error) if matches!(connect, Connect::OnRail(_)) => {
                self.reserve.take_if(|stream| stream.socket().and_then(start).is_ok()).ok_or(error)
            }
            Err(error) => Err(error),
        }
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
        let mut listeners = self.twins.iter_mut().chain(&mut self.other_rails).chain([&mut self.listener]);
        listeners.try_for_each(|it| it.watch(Token::Listener, events))
    }

    /// The listeners take turns, so a flood at one holds up no other.
    fn accept(&mut self) -> io::Result<Watched> {
        let count = self.twins.len() + self.other_rails.len() + 1;
        for _ in 0..count {
            let listener = self.twins.iter().chain(&self.other_rails).nth(self.next_listener);
            let listener = listener.unwrap_or(&self.listener);
            self.next_listener = (self.next_listener + 1) % count;
            let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
            match listener
                .through_copy(|it| shoal_os::descriptor::above_standard(|| net::accept_with(it, flags)))?
            {
                Err(Errno::AGAIN) => {}
                outcome => return Ok(self.poller.adopt(outcome?.into())),
            }
        }
        Err(ErrorKind::WouldBlock.into())
    }

    fn turn_away(&mut self) -> io::Result<()> {
        let twins: io::Result<Vec<&Socket>> = self.twins.iter().map(Watched::socket).collect();
        listeners::turn_away(self.listener.socket()?, &twins?, &self.secret)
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

    fn write_zero_copy(&mut self, stream: &mut Watched, prefix: &[u8], payload: Span) -> io::Result<usize> {
        self.splicer.send(stream.socket()?, prefix, (payload.region, payload.offset), payload.bytes)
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

    fn lost_packets(&mut self, stream: &mut Watched) -> u32 {
        stream.socket().ok().and_then(shoal_os::socket::tcp_state).map_or(0, |state| state.lost_packets)
    }

    fn hasten_resending(&mut self, stream: &mut Watched, timeout: Duration) {
        let _ =
            stream.socket().and_then(|it| shoal_os::socket::set_least_retransmission_timeout(it, timeout));
    }

    fn merge_writes(&mut self, stream: &mut Watched, is_wanted: bool) {
        let _ = stream.socket().and_then(|socket| socket.set_tcp_nodelay(!is_wanted));
    }

    fn acknowledge_now(&mut self, stream: &mut Watched) {
        let _ = stream.socket().and_then(|socket| socket.set_tcp_quickack(true));
    }

    fn mtu(&self) -> Option<usize> {
        self.directory.mtu(self.me)
    }

    /// Closing alone would tell the peer nothing while a forked child holds the socket. A reset is one packet where
    /// an orderly end is three, and leaves no port in TIME_WAIT.
    fn close(&mut self, mut stream: Watched, ending: Ending) {
        let _ = stream.socket().and_then(|socket| match ending {
            Ending::Abort => net::connect_unspec(socket).map_err(io::Error::from),
            Ending::Flush => socket.shutdown(Shutdown::Write),
        });
        if stream.is_reserve && ending == Ending::Abort && stream.watch(Token::Listener, Events::NONE).is_ok()
        {
            let _ = stream.socket().and_then(Socket::take_error);
            self.reserve = Some(stream);
        }
    }

    #[inline]
    fn send_datagram(&mut self, beside: &mut Watched, peer: Process, datagram: &[u8]) -> bool {
        if beside.datagram_address.is_none() {
            beside.datagram_address = udp::address(&self.directory, self.me, peer).map(Box::new);
        }
        let to = self.udp.as_mut().zip(beside.datagram_address.as_deref());
        to.is_some_and(|(udp, address)| udp.send(address, datagram).is_ok())
    }

    fn send_datagram_to(&mut self, peer: Process, datagram: &[u8]) -> bool {
        let to = self.udp.as_mut().zip(udp::address(&self.directory, self.me, peer));
        to.is_some_and(|(udp, address)| udp.send(&address, datagram).is_ok())
    }

    fn announce_datagrams(&mut self, is_wanted: bool) -> bool {
        // The connections carry the frames of a socket that has been lost.
        if self.udp.as_mut().is_some_and(|udp| udp.watch(is_wanted).is_err()) {
            self.udp = None;
        }
        is_wanted || self.udp.is_none()
    }

    #[inline]
    fn read_datagram(&mut self, room: &mut [u8]) -> Option<usize> {
        let outcome = self.udp.as_mut()?.read(room);
        if outcome.is_err() {
            self.udp = None;
        }
        outcome.ok()?
    }

    #[inline]
    fn watch(&mut self, stream: &mut Watched, tag: u64, interest: Interest) -> io::Result<()> {
        let mut any = EventFlags::empty();
        any.set(EventFlags::IN, !interest.is_full);
        any.set(EventFlags::OUT, interest.write);
        let control = if interest.is_urgent { any } else { EventFlags::RDHUP };
        stream.watch(Token::Stream(tag), Events { any, control })
    }

    #[inline]
    fn poll(&mut self, ready: &mut Vec<Token>) {
        self.poller.poll(ready);
    }
}
