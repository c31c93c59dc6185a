//! The fast path of an agree: four passes along a tree of the members, by the channels and without the agents.
//!
//! | Pass | Way | Says |
//! |---|---|---|
//! | `Flags` | Up | All below have entered, and this is the AND of their flags |
//! | `Prepare` | Down | All have entered, and this is the result |
//! | `Prepared` | Up | All below hold that result |
//! | `Commit` | Down | All hold it, so return it |
//!
//! This is two-phase commit, which blocks if anything fails. So a member may *fall back* at any time: it ignores all
//! further passes, and enters the agents' agreement with the result that it holds, if any. The agents treat that as
//! accepted in the lowest ballot of Paxos. If anybody has committed then all hold the result, so Paxos must choose it too.

use std::time::Duration;

use shoal_plan::{Layout, Rank};

use crate::Fabric;
use crate::comm::peer_table::PeerTable;
use crate::limits::VOTE_RADIX;
use crate::wire::{FaultFrame, Frame, VotePass};
use crate::worker::Worker;

/// One member's state of the quick vote on a communicator's next agreement.
#[derive(Default)]
pub(crate) struct QuickVote {
    number: u64,
    /// The flags that any member here or below has cleared, for each side of an intercommunicator.
    cleared: [u32; 2],
    /// How many children have sent the current upward pass. They may do so before this member has entered.
    heard: usize,
    /// When this member entered, until it has committed or fallen back.
    pub entered_at: Option<Duration>,
    /// The last pass that this member has passed on.
    passed: Option<VotePass>,
}

impl QuickVote {
    /// Enters the agreement with this number.
    pub fn enter<F: Fabric>(
        &mut self,
        worker: &mut Worker<F>,
        peers: &mut PeerTable,
        number: u64,
        flags: [u32; 2],
    ) {
        self.add(number, flags);
        self.entered_at = Some(worker.clock);
        self.send_up(worker, peers);
    }

    /// Takes a pass from the parent or a child.
    #[inline(never)]
    pub fn hear<F: Fabric>(&mut self, worker: &mut Worker<F>, peers: &mut PeerTable, frame: FaultFrame) {
        let FaultFrame::Vote { pass, number, flags } = frame else { return };
        if number < self.number {
            return;
        }
        self.add(number, flags);
        match pass {
            VotePass::Flags | VotePass::Prepared => {
                self.heard += 1;
                self.send_up(worker, peers);
            }
            _ if self.entered_at.is_some() => self.send_down(worker, peers, pass),
            _ => {}
        }
    }

    /// Stops taking part in the agreement with this number. Returns its result, if this member holds that.
    pub fn leave(&mut self, number: u64) -> Option<[u32; 2]> {
        self.entered_at = None;
        (number == self.number && self.passed >= Some(VotePass::Prepare)).then(|| self.flags())
    }

    fn flags(&self) -> [u32; 2] {
        self.cleared.map(|cleared| !cleared)
    }

    fn add(&mut self, number: u64, flags: [u32; 2]) {
        if number != self.number {
            *self = Self { number, ..Self::default() };
        }
        self.cleared = [0, 1].map(|side| self.cleared[side] | !flags[side]);
    }

    /// Sends the next upward pass if all children have. At the root it turns round.
    fn send_up<F: Fabric>(&mut self, worker: &mut Worker<F>, peers: &mut PeerTable) {
        let (up, down) = match self.passed {
            None => (VotePass::Flags, VotePass::Prepare),
            Some(VotePass::Prepare) => (VotePass::Prepared, VotePass::Commit),
            _ => return,
        };
        if self.entered_at.is_none() || self.heard < children(peers.layout(), peers.rank).count() {
            return;
        }
        (self.heard, self.passed) = (0, Some(up));
        match parent(peers.layout(), peers.rank) {
            Some(parent) => peers.tell(worker, parent, self.frame(up)),
            None => self.send_down(worker, peers, down),
        }
    }

    fn send_down<F: Fabric>(&mut self, worker: &mut Worker<F>, peers: &mut PeerTable, pass: VotePass) {
        self.passed = Some(pass);
        for child in children(&peers.layout().clone(), peers.rank) {
            peers.tell(worker, child, self.frame(pass));
        }
        match pass {
            // A child's flags for the next vote may overwrite this state before the call has ended.
            VotePass::Commit => {
                self.entered_at = None;
                worker.committed_votes.push((peers.id, self.flags()));
            }
            _ => self.send_up(worker, peers),
        }
    }

    fn frame(&self, pass: VotePass) -> Frame {
        Frame::Fault(FaultFrame::Vote { pass, number: self.number, flags: self.flags() })
    }
}

/// The members of each node form a tree, and the roots of those form another. So a pass crosses each link once.
fn parent(layout: &Layout, rank: Rank) -> Option<Rank> {
    let above = |index: usize| Some(index.checked_sub(1)? / VOTE_RADIX);
    let node = layout.node_of(rank);
    match above(layout.local_of(rank)) {
        Some(local) => Some(layout.rank_at(node, local)),
        None => above(node).map(|node| layout.rank_at(node, 0)),
    }
}

/// Those on other nodes come first, since their passes have further to go.
fn children(layout: &Layout, rank: Rank) -> impl Iterator<Item = Rank> {
    let below = |index: usize, count: usize| (index * VOTE_RADIX + 1..count).take(VOTE_RADIX);
    let (node, local) = (layout.node_of(rank), layout.local_of(rank));
    let nodes = below(node, if local == 0 { layout.nodes() } else { 0 }).map(|node| layout.rank_at(node, 0));
    nodes.chain(below(local, layout.locals(node)).map(move |local| layout.rank_at(node, local)))
}
