//! Timing the path to another node, whatever the program sends, and however long either end waits for a core.
//!
//! A *train* is an empty datagram with some long ones hard behind it, and each is echoed. The sender stamps a datagram
//! as it leaves, and the receiver's kernel as it arrives. The two clocks differ, but that cancels out:
//!
//! ```text
//! delay = (the way there + the way back) / 2
//! rate  = bytes / (the last one's way there - the empty one's)
//! ```
//!
//! A queue or a preemption can only lengthen a way, so the shortest of several gives the delay. A train is longer than
//! the one before only if that was quick, so a slow link is not made much slower. Nothing is sent unless somebody asks.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use shoal_report::limits::FASTEST_BYTES_PER_S;
use shoal_report::links::{Path, Speed};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::limits::{
    CAR_BYTES, KEPT_TRAINS, QUICK_TRAIN_NS, TELLING_TRAIN_NS, TRAIN_CARS, TRAIN_LIFE, TRAIN_WINDOW,
};
use super::network::ControlNetwork;
use super::packets::Kind;

pub const PING_BYTES: usize = size_of::<Ping>();

/// The part of a ping that the MAC covers. The padding after it is not covered.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Ping {
    train: u64,
    car: u32,
    is_echo: u32,
    sent_ns: i64,
    /// In an echo, how long the ping took.
    there_ns: i64,
}

/// The latest trains, oldest first.
#[derive(Default)]
pub struct Trains {
    kept: VecDeque<Train>,
    sent: u64,
}

struct Train {
    number: u64,
    node: usize,
    sent_at: Instant,
    /// Its place in `TRAIN_CARS`.
    turn: usize,
    /// For each car, once it has been echoed.
    there_ns: Vec<Option<i64>>,
    back_ns: Option<i64>,
}

impl ControlNetwork<'_> {
    /// Sends a train to another node, unless too many have left lately.
    pub fn ping(&mut self, node: usize) {
        let setup = &self.control.setup;
        if node >= setup.directory.nodes().len() || node == setup.node {
            return;
        }
        let Some((train, cars)) = self.trains.make_up(node) else { return };
        for (car, &bytes) in CAR_BYTES[..cars].iter().enumerate() {
            let ping = Ping { train, car: car as u32, is_echo: 0, sent_ns: 0, there_ns: 0 };
            self.send_ping(node, ping, bytes);
        }
    }

    /// Whether all of the latest train has been echoed.
    pub fn is_echoed(&self) -> bool {
        self.trains.kept.back().is_none_or(|train| train.there_ns.iter().all(Option::is_some))
    }

    /// What the latest trains have found.
    pub fn paths(&self) -> Vec<Path> {
        let from = self.control.setup.node;
        let mut nodes: Vec<_> = self.trains.kept.iter().map(|train| train.node).collect();
        nodes.sort_unstable();
        nodes.dedup();
        nodes.into_iter().filter_map(|to| Some(Path { from, to, speed: self.trains.speed_to(to)? })).collect()
    }

    /// Takes the ping or the echo that has just been read from the socket.
    pub fn accept_ping(&mut self, node: usize, bytes: &[u8]) -> Option<()> {
        let ping = Ping::read_from_bytes(bytes).ok()?;
        let (car, is_echo) = (ping.car as usize, ping.is_echo != 0);
        let load_bytes = if is_echo { 0 } else { CAR_BYTES.get(..=car)?.iter().sum() };
        let emulated_ns = self.port.as_ref().map_or(0, |port| port.transit_ns(node, load_bytes));
        let arrived =
            shoal_os::socket::last_arrival(self.control.files.socket.unchecked()).unwrap_or_else(wall_clock);
        let way_ns = (arrived.as_nanos() as i64 + emulated_ns as i64).checked_sub(ping.sent_ns)?;
        if is_echo {
            let train = self.trains.kept.iter_mut().find(|train| train.number == ping.train)?;
            *train.there_ns.get_mut(car)? = Some(ping.there_ns);
            train.back_ns = train.back_ns.into_iter().chain([way_ns]).min();
        } else {
            self.send_ping(node, Ping { is_echo: 1, there_ns: way_ns, ..ping }, 0);
        }
        Some(())
    }

    /// Sends a ping, which the emulator does not delay. The receiver adds the time that it would have taken.
    fn send_ping(&mut self, node: usize, ping: Ping, padded_bytes: usize) {
        if self.port.as_ref().is_some_and(|port| port.drops_datagram_to(node)) {
            return;
        }
        let mut datagram = vec![0; padded_bytes];
        let ping = Ping { sent_ns: wall_clock().as_nanos() as i64, ..ping };
        let head = self.control.keys.pack(Kind::Ping, self.control.setup.node, node, ping.as_bytes());
        datagram.splice(..head.len().min(padded_bytes), head);
        self.transmit_packet(node, 0, &datagram);
    }
}

