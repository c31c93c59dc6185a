//! The order of a stream's slabs: which round and which peer each slab index stands for.
//!
//! Among many nodes, those that are a little ahead send to other ports than those that are behind. So each port's load varies at
//! random, and a step waits for the longest of all the queues. A node therefore trades all its rounds with a *band* of a few
//! peers before it goes on to the next band. A port then has those few senders, however far apart they are:
//!
//! ```text
//! 10 nodes, 2 rounds     band 0                          band 1
//! slab index             0  1  2  3    4  5  6  7        8  9 10 11 12   13 14 15 16 17
//! shift                 +1 +2 -2 -1   +1 +2 -2 -1       +3 +4 +5 -4 -3   +3 +4 +5 -4 -3
//! ```
//!
//! The last band also takes the peers that are left over. See journal/bands.md.

/// Where a slab is in the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    pub band: usize,
    pub round: usize,
    /// Which of the band's peers it is for.
    pub place: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Bands {
    peers: usize,
    rounds: usize,
    /// The peers of each band but the last. With several bands it is even.
    width: usize,
}

impl Bands {
    /// One band of all `peers`.
    pub fn whole(peers: usize, rounds: usize) -> Self {
        Self { peers, rounds, width: peers.max(1) }
    }

    /// The same peers in bands of about `width`.
    pub fn narrowed(self, width: usize) -> Self {
        Self { width: width.next_multiple_of(2).min(self.width), ..self }
    }

    pub fn count(self) -> usize {
        self.peers / self.width
    }

    pub fn width_of(self, band: usize) -> usize {
        if band + 1 < self.count() { self.width } else { self.widest() }
    }

    pub fn widest(self) -> usize {
        self.width + self.peers % self.width
    }

    pub fn position(self, slab_index: usize) -> Position {
        let band = (slab_index / (self.rounds * self.width)).min(self.count() - 1);
        let (index, width) = (slab_index - band * self.rounds * self.width, self.width_of(band));
        Position { band, round: index / width, place: index % width }
    }

    pub fn slab_index(self, Position { band, round, place }: Position) -> usize {
        band * self.rounds * self.width + round * self.width_of(band) + place
    }

    /// How many nodes further on the slab's receiver is than its sender.
    pub fn shift(self, Position { band, place, .. }: Position) -> usize {
        let (passed, width) = (band * self.width / 2, self.width_of(band));
        if place < width / 2 { passed + place + 1 } else { self.peers + 1 - passed - (width - place) }
    }

    /// The position of the slab that goes the other way in the same round.
    pub fn mirror(self, position: Position) -> Position {
        Position { place: self.width_of(position.band) - 1 - position.place, ..position }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_peer_has_each_round_once_and_its_mirror_is_the_way_back() {
        for (peers, width) in (1..40).flat_map(|peers| [1, 4, 7, 64].map(|width| (peers, width))) {
            let bands = Bands::whole(peers, 3).narrowed(width);
            let mut slabs = Vec::new();
            for slab_index in 0..3 * peers {
                let position = bands.position(slab_index);
                assert_eq!(bands.slab_index(position), slab_index);
                assert_eq!(bands.shift(position) + bands.shift(bands.mirror(position)), peers + 1);
                slabs.push((bands.shift(position), position.round));
            }
            slabs.sort_unstable();
            assert!(
                slabs.into_iter().eq((1..=peers).flat_map(|shift| (0..3).map(move |round| (shift, round))))
            );
        }
    }
}
