//! Making a group without the rest of its parent.
//!
//! A frame for an unknown group is kept only while some group is expected, so nobody may found this one before all
//! its members are in the call. They report up a tree, by exchanges on the parent. The root then coins a name, which
//! comes down the same way.

use std::ops::Range;
use std::sync::Arc;

use shoal_plan::Rank;

use super::{Ending, Leg, Work};
use crate::error::Cause;
use crate::limits::MUSTER_RADIX;
use crate::mailbox::founding_tag;
use crate::{At, Buffer, Engine, Fabric, GroupId, Members, Outcome, Request, Tag};

const CALL: &str = "making a group";

/// The group's name, and the digest of what the root takes to be its members and tag.
type Charter = [u64; 2];

pub(super) struct Muster<M> {
    members: Arc<Members>,
    tag: Tag,
    charter: M,
    phase: Phase,
    exchange: Request,
}

#[derive(Clone, Copy)]
enum Phase {
    HearingChildren,
    AskingParent,
    TellingChildren,
}

impl<F: Fabric> Engine<F> {
    /// Starts making a group of some members of `parent`, this one among them, which ends in [`Outcome::Created`].
    /// The others do not call. Calls that are under way together differ in `tag`.
    pub fn muster(&mut self, parent: GroupId, members: Arc<Members>, tag: Tag) -> Request {
        self.expecting += 1;
        self.with_group(parent, |group, _| group.musters += 1);
        let words: Charter = [self.coin_name(), members.digest(tag.into())];
        let charter = self.host.fabric.allocate(size_of::<Charter>());
        self.host.fabric.write(At(&charter, 0), words.map(u64::to_le_bytes).as_flattened());
        let phase = Phase::HearingChildren;
        let exchange = phase.start(self, parent, (&members, tag), &charter);
        self.begin(parent, Work::Muster(Muster { members, tag, charter, phase, exchange }))
    }
}

impl Phase {
    fn start<F: Fabric>(
        self,
        engine: &mut Engine<F>,
        parent: GroupId,
        (members, tag): (&Members, Tag),
        charter: &F::Memory,
    ) -> Request {
        let rank = members.rank_of(engine.job().me).expect("a process musters only groups that it is in");
        let legs = |ranks: Range<Rank>, bytes| {
            let peers = ranks.map(|rank| engine.members(parent).rank_of(members.process(rank)));
            let leg = |peer| Leg { peer, label: 0, buffer: Buffer { memory: charter.clone(), bytes } };
            peers.map(|peer| leg(peer.expect("it is a member of the parent"))).collect()
        };
        let above = rank.saturating_sub(1) / MUSTER_RADIX..rank.div_ceil(MUSTER_RADIX);
        let below = rank * MUSTER_RADIX + 1..members.size().min((rank + 1) * MUSTER_RADIX + 1);
        let sends_and_receives = match self {
            Self::HearingChildren => [Vec::new(), legs(below, 0)],
            Self::AskingParent => [legs(above.clone(), 0), legs(above, size_of::<Charter>())],
            Self::TellingChildren => [legs(below, size_of::<Charter>()), Vec::new()],
        };
        engine.exchange_on(parent, CALL, |_| founding_tag(tag), sends_and_receives)
    }
}

impl<M: Clone> Muster<M> {
    pub fn advance<F: Fabric<Memory = M>>(&mut self, engine: &mut Engine<F>, parent: GroupId) -> Ending {
        let result = loop {
            self.phase = match (engine.take(self.exchange)?, self.phase) {
                (Err(error), _) => break Err(error),
                (Ok(_), Phase::HearingChildren) => Phase::AskingParent,
                (Ok(_), Phase::AskingParent) => {
                    self.check_charter(engine, parent);
                    Phase::TellingChildren
                }
                (Ok(_), Phase::TellingChildren) => {
                    let [name, _] = self.read_charter(engine);
                    break Ok(Outcome::Created(engine.found(GroupId::named(name), self.members.clone())));
                }
            };
            self.exchange = self.phase.start(engine, parent, (&self.members, self.tag), &self.charter);
        };
        engine.with_group(parent, |group, _| group.musters -= 1);
        engine.stop_expecting();
        Some(result)
    }

    fn read_charter<F: Fabric<Memory = M>>(&self, engine: &mut Engine<F>) -> Charter {
        let mut words = [[0; size_of::<u64>()]; 2];
        engine.host.fabric.read(At(&self.charter, 0), words.as_flattened_mut());
        words.map(u64::from_le_bytes)
    }

    /// Closes the parent, which refuses the next phase, unless this member means the same group as the root.
    fn check_charter<F: Fabric<Memory = M>>(&self, engine: &mut Engine<F>, parent: GroupId) {
        if self.read_charter(engine)[1] != self.members.digest(self.tag.into()) {
            engine.with_group(parent, |group, host| {
                group.close(host, group.roster.blame(group.roster.rank, Cause::OtherMembers))
            });
        }
    }
}
