//! One round: the ranks' shares travel to the aggregators' blocks, or back.
//!
//! Summaries go first, so that every receiver knows what is coming. Lists of runs and data then take the same two hops. A
//! leader does not look inside either: it receives them sorted by domain, and passes each domain's on as one message.
//!
//! If a node has more than its leader may hold, the round takes several *steps*, each for some of the domains.

use std::ops::Range;

use shoal::Rank;
use shoal_os::scope;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::block::{Block, BlockRuns, room};
use super::domains::Share;
use super::routes::{Messages, Routes, cut};
use crate::access::{Access, Direction};
use crate::error::Result;

/// What a rank, a node or all nodes have in one block.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
struct Summary {
    list_bytes: u64,
    data_bytes: u64,
    /// The offsets in the block at which the first run starts and the last ends.
    start: u32,
    end: u32,
}

impl Summary {
    const EMPTY: Self = Self { list_bytes: 0, data_bytes: 0, start: u32::MAX, end: 0 };

    fn total<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        parts.into_iter().fold(Self::EMPTY, |sum, part| Self {
            list_bytes: sum.list_bytes + part.list_bytes,
            data_bytes: sum.data_bytes + part.data_bytes,
            start: sum.start.min(part.start),
            end: sum.end.max(part.end),
        })
    }

    fn fits(self, limit_bytes: u64) -> bool {
        self.list_bytes + self.data_bytes <= limit_bytes
    }
}

/// Room for other ranks' bytes, which is kept from round to round.
#[derive(Default)]
pub struct Staging {
    /// What a leader passes on.
    relayed: Vec<u8>,
    /// An aggregator's lists of runs, and their data in the same order.
    lists: Vec<u8>,
    data: Vec<u8>,
}

/// What one rank knows of a round.
pub struct Round<'a> {
    routes: &'a Routes<'a>,
    access: &'a Access,
    shares: Vec<(Share, Vec<BlockRuns>)>,
    /// On a leader, for each rank of the node, a summary for each domain.
    of_locals: Vec<Summary>,
    /// On a leader, the node's summary for each domain.
    of_node: Vec<Summary>,
    /// On an aggregator, each node's summary for its domain.
    of_leaders: Vec<Summary>,
}

/// The domains whose numbers leave `index` when divided by `count`.
#[derive(Clone, Copy)]
struct Step {
    index: usize,
    count: usize,
}

impl Step {
    fn all(count: usize) -> impl Iterator<Item = Self> {
        (0..count).map(move |index| Self { index, count })
    }

    fn serves(self, domain: usize) -> bool {
        domain % self.count == self.index
    }
}

/// What travels between ranks and aggregators.
#[derive(Clone, Copy, PartialEq)]
enum Payload {
    Lists,
    Data,
}

impl<'a> Round<'a> {
    /// Collective. Tells the leaders and the aggregators what the ranks have.
    pub fn announce(routes: &'a Routes, access: &'a Access, shares: Vec<Share>) -> Result<Self> {
        let domains = routes.aggregators.len();
        let mut own = vec![Summary::EMPTY; domains];
        let describe = |share: Share| {
            let mut list = Vec::new();
            access
                .view
                .walk(share.positions.clone(), |runs| list.push(BlockRuns::new(runs, share.block_start)));
            own[share.domain] = Summary {
                list_bytes: list.as_bytes().len() as u64,
                data_bytes: share.positions.end - share.positions.start,
                start: list[0].span().start,
                end: list[list.len() - 1].span().end,
            };
            (share, list)
        };
        let shares = shares.into_iter().map(describe).collect();
        let of_locals = trade(routes, domains, (&own, &[routes.leader]), &routes.locals)?;
        let aggregators = if routes.locals.is_empty() { &[] } else { &routes.aggregators[..] };
        let sum = |domain| Summary::total(of_locals.iter().skip(domain).step_by(domains));
        let of_node: Vec<_> = (0..aggregators.len()).map(sum).collect();
        let of_leaders = trade(routes, 1, (&of_node, aggregators), &routes.leaders)?;
        Ok(Self { routes, access, shares, of_locals, of_node, of_leaders })
    }

    /// The fewest steps in which this rank stages no more than the limit, if any number will do. It is a power of two, so
    /// that another rank's larger number will do as well.
    pub fn steps_within(&self, limit_bytes: u64) -> Option<u64> {
        let fits = |Step { index, count }| {
            Summary::total(self.of_node.iter().skip(index).step_by(count)).fits(limit_bytes)
        };
        let mut counts = (0..=self.of_node.len().next_power_of_two().ilog2()).map(|power| 1 << power);
        let fewest = counts.find(|&count| Step::all(count as usize).all(fits));
        fewest.filter(|_| Summary::total(&self.of_leaders).fits(limit_bytes))
    }

