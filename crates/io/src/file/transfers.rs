//! Reading and writing: where, with whom, and on which thread. Each way gives the bytes of the buffer that it has moved.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Instant;

use super::{File, State};
use crate::access::{Access, Buffer, Direction};
use crate::consensus::Consensus;
use crate::error::{Error, ErrorKind, Result, fail};
use crate::limits::FENCE_RENEWAL;
use crate::sidecar::Locked;
use crate::{collective, independent, lock};

const CALL: &str = "reading or writing a file";

/// Where in the view an access starts.
#[derive(Clone, Copy, Debug)]
pub enum Position {
    /// After this many etypes.
    At(u64),
    /// At this rank's pointer.
    Individual,
    /// At the shared pointer.
    Shared,
}

impl File {
    /// Checks an access, and moves the pointer that it uses past all that it asks for.
    pub fn prepare(&self, position: Position, buffer: Buffer) -> Result<Access> {
        let etypes = self.measure(&buffer)?;
        self.note_use(position, buffer.direction);
        let start = match position {
            Position::At(start) => self.check_seekable().map(|()| start)?,
            Position::Shared => self.advance_shared(etypes)?,
            Position::Individual => {
                self.check_seekable()?;
                let State { view, pointer, .. } = &mut *lock(&self.state);
                let mut access = Access::new(view.clone(), pointer.etypes, buffer)?;
                access.advance = Some(pointer.advance_to(pointer.etypes + etypes));
                return Ok(access);
            }
        };
        Access::new(self.view(), start, buffer)
    }

    fn note_use(&self, position: Position, direction: Direction) {
        match (position, direction) {
            (Position::Individual, Direction::Write) => lock(&self.state).has_written_at[0] = true,
            (Position::Shared, Direction::Write) => lock(&self.state).has_written_at[1] = true,
            _ => {}
        }
    }

    /// Carries out an access by this rank alone.
    pub fn transfer(&self, access: Access) -> Result<usize> {
        let end = self.transfer_directly(&access, &|| self.check_own_membership())?;
        Ok(access.finish(end))
    }

    /// Collective. Carries out an access of each rank.
    pub fn transfer_all(&self, access: Access) -> Result<usize> {
        self.collective.drain(&self.comm);
        self.transfer_together(access)
    }

    /// Collective. The ranks' buffers follow each other from the shared pointer on.
    pub fn transfer_ordered(&self, buffer: Buffer) -> Result<usize> {
        let consensus = self.begin(("ordered", buffer.direction));
        self.note_use(Position::Shared, buffer.direction);
        let etypes = consensus.check(self.measure(&buffer))?;
        self.with_shared_pointer(&consensus, |shared, current| {
            let start = current.saturating_add(consensus.sum_below(etypes)?);
            let access = consensus.check(Access::new(self.view(), start, buffer))?;
            let end = self.ask(self.comm.size() - 1, &consensus, || Ok(start + etypes))?;
            let moved = self.transfer_together(access)?;
            shared.set(end);
            Ok(moved)
        })
    }

    /// Begins a [`transfer`](Self::transfer). Another thread calls `done`, once it has let go of the buffer.
    pub fn start(
        self: &Arc<Self>,
        access: Access,
        done: impl FnOnce(Result<usize>) + Send + 'static,
    ) -> Result {
        let (file, made) = (self.clone(), Instant::now());
        self.started(self.independent.push(move || done(file.transfer_queued(access, made))))
    }

    /// A fault that ends one write also ends those that were waiting behind it, or each would wait for it anew.
    fn transfer_queued(&self, access: Access, made: Instant) -> Result<usize> {
        if access.direction() == Direction::Read {
            return self.transfer(access);
        }
        if let Some((_, fault)) = lock(&self.last_fault).as_ref().filter(|(met, _)| *met > made) {
            return Err(fault.clone());
        }
        let moved = self.transfer(access);
        if let Err(fault @ (Error::Failure(_) | Error::File(ErrorKind::FileInUse, _))) = &moved {
            *lock(&self.last_fault) = Some((Instant::now(), fault.clone()));
        }
        moved
    }

