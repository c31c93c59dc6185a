//! Sends in place and posted receives. The members overwrite every buffer as soon as they have it back.

use shoal_wire::{BufferGuard, Frame, FromSender};

use super::*;

const BYTES: usize = 100_000;
const FORTH: Route = Route { peer: 1, lane: Lane::Small };
const BACK: Route = Route { peer: 0, lane: Lane::Small };

impl Member {
    fn post(&mut self, route: Route) {
        let transfer = Transfer { peer: route.peer, lane: route.lane, id: [1, self.returned.len() as u64] };
        let buffer = poison(Region::zeroed(BYTES));
        assert!(self.channels.post(transfer, &Header::bare(BYTES, 0), At(&buffer, 0)));
        self.posted.insert(route, (transfer, buffer));
    }

    /// False if nothing was posted.
    fn cancel(&mut self, route: Route) -> bool {
        let Some((transfer, buffer)) = self.posted.remove(&route) else { return false };
        self.channels.cancel(transfer);
        self.returned.push(poison(buffer));
        true
    }

    fn assert_returned_buffers_are_untouched(&self) {
        assert!(self.returned.iter().all(|buffer| buffer.to_vec(0, BYTES) == [POISON; BYTES]));
    }
}

#[test]
fn a_payload_is_read_straight_into_its_posted_buffer_and_outlives_a_cancel_half_way() {
    let mut job = Job::connected_pair(0);
    job.world().weather = Weather { packet_time: ms(1), packet_bytes: 5000, ..Weather::FINE };
    job.members[1].post(BACK);
    job.send_in(0, 0, FORTH, BYTES);
    job.run_for(ms(10));
    let so_far = job.members[1].posted[&BACK].1.to_vec(0, BYTES);
    assert!(so_far[..1000] == pattern(1, 1000) && so_far[BYTES - 1000..] == [POISON; 1000]);

    let written_bytes = job.world().written_bytes;
    job.members[1].cancel(BACK);
    job.deliver_within(ms(100));
    job.members[1].assert_returned_buffers_are_untouched();
    assert!(job.world().written_bytes < written_bytes + BYTES, "the frame was sent again");
}

/// Its receiver's guard finds the change. With the old checksum the frame could never arrive, and the link would be called broken.
#[test]
fn a_guarded_message_whose_source_has_changed_can_still_be_sent_again() {
    let mut job = Job::connected_pair(0);
    let (region, transfer) = (&Region::zeroed(BYTES), Transfer { peer: 1, lane: Lane::Small, id: [0, 1] });
    let frame = Frame::Sender(FromSender::RtsWithData { number: 0, tag: 0, guard: Some(BufferGuard::MIN) });
    let header = Header::new(CommId::WORLD, frame, BYTES, 0).summed_afresh(&[0; BYTES]);
    assert!(job.members[0].channels.send_in_place(transfer, &header, At(region, 0), At(region, 0)));
    job.members[0].held.push((transfer, region.clone()));
    job.in_flight += 1;
    job.world().reset(0);
    region.write(0, &pattern(1, BYTES));
    job.deliver_within(ms(1000));
}

/// As when a program gives two receives one buffer.
#[test]
fn a_write_to_a_posted_buffer_is_not_taken_for_damage() {
    let mut job = Job::connected_pair(0);
    job.world().weather = Weather { packet_time: ms(1), packet_bytes: 5000, ..Weather::FINE };
    job.members[1].post(BACK);
    job.send_in(0, 0, FORTH, BYTES);
    job.run_for(ms(10));
    job.members[1].posted[&BACK].1.write(0, &[POISON; 100]);
    job.members[1].mode = Mode::Stopped;
    let arrival = (0..100).find_map(|_| {
        job.run_for(ms(1));
        job.members[1].channels.gather();
        job.members[1].channels.next_arrival()
    });
    assert!(matches!(arrival, Some(Arrival::Received(..))));
    assert_eq!(job.members[1].posted[&BACK].1.to_vec(0, 100), [POISON; 100], "the frame was sent again");
}

#[test]
fn every_send_completes_once_and_no_returned_buffer_is_used_through_resets_damage_and_cancels() {
    const SIZE: usize = 3;
    let mut sent_in_place = 0;
    for seed in seeds(40) {
        let weather = Weather {
            damage: seed % 3 * 10,
            loss: seed % 4 * 10,
            packet_time: ms(1) / 20,
            packet_bytes: 20_000,
            ..Weather::FINE
        };
        let mut job = Job::new(SIZE, weather, seed);
        for _ in 0..200 {
            let [from, hop, size, deed, wait] =
                [SIZE, SIZE - 1, 256, 100, 16].map(|bound| job.world().draw(bound));
            let route = Route { peer: (from + 1 + hop) % SIZE, lane: Lane::Bulk };
            match deed {
                0..3 => job.world().reset(from),
                3..30 if !job.members[from].posted.contains_key(&route) => job.members[from].post(route),
                30..40 => _ = job.members[from].cancel(route),
                _ => {
                    let before = job.members[from].held.len();
                    job.send_for(true, 0, from, route, if size < 160 { BYTES } else { size });
                    sent_in_place += job.members[from].held.len() - before;
                }
            }
            job.run_for(Duration::from_micros(if wait < 4 { 0 } else { 1 << wait }));
        }
        job.deliver_within(5 * MINUTE);
        job.world().weather = Weather::FINE;
        job.assert_comes_to_rest();
        for member in &job.members {
            assert!(member.held.is_empty(), "seed {seed}: a send has not completed");
            assert!(!member.returned.is_empty());
            member.assert_returned_buffers_are_untouched();
        }
    }
    assert!(sent_in_place > 1000, "only {sent_in_place} were");
}
