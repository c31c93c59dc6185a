//! Finding the latest checkpoint of which every image is left, and mending it.
//!
//! The ranks share a bit for each rank, and a word for each that lacks its own image. Nobody learns who holds what beyond that.

use shoal::{Communicator, InPlace, Operation, Rank};

use crate::error::Result;
use crate::memory::{Leg, Memory};
use crate::partners::Partners;
use crate::reduce_table;

/// A checkpoint of which no image is missing.
pub struct Inventory {
    pub number: u64,
}

/// A set of ranks.
struct Bits(Vec<u64>);

impl Bits {
    /// All that any rank lists. All ranks call it.
    fn union(comm: &Communicator, own: impl Iterator<Item = Rank>) -> Result<Self> {
        let mut words = vec![0u64; comm.size().div_ceil(64)];
        for rank in own {
            words[rank / 64] |= 1 << (rank % 64);
        }
        reduce_table(comm, &mut words, Operation::BitOr)?;
        Ok(Self(words))
    }

    fn has(&self, rank: Rank) -> bool {
        self.0[rank / 64] >> (rank % 64) & 1 == 1
    }

    /// How many there are below `rank`.
    fn count_below(&self, rank: Rank) -> usize {
        let (whole, rest) = self.0.split_at(rank / 64);
        let part = rest.first().map_or(0, |word| word & ((1 << (rank % 64)) - 1));
        whole.iter().chain([&part]).map(|word| word.count_ones() as usize).sum()
    }
}

/// The ranks whose images of checkpoint `number` this rank has.
fn owners(memory: &Memory, number: u64) -> impl Iterator<Item = Rank> {
    memory.images().iter().filter(move |image| image.number() == number).map(|image| image.header.rank)
}

/// For something of each rank's that others may hold. The lowest holder sends it to an owner that lacks it. Returns the owners to
/// which this rank sends, and the rank from which it receives. All ranks call it.
pub fn route_home(
    comm: &Communicator,
    lacks_own: bool,
    held: impl Iterator<Item = Rank>,
) -> Result<(Vec<Rank>, Option<Rank>)> {
    let me = comm.rank();
    let homeless = Bits::union(comm, lacks_own.then_some(me).into_iter())?;
    let mut held = Vec::from_iter(held.filter(|&owner| homeless.has(owner)));
    held.sort_unstable();
    held.dedup();
    let mut senders = vec![u32::MAX; homeless.count_below(comm.size())];
    for &owner in &held {
        senders[homeless.count_below(owner)] = me as u32;
    }
    reduce_table(comm, &mut senders, Operation::Min)?;
    let sender_to = |owner| senders[homeless.count_below(owner)] as Rank;
    held.retain(|&owner| sender_to(owner) == me);
    Ok((held, lacks_own.then(|| sender_to(me)).filter(|&sender| sender < comm.size())))
}

impl Inventory {
    /// All ranks call it, with the `newest` number of any rank's images, and get the same.
    pub fn take(comm: &Communicator, memory: &Memory, newest: u64) -> Result<Option<Self>> {
        let mut number = newest;
        while number > 0 {
            if Bits::union(comm, owners(memory, number))?.count_below(comm.size()) == comm.size() {
                return Ok(Some(Self { number }));
            }
            number = comm.allreduce_one(memory.latest_below(number), Operation::Max)?;
        }
        Ok(None)
    }

    /// Whether a fault has cut some of its copies short, so that the checkpoint before it has more. All ranks call it.
    pub fn lacks_copies(&self, comm: &Communicator, memory: &Memory) -> Result<bool> {
        let mut copies = [self.number, self.number - 1].map(|it| owners(memory, it).count());
        comm.allreduce(InPlace, &mut copies, Operation::Sum)?;
        Ok(copies[0] < copies[1])
    }

    /// Brings each rank its own image, and then starts copies of those that one blow could take. All ranks call it.
    pub fn repair<'job>(
        &self,
        comm: &Communicator<'job>,
        memory: &mut Memory<'job>,
        partners: &Partners,
    ) -> Result {
        self.bring_home(comm, memory)?;
        let is_safe = |&owner: &Rank| partners.are_apart(comm.rank(), owner);
        let safe = Bits::union(comm, owners(memory, self.number).filter(is_safe))?;
        memory.copy_to_partners(comm, partners, self.number, |owner| !safe.has(owner))
    }

    fn bring_home<'job>(&self, comm: &Communicator<'job>, memory: &mut Memory<'job>) -> Result {
        let (me, number) = (comm.rank(), self.number);
        let (to, from) = route_home(comm, memory.image(number, me).is_none(), owners(memory, number))?;
        let outgoing = to.into_iter().map(|owner| Leg { owner, peer: owner });
        let incoming = from.map(|peer| Leg { owner: me, peer });
        memory.start_copies(comm, number, &Vec::from_iter(outgoing), incoming.as_slice())?;
        memory.finish_copies()
    }
}
