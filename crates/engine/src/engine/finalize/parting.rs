//! What becomes of unfinished requests when a process parts from a communicator, or from the job.

use rustc_hash::FxHashSet;
use shoal_wire::{Cause, CommId, Fabric};

use crate::base::{Outcome, Request};
use crate::coll::Invocation;
use crate::engine::Engine;
use crate::worker::Worker;

/// One member's part in finding out whether a communicator's messages have gone as far as they can.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// Whether the member has a send or a receive that has not ended.
    pub is_unfinished: bool,
    /// The point-to-point frames that the member has sent, and one more if it owes any.
    pub sent: u64,
    /// The point-to-point frames that the member has received.
    pub received: u64,
}

/// What there is to know of the pending sends and collectives, once they have been moved onto copies.
#[derive(Default)]
pub struct Exposure {
    /// The requests that still use the program's memory.
    pub uncopied: Vec<Request>,
    /// Whether the program has yet to collect any send, copied or not, that is not [guarded](crate::Guarding).
    pub is_any_in_doubt: bool,
    /// Whether any request is a collective with data.
    pub has_collectives: bool,
    /// Whether such a collective might pass on what the program has changed.
    pub is_a_collective_in_doubt: bool,
    /// Whether a receive still writes to the program's memory.
    pub has_uncopied_receives: bool,
}

/// The output of a collective or receive that was moved onto copies. The program gets it when it collects the request.
pub(crate) struct MovedOutput<M> {
    /// What writes the output: the request itself, or a part of it.
    part: Request,
    copy: M,
    buffer: M,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Input,
    /// An input whose guard will show if it was freed before the copy.
    Guarded,
    Output,
}

impl<F: Fabric> Engine<F> {
    /// This member's traffic. `None` while the communicator has work that will end with nothing more from any member's
    /// program. After that, only a frame or a new call gives this member more.
    pub fn traffic(&self, id: CommId) -> Option<Traffic> {
        let comm = &self.comms[&id];
        let (incoming, outgoing) = (&comm.incoming, &comm.outgoing);
        let is_at_rest = comm.collectives.is_idle() && !outgoing.is_streaming() && !incoming.has_transfers();
        is_at_rest.then(|| Traffic {
            is_unfinished: incoming.waits().next().is_some() || outgoing.waits().next().is_some(),
            sent: comm.peer_table.posted_frames + u64::from(incoming.awaits_window()),
            received: comm.peer_table.taken_frames,
        })
    }

    /// Whether any request has not ended.
    pub fn has_pending_requests(&self) -> bool {
        self.worker.requests.pending > 0
    }

    /// Lets no other process read this one's buffers. The engine must not be driven until the exposed buffers are
    /// [renewed](Self::renew_exposed), or the requests are [abandoned](Self::abandon_requests).
    pub fn suspend_single_copy(&mut self) {
        self.worker.single_copy.suspend(&mut self.worker.fabric);
    }

