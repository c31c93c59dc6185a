//! Collectives on values that may hold secrets, such as a rank's environment or the key of the model's job. Each is sealed by AES-GCM.

use aes_gcm::aead::Aead;
use aes_gcm::{Aes128Gcm, KeyInit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal::{Communicator, Operation, Rank};

use crate::Result;

const NONCE_BYTES: usize = 12;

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

/// Gives every rank the `value` of `root`. The others' are not read.
pub fn broadcast<T: Serialize + DeserializeOwned>(comm: &Communicator, value: &T, root: Rank) -> Result<T> {
    let mut bytes = if comm.rank() == root { seal(comm.sealing_key(), value) } else { Vec::new() };
    let mut length = [bytes.len()];
    comm.broadcast(&mut length, root)?;
    bytes.resize(length[0], 0);
    comm.broadcast(&mut bytes, root)?;
    Ok(open(comm.sealing_key(), &bytes).expect("a keeper has sealed it"))
}

/// Gives every rank the values of those that have one, in order. If none has, it costs one short allreduce.
pub fn gather<T: Serialize + DeserializeOwned>(
    comm: &Communicator,
    own: Option<&T>,
) -> Result<impl Iterator<Item = (Rank, T)> + use<T>> {
    let key = comm.sealing_key();
    let own = own.map(|value| seal(key, &(comm.rank(), value))).unwrap_or_default();
    let (mut all, mut lengths) = (vec![0; comm.allreduce_one(own.len(), Operation::Sum)?], Vec::new());
    if !all.is_empty() {
        lengths.resize(comm.size(), 0);
        comm.allgather(&[own.len()], &mut lengths)?;
        comm.allgatherv(&own, &mut all, &lengths)?;
    }
    Ok(lengths.into_iter().filter(|&length| length > 0).scan(0, move |end, length| {
        *end += length;
        Some(open(key, &all[*end - length..*end]).expect("a keeper has sealed it"))
    }))
}

/// The lowest rank with the greatest `weight`, unless all have 0.
pub fn heaviest(comm: &Communicator, weight: u32) -> Result<Option<Rank>> {
    let key =
        comm.allreduce_one(u64::from(weight) << 32 | u64::from(!(comm.rank() as u32)), Operation::Max)?;
    Ok((key >> 32 > 0).then_some(!(key as u32) as Rank))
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
