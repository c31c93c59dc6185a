//! Carrying out the commands of other ranks. This runs inside the engine, on whichever thread drives that.

use std::sync::{Arc, Mutex};

use shoal_engine::Server;
use shoal_os::{Region, Rule, Update};
use shoal_plan::Rank;
use shoal_wire::{At, Buffer};
use zerocopy::{FromBytes, IntoBytes, TryFromBytes};

use super::attachments::Attachments;
use super::command::{Command, Stretch, Verb};
use super::cycles::Waits;
use super::locked;
use super::locks::{Access, Locks};
use crate::raw::action::whole;

pub struct Target {
    pub attachments: Arc<Mutex<Attachments>>,
    /// Whether the node's other ranks accumulate in this memory themselves.
    pub is_shared: bool,
    pub locks: Locks,
    pub waits: Arc<Mutex<Waits>>,
    /// This rank's number on its node, which is that of its lock.
    pub local: usize,
}

impl Server<Region> for Target {
    fn serve(
        &mut self,
        origin: Rank,
        At(memory, offset): At<Region>,
        bytes: usize,
    ) -> Option<Buffer<Region>> {
        let (mut batch, mut result) = (Batch { memory, offset }, Region::default());
        while batch.offset < offset + bytes {
            result = self.carry_out(origin, &mut batch)?;
        }
        Some(whole(result))
    }

    fn is_programs_memory(&self) -> bool {
        !self.is_shared
    }
}

impl Target {
    fn carry_out(&self, origin: Rank, batch: &mut Batch) -> Option<Region> {
        let command = Command::try_read_from_bytes(&batch.read::<[u8; size_of::<Command>()]>()).ok()?;
        let memory = self.find(&command, batch)?;
        match command.verb {
            Verb::Put => batch.take(memory.len()).copy_to(0, &memory, 0, memory.len()),
            Verb::Locate => return Some(memory),
            Verb::Accumulate | Verb::GetAccumulate => return Some(self.accumulate(&command, batch, &memory)),
            Verb::LockShared => return Some(self.try_lock(origin, Access::Shared, batch.read())),
            Verb::LockExclusive => return Some(self.try_lock(origin, Access::Exclusive, batch.read())),
            Verb::Unlock => {
                let locks = self.locks.on_behalf_of(origin);
                locks.withdraw(self.local);
                locks.unlock(self.local..self.local + 1);
            }
            Verb::TellWait => return Some(result_of(locked(&self.waits).behind(batch.read()).as_bytes())),
        }
        Some(Region::default())
    }

    fn find(&self, command: &Command, batch: &mut Batch) -> Option<Region> {
        let attachments = locked(&self.attachments);
        let mut parts = (0..command.stretches).map(|_| attachments.find(batch.read::<Stretch>().into()));
        match command.stretches {
            0 => Some(Region::default()),
            1 => parts.next()?,
            _ => Some(Region::joined(parts.collect::<Option<Vec<_>>>()?).slice(0, command.bytes)),
        }
    }

    fn accumulate(&self, command: &Command, batch: &mut Batch, memory: &Region) -> Region {
        let (rule, bytes) = (command.rule(), memory.len());
        let update = Update {
            rule,
            element_bytes: command.element_bytes.into(),
            operand: batch.take(if matches!(rule, Rule::Keep) { 0 } else { bytes }),
            comparand: batch.take(if matches!(rule, Rule::ReplaceIfEqual) { bytes } else { 0 }),
            previous: if command.verb == Verb::GetAccumulate {
                Region::zeroed(bytes)
            } else {
                Region::default()
            },
        };
        update.apply(memory, self.is_shared);
        update.previous
    }

    fn try_lock(&self, origin: Rank, access: Access, ticket: u64) -> Region {
        result_of(self.locks.on_behalf_of(origin).try_once(self.local, access, ticket).as_bytes())
    }
}

fn result_of(bytes: &[u8]) -> Region {
    let result = Region::zeroed(bytes.len());
    result.write(0, bytes);
    result
}

/// What is left of a batch.
struct Batch<'a> {
    memory: &'a Region,
    offset: usize,
}

impl Batch<'_> {
    fn take(&mut self, bytes: usize) -> Region {
        self.offset += bytes;
        self.memory.slice(self.offset - bytes, bytes)
    }

    fn read<T: FromBytes + IntoBytes>(&mut self) -> T {
        let mut value = T::new_zeroed();
        self.memory.read(self.offset, value.as_mut_bytes());
        self.offset += size_of::<T>();
        value
    }
}
