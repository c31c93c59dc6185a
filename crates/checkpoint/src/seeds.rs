//! Finding first values that all ranks share, but that differ from pass to pass, as a seed from the clock does.
//!
//! With no checkpoint, a survivor's array gets its first value back, and a spare's keeps the new one. So ranks that have just
//! agreed on a value would go on with two.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use shoal::{Communicator, InPlace, Operation};
use shoal_os::Region;

use crate::error::{Result, fail};
use crate::limits::SEED_BYTES;

/// The small arrays that a pass has protected, and its checkpoint lacks. The key is a digest of the name and of what the pass had put there.
#[derive(Default)]
pub struct Seeds(BTreeMap<u64, Seed>);

struct Seed {
    name: String,
    /// Whether this process has put an older value in its place.
    is_overwritten: bool,
    is_new: bool,
}

impl Seeds {
    /// For an array that is about to get its `first` value, if this process has one.
    pub fn note(&mut self, name: &str, region: &Region, first: Option<&[u8]>) {
        if region.len() <= SEED_BYTES {
            let found = region.to_vec(0, region.len());
            let seed = Seed {
                name: name.into(),
                is_overwritten: first.is_some_and(|first| first != found),
                is_new: first.is_none(),
            };
            self.0.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one((name, found)), seed);
        }
    }

    pub fn is_any_overwritten(&self) -> bool {
        self.0.values().any(|seed| seed.is_overwritten)
    }

    /// Collective. Fails if all ranks had the same value in an array, and just the new ones have kept it.
    pub fn check(mut self, comm: &Communicator) -> Result {
        loop {
            let own = self.0.iter().find(|(_, seed)| seed.is_overwritten).map_or(u64::MAX, |(&key, _)| key);
            let key = comm.allreduce_one(own, Operation::Min)?;
            if key == u64::MAX {
                return Ok(());
            }
            let seed = self.0.remove(&key);
            let mut ranks =
                seed.as_ref().map_or([0; 2], |seed| [seed.is_overwritten, seed.is_new].map(usize::from));
            comm.allreduce(InPlace, &mut ranks, Operation::Sum)?;
            let [overwritten, new] = ranks;
            if let Some(Seed { name, .. }) = seed.filter(|_| new > 0 && overwritten + new == comm.size()) {
                fail!(
                    Misuse,
                    "the first value of `{name}` differs from pass to pass, so a spare has another than the rest; protect it first, and then draw it at step 0"
                );
            }
        }
    }
}
