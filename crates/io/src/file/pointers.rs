//! The rank's own file pointer, and the one that all ranks share. Both count etypes of the view.

use std::collections::BTreeMap;

use super::File;
use crate::consensus::{Consensus, NOTHING};
use crate::error::{Error, Result, fail};
use crate::lock;
use crate::sidecar::SharedPointer;

/// What a seek counts from.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Whence {
    /// The start of the view.
    Start,
    /// The pointer.
    Current,
    /// The end of the file.
    End,
}

/// A rank's own pointer.
pub(super) struct OwnPointer {
    pub etypes: u64,
    moves: u64,
    /// The number of the last move that has not been taken back.
    latest: u64,
    /// Moves whose accesses have failed, which go back if the later ones do.
    failed: BTreeMap<u64, Advance>,
}

/// One move of a rank's own pointer, which can be [taken back](File::take_back).
#[derive(Clone, Copy)]
pub struct Advance {
    from_etypes: u64,
    number: u64,
    previous: u64,
}

impl OwnPointer {
    pub fn new(etypes: u64) -> Self {
        Self { etypes, moves: 0, latest: 0, failed: BTreeMap::new() }
    }

    pub fn move_to(&mut self, etypes: u64) {
        self.failed.clear();
        self.advance_to(etypes);
    }

    pub fn advance_to(&mut self, etypes: u64) -> Advance {
        self.moves += 1;
        Advance {
            from_etypes: std::mem::replace(&mut self.etypes, etypes),
            number: self.moves,
            previous: std::mem::replace(&mut self.latest, self.moves),
        }
    }
}

impl File {
    /// This rank's pointer.
    pub fn pointer(&self) -> Result<u64> {
        self.check_seekable().map(|()| lock(&self.state).pointer.etypes)
    }

    /// Moves this rank's pointer.
    pub fn seek(&self, etypes: i64, whence: Whence) -> Result {
        let origin = self.fixed_origin(whence)?;
        let pointer = &mut lock(&self.state).pointer;
        pointer.move_to(target(origin.unwrap_or(pointer.etypes), etypes)?);
        Ok(())
    }

    /// For an access that has failed. Puts this rank's pointer back, unless a later call has moved it and not failed.
    pub fn take_back(&self, advance: Option<Advance>) {
        let pointer = &mut lock(&self.state).pointer;
        pointer.failed.extend(advance.map(|advance| (advance.number, advance)));
        while let Some(advance) = pointer.failed.remove(&pointer.latest) {
            (pointer.etypes, pointer.latest) = (advance.from_etypes, advance.previous);
        }
    }

    /// The shared pointer.
    pub fn shared_pointer(&self) -> Result<u64> {
        self.advance_shared(0)
    }

    /// Collective. Moves the shared pointer.
    pub fn seek_shared(&self, etypes: i64, whence: Whence) -> Result {
        let consensus = self.begin(("seek_shared", etypes, whence));
        consensus.check(self.check_seekable())?;
        self.with_shared_pointer(&consensus, |shared, current| {
            let find = || target(self.fixed_origin(whence)?.unwrap_or(current), etypes);
            shared.set(self.ask(0, &consensus, find)?);
            Ok(())
        })
    }

    /// For a checkpoint: this rank's pointer and what it knows of the shared one, as far as it has written at them.
    pub fn write_pointers(&self) -> [Option<u64>; 2] {
        let shared = lock(&self.shared).as_ref().map_or(0, |it| it.seen);
        let state = lock(&self.state);
        [state.has_written_at[0].then_some(state.pointer.etypes), state.has_written_at[1].then_some(shared)]
    }

    /// Collective. Gives back what [`write_pointers`](Self::write_pointers) has returned in an earlier pass, if anything.
    pub fn restore_pointers(&self, [own, shared]: [Option<u64>; 2]) -> Result {
        lock(&self.state).has_written_at = [false; 2];
        if !self.mode.write || !shoal_program::files::start::get().has_checkpoint {
            return Ok(());
        }
        let consensus = self.begin("restore_pointers");
        let [furthest] = consensus.minima(Ok([shared.map_or(NOTHING, |it| NOTHING - 1 - it)]))?;
        if furthest != NOTHING {
            self.with_shared_pointer(&consensus, |shared, _| {
                shared.set(NOTHING - 1 - furthest);
                Ok(())
            })?;
        }
        let mut state = lock(&self.state);
        state.has_written_at = [own.is_some(), furthest != NOTHING];
        if let Some(etypes) = own {
            state.pointer.move_to(etypes);
        }
        Ok(())
    }

    /// The byte of the file at which an etype of the view starts.
    pub fn byte_offset(&self, etypes: u64) -> Result<u64> {
        self.view().offset_of_etype(etypes)
    }

    /// Moves the shared pointer on, and returns where it was.
    pub(super) fn advance_shared(&self, etypes: u64) -> Result<u64> {
        let mut shared = lock(&self.shared);
        self.sidecar.advance(&self.comm, &self.disk, shared.as_mut().map_err(|fault| fault.clone())?, etypes)
    }

    /// Collective. Has `change` set the shared pointer, given where it is. No other thread of any rank can move it meanwhile.
    /// All ranks must be known to be in the call, since one that is late may be waiting for such a thread.
    pub(super) fn with_shared_pointer<T>(
        &self,
        consensus: &Consensus,
        change: impl FnOnce(&mut SharedPointer, u64) -> Result<T>,
    ) -> Result<T> {
        let mut locked = lock(&self.shared);
        let shared = locked.as_mut().map_err(|fault| fault.clone())?;
        let result = self.find_shared_pointer(consensus, shared).and_then(|current| change(shared, current));
        if let Err(fault @ Error::Failure(_)) = &result {
            *locked = Err(fault.clone());
        }
        result
    }

    /// Collective. Fails if the shared pointer has given two ranks the same place. Every rank then knows how far it has come.
    pub(super) fn check_shared_pointer(&self, consensus: &Consensus) -> Result {
        self.with_shared_pointer(consensus, |shared, current| {
            shared.seen = current;
            Ok(())
        })
    }

    fn find_shared_pointer(&self, consensus: &Consensus, shared: &SharedPointer) -> Result<u64> {
        let current = !consensus.minima(Ok([!shared.seen]))?[0];
        if current != shared.origin && consensus.sums([shared.taken])?[0] > current - shared.origin {
            fail!(
                Io,
                "the shared pointer has given ranks the same place, as they do not share the hidden file beside {}",
                self.path().display()
            );
        }
        Ok(current)
    }

    /// What a seek counts from, unless that is the pointer.
    fn fixed_origin(&self, whence: Whence) -> Result<Option<u64>> {
        self.check_seekable()?;
        Ok(match whence {
            Whence::Start => Some(0),
            Whence::Current => None,
            Whence::End => Some(self.view().etypes_before(self.size()?)),
        })
    }
}

fn target(origin: u64, etypes: i64) -> Result<u64> {
    match origin.checked_add_signed(etypes) {
        Some(target) if i64::try_from(target).is_ok() => Ok(target),
        _ => fail!(Argument, "a seek by {etypes} from {origin} leaves the view"),
    }
}
