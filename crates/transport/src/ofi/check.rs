//! The test messages of start-up. They ask of a provider what a job will:
//!
//! 1. A *burst* on each lane, with lengths from the longest down, so that each of the provider's protocols has some. There are
//!    more than the lane has receives, so some must wait in the provider.
//! 2. A *last message*, which one end of each pair holds back until the other is asleep on the provider's descriptor.

use std::time::{Duration, Instant};
use std::{iter, thread};

use rustix::io::Errno;
use shoal_os::descriptor::await_input;
use shoal_os::libfabric::{Address, Error};
use shoal_plan::Lane;

use super::device::{Device, Event, Name};
use super::limits::{LANES, LAST_MESSAGE_DELAY, SHORTEST_SLEEP};
use crate::link::Span;

const BOTH_LANES: [Lane; 2] = [Lane::Small, Lane::Bulk];

/// All messages of a burst are longer.
const LAST_MESSAGE_BYTES: usize = 8;

#[derive(Clone, Copy)]
struct TestMessage {
    route: (Lane, Address),
    bytes: usize,
}

fn burst(route: (Lane, Address)) -> impl Iterator<Item = TestMessage> {
    let lengths = iter::successors(Some(LANES[route.0 as usize].message_bytes), |bytes| Some(bytes * 2 / 3));
    lengths.take_while(|&bytes| bytes > LAST_MESSAGE_BYTES).map(move |bytes| TestMessage { route, bytes })
}

fn pattern(bytes: usize) -> Vec<u8> {
    (bytes..2 * bytes).map(|at| (at % 251) as u8).collect()
}

fn failure(call: &'static str, errno: Errno) -> Result<(), Error> {
    Err(Error { call, code: errno.raw_os_error() })
}

struct Check {
    device: Device,
    deadline: Instant,
    /// The lanes and lengths of the messages that have yet to come.
    awaited: Vec<(Lane, usize)>,
}

impl Device {
    /// Sends test messages to each of `partners`, and sees that the same come intact. So they must do the same for this
    /// device. It can be its own partner.
    pub fn check(mut self, partners: &[Name], timeout: Duration) -> Result<Self, Error> {
        let (mut bursts, mut prompt, mut held) = (Vec::new(), Vec::new(), Vec::new());
        for &name in partners {
            for lane in BOTH_LANES {
                let route = (lane, self.address(name)?);
                bursts.extend(burst(route));
                let last_messages = if name < self.name() { &mut held } else { &mut prompt };
                last_messages.push(TestMessage { route, bytes: LAST_MESSAGE_BYTES });
            }
        }
        let awaited =
            bursts.iter().chain(&prompt).chain(&held).map(|it| (self.queue(it.route.0), it.bytes)).collect();
        let mut check = Check { device: self, deadline: Instant::now() + timeout, awaited };
        check.send(&bursts)?;
        check.poll_while(|it| it.awaited.iter().any(|&(_, bytes)| bytes != LAST_MESSAGE_BYTES))?;
        check.send(&prompt)?;
        check.poll_while(|it| it.awaited.len() > prompt.len())?;
        let due = Instant::now() + LAST_MESSAGE_DELAY;
        check.poll_while(|_| !held.is_empty() && Instant::now() < due)?;
        check.send(&held)?;
        check.sleep_until_all_have_come()?;
        check.poll_while(|it| it.device.is_sending())?;
        Ok(check.device)
    }
}

impl Check {
    /// Returns once all the sends have completed.
    fn send(&mut self, messages: &[TestMessage]) -> Result<(), Error> {
        for &TestMessage { route, bytes } in messages {
            let contents = pattern(bytes);
            self.poll_while(|it| !it.device.has_room(route.0, bytes))?;
            let fill = |room: Span| room.region.write(room.offset, &contents);
            // A last message has a completion, which shows that those before it have left too.
            let is_injected = bytes != LAST_MESSAGE_BYTES && self.device.can_inject(bytes);
            while let Err(error) = if is_injected {
                self.device.inject(route, bytes, fill)
            } else {
                self.device.send(route, 0, bytes, fill)
            } {
                if !error.is_transient() {
                    return Err(error);
                }
                self.poll_or_nap()?;
            }
        }
        self.poll_while(|it| it.device.is_sending())
    }

    fn poll_while(&mut self, condition: impl Fn(&Self) -> bool) -> Result<(), Error> {
        while condition(self) {
            self.poll_or_nap()?;
        }
        Ok(())
    }

    fn poll_or_nap(&mut self) -> Result<(), Error> {
        if Instant::now() >= self.deadline {
            return failure("a test message", Errno::TIMEDOUT);
        }
        let mut events = Vec::new();
        self.device.poll(&mut events);
        if events.is_empty() {
            thread::sleep(SHORTEST_SLEEP);
        }
        for event in events {
            match event {
                Event::Received(message) => {
                    let Span { region, offset, bytes } = self.device.contents(&message);
                    if let Some(index) = self.awaited.iter().position(|&it| it == (message.lane, bytes))
                        && region.to_vec(offset, bytes) == pattern(bytes)
                    {
                        self.awaited.swap_remove(index);
                    }
                    self.device.give_back(message);
                }
                Event::Sent { has_failed: true, .. } => {
                    return self.device.latest_error().map_or(failure("a test message", Errno::IO), Err);
                }
                Event::Sent { .. } => {}
            }
        }
        Ok(())
    }

    fn sleep_until_all_have_come(&mut self) -> Result<(), Error> {
        while !self.awaited.is_empty() {
            if let Some(fd) = self.device.wait_fd().filter(|_| self.device.may_sleep()) {
                await_input([fd], 1, Some(self.deadline.saturating_duration_since(Instant::now())));
                if Instant::now() >= self.deadline {
                    return failure("waking for a test message", Errno::TIMEDOUT);
                }
            }
            self.poll_or_nap()?;
        }
        Ok(())
    }
}
