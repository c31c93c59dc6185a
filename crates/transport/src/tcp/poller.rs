//! Readiness, and the timer.
//!
//! Each socket is in two epoll sets. The first wants all of its events and is the only one ever read. The
//! second is a doorbell for the service thread, and wants only what cannot wait for the caller.

use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::Errno;
use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use shoal_os::descriptor::{Checked, LOST};
use socket2::Socket;

use crate::link::{Clock, Token};

/// The most sockets that one poll learns of.
const READY_SOCKETS: usize = 256;

const ZERO: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };

fn encode(token: Token) -> EventData {
    EventData::new_u64(match token {
        Token::Stream(tag) => tag << 2,
        Token::Listener => 1,
        Token::Clock => 2,
        Token::Datagram => 3,
    })
}

fn decode(data: EventData) -> Token {
    match data.u64() {
        1 => Token::Listener,
        2 => Token::Clock,
        3 => Token::Datagram,
        word => Token::Stream(word >> 2),
    }
}

/// The events that a socket waits for, and those of them that concern the service thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Events {
    pub any: EventFlags,
    pub control: EventFlags,
}

impl Events {
    pub const NONE: Self = Self { any: EventFlags::empty(), control: EventFlags::empty() };
    pub const FRAMES: Self = Self { any: EventFlags::IN, control: EventFlags::empty() };
    pub const READ: Self = Self { any: EventFlags::IN, control: EventFlags::IN };
}

/// A handle to the two sets.
#[derive(Clone)]
pub(crate) struct Poller(Arc<[Checked; 2]>);

impl Poller {
    pub fn new() -> io::Result<Self> {
        let set = || epoll::create(CreateFlags::CLOEXEC).map(Checked::new);
        Ok(Self(Arc::new([set()?, set()?])))
    }

    pub fn any(&self) -> BorrowedFd<'_> {
        self.0[0].unchecked()
    }

    pub fn control(&self) -> BorrowedFd<'_> {
        self.0[1].unchecked()
    }

    /// Takes charge of a socket, which waits for nothing so far.
    pub fn adopt(&self, socket: Socket) -> Watched {
        self.adopt_checked(Checked::new(socket))
    }

    pub fn adopt_listener(&self, socket: Socket) -> Watched {
        self.adopt_checked(Checked::seldom_used(socket))
    }

    fn adopt_checked(&self, socket: Checked<Socket>) -> Watched {
        Watched {
            socket,
            poller: self.clone(),
            token: Token::Listener,
            events: Events::NONE,
            is_reserve: false,
            datagram_address: None,
        }
    }

    /// Looks for ready sockets, without waiting.
    #[inline]
    pub fn poll(&self, ready: &mut Vec<Token>) {
        let mut events = [MaybeUninit::uninit(); READY_SOCKETS];
        match epoll::wait(self.any(), &mut events, Some(&ZERO)) {
            // Most polls find nothing, and those take nothing from a set of the program's.
            Ok(([], _)) => {}
            Ok((events, _)) if self.0[0].get().is_ok() => {
                ready.extend(events.iter().map(|event: &epoll::Event| decode(event.data)))
            }
            // The process would be deaf for good, and still pass for healthy.
            Ok(_) | Err(Errno::BADF | Errno::INVAL) => panic!("{LOST}"),
            // A signal. Whatever was ready still is the next time.
            Err(_) => {}
        }
    }

    /// Brings `old` up to `new`. After an error, `old` says what each set holds.
    pub fn change(&self, file: BorrowedFd, token: Token, old: &mut Events, new: Events) -> io::Result<()> {
        for (set, old, new) in
            [(&self.0[0], &mut old.any, new.any), (&self.0[1], &mut old.control, new.control)]
        {
            match (old.is_empty(), new.is_empty()) {
                (true, true) => {}
                (true, false) => epoll::add(set.get()?, file, encode(token), new)?,
                (false, true) => epoll::delete(set.get()?, file)?,
                (false, false) => epoll::modify(set.get()?, file, encode(token), new)?,
            }
            *old = new;
        }
        Ok(())
    }
}

/// A socket that the poller may report.
pub(crate) struct Watched {
    socket: Checked<Socket>,
    poller: Poller,
    token: Token,
    events: Events,
    /// Whether the socket is kept for another connection when this one ends.
    pub is_reserve: bool,
    /// Where the datagrams beside this connection go, once there has been one.
    pub datagram_address: Option<Box<SocketAddr>>,
}

impl Watched {
    /// See [`Checked::through_copy`].
    pub fn through_copy<R>(&self, work: impl FnOnce(BorrowedFd) -> R) -> io::Result<R> {
        self.socket.through_copy(work)
    }

    /// Fails if the program has taken its number. A channel treats that as any broken connection, and
    /// connects again.
    #[inline]
    pub fn socket(&self) -> io::Result<&Socket> {
        self.socket.get()
    }

    #[inline]
    pub fn watch(&mut self, token: Token, events: Events) -> io::Result<()> {
        if (token, events) != (self.token, self.events) {
            self.poller.change(self.socket.get()?.as_fd(), token, &mut self.events, events)?;
            self.token = token;
        }
        Ok(())
    }
}

/// Closing is not enough: a forked child may hold the socket open, and it would be reported for ever.
impl Drop for Watched {
    fn drop(&mut self) {
        let _ = self.watch(self.token, Events::NONE);
    }
}

/// The alarm comes as an event too, so polling reads no clock, and setting it need not wake a sleeper.
pub(crate) struct Timer {
    timer: Checked,
    /// How far the wall clock was ahead of the monotonic one at the start.
    phase: Duration,
}

impl Timer {
    pub fn new(poller: &Poller) -> io::Result<Self> {
        let timer = Checked::new(time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?);
        poller.change(timer.unchecked(), Token::Clock, &mut { Events::NONE }, Events::READ)?;
        Ok(Self { timer, phase: UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(monotonic_time()) })
    }
}

pub(crate) fn monotonic_time() -> Duration {
    let now = time::clock_gettime(ClockId::Monotonic);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

impl Clock for Timer {
    fn now(&self) -> Duration {
        monotonic_time()
    }

    fn phase(&self) -> Duration {
        self.phase
    }

    fn set_alarm(&mut self, time: Option<Duration>) {
        let setting = Itimerspec { it_interval: ZERO, it_value: time.map_or(ZERO, timespec) };
        self.timer.set_timer(TimerfdTimerFlags::ABSTIME, &setting);
    }
}

pub(crate) fn timespec(duration: Duration) -> Timespec {
    Timespec { tv_sec: duration.as_secs() as i64, tv_nsec: duration.subsec_nanos().into() }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixDatagram;

    use super::*;

    #[test]
    fn a_change_that_fails_half_way_can_be_repeated() -> io::Result<()> {
        let poller = Poller::new()?;
        let mut watched = poller.adopt(std::os::fd::OwnedFd::from(UnixDatagram::unbound()?).into());
        epoll::add(poller.control(), watched.socket()?, encode(Token::Listener), EventFlags::IN)?;
        assert!(watched.watch(Token::Listener, Events::READ).is_err());
        epoll::delete(poller.control(), watched.socket()?)?;
        watched.watch(Token::Listener, Events::READ)
    }
}
