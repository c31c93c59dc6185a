//! Readiness and timers.
//!
//! Each socket is in two epoll sets. The first wants all of its events and is the only one ever read. The
//! second is a doorbell for the service thread, and wants only what cannot wait for the caller.

use std::collections::BTreeSet;
use std::io;
use std::mem::MaybeUninit;
use std::ops::Deref;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use shoal_engine::Process;
use shoal_plan::Lane;
use socket2::Socket;

use super::Route;
use super::limits::READY_SOCKETS;

const ZERO: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };

/// What a socket is for. A token may outlive its socket, so each handler allows for having nothing to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Token {
    Route(Route),
    Visitor(usize),
    Knock(Process),
    Listener,
    Datagrams,
    Clock,
}

impl Token {
    fn encode(self) -> EventData {
        let (kind, number) = match self {
            Self::Route(Route { peer, lane: Lane::Small }) => (0, peer),
            Self::Route(Route { peer, lane: Lane::Bulk }) => (1, peer),
            Self::Visitor(number) => (2, number),
            Self::Knock(process) => (3, process),
            Self::Listener => (4, 0),
            Self::Datagrams => (5, 0),
            Self::Clock => (6, 0),
        };
        EventData::new_u64((number as u64) << 3 | kind)
    }

    fn decode(data: EventData) -> Self {
        let number = (data.u64() >> 3) as usize;
        match data.u64() & 7 {
            0 => Self::Route(Route { peer: number, lane: Lane::Small }),
            1 => Self::Route(Route { peer: number, lane: Lane::Bulk }),
            2 => Self::Visitor(number),
            3 => Self::Knock(number),
            4 => Self::Listener,
            5 => Self::Datagrams,
            _ => Self::Clock,
        }
    }
}

/// What a timer is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) enum Alarm {
    /// A dial has had no answer, or the pause before the next is over.
    Dial(Route),
    /// A visitor has not said who it is.
    Visitor(usize),
    /// A knock has had no answer.
    Knock(Process),
    /// It is time to knock again. The number tells the echoes of one knock apart.
    Echo(Process, usize),
    /// No connection has made room for a while.
    Stall,
}

/// The events that a socket waits for, and those of them that concern the service thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Interest {
    pub any: EventFlags,
    pub control: EventFlags,
}

impl Interest {
    pub const NONE: Self = Self::urgent(EventFlags::empty());
    pub const READ: Self = Self::urgent(EventFlags::IN);
    pub const WRITE: Self = Self::urgent(EventFlags::OUT);

    pub const fn urgent(events: EventFlags) -> Self {
        Self { any: events, control: events }
    }
}

struct Sets {
    any: OwnedFd,
    control: OwnedFd,
}

impl Sets {
    fn change(&self, file: BorrowedFd, token: Token, old: Interest, new: Interest) -> io::Result<()> {
        for (set, old, new) in [(&self.any, old.any, new.any), (&self.control, old.control, new.control)] {
            match (old.is_empty(), new.is_empty()) {
                (true, true) => {}
                (true, false) => epoll::add(set, file, token.encode(), new)?,
                (false, true) => epoll::delete(set, file)?,
                (false, false) => epoll::modify(set, file, token.encode(), new)?,
            }
        }
        Ok(())
    }
}

/// A socket that the poller may report.
pub(super) struct Watched {
    socket: Socket,
    sets: Arc<Sets>,
    token: Token,
    interest: Interest,
}

impl Watched {
    pub fn watch(&mut self, token: Token, interest: Interest) -> io::Result<()> {
        if (token, interest) != (self.token, self.interest) {
            self.sets.change(self.socket.as_fd(), token, self.interest, interest)?;
            (self.token, self.interest) = (token, interest);
        }
        Ok(())
    }

    pub fn is_watched(&self) -> bool {
        self.interest != Interest::NONE
    }
}

impl Deref for Watched {
    type Target = Socket;

    fn deref(&self) -> &Socket {
        &self.socket
    }
}

/// Closing is not enough: a forked child may hold the socket open, and it would be reported for ever.
impl Drop for Watched {
    fn drop(&mut self) {
        let _ = self.watch(self.token, Interest::NONE);
    }
}

pub(super) struct Poller {
    sets: Arc<Sets>,
    ready: Vec<Token>,
    /// Timers come as events too, so polling reads no clock, and setting one need not wake a sleeper.
    clock: OwnedFd,
    rings_at: Option<Instant>,
    agenda: BTreeSet<(Instant, Alarm)>,
    alarms: FxHashMap<Alarm, Instant>,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let set = || epoll::create(CreateFlags::CLOEXEC);
        let sets = Arc::new(Sets { any: set()?, control: set()? });
        let clock = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        sets.change(clock.as_fd(), Token::Clock, Interest::NONE, Interest::READ)?;
        let (agenda, alarms) = Default::default();
        Ok(Self { sets, ready: Vec::new(), clock, rings_at: None, agenda, alarms })
    }

    pub fn any(&self) -> BorrowedFd<'_> {
        self.sets.any.as_fd()
    }

    pub fn control(&self) -> BorrowedFd<'_> {
        self.sets.control.as_fd()
    }

    /// Takes charge of a socket, which waits for nothing so far.
    pub fn adopt(&self, socket: Socket, token: Token) -> Watched {
        Watched { socket, sets: self.sets.clone(), token, interest: Interest::NONE }
    }

    /// Looks for ready sockets, without waiting.
    pub fn poll(&mut self) {
        let mut events = [MaybeUninit::uninit(); READY_SOCKETS];
        // Only a signal can make this fail, and whatever was ready still is the next time.
        if let Ok((events, _)) = epoll::wait(&self.sets.any, &mut events, Some(&ZERO)) {
            self.ready.extend(events.iter().rev().map(|event: &epoll::Event| Token::decode(event.data)));
        }
    }

    pub fn next_ready(&mut self) -> Option<Token> {
        self.ready.pop()
    }

    /// Sets or moves an alarm.
    pub fn set(&mut self, alarm: Alarm, after: Duration) {
        self.cancel(alarm);
        let time = Instant::now() + after;
        self.alarms.insert(alarm, time);
        self.agenda.insert((time, alarm));
        if self.rings_at.is_none_or(|rings_at| time < rings_at) {
            self.wind();
        }
    }

    pub fn is_set(&self, alarm: Alarm) -> bool {
        self.alarms.contains_key(&alarm)
    }

    pub fn cancel(&mut self, alarm: Alarm) {
        if let Some(time) = self.alarms.remove(&alarm) {
            self.agenda.remove(&(time, alarm));
        }
    }

    /// The next alarm that was due by `now`. Call it until there is none, which quiets the clock.
    pub fn next_alarm(&mut self, now: Instant) -> Option<Alarm> {
        let due = self.agenda.first().filter(|(time, _)| *time <= now).map(|&(_, alarm)| alarm);
        match due {
            Some(alarm) => self.cancel(alarm),
            None => self.wind(),
        }
        due
    }

    fn wind(&mut self) {
        self.rings_at = self.agenda.first().map(|&(time, _)| time);
        // A wait of zero stops the clock.
        let wait = self.rings_at.map_or(ZERO, |time| {
            timespec(time.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1)))
        });
        let setting = Itimerspec { it_interval: ZERO, it_value: wait };
        time::timerfd_settime(&self.clock, TimerfdTimerFlags::empty(), &setting).expect("a valid setting");
    }
}

pub(super) fn timespec(duration: Duration) -> Timespec {
    Timespec { tv_sec: duration.as_secs() as i64, tv_nsec: duration.subsec_nanos().into() }
}
