//! Runs of short blocking sends, which the kernel may merge.

use super::*;
use crate::channel::limits::{MERGED_FRAME_BYTES, RUN_FRAMES, RUN_GAP};

impl Job {
    /// Member 0 makes a blocking send. Returns whether the kernel may then keep later writes waiting.
    fn send_blocking(&mut self, peer: Process, bytes: usize) -> bool {
        let (route, member) = (Route { peer, lane: Lane::Small }, &mut self.members[0]);
        let number = member.sent.entry(route).or_default();
        let (payload, region) = (pattern(*number, bytes), &Region::zeroed(bytes));
        region.write(0, &payload);
        member.channels.send(route, &Header::eager_for(&payload), Span { region, offset: 0, bytes });
        *number += 1;
        self.in_flight += 1;
        self.world().is_merging()
    }

    fn begin_merging(&mut self) {
        assert_eq!((1..=2 * RUN_FRAMES).find(|_| self.send_blocking(1, 64)), Some(RUN_FRAMES));
    }
}

#[test]
fn the_receiver_of_a_run_acknowledges_at_once_and_no_other_does() {
    let mut job = Job::connected_pair(0);
    assert!((1..RUN_FRAMES).all(|_| !job.send_blocking(1, 64)));
    job.members[0].channels.send_held();
    job.deliver_within(ms(10));
    assert_eq!(job.world().prompt_acks, 0);
    job.begin_merging();
    job.members[0].mode = Mode::Stopped;
    job.deliver_within(ms(10));
    assert!(job.world().prompt_acks > 0);
}

#[test]
fn a_pause_a_pass_or_any_other_frame_ends_a_run() {
    let endings: [fn(&mut Job); 5] = [
        |job| {
            let later = job.now() + 2 * RUN_GAP;
            job.world().advance_to(later);
            job.send_blocking(1, 64);
        },
        |job| job.members[0].channels.gather(),
        |job| _ = job.send_blocking(1, MERGED_FRAME_BYTES + 1),
        |job| _ = job.send_blocking(2, 64),
        |job| job.send(0, 1, 0),
    ];
    for end in endings {
        let mut job = Job::new(3, Weather::FINE, 0);
        job.send(0, 1, 0);
        job.deliver_within(ms(10));
        job.members[0].channels.send_held();
        job.begin_merging();
        end(&mut job);
        assert!(!job.world().is_merging());
        job.deliver_within(ms(10));
    }
}

#[test]
fn runs_come_once_and_in_order_through_resets_and_damage() {
    for seed in seeds(20) {
        let mut job =
            Job::new(2, Weather { damage: seed % 3 * 10, loss: seed % 4 * 10, ..Weather::FINE }, seed);
        for _ in 0..20 {
            let [count, bytes, reset_at] = [200, 3000, 600].map(|bound| job.world().draw(bound));
            for index in 0..count {
                job.send_blocking(1, bytes);
                if index == reset_at {
                    job.world().reset(0);
                }
            }
            job.run_for(ms(1));
        }
        job.deliver_within(MINUTE);
    }
}