impl Trains {
    /// Returns the new train's number, and how many cars it has. `None` if the budget has no room for one.
    fn make_up(&mut self, node: usize) -> Option<(u64, usize)> {
        let last = self.to(node).last().filter(|train| train.is_quick());
        let turn = last.map_or(0, |train| (train.turn + 1) % TRAIN_CARS.len());
        if self.kept.len() == KEPT_TRAINS {
            if self.kept[0].sent_at.elapsed() < TRAIN_WINDOW {
                return None;
            }
            self.kept.pop_front();
        }
        self.sent += 1;
        let cars = TRAIN_CARS[turn];
        let (number, there_ns) = (self.sent, vec![None; cars]);
        self.kept.push_back(Train { number, node, sent_at: Instant::now(), turn, there_ns, back_ns: None });
        Some((number, cars))
    }

    fn to(&self, node: usize) -> impl Iterator<Item = &Train> {
        self.kept.iter().filter(move |train| train.node == node && train.sent_at.elapsed() < TRAIN_LIFE)
    }

    fn speed_to(&self, node: usize) -> Option<Speed> {
        let empty_ns = self.to(node).filter_map(|train| train.there_ns[0]).min()?;
        let back_ns = self.to(node).filter_map(|train| train.back_ns).min()?;
        // The longest train counts, since a shaper lets a short one through at once.
        let (last, load_ns) = (1..CAR_BYTES.len()).rev().find_map(|car| {
            let mut loads_ns: Vec<_> = self.to(node).filter_map(|train| train.load_ns(car)).collect();
            loads_ns.sort_unstable();
            Some((car, *loads_ns.get(loads_ns.len() / 2)?))
        })?;
        let bytes_per_s = match load_ns {
            ..TELLING_TRAIN_NS => FASTEST_BYTES_PER_S,
            load_ns => CAR_BYTES[..=last].iter().sum::<usize>() as u64 * 1_000_000_000 / load_ns as u64,
        };
        let delay_ns = empty_ns.saturating_add(back_ns).max(0) as u64 / 2;
        Some(Speed { delay_ns, bytes_per_s: bytes_per_s.min(FASTEST_BYTES_PER_S) })
    }
}

impl Train {
    /// How much longer `car` took than the empty one. Both met the same queues, as those of other trains did not.
    fn load_ns(&self, car: usize) -> Option<i64> {
        Some((*self.there_ns.get(car)?)?.saturating_sub(self.there_ns[0]?))
    }

    fn is_quick(&self) -> bool {
        self.load_ns(self.there_ns.len() - 1).is_some_and(|load_ns| load_ns < QUICK_TRAIN_NS)
    }
}

/// The clock by which the kernel stamps what arrives.
fn wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY_NS: i64 = 50_000;
    const OTHER_CLOCK_NS: i64 = -7_000_000_000;

    /// Sends trains over a link that takes so long for a byte, each held up for as long as `hitches_ns` says.
    /// Returns their lengths, and what they found.
    fn timed(byte_ns: i64, hitches_ns: [i64; 4]) -> ([usize; 4], Speed) {
        let mut trains = Trains::default();
        let lengths = hitches_ns.map(|hitch_ns| {
            let (_, cars) = trains.make_up(1).unwrap();
            let load_ns = |car| CAR_BYTES[..=car].iter().sum::<usize>() as i64 * byte_ns;
            let train = trains.kept.back_mut().unwrap();
            train.there_ns =
                (0..cars).map(|car| Some(OTHER_CLOCK_NS + DELAY_NS + hitch_ns + load_ns(car))).collect();
            train.back_ns = Some(DELAY_NS - OTHER_CLOCK_NS);
            cars
        });
        (lengths, trains.speed_to(1).unwrap())
    }

    #[test]
    fn neither_clocks_that_differ_nor_a_hitch_distort_a_path() {
        let speed = Speed { delay_ns: DELAY_NS as u64, bytes_per_s: 125_000_000 };
        assert_eq!(timed(8, [9_000_000, 0, 3_000_000, 0]), ([2, 3, 5, 2], speed));
    }

    #[test]
    fn a_slow_link_gets_only_short_trains() {
        assert_eq!(timed(400, [0; 4]), ([2; 4], Speed { delay_ns: DELAY_NS as u64, bytes_per_s: 2_500_000 }));
    }

    #[test]
    fn asking_more_often_sends_no_more_trains() {
        let mut trains = Trains::default();
        assert_eq!((0..100).filter_map(|_| trains.make_up(1)).count(), KEPT_TRAINS);
        trains.kept[0].sent_at -= TRAIN_WINDOW;
        assert_eq!((0..100).filter_map(|_| trains.make_up(1)).count(), 1);
    }
}
