//! The rate of a node's link.
//!
//! One connection fills neither a link that is faster than a core, nor a node's second interface. There, many pairs of
//! processes *flood* it: each sends for the same time, as much as it can. So a pair that is slow or late costs only its
//! own share, and all that was carried, over all the time that it took, is never more than the link's rate.

use super::limits::{
    FAST_BYTES_PER_MS, FIRST_LOAD_BYTES, FLOOD_BYTES, FLOOD_TIME, LEAST_GAIN_ONE_IN, LOAD_ROUND_TRIPS,
    LONGEST_LOAD_BYTES, load_time,
};
use super::timing::{best, nanoseconds, settled, slope};
use crate::Failure;

const MEBIBYTE: usize = 1 << 20;

/// So many pairs each send messages of `bytes`, one after another, until `time_ns` has passed.
#[derive(Clone, Copy)]
pub struct Flood {
    pub pairs: usize,
    pub bytes: usize,
    pub time_ns: usize,
}

/// The ways to load a link.
pub trait Load {
    fn most_pairs(&self) -> usize;

    /// The time for one message and its answer.
    fn trip_ns(&self, bytes: usize) -> Result<usize, Failure>;

    /// The bytes that were carried, and the time until the last was answered.
    fn flood(&self, flood: Flood) -> Result<(usize, usize), Failure>;
}

pub fn bytes_per_ms(link: &impl Load, rails: usize, hop_ns: usize) -> Result<usize, Failure> {
    let (bytes, long_ns) = loading_message(link, hop_ns)?;
    // The slope cancels whatever each message pays or gains once: its round trips, and the burst that a shaper lets through.
    let alone = slope(bytes - bytes / 4, long_ns, settled(|| link.trip_ns(bytes / 4))?);
    let pairs = link.most_pairs().min(if alone > FAST_BYTES_PER_MS { usize::MAX } else { rails });
    if pairs == 1 {
        return Ok(alone);
    }
    let round_trips_bytes = LOAD_ROUND_TRIPS * 2 * hop_ns / 1000 * alone / 1000;
    let bytes = round_trips_bytes.max(FLOOD_BYTES).min(bytes);
    let flood =
        Flood { pairs, bytes, time_ns: nanoseconds(FLOOD_TIME).max(2 * LOAD_ROUND_TRIPS * 2 * hop_ns) };
    let mebibyte_ns = best(|| link.flood(flood).map(|(bytes, time_ns)| time_ns * MEBIBYTE / bytes))?;
    let together = slope(MEBIBYTE, mebibyte_ns, 0);
    Ok(if together > alone + alone / LEAST_GAIN_ONE_IN { together } else { alone })
}

/// The size and the time of a message that loads the link.
fn loading_message(link: &impl Load, hop_ns: usize) -> Result<(usize, usize), Failure> {
    // Doubling also opens TCP's window. A stall can make a trip slow but never quick, so one quick trip is proof.
    let mut bytes = FIRST_LOAD_BYTES;
    loop {
        let enough_ns = nanoseconds(load_time(bytes)).max(LOAD_ROUND_TRIPS * 2 * hop_ns);
        let is_last = bytes == LONGEST_LOAD_BYTES;
        let first_ns = link.trip_ns(bytes)?;
        if is_last || first_ns >= enough_ns {
            let long_ns = best(|| link.trip_ns(bytes))?.min(first_ns);
            if is_last || long_ns >= enough_ns {
                return Ok((bytes, long_ns));
            }
        }
        bytes *= 2;
    }
}

#[cfg(test)]
mod tests {
    use super::super::limits::LOADING_PAIRS;
    use super::super::timing::preferred;
    use super::*;

    const GBIT: usize = 125_000;

    /// How long a process takes to wake.
    const WAKING_NS: usize = 200_000;

    /// A link that connections share equally, each up to a limit of its own. A message takes two round trips.
    struct Model {
        link_bytes_per_ms: usize,
        connection_bytes_per_ms: usize,
        hop_ns: usize,
    }

    impl Model {
        fn message_ns(&self, bytes: usize, pairs: usize) -> usize {
            let unhindered_ns = 4 * self.hop_ns + bytes * 1_000_000 / self.connection_bytes_per_ms;
            let waiting_ns = if pairs == 1 { 4 * self.hop_ns } else { 0 };
            unhindered_ns.max(waiting_ns + pairs * bytes * 1_000_000 / self.link_bytes_per_ms)
        }

        fn reading(&self) -> usize {
            preferred(bytes_per_ms(self, 1, self.hop_ns).unwrap())
        }
    }

    impl Load for Model {
        fn most_pairs(&self) -> usize {
            LOADING_PAIRS
        }

        fn trip_ns(&self, bytes: usize) -> Result<usize, Failure> {
            Ok(self.message_ns(bytes, 1))
        }

        fn flood(&self, Flood { pairs, bytes, time_ns }: Flood) -> Result<(usize, usize), Failure> {
            let message_ns = self.message_ns(bytes, pairs);
            let messages = time_ns.div_ceil(message_ns);
            Ok((pairs * messages * bytes, WAKING_NS + messages * message_ns))
        }
    }

    #[test]
    fn links_of_up_to_200_gbit_read_true_though_a_connection_carries_10() {
        for hop_ns in [5_000, 63_000, 150_000] {
            for link_bytes_per_ms in [1, 10, 25, 40, 50, 100, 200].map(|gbit| gbit * GBIT) {
                let model = Model { link_bytes_per_ms, connection_bytes_per_ms: 10 * GBIT, hop_ns };
                assert_eq!(model.reading(), preferred(link_bytes_per_ms), "with hops of {hop_ns} ns");
            }
        }
    }

    #[test]
    fn a_limit_on_each_flow_is_not_taken_for_the_link() {
        let model =
            Model { link_bytes_per_ms: 100 * GBIT, connection_bytes_per_ms: 5 * GBIT, hop_ns: 63_000 };
        assert_eq!(model.reading(), 100 * GBIT);
    }
}
