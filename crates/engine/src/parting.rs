//! What becomes of unfinished requests when a process parts from a group, or from the job.

use crate::error::Cause;
use crate::{Engine, Fabric, GroupId};

/// One member's part in finding out whether a group's messages have gone as far as they can.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// Whether it has a send or a receive that has not ended.
    pub is_unfinished: bool,
    /// The point-to-point frames that it has sent, and one more if it owes any.
    pub sent: u64,
    /// Those that it has received.
    pub received: u64,
}

/// What the pending requests still need of the program's memory, once the sends have been copied.
pub struct Exposure<M> {
    /// The buffers of the collectives.
    pub buffers: Vec<M>,
    /// Whether any send has no copy.
    pub has_uncopied_sends: bool,
    /// Whether the program has yet to collect any send, copied or not.
    pub has_attended_sends: bool,
}

impl<F: Fabric> Engine<F> {
    /// `None` while the group has work that will end with nothing more from any member's program. After that, only a
    /// frame or a new call gives this member more.
    pub fn traffic(&self, id: GroupId) -> Option<Traffic> {
        let group = &self.groups[&id];
        let (incoming, outgoing) = (&group.incoming, &group.outgoing);
        let is_at_rest = group.collectives.is_idle() && !outgoing.is_streaming() && !incoming.has_transfers();
        is_at_rest.then(|| Traffic {
            is_unfinished: incoming.waits().next().is_some() || outgoing.waits().next().is_some(),
            sent: group.roster.posted_frames + u64::from(incoming.awaits_window()),
            received: group.roster.taken_frames,
        })
    }

    /// Whether any request has not ended.
    pub fn has_pending_requests(&self) -> bool {
        self.host.requests.pending > 0
    }

    /// Lets no other process read this one's buffers. The engine must not be driven until the loans are
    /// [renewed](Self::renew_loans), or the requests are [abandoned](Self::abandon_requests).
    pub fn suspend_loans(&mut self) {
        self.host.loans.suspend(&mut self.host.fabric);
    }

    /// Has each pending send go on from a copy of its buffer, if `copy` can make one. The loans must be
    /// [suspended](Self::suspend_loans).
    pub fn copy_sends(
        &mut self,
        mut copy: impl FnMut(&mut F, &F::Memory) -> Option<F::Memory>,
    ) -> Exposure<F::Memory> {
        let (mut buffers, mut has_attended_sends) = (Vec::new(), false);
        let mut has_uncopied_sends = self.has_unsent_partitions();
        for group in self.groups.values_mut().filter(|group| group.roster.id != GroupId::JOB) {
            buffers.extend(group.collectives.buffers().cloned());
            for (request, memory) in group.outgoing.unbuffered() {
                has_attended_sends |= self.host.requests.is_attended(request);
                match copy(&mut self.host.fabric, memory) {
                    Some(copy) => *memory = copy,
                    None => has_uncopied_sends = true,
                }
            }
        }
        // What has left may be kept for resending, in a buffer that is now known to be there.
        if buffers.is_empty() && !has_uncopied_sends {
            self.host.release_payloads();
        }
        Exposure { buffers, has_uncopied_sends, has_attended_sends }
    }

    /// Lets them read again.
    pub fn renew_loans(&mut self) {
        self.host.loans.recall(&mut self.host.fabric);
    }

    /// Closes the groups of the requests that would be [abandoned](Self::abandon_requests), since the process is exiting.
    pub fn close_unfinished_groups(&mut self) {
        for id in self.group_ids().into_iter().filter(|&id| id != GroupId::JOB) {
            self.with_group(id, |group, host| {
                if !group.collectives.is_idle() || group.outgoing.readers().next().is_some() {
                    group.close(host, group.roster.blame(group.roster.rank, Cause::Exited));
                }
            });
        }
    }

    /// Ends the sends and collectives that still read the program's memory, and so recalls their loans. Nobody is told
    /// unless they ask, and nothing more may be started on their groups unless those are closed.
    pub fn abandon_requests(&mut self) {
        self.abandon_partitioned_sends();
        for id in self.group_ids().into_iter().filter(|&id| id != GroupId::JOB) {
            self.with_group(id, |group, host| {
                group.abandon_calls(host);
                group.abandon_sends(host);
            });
        }
    }
}
