//! Choosing one rank's value, and giving it to all, in one allreduce. Among many ranks to a core, a start takes as long as its
//! collectives are many, however short they are.
//!
//! Each word of an offer has its rank's key in the upper half, and four of its bytes in the lower. Keys differ, so the maximum of
//! every word comes from the same rank:
//!
//! ```text
//! rank 1, weight 2    2 !1 length   2 !1 "lost"   2 !1 " n3."
//! rank 5, weight 2    2 !5 length   2 !5 "stuc"   2 !5 "k..."
//! rank 7, no offer    0             0             0
//! the maximum         2 !1 length   2 !1 "lost"   2 !1 " n3."
//! ```

use shoal::{Communicator, InPlace, Operation, Rank};

use crate::limits::ELECTION_WORDS;

const RANK_BITS: u32 = 24;
const RANK_MASK: usize = (1 << RANK_BITS) - 1;
const _: () = assert!(shoal_pmi::limits::PROCESSES <= 1 << RANK_BITS);

/// What a rank puts forward.
pub struct Offer {
    /// It is below 255.
    pub weight: u8,
    /// The value.
    pub bytes: Vec<u8>,
}

/// Returns the lowest rank whose offer has the greatest weight, and its bytes. Also replaces each of a few `facts` by the greatest that
/// any rank has. All ranks call it. A value of over 400 bytes may take a broadcast too.
pub fn elect(
    comm: &Communicator,
    offer: Option<Offer>,
    facts: &mut [u64],
) -> shoal::Result<Option<(Rank, Vec<u8>)>> {
    let mut words = [0; ELECTION_WORDS];
    words[..facts.len()].copy_from_slice(facts);
    if let Some(offer) = &offer {
        write(offer, comm.rank(), &mut words[facts.len()..]);
    }
    comm.allreduce(InPlace, &mut words, Operation::Max)?;
    facts.copy_from_slice(&words[..facts.len()]);
    let Some((winner, length, mut bytes)) = read(&words[facts.len()..]) else { return Ok(None) };
    let known = bytes.len();
    if let Some(offer) = offer.filter(|_| winner == comm.rank()) {
        bytes = offer.bytes;
    }
    bytes.resize(length, 0);
    if known < length {
        comm.broadcast(&mut bytes[known..], winner)?;
    }
    Ok(Some((winner, bytes)))
}

/// Replaces each of a few `facts` by the greatest that any rank has. All ranks call it.
///
/// An allreduce of a new size would take several times as long, since each rank must first choose a plan for it.
pub fn maxima(comm: &Communicator, facts: &mut [u64]) -> shoal::Result<()> {
    elect(comm, None, facts).map(drop)
}

/// Fills `words` with the offer's length, and as much of it as fits.
fn write(offer: &Offer, rank: Rank, words: &mut [u64]) {
    let key = u64::from(offer.weight + 1) << RANK_BITS | (!rank & RANK_MASK) as u64;
    let length = u32::try_from(offer.bytes.len()).expect("a value is shorter than 4 GiB");
    let mut bytes = length.to_le_bytes().into_iter().chain(offer.bytes.iter().copied());
    for word in words {
        *word = key << u32::BITS | u64::from(u32::from_le_bytes([(); 4].map(|()| bytes.next().unwrap_or(0))));
    }
}

/// The rank that has written `words`, the length of its value, and the beginning of that.
fn read(words: &[u64]) -> Option<(Rank, usize, Vec<u8>)> {
    let (&first, rest) = words.split_first().filter(|it| *it.0 != 0)?;
    let bytes = rest.iter().flat_map(|&word| (word as u32).to_le_bytes());
    Some((!(first >> u32::BITS) as usize & RANK_MASK, first as u32 as usize, bytes.collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_maximum_has_the_bytes_of_the_lowest_of_the_heaviest_and_of_no_other() {
        let offers =
            [(0, 0, &b"\xff\xff\xff\xff\xff\xff"[..]), (9, 3, b"\0a"), (RANK_MASK, 3, b"a longer one")];
        let most = |offers: &[(Rank, u8, &[u8])]| {
            let mut most = [0; 3];
            for &(rank, weight, bytes) in offers {
                let mut own = [0; 3];
                write(&Offer { weight, bytes: bytes.into() }, rank, &mut own);
                most = std::array::from_fn(|index| most[index].max(own[index]));
            }
            read(&most)
        };
        assert_eq!(most(&offers), Some((9, 2, b"\0a\0\0\0\0\0\0".into())));
        assert_eq!(most(&offers[2..]), Some((RANK_MASK, 12, b"a longer".into())));
        assert_eq!(most(&[(RANK_MASK, 0, b"")]), Some((RANK_MASK, 0, vec![0; 8])));
        assert_eq!(most(&[]), None);
    }
}
