//! Batches of short messages, and passes that are cut short.

use super::*;
use crate::channel::limits::{BATCH_FRAMES, BURST_GAP, HELD_FRAME_BYTES, LEAST_SAVED_WRITES};

const fn to(peer: Process) -> Route {
    Route { peer, lane: Lane::Small }
}

type Sending = fn(&mut Channels<Access, Access>, Route, &Header, Span);

impl Job {
    /// Member 0 sends a message. Returns whether that wrote anything.
    fn send_message(&mut self, sending: Sending, route: Route, bytes: usize) -> bool {
        let before = self.world().written_bytes;
        let member = &mut self.members[0];
        let number = member.sent.entry(route).or_default();
        let (payload, region) = (pattern(*number, bytes), &Region::zeroed(bytes));
        region.write(0, &payload);
        sending(&mut member.channels, route, &Header::eager_for(&payload), Span { region, offset: 0, bytes });
        *number += 1;
        self.in_flight += 1;
        self.world().written_bytes > before
    }

    /// Starts a send to each of `peers` and then waits. Returns the places of the sends that wrote.
    fn burst(&mut self, peers: impl IntoIterator<Item = Process>) -> Vec<usize> {
        let peers = peers.into_iter().enumerate();
        let writers = peers.filter(|&(_, peer)| self.send_message(Channels::send_soon, to(peer), 64));
        let writers = writers.map(|(place, _)| place).collect();
        self.members[0].channels.send_held();
        self.deliver_within(ms(10));
        writers
    }
}

#[test]
fn a_burst_that_repeats_leaves_whole_inside_its_last_send() {
    let mut job = Job::new(3, Weather::FINE, 0);
    let fields = || [1, 2].repeat(8);
    (0..12).for_each(|_| drop(job.burst(fields())));
    assert_eq!(job.burst(fields()), [15]);
    job.assert_comes_to_rest();
}

#[test]
fn a_lone_message_leaves_at_once_even_between_long_bursts() {
    let mut job = Job::connected_pair(0);
    for _ in 0..20 {
        assert_eq!(job.burst([1]), [0]);
        assert!(job.burst([1; 8]).len() <= 1 + usize::from(LEAST_SAVED_WRITES));
    }
}

#[test]
fn a_blocking_send_is_never_held_and_takes_along_those_that_are() {
    let mut job = Job::connected_pair(0);
    assert!((0..300).all(|_| job.send_message(Channels::send, to(1), 64)));
    (0..12).for_each(|_| drop(job.burst([1; 8])));
    assert!(!job.send_message(Channels::send_soon, to(1), 64));
    assert!(job.send_message(Channels::send, to(1), 64));
    job.members[0].mode = Mode::Stopped;
    job.deliver_within(ms(10));
}

#[test]
fn held_messages_leave_within_50_us_while_their_sender_computes() {
    let mut job = Job::connected_pair(0);
    (0..12).for_each(|_| drop(job.burst([1; 8])));
    assert!((0..3).all(|_| !job.send_message(Channels::send_soon, to(1), 64)));
    job.members[0].mode = Mode::Computing;
    let before = job.world().written_bytes;
    assert!(job.run_until(Duration::from_micros(50), |job| job.world().written_bytes > before));
    job.deliver_within(ms(10));
    job.assert_comes_to_rest();
}

#[test]
fn a_long_burst_takes_few_writes() {
    let mut job = Job::connected_pair(0);
    let first = usize::from(LEAST_SAVED_WRITES);
    assert_eq!(job.burst(vec![1; first + 3 * BATCH_FRAMES as usize]).len(), first + 3);
}

#[test]
fn a_burst_that_would_save_only_a_write_or_two_sets_no_alarm() {
    let mut job = Job::new(3, Weather::FINE, 0);
    (0..12).for_each(|_| drop(job.burst([1, 1, 2, 2])));
    assert_eq!(job.burst([1, 1, 2, 2]), [0, 1, 2, 3]);
}

#[test]
fn messages_with_pauses_between_them_leave_at_once() {
    let mut job = Job::connected_pair(0);
    for _ in 0..100 {
        assert!(job.send_message(Channels::send_soon, to(1), 64));
        let later = job.now() + 2 * BURST_GAP;
        job.world().advance_to(later);
    }
    job.deliver_within(ms(10));
}

#[test]
fn held_messages_come_once_and_in_order_through_resets_and_damage() {
    for seed in seeds(20) {
        let mut job =
            Job::new(2, Weather { damage: seed % 3 * 10, loss: seed % 4 * 10, ..Weather::FINE }, seed);
        for _ in 0..20 {
            let [count, bytes, reset_at, long_at] = [200, 300, 600, 600].map(|bound| job.world().draw(bound));
            for index in 0..count {
                let bytes = if index == long_at { HELD_FRAME_BYTES + 1 } else { bytes };
                job.send_message(Channels::send_soon, to(1), bytes);
                if index == reset_at {
                    job.world().reset(0);
                }
            }
            job.run_for(ms(1));
        }
        job.deliver_within(MINUTE);
    }
}

#[test]
fn a_pass_that_is_cut_short_hands_out_no_more_and_loses_nothing() {
    let mut job = Job::connected_pair(0);
    job.members[1].mode = Mode::Stopped;
    (0..5).for_each(|_| job.send(0, 1, 0));
    job.run_for(ms(10));
    let channels = &mut job.members[1].channels;
    channels.gather();
    for _ in 0..2 {
        assert!(channels.next_arrival().is_some());
        channels.cut_pass_short();
        assert!(channels.next_arrival().is_none() && channels.resume_pass());
    }
    channels.cut_pass_short();
    channels.gather();
    assert!(channels.next_arrival().is_none(), "housekeeping has taken a frame from a busy receiver");
    channels.gather();
    assert_eq!(std::iter::from_fn(|| channels.next_arrival()).count(), 3);
}
