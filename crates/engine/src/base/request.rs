//! Requests: handles to operations in progress, and their results.

use std::collections::VecDeque;

use shoal_plan::Rank;
use shoal_wire::{CommId, Envelope, Process};

use super::error::{Error, ErrorKind};
use super::losses::{Losses, Unattended};

/// A handle to an operation, whose result is collected once with [`Engine::take`](crate::Engine::take).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    pub(crate) index: usize,
    /// Counts the process's requests, which tells their age without a clock.
    pub(crate) serial: u64,
}

impl Request {
    /// Stands in for the request of a call on the short path, which has none. It is never pending.
    pub(crate) const NONE: Self = Self { index: usize::MAX, serial: u64::MAX };

    /// How many requests the process had made before it.
    #[inline]
    pub fn serial(self) -> u64 {
        self.serial
    }
}

/// How a request ended, if not with an error.
#[derive(Clone, Debug, PartialEq, Eq)]
#[repr(u64)] // With a narrower tag it is copied in odd pieces, each of which stalls the next copy.
pub enum Outcome {
    /// The operation succeeded, with nothing to report.
    Done,
    /// A receive or a send was withdrawn before it matched.
    Cancelled,
    /// A message has arrived.
    Received(Envelope),
    /// A message was too long. The envelope counts the bytes that were stored.
    Truncated(Envelope),
    /// An agreement was reached.
    Agreed {
        /// The bitwise AND of what the participants put in: on an intercommunicator, those of the remote group.
        flags: u32,
        /// Set, at every participant, if a member is missing that not all had acknowledged.
        unacknowledged: Option<Error>,
    },
    /// A new communicator exists.
    Created(CommId),
}

/// The serial of a slot that holds no request.
const VACANT: u64 = u64::MAX;

/// Slots are changed field by field. One that was built and then moved in would stall the processor on the copy.
struct Slot {
    serial: u64,
    comm: CommId,
    remote: bool,
    detached: bool,
    /// Only while the request is detached: set if it is the program's, and not the library's own, so that its error is
    /// kept.
    unattended: Option<Unattended>,
    /// Only while the request is detached: the program has since shrunk or rebuilt its communicator, so finalizing need
    /// not fail for it.
    is_superseded: bool,
    /// The request is a send that fails only with another, before anybody has matched it. So it may still be cancelled.
    is_collateral: bool,
    /// The index of the task to wake when this one ends.
    waiter: Option<u32>,
    /// The receiver and the number of the last message that was sent for a request in this slot.
    message: (Rank, u64),
    result: Option<Result<Outcome, Error>>,
}

#[derive(Default)]
pub(crate) struct Requests {
    slots: Vec<Slot>,
    vacancies: Vec<usize>,
    pub next_serial: u64,
    pub pending: usize,
    /// The last request that the caller has blocked on.
    pub insisted: Option<Request>,
    /// The caller is computing at length, and so waits for none.
    pub is_unattended: bool,
    /// The pending requests that wait for a message from another node.
    pub pending_remote: usize,
    pub ended: u64,
    /// The indices of the tasks that have something new to look at.
    pub woken: VecDeque<usize>,
    pub losses: Losses,
}

/// Stands for every task.
pub(crate) const ALL_TASKS: usize = u32::MAX as usize;

impl Requests {
    #[inline(always)]
    pub fn open(&mut self, comm: CommId, remote: bool) -> Request {
        let serial = self.next_serial;
        // Counts of 64 bits last for centuries, and a check would make each increment five instructions.
        self.next_serial = serial.wrapping_add(1);
        self.pending = self.pending.wrapping_add(1);
        self.pending_remote = self.pending_remote.wrapping_add(remote.into());
        let index = self.vacancies.pop().unwrap_or_else(|| self.add_slot());
        let slot = &mut self.slots[index];
        (slot.serial, slot.comm, slot.remote, slot.detached, slot.is_collateral, slot.waiter) =
            (serial, comm, remote, false, false, None);
        Request { index, serial }
    }

    /// Counts a call that has ended without a request as if it had had one, so that the process is seen to be getting on.
    #[inline(always)]
    pub fn count_finished_call(&mut self) {
        self.next_serial += 1;
        self.ended += 1;
    }

    #[cold]
    fn add_slot(&mut self) -> usize {
        let comm = CommId::NONE;
        self.slots.push(Slot {
            serial: VACANT,
            comm,
            remote: false,
            detached: false,
            unattended: None,
            is_superseded: false,
            is_collateral: false,
            waiter: None,
            message: (0, 0),
            result: None,
        });
        self.slots.len() - 1
    }

