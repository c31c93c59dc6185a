//! Who is next to whom. A topology never renumbers ranks, since a reduction's bits follow their order.

mod balance;
mod graph;
mod grid;

use shoal_os::Region;
use shoal_plan::Rank;

pub use self::balance::balanced_factors;
pub use self::graph::{Adjacency, Edge, Graph};
pub use self::grid::{Axis, Grid};
use super::{Action, Trade, Transfer};

/// The shape that a program has given to a communicator.
#[expect(missing_docs, reason = "each variant is its type")]
pub enum Topology {
    Grid(Grid),
    Graph(Graph),
    Adjacency(Adjacency),
}

/// The other end of one block of a neighbourhood collective.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Neighbour {
    peer: Rank,
    /// Whether the block travels up its axis. On a periodic axis of one or two, nothing else tells two blocks apart.
    ascends: bool,
}

/// A rank's neighbours, in the order of their blocks. Beyond the rim of a grid there are none.
pub struct Neighbourhood {
    /// The neighbours that the rank sends to.
    pub destinations: Vec<Option<Neighbour>>,
    /// The neighbours that the rank receives from.
    pub sources: Vec<Option<Neighbour>>,
}

impl Topology {
    /// Whether every block that a neighbourhood collective would send has a receiver, and the reverse.
    pub fn is_paired(&self) -> bool {
        match self {
            Self::Grid(_) => true,
            Self::Graph(graph) => graph.is_symmetric(),
            Self::Adjacency(adjacency) => adjacency.is_paired,
        }
    }

    /// The neighbours of `rank`, which for an [`Adjacency`] must be its owner.
    pub fn neighbourhood(&self, rank: Rank) -> Neighbourhood {
        let plain = |peer| Some(Neighbour { peer, ascends: false });
        match self {
            Self::Grid(grid) => {
                let around = |inward: bool| {
                    let steps = (0..grid.axes().len()).flat_map(|axis| [(axis, -1), (axis, 1)]);
                    let neighbour = |(axis, step)| {
                        Some(Neighbour { peer: grid.shift(rank, axis, step)?, ascends: (step > 0) != inward })
                    };
                    steps.map(neighbour).collect()
                };
                Neighbourhood { destinations: around(false), sources: around(true) }
            }
            Self::Graph(graph) => {
                let around = || graph.neighbours(rank).iter().copied().map(plain).collect();
                Neighbourhood { destinations: around(), sources: around() }
            }
            Self::Adjacency(Adjacency { outgoing, incoming, .. }) => Neighbourhood {
                destinations: outgoing.iter().map(|edge| plain(edge.to as Rank)).collect(),
                sources: incoming.iter().map(|edge| plain(edge.from as Rank)).collect(),
            },
        }
    }
}

impl Neighbourhood {
    /// The collective that trades these blocks. Only those with a neighbour are asked for.
    pub fn exchange<E>(
        &self,
        trade: Trade,
        sent: impl FnMut(usize) -> Result<Region, E>,
        received: impl FnMut(usize) -> Result<Region, E>,
    ) -> Result<Action, E> {
        Ok(Action::Exchange(
            trade,
            Box::new([transfers(&self.destinations, sent)?, transfers(&self.sources, received)?]),
        ))
    }
}

fn transfers<E>(
    neighbours: &[Option<Neighbour>],
    mut block: impl FnMut(usize) -> Result<Region, E>,
) -> Result<Vec<Transfer>, E> {
    let mut transfers = Vec::with_capacity(neighbours.len());
    for (index, neighbour) in neighbours.iter().enumerate() {
        if let Some(Neighbour { peer, ascends }) = *neighbour {
            transfers.push(Transfer { peer, label: ascends.into(), region: block(index)? });
        }
    }
    Ok(transfers)
}
