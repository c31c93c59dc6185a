//! Graphs: whole on every rank, or each rank with only its own edges.

use shoal_plan::{Call, Collective, Flow, Rank};
use shoal_wire::{Purpose, hash};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::raw::{Comm, Result};

/// A graph that every rank holds whole.
#[derive(Hash)]
pub struct Graph {
    /// For each rank, where its part of `edges` ends.
    pub ends: Vec<usize>,
    /// The neighbours of rank 0, then those of rank 1, and so on.
    pub edges: Vec<Rank>,
}

impl Graph {
    /// A rank's neighbours. One may be named more than once.
    pub fn neighbours(&self, rank: Rank) -> &[Rank] {
        &self.edges[self.ends[..rank].last().map_or(0, |&start| start)..self.ends[rank]]
    }

    /// Whether each rank names each other as often as that one names it.
    pub(super) fn is_symmetric(&self) -> bool {
        let edges =
            (0..self.ends.len()).flat_map(|from| self.neighbours(from).iter().map(move |&to| (from, to)));
        let (mut forth, mut back): (Vec<_>, Vec<_>) =
            edges.map(|(from, to)| ((from, to), (to, from))).unzip();
        forth.sort_unstable();
        back.sort_unstable();
        forth == back
    }
}

/// An edge of a distributed graph.
#[derive(Clone, Copy, Default, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
#[expect(missing_docs, reason = "the fields' names say it all")]
pub struct Edge {
    pub from: u32,
    pub to: u32,
    pub weight: u32,
}

/// One rank's part of a distributed graph. Repeated edges pair up in order at their two ends.
#[expect(missing_docs, reason = "the fields' names say it all")]
pub struct Adjacency {
    pub incoming: Vec<Edge>,
    pub outgoing: Vec<Edge>,
    pub is_weighted: bool,
    /// Whether every edge of the whole graph is known at both its ends.
    pub is_paired: bool,
}

impl Comm {
    /// Makes this rank's part of a graph in which every rank declares all its own edges. The ranks add up the hashes of
    /// their outgoing edges and take away those of their incoming ones, which leaves nothing if they pair up.
    pub fn pair_up(&self, incoming: Vec<Edge>, outgoing: Vec<Edge>, is_weighted: bool) -> Result<Adjacency> {
        let sum =
            |edges: &[Edge]| edges.iter().map(|edge| hash((edge.from, edge.to))).fold(0, u64::wrapping_add);
        let balance = sum(&outgoing).wrapping_sub(sum(&incoming));
        let is_paired = self.add_up_as(Purpose::AdjacentGraph.signature(), balance)? == 0;
        Ok(Adjacency { incoming, outgoing, is_weighted, is_paired })
    }

    /// Takes the edges that any rank declares to the ranks at their ends. All get them in the order of declaration.
    pub fn distribute(&self, declared: &[Edge], is_weighted: bool) -> Result<Adjacency> {
        let copies = |&edge: &Edge| {
            [Some(edge.from), (edge.to != edge.from).then_some(edge.to)].map(|end| Some((end?, edge)))
        };
        let mut addressed: Vec<(u32, Edge)> = declared.iter().flat_map(copies).flatten().collect();
        addressed.sort_by_key(|&(end, _)| end);
        let mut sent_bytes = vec![0; self.size()];
        addressed.iter().for_each(|&(end, _)| sent_bytes[end as Rank] += size_of::<Edge>());
        let sent: Vec<Edge> = addressed.into_iter().map(|(_, edge)| edge).collect();

        let signature = Purpose::DistributedGraph.signature();
        let received_bytes = self.trade(
            signature,
            Call::new(Collective::Alltoall, size_of::<usize>()),
            &sent_bytes,
            self.size(),
        )?;
        let counts = sent_bytes.iter().chain(&received_bytes).copied().collect();
        let call = Call::vector_coll(Flow::AllToAll, counts);
        let own =
            self.trade(signature, call, &sent, received_bytes.iter().sum::<usize>() / size_of::<Edge>())?;

        let at = |end: fn(&Edge) -> u32| {
            own.iter().copied().filter(|edge| end(edge) as Rank == self.rank()).collect()
        };
        Ok(Adjacency {
            incoming: at(|edge| edge.to),
            outgoing: at(|edge| edge.from),
            is_weighted,
            is_paired: true,
        })
    }
}