    #[inline(always)]
    pub fn complete(&mut self, request: Request, result: Result<Outcome, Error>) {
        let slot = &mut self.slots[request.index];
        debug_assert!(slot.serial == request.serial && slot.result.is_none(), "a request ends once");
        self.pending -= 1;
        self.ended = self.ended.wrapping_add(1);
        self.pending_remote -= usize::from(slot.remote);
        if let Some(waiter) = slot.waiter {
            self.woken.push_back(waiter as usize);
        }
        // There is no old result to drop. With a call in the way, the new one would pass through memory.
        std::mem::forget(slot.result.replace(result));
        if slot.detached {
            self.keep_any_error(request);
        }
    }

    /// Takes the result of a detached request, if it has ended.
    #[inline(never)]
    fn keep_any_error(&mut self, request @ Request { index, .. }: Request) {
        let Some(result) = self.take(request) else { return };
        match result {
            Ok(Outcome::Truncated(Envelope { source, bytes, .. })) => {
                let call = format!("a freed receive from rank {source}");
                let reason = format!("the message was longer than its {bytes} bytes");
                self.keep_error(index, Error::new(ErrorKind::InvalidArgument, &call, &reason));
            }
            Ok(_) => {}
            Err(error) => self.keep_error(index, error),
        }
    }

    #[cold]
    fn keep_error(&mut self, index: usize, error: Error) {
        let Slot { comm, unattended: Some(unattended), is_superseded, .. } = self.slots[index] else {
            return;
        };
        if let Unattended::Buffered(buffer) = unattended {
            self.losses.keep_for_flush(buffer, &error);
        }
        if !is_superseded {
            self.losses.keep(comm, &error);
        }
    }

    /// Drops the error of a pending request that the program has freed, and whose failure would no longer lose
    /// anything.
    pub fn drop_error_of(&mut self, request: Request) {
        self.slots[request.index].unattended = None;
    }

    /// The program has shrunk or rebuilt `comm`, and so has given up the messages that are still under way in it.
    pub fn note_recovery(&mut self, comm: CommId) {
        for slot in self.slots.iter_mut().filter(|slot| slot.comm == comm) {
            slot.is_superseded = true;
        }
        self.losses.note_recovery(comm);
    }

    /// The program has freed `comm`, which was closed on account of `culprit`.
    #[cold]
    pub fn note_abandonment(&mut self, comm: CommId, culprit: Process) {
        let is_left = |slot: &Slot| slot.comm == comm && slot.serial != VACANT;
        if self.losses.has_any_in(comm) || self.slots.iter().any(is_left) {
            self.losses.note_abandonment(comm, culprit);
        }
    }

    /// Marks an unmatched send that is about to fail with another.
    pub fn note_collateral(&mut self, request: Request) {
        if self.pending_in(request).is_some() {
            self.slots[request.index].is_collateral = true;
        }
    }

    /// Replaces the error of such a send, if that has yet to be taken.
    pub fn cancel_collateral(&mut self, request: Request) {
        if self.has_failed(request) && self.slots[request.index].is_collateral {
            self.slots[request.index].result = Some(Ok(Outcome::Cancelled));
        }
    }

    #[inline(always)]
    pub fn note_message(&mut self, send: Request, to: Rank, number: u64) {
        self.slots[send.index].message = (to, number);
    }

    /// Where to look for the message of a send. Any other request gets an earlier one's, so the caller must compare.
    pub fn message_of(&self, send: Request) -> (Rank, u64) {
        self.slots[send.index].message
    }

    /// Has the end of `part` wake the task `whole`. The rare part that several wait for wakes all.
    pub fn subscribe(&mut self, part: Request, whole: Request) {
        if let Some(slot) = self.slots.get_mut(part.index).filter(|slot| slot.serial == part.serial) {
            let is_shared = slot.waiter.is_some_and(|waiter| waiter as usize != whole.index);
            slot.waiter = Some(if is_shared { ALL_TASKS } else { whole.index } as u32);
        }
    }

    /// Wakes every task, for news that ends no request but may concern any task: a failure, a departure, or the passing
    /// of time.
    pub fn wake_all(&mut self) {
        if self.woken.back() != Some(&ALL_TASKS) {
            self.woken.push_back(ALL_TASKS);
        }
    }

    /// Whether this request can hold up no other that the caller cares about: it blocks on this one, which is its
    /// latest or its only one, or it is away.
    pub fn may_fill_link(&self, request: Request) -> bool {
        self.is_unattended
            || self.insisted == Some(request) && (request.serial + 1 == self.next_serial || self.pending == 1)
    }