    /// The part of this rank's block that anybody wants. It is empty unless the rank is an aggregator.
    pub fn span(&self) -> Range<usize> {
        let Summary { start, end, .. } = Summary::total(&self.of_leaders);
        start.min(end) as usize..end as usize
    }

    /// Those of this rank's shares.
    pub fn positions(&self) -> impl Iterator<Item = Range<u64>> {
        self.shares.iter().map(|(share, _)| share.positions.clone())
    }

    /// Collective. Brings the ranks' data into the blocks.
    pub fn gather(&self, steps: usize, staging: &mut Staging, block: &mut Block) -> Result {
        for step in Step::all(steps) {
            let [lists, data] = self.make_room(step, [&mut staging.lists, &mut staging.data]);
            self.relay(step, Payload::Lists, &mut staging.relayed, lists)?;
            self.relay(step, Payload::Data, &mut staging.relayed, data)?;
            block.unpack(lists, data);
        }
        Ok(())
    }

    /// Collective. Brings the blocks' data to the ranks.
    pub fn scatter(&self, steps: usize, staging: &mut Staging, block: &Block) -> Result {
        for step in Step::all(steps) {
            let [lists, data] = self.make_room(step, [&mut staging.lists, &mut staging.data]);
            self.relay(step, Payload::Lists, &mut staging.relayed, lists)?;
            block.pack(lists, data);
            self.relay(step, Payload::Data, &mut staging.relayed, data)?;
        }
        Ok(())
    }

    /// The nodes' summaries, if this rank is an aggregator that the step serves.
    fn aggregated(&self, step: Step) -> &[Summary] {
        if self.routes.own_domain().is_some_and(|domain| step.serves(domain)) {
            &self.of_leaders
        } else {
            &[]
        }
    }

    fn make_room<'b>(&self, step: Step, [lists, data]: [&'b mut Vec<u8>; 2]) -> [&'b mut [u8]; 2] {
        let total = Summary::total(self.aggregated(step));
        [room(lists, total.list_bytes as usize), room(data, total.data_bytes as usize)]
    }

    /// Moves a payload over both hops: from the ranks to `aggregated`, or the other way for the data of a read.
    fn relay(&self, step: Step, payload: Payload, relayed: &mut Vec<u8>, aggregated: &mut [u8]) -> Result {
        let Routes { leader, aggregators, locals, leaders, .. } = self.routes;
        let sized = |(&peer, summary): (&Rank, &Summary)| match payload {
            Payload::Lists => (peer, summary.list_bytes as usize),
            Payload::Data => (peer, summary.data_bytes as usize),
        };
        let is_alone = self.routes.is_alone();
        let domains = (step.index..if is_alone { 0 } else { self.of_node.len() }).step_by(step.count);
        let by_aggregator =
            domains.clone().map(|domain| sized((&aggregators[domain], &self.of_node[domain])));
        let by_local = domains.flat_map(|domain| {
            locals.iter().zip(self.of_locals.iter().skip(domain).step_by(aggregators.len())).map(sized)
        });
        let relayed = room(relayed, by_aggregator.clone().map(|(_, bytes)| bytes).sum());
        scope(|scope| {
            let shares = self.shares.iter().filter(|(share, _)| step.serves(share.domain));
            let peer = |share: &Share| if is_alone { aggregators[share.domain] } else { *leader };
            let own: Messages = shares
                .map(|(share, list)| match payload {
                    Payload::Lists => (peer(share), scope.borrow(list)),
                    Payload::Data => (peer(share), self.access.memory(&share.positions)),
                })
                .collect();
            let relayed = scope.borrow_mut(relayed);
            let [with_leader, with_locals, with_aggregators] = match is_alone {
                true => [Vec::new(), Vec::new(), own],
                false => [own, cut(&relayed, by_local), cut(&relayed, by_aggregator)],
            };
            let with_leaders =
                cut(&scope.borrow_mut(aggregated), leaders.iter().zip(self.aggregated(step)).map(sized));
            if (payload, self.access.direction()) == (Payload::Data, Direction::Read) {
                self.routes.exchange(with_leaders, with_aggregators)?;
                self.routes.exchange(with_locals, with_leader)
            } else {
                self.routes.exchange(with_leader, with_locals)?;
                self.routes.exchange(with_aggregators, with_leaders)
            }
        })
    }
}

/// Sends `each` of the summaries to each receiver in turn, and returns as many from each sender.
fn trade(
    routes: &Routes,
    each: usize,
    (sent, receivers): (&[Summary], &[Rank]),
    senders: &[Rank],
) -> Result<Vec<Summary>> {
    let mut received = vec![Summary::EMPTY; each * senders.len()];
    let deal =
        |region, peers: &[Rank]| cut(&region, peers.iter().map(|&peer| (peer, each * size_of::<Summary>())));
    scope(|scope| {
        routes.exchange(deal(scope.borrow(sent), receivers), deal(scope.borrow_mut(&mut received), senders))
    })?;
    Ok(received)
}
