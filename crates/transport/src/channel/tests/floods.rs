//! Bursts of short messages, and passes that are cut short.

use super::*;
use crate::channel::limits::{BURST_FRAMES, BURST_GAP, FLOOD_BURST_FRAMES};

const FORTH: Route = Route { peer: 1, lane: Lane::Small };

impl Job {
    /// Returns whether the send wrote anything.
    fn send_message(&mut self, bytes: usize) -> bool {
        let before = self.world().written_bytes;
        let member = &mut self.members[0];
        let number = member.sent.entry(FORTH).or_default();
        let (payload, region) = (pattern(*number, bytes), &Region::zeroed(bytes));
        region.write(0, &payload);
        member.channels.send(FORTH, &Header::eager_for(&payload), Span { region, offset: 0, bytes });
        *number += 1;
        self.in_flight += 1;
        self.world().written_bytes > before
    }
}

#[test]
fn a_long_burst_takes_few_writes_and_its_tail_leaves_while_the_sender_computes() {
    let mut job = Job::connected_pair(0);
    assert!((0..BURST_FRAMES).all(|_| job.send_message(64)));
    let writes = (0..300).filter(|_| job.send_message(64)).count();
    assert!((1..20).contains(&writes), "{writes} writes");
    job.members[0].mode = Mode::Computing;
    job.deliver_within(ms(10));
    job.assert_comes_to_rest();
}

#[test]
fn messages_with_pauses_between_them_leave_at_once() {
    let mut job = Job::connected_pair(0);
    for _ in 0..3 * BURST_FRAMES {
        assert!(job.send_message(64));
        let later = job.now() + 2 * BURST_GAP;
        job.world().advance_to(later);
    }
    job.deliver_within(ms(10));
}

#[test]
fn coalesced_messages_come_once_and_in_order_through_resets_and_damage() {
    for seed in seeds(20) {
        let mut job =
            Job::new(2, Weather { damage: seed % 3 * 10, loss: seed % 4 * 10, ..Weather::FINE }, seed);
        for _ in 0..20 {
            let [count, bytes, reset_at] = [200, 300, 600].map(|bound| job.world().draw(bound));
            for index in 0..count {
                job.send_message(bytes);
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

#[test]
fn a_burst_is_coalesced_from_its_start_only_right_after_a_flood() {
    let mut job = Job::connected_pair(0);
    let mut writes = |messages| {
        let writes = (0..messages).filter(|_| job.send_message(1400)).count();
        job.deliver_within(ms(10));
        writes
    };
    writes(300);
    assert_eq!([writes(10), writes(10)], [FLOOD_BURST_FRAMES, 10]);
}