    /// The same for [`transfer_all`](Self::transfer_all).
    pub fn start_all(
        self: &Arc<Self>,
        access: Access,
        done: impl FnOnce(Result<usize>) + Send + 'static,
    ) -> Result {
        let file = self.clone();
        let task = move || done(file.transfer_together(access));
        let started = self.started(self.collective.push(task));
        if let Err(error) = &started {
            self.decline(error.clone());
        }
        started
    }

    /// Like [`decline`](Self::decline), for a call that must not wait for the others.
    pub fn start_declining(self: &Arc<Self>, error: Error) {
        let (file, own) = (self.clone(), Err::<(), _>(error.clone()));
        if self.collective.push(move || drop(Consensus::new(&file.comm, "decline").check(own))).is_err() {
            self.decline(error);
        }
    }

    fn started(&self, pushed: std::io::Result<()>) -> Result {
        pushed.map_err(|cause| Error::of_system(&cause, "start a thread for", self.path()))
    }

    fn transfer_together(&self, access: Access) -> Result<usize> {
        let consensus = Consensus::new(&self.comm, ("transfer", access.direction()));
        let may_go_on = || Ok(self.comm.check_members(CALL)?);
        let aggregated = match self.tuning() {
            tuning if tuning.aggregates && self.comm.size() > 1 && !self.takes_turns() => {
                collective::transfer(
                    &consensus,
                    &self.disk,
                    tuning,
                    &access,
                    &self.fenced(&access, &may_go_on),
                )
                .inspect_err(|error| self.disk.fence(&self.comm).note_failed_call(error))?
            }
            _ => consensus.check(Ok(None))?,
        };
        let end =
            aggregated.map_or_else(|| consensus.check(self.transfer_directly(&access, &may_go_on)), Ok)?;
        Ok(access.finish(end))
    }

    fn transfer_directly(&self, access: &Access, may_go_on: &dyn Fn() -> Result) -> Result<u64> {
        let _turn = if access.positions.is_empty() { None } else { self.take_turn()? };
        independent::transfer(&self.disk, access, access.positions.clone(), &self.fenced(access, may_go_on))
    }

    /// `may_go_on`, behind the fence. Only a rank that comes to write takes a lock, and has one until the result is dropped.
    fn fenced(&self, access: &Access, may_go_on: &dyn Fn() -> Result) -> impl Fn() -> Result {
        let held = RefCell::new(None::<(Instant, _)>);
        move || {
            if access.direction() == Direction::Write {
                let mut held = held.borrow_mut();
                held.take_if(|(since, _)| since.elapsed() > FENCE_RENEWAL);
                if held.is_none() {
                    let lock = self.disk.fence(&self.comm).enter()?;
                    *held = Some((Instant::now(), lock));
                }
                self.comm.await_lease(CALL)?;
            }
            may_go_on()
        }
    }

    /// The lock of atomic mode, if that is on.
    fn take_turn(&self) -> Result<Option<Locked>> {
        self.takes_turns().then(|| self.sidecar.lock(&self.comm, &self.disk)).transpose()
    }

    pub(super) fn takes_turns(&self) -> bool {
        self.mode.write && self.is_atomic()
    }

    /// The etypes in a buffer, if the file's mode allows its direction.
    fn measure(&self, buffer: &Buffer) -> Result<u64> {
        match buffer.direction {
            Direction::Write => self.check_writable()?,
            Direction::Read if self.mode.read => {}
            Direction::Read => fail!(Access, "{} is open only for writing", self.path().display()),
        }
        buffer.etypes(&self.view())
    }

    pub(super) fn check_writable(&self) -> Result {
        if !self.mode.write {
            fail!(ReadOnly, "{} is open only for reading", self.path().display());
        }
        Ok(())
    }

    pub(super) fn check_seekable(&self) -> Result {
        if self.mode.sequential {
            fail!(UnsupportedOperation, "{} is open only for sequential access", self.path().display());
        }
        Ok(())
    }

    /// Fails if the others may have gone on without this rank. Another rank's failure does not stop it from saving its data.
    pub(super) fn check_own_membership(&self) -> Result {
        Ok(self.comm.check_own_membership(CALL)?)
    }
}
