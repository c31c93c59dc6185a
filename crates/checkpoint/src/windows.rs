//! Keeping the ranks' restores of windows apart from their accesses: one-sided calls are compared with them, and loads wait for them.

use std::thread::sleep;
use std::time::Instant;

use shoal::{Communicator, InPlace, Operation, Rank, Shipment};

use crate::error::{Result, fail};
use crate::limits::{RESTORES_POLL, RESTORES_WAIT};

const BITS: usize = u64::BITS as usize;

/// When in a window's life something was done to its memory, and on which ranks. Two ranks may share a bit.
#[derive(Clone, Copy, Default)]
pub struct Moments {
    stages: u64,
    ranks: u64,
}

impl Moments {
    /// `stage` counts the collectives of all ranks since the window was made, and is below 64.
    pub fn insert(&mut self, stage: u32, rank: Rank) {
        self.stages |= 1 << stage;
        self.ranks |= 1 << (rank % BITS);
    }
}

/// What a rank's pass has done with windows. Each window has a bit, the same on all ranks.
#[derive(Default)]
pub struct WindowUse {
    /// Those in which it has restored an array.
    pub restored: u64,
    /// Those that it has accessed after restoring an array, with no sign that the target had done so too.
    pub accessed_early: u64,
    /// Those in which it has restored an array after it had sent a message.
    pub restored_after_sending: u64,
    /// Those that it has accessed with no such sign but a message.
    pub accessed_on_a_message: u64,
    /// Those that were made since the ranks last met, with its restores, and its first access if it protected nothing at that time.
    pub young: Vec<(u64, [Moments; 2])>,
}

impl WindowUse {
    pub(crate) fn has_doubtful_access(&self) -> bool {
        self.accessed_early | self.accessed_on_a_message != 0
            || self.young.iter().any(|(_, [_, accesses])| accesses.stages != 0)
    }

    /// Collective. Fails if a restore could overwrite an access.
    pub(crate) fn check(&self, comm: &Communicator) -> Result {
        // Each pair is a set for the restores and one for the accesses.
        let mut pairs = [[0; 2]; 2 + 2 * BITS];
        pairs[0] = [self.restored, self.accessed_early];
        pairs[1] = [self.restored_after_sending, self.accessed_on_a_message];
        for (bit, moments) in &self.young {
            let index = 2 + 2 * bit.trailing_zeros() as usize;
            (pairs[index], pairs[index + 1]) = (moments.map(|it| it.stages), moments.map(|it| it.ranks));
        }
        comm.allreduce(InPlace, pairs.as_flattened_mut(), Operation::BitOr)?;
        let meet = |[restores, accesses]: &[u64; 2]| restores & accesses != 0;
        if pairs[..2].iter().any(meet) || pairs[2..].chunks(2).any(|window| window.iter().all(meet)) {
            fail!(
                Misuse,
                "a one-sided access follows MPIX_Checkpoint_protect at once, so restoring a window's memory could overwrite it; put a barrier in between"
            );
        }
        Ok(())
    }
}

/// How far a pass from a checkpoint has got in restoring its arrays.
#[derive(Default)]
pub(crate) enum Restoring<'job> {
    /// So many bytes of this rank's are left.
    Own(usize),
    /// This ends once all ranks have restored theirs, or have met.
    Others(Shipment<'job>),
    #[default]
    Done,
}

impl<'job> Restoring<'job> {
    pub fn note(&mut self, comm: &Communicator<'job>, bytes: usize) {
        if let Self::Own(left) = self {
            *left = left.saturating_sub(bytes);
            if *left == 0 {
                *self = Self::Others(comm.start_barrier());
            }
        }
    }

    /// For a rank that can load what others restore. It waits only behind its last array. Another rank may
    /// need this one's message before it restores its own, so the wait has a bound.
    pub fn await_others(&self) {
        let (Self::Others(barrier), since) = (self, Instant::now()) else { return };
        while !barrier.is_complete() && since.elapsed() < RESTORES_WAIT {
            sleep(RESTORES_POLL);
        }
    }

    /// All ranks call it, before their next collective on `comm`.
    pub fn end(&mut self, comm: &Communicator<'job>) -> Result {
        self.note(comm, usize::MAX);
        if let Self::Others(barrier) = std::mem::take(self) {
            barrier.wait()?;
        }
        Ok(())
    }
}