    /// Has each pending request go on with copies of its buffers, where `copy` can make them. That must give the same
    /// copy for the same buffer, since stages and exposed buffers share them. Single copy must be
    /// [suspended](Self::suspend_single_copy).
    pub fn move_onto_copies(
        &mut self,
        mut copy: impl FnMut(&mut F, &F::Region) -> Option<F::Region>,
    ) -> Exposure {
        self.worker.release_all_buffers();
        let (owners, mut exposure) = (self.owners_of_parts(), Exposure::default());
        let Worker { fabric, requests, single_copy, .. } = &mut self.worker;
        let owner_of = |part| owners.get(&part).copied().unwrap_or(Some(part));
        let mut relocate = |part: Request, memory: &mut F::Region, role: Role| {
            let Some(request) = owner_of(part).filter(|_| !fabric.is_empty(memory)) else { return false };
            exposure.is_any_in_doubt |= role == Role::Input && requests.is_attended(request);
            let Some(copy) = copy(fabric, memory) else {
                exposure.uncopied.push(request);
                return true;
            };
            let buffer = std::mem::replace(memory, copy.clone());
            if role == Role::Output {
                self.moved_outputs.entry(request).or_default().push(MovedOutput { part, copy, buffer });
            }
            true
        };
        let mut with_data = FxHashSet::default();
        for comm in self.comms.values_mut().filter(|comm| comm.peer_table.id != CommId::JOB) {
            for (request, Invocation { input, output, .. }) in comm.collectives.invocations() {
                for (buffer, role) in [(input, Role::Guarded), (output, Role::Output)] {
                    if buffer.as_mut().is_some_and(|buffer| relocate(request, buffer, role)) {
                        with_data.insert(request);
                    }
                }
            }
            for (request, is_guarded, buffer) in comm.outgoing.unbuffered() {
                relocate(request, buffer, if is_guarded { Role::Guarded } else { Role::Input });
            }
        }
        for (request, buffer) in single_copy.exposed() {
            relocate(request, buffer, Role::Guarded);
        }
        for (request, buffer) in self.tasks.values_mut().filter_map(|it| it.waiting_message(requests)) {
            relocate(request, buffer, Role::Guarded);
        }
        // A buffer that has no copy may be unmapped, and cannot be read.
        exposure.is_a_collective_in_doubt = !exposure.uncopied.is_empty()
            || !self
                .comms
                .values()
                .all(|comm| comm.collectives.are_sound(fabric, |call| with_data.contains(&call)));
        // Receives come last, since one without a copy can go on all the same. A freed one is never collected, so it
        // stays.
        for comm in self.comms.values_mut().filter(|comm| comm.peer_table.id != CommId::JOB) {
            for (part, is_programs, memory) in comm.incoming.buffers() {
                let Some(request) = owner_of(part) else { continue };
                if (is_programs || request != part)
                    && requests.is_attended(part)
                    && requests.is_attended(request)
                    && let Some(copy) = copy(fabric, memory)
                {
                    let buffer = std::mem::replace(memory, copy.clone());
                    self.moved_outputs.entry(request).or_default().push(MovedOutput { part, copy, buffer });
                } else {
                    exposure.has_uncopied_receives |= !fabric.is_empty(memory);
                }
            }
        }
        Exposure { has_collectives: !with_data.is_empty(), ..exposure }
    }

    /// Copies a moved output into the program's buffer. This must come before the program learns that `request` has
    /// succeeded.
    #[cold]
    pub(crate) fn bring_output_back(&mut self, request: Request) {
        if !self.is_complete(request) {
            return;
        }
        let bytes = match self.worker.requests.peek(request) {
            Some(Ok(Outcome::Received(stored) | Outcome::Truncated(stored))) => stored.bytes,
            Some(Ok(Outcome::Cancelled) | Err(_)) => 0,
            _ => usize::MAX,
        };
        for MovedOutput { copy, buffer, .. } in self.take_moved_outputs(request) {
            self.worker.fabric.copy_back(&copy, &buffer, bytes);
        }
    }

    /// Has a receive go on in the program's buffer again, since nobody will collect it.
    #[cold]
    pub(crate) fn move_output_back(&mut self, request: Request) {
        self.bring_output_back(request);
        for MovedOutput { part, copy, buffer } in self.take_moved_outputs(request) {
            // The transport may hold a place in the copy for the next fragment.
            self.worker.release_buffers(part);
            self.worker.fabric.copy_back(&copy, &buffer, usize::MAX);
            let mut receives = self.comms.values_mut().flat_map(|comm| comm.incoming.buffers());
            if let Some((.., memory)) = receives.find(|receive| receive.0 == part) {
                *memory = buffer;
            }
        }
    }

    /// A copy may have been copied again, so the last goes first.
    fn take_moved_outputs(
        &mut self,
        request: Request,
    ) -> impl Iterator<Item = MovedOutput<F::Region>> + use<F> {
        self.moved_outputs.remove(&request).unwrap_or_default().into_iter().rev()
    }

    /// Lets other processes read this one's exposed buffers again.
    pub fn renew_exposed(&mut self) {
        self.worker.single_copy.recall(&mut self.worker.fabric);
    }

    /// Closes the communicators of the requests that would be [abandoned](Self::abandon_requests), since the process is
    /// exiting.
    pub fn close_unfinished_comms(&mut self) {
        for id in self.comm_ids().into_iter().filter(|&id| id != CommId::JOB) {
            self.with_comm(id, |comm, worker| {
                if !comm.collectives.is_idle() || comm.outgoing.readers().next().is_some() {
                    comm.close(worker, comm.peer_table.blame(comm.peer_table.rank, Cause::Exited));
                }
            });
        }
    }

    /// Ends the sends and collectives that still read the program's memory, and so withdraws their exposed buffers.
    /// Nobody is told unless they ask, and nothing more may be started on their communicators unless those are closed.
    pub fn abandon_requests(&mut self) {
        self.abandon_partitioned_sends();
        for id in self.comm_ids().into_iter().filter(|&id| id != CommId::JOB) {
            self.with_comm(id, |comm, worker| {
                comm.abandon_calls(worker);
                comm.abandon_sends(worker);
            });
        }
    }
}
