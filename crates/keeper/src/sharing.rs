//! Collectives on values that may hold secrets, such as a rank's environment or the key of the model's job. Each is sealed by AES-GCM.
//!
//! There is a keeper for each rank, so none may have a table of all ranks' values, or open a seal for each.

use aes_gcm::aead::Aead;
use aes_gcm::{Aes128Gcm, KeyInit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal::{Communicator, InPlace, Operation, Rank};

use crate::Result;
use crate::election::{Offer, elect};

const NONCE_BYTES: usize = 12;
const TAG: shoal::Tag = 1;

fn seal(key: [u8; 16], value: &impl Serialize) -> Vec<u8> {
    let mut nonce = [0; NONCE_BYTES];
    getrandom::fill(&mut nonce).expect("start-up has drawn random numbers too");
    let plain = postcard::to_allocvec(value).expect("it is plain data");
    let sealed = Aes128Gcm::new(&key.into()).encrypt(&nonce.into(), &*plain).expect("it is short enough");
    [&nonce[..], &sealed].concat()
}

fn open<T: DeserializeOwned>(key: [u8; 16], bytes: &[u8]) -> Option<T> {
    let (nonce, sealed) = bytes.split_first_chunk::<NONCE_BYTES>()?;
    postcard::from_bytes(&Aes128Gcm::new(&key.into()).decrypt(nonce.into(), sealed).ok()?).ok()
}

/// Gives every rank the value of the lowest rank that offers the greatest weight, and the greatest of each of the `facts`.
pub fn heaviest<T: Serialize + DeserializeOwned>(
    comm: &Communicator,
    offer: Option<(u8, &T)>,
    facts: &mut [u64],
) -> Result<Option<T>> {
    let offer = offer.map(|(weight, value)| Offer { weight, bytes: seal(comm.sealing_key(), value) });
    let winner = elect(comm, offer, facts)?;
    Ok(winner.map(|(_, bytes)| open(comm.sealing_key(), &bytes).expect("a keeper has sealed it")))
}

/// Gives every rank the `value` of `root`. The others' are not read.
pub fn broadcast<T: Serialize + DeserializeOwned>(comm: &Communicator, value: &T, root: Rank) -> Result<T> {
    Ok(heaviest(comm, (comm.rank() == root).then_some((0, value)), &mut [])?.expect("the root offers it"))
}

/// Sends `value` to a rank that calls [`receive`].
pub fn send(comm: &Communicator, value: &impl Serialize, to: Rank) -> Result {
    let bytes = seal(comm.sealing_key(), value);
    comm.send(&[bytes.len()], to, TAG)?;
    Ok(comm.send(&bytes, to, TAG)?)
}

pub fn receive<T: DeserializeOwned>(comm: &Communicator, from: Rank) -> Result<T> {
    Ok(open(comm.sealing_key(), &receive_bytes(comm, from)?).expect("a keeper has sealed it"))
}

fn receive_bytes(comm: &Communicator, from: Rank) -> shoal::Result<Vec<u8>> {
    let mut length = [0usize];
    comm.receive(&mut length, from, TAG)?;
    let mut bytes = vec![0u8; length[0]];
    comm.receive(&mut bytes, from, TAG).map(|_| bytes)
}

/// Sends and receives at once.
fn exchange<T: Serialize + DeserializeOwned>(
    comm: &Communicator,
    values: &[T],
    to: Rank,
    from: Rank,
) -> Result<Vec<T>> {
    let sent = seal(comm.sealing_key(), &values);
    let (length, mut received) = ([sent.len()], Vec::new());
    comm.scope(|scope| {
        let _ = (scope.send(&length, to, TAG)?, scope.send(&sent, to, TAG)?);
        receive_bytes(comm, from).map(|bytes| received = bytes)
    })?;
    Ok(open(comm.sealing_key(), &received).expect("a keeper has sealed it"))
}

/// The ranks that something `holds` of, in order. All ranks call it, and it takes a bit for each.
pub fn ranks_where(comm: &Communicator, holds: bool) -> Result<Vec<Rank>> {
    let mut bits = vec![0u8; comm.size().div_ceil(8)];
    bits[comm.rank() / 8] = u8::from(holds) << (comm.rank() % 8);
    comm.allreduce(InPlace, &mut bits, Operation::BitOr)?;
    Ok((0..comm.size()).filter(|rank| bits[rank / 8] >> (rank % 8) & 1 == 1).collect())
}

/// Gives each of `members`, which ascend, the values of all, in their order. No other rank calls it.
///
/// In each round a member doubles what it knows of those after it (Bruck et al., IEEE TPDS 1997). So among 1,024 it opens ten seals.
pub fn gather_among<T: Serialize + DeserializeOwned>(
    comm: &Communicator,
    members: &[Rank],
    own: T,
) -> Result<Vec<T>> {
    let (count, place) = (members.len(), members.binary_search(&comm.rank()).expect("only members call it"));
    let mut known = vec![own];
    while known.len() < count {
        let [to, from] = [count - known.len(), known.len()].map(|shift| members[(place + shift) % count]);
        let news = exchange(comm, &known[..known.len().min(count - known.len())], to, from)?;
        known.extend(news);
    }
    known.rotate_right(place);
    Ok(known)
}

/// Gives every rank the values of the few that have one, in order.
pub fn gather<T: Serialize + DeserializeOwned>(
    comm: &Communicator,
    own: Option<T>,
) -> Result<Vec<(Rank, T)>> {
    let members = ranks_where(comm, own.is_some())?;
    let Some(&first) = members.first() else { return Ok(Vec::new()) };
    let values = own.map_or(Ok(Vec::new()), |own| gather_among(comm, &members, own))?;
    Ok(members.into_iter().zip(broadcast(comm, &values, first)?).collect())
}

/// Replaces `value` on the ranks that are `behind` by that of another. Unless they are most, nobody else is sent anything.
pub fn catch_up<T: Serialize + DeserializeOwned>(
    comm: &Communicator,
    value: &mut T,
    behind: &[Rank],
) -> Result {
    let mut tellers = (0..comm.size()).filter(|rank| behind.binary_search(rank).is_err());
    if 2 * behind.len() > comm.size() {
        *value = broadcast(comm, value, tellers.next().expect("some rank is not behind"))?;
        return Ok(());
    }
    for (&listener, teller) in behind.iter().zip(tellers) {
        if comm.rank() == teller {
            send(comm, value, listener)?;
        } else if comm.rank() == listener {
            *value = receive(comm, teller)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sealed_value_does_not_show_and_opens_only_with_its_key() {
        let sealed = seal([1; 16], &"TOKEN=swordfish");
        assert!(!sealed.windows(9).any(|part| part == b"swordfish"));
        assert_eq!(open::<String>([1; 16], &sealed).unwrap(), "TOKEN=swordfish");
        assert_eq!(open::<String>([2; 16], &sealed), None);
    }
}