    /// Whether `whole` is a task that waits for `part`.
    pub fn is_part_of(&self, part: Request, whole: Option<Request>) -> bool {
        whole.is_some_and(|whole| self.slots[part.index].waiter == Some(whole.index as u32))
    }

    /// The communicator of a request whose result has not been taken.
    pub fn comm_of(&self, request: Request) -> Option<CommId> {
        self.slot(request).map(|slot| slot.comm)
    }

    /// The communicator of a request that has not ended.
    #[inline(always)]
    pub fn pending_in(&self, request: Request) -> Option<CommId> {
        self.slot(request).filter(|slot| slot.result.is_none()).map(|slot| slot.comm)
    }

    #[inline(always)]
    pub fn take(&mut self, request: Request) -> Option<Result<Outcome, Error>> {
        self.slot(request)?.result.as_ref()?;
        self.vacancies.push(request.index);
        let slot = &mut self.slots[request.index];
        slot.serial = VACANT;
        slot.result.take()
    }

    #[inline(always)]
    pub fn has_plainly_succeeded(&self, request: Request) -> Option<bool> {
        let Some(slot) = self.slot(request) else { return Some(false) };
        slot.result.as_ref().map(|result| matches!(result, Ok(Outcome::Done | Outcome::Received(_))))
    }

    #[inline(always)]
    pub fn take_success(&mut self, request: Request) -> Option<Envelope> {
        let slot = self.slots.get_mut(request.index).filter(|slot| slot.serial == request.serial)?;
        let envelope = match *slot.result.as_ref()? {
            Ok(Outcome::Received(Envelope { source, tag, bytes })) => Some(Envelope { source, tag, bytes }),
            _ => None,
        };
        // Such a result has nothing to drop.
        std::mem::forget(slot.result.take());
        slot.serial = VACANT;
        self.vacancies.push(request.index);
        envelope
    }

    pub fn peek(&self, request: Request) -> Option<&Result<Outcome, Error>> {
        self.slot(request)?.result.as_ref()
    }

    /// Whether the request is pending, and somebody will collect it.
    pub fn is_attended(&self, request: Request) -> bool {
        self.slot(request).is_some_and(|slot| slot.result.is_none() && !slot.detached)
    }

    /// Whether nobody will collect this pending request, nor a task of which it is a part.
    pub fn is_freed(&self, request: Request) -> bool {
        self.part_and_whole(request).any(|slot| slot.detached)
    }

    /// Like [`is_freed`](Self::is_freed), but false for the library's own requests.
    pub fn is_freed_by_program(&self, request: Request) -> bool {
        self.pending_in(request).is_some()
            && self.part_and_whole(request).any(|slot| slot.detached && slot.unattended.is_some())
    }

    fn part_and_whole(&self, request: Request) -> impl Iterator<Item = &Slot> {
        let slot = &self.slots[request.index];
        [slot].into_iter().chain(slot.waiter.and_then(|waiter| self.slots.get(waiter as usize)))
    }

    pub fn has_succeeded(&self, request: Request) -> bool {
        self.peek(request).is_some_and(Result::is_ok)
    }

    pub fn has_failed(&self, request: Request) -> bool {
        self.peek(request).is_some_and(Result::is_err)
    }

    /// Changes whenever a request starts or ends.
    pub fn history(&self) -> u64 {
        self.next_serial + self.ended
    }

    pub fn detach(&mut self, request: Request, unattended: Option<Unattended>) {
        if self.slot(request).is_none() {
            return;
        }
        let slot = &mut self.slots[request.index];
        (slot.detached, slot.unattended, slot.is_superseded) = (true, unattended, false);
        self.keep_any_error(request);
    }

    #[inline(always)]
    fn slot(&self, request: Request) -> Option<&Slot> {
        self.slots.get(request.index).filter(|slot| slot.serial == request.serial)
    }
}

impl Outcome {
    /// The first error of a pair's two halves, or else the second's outcome. An error [tells](Error::received) of a
    /// message that the other half has taken.
    #[inline(always)]
    pub fn of_pair(first: Result<Self, Error>, second: Result<Self, Error>) -> Result<Self, Error> {
        match (first, second) {
            (Ok(Self::Received(message) | Self::Truncated(message)), Err(error))
            | (Err(error), Ok(Self::Received(message) | Self::Truncated(message))) => {
                Err(error.after_receiving(message))
            }
            (first, second) => first.and(second),
        }
    }
}
