//! `--layout` and `--place`: how many ranks each node has, and which.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use shoal_plan::Layout;
use shoal_plan::limits::NODE_RANKS;

/// The number of ranks on each node.
#[derive(Clone, Debug)]
pub struct Shape(pub Vec<usize>);

/// How ranks are dealt to nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    Block,
    Cyclic,
    Random { seed: u64 },
}

impl Shape {
    pub fn ranks(&self) -> usize {
        self.0.iter().sum()
    }

    /// Deals out the ranks. As everywhere, nodes are then numbered in the order of their lowest ranks.
    pub fn place(&self, placement: Placement) -> Layout {
        Layout::new(self.deal(placement))
    }

    /// Each rank's node, by its position in the shape.
    pub fn deal(&self, placement: Placement) -> Vec<usize> {
        let layout =
            if placement == Placement::Cyclic { Layout::cyclic(&self.0) } else { Layout::block(&self.0) };
        let mut nodes: Vec<_> = (0..layout.size()).map(|rank| layout.node_of(rank)).collect();
        if let Placement::Random { seed } = placement {
            fastrand::Rng::with_seed(seed).shuffle(&mut nodes);
        }
        nodes
    }
}

impl FromStr for Shape {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let count = |text: &str, most: usize, what: &str| match text.parse() {
            Ok(count) if (1..=most).contains(&count) => Ok(count),
            Ok(_) => Err(format!("ask for 1 to {most} {what}")),
            Err(_) => Err("write NODESxRANKS, such as 8x3, or each node's ranks, such as 7,1,5,3".into()),
        };
        let mut sizes = Vec::new();
        for term in text.split(',') {
            let (nodes, ranks) = term.split_once('x').unwrap_or(("1", term));
            let nodes = count(nodes, u16::MAX.into(), "nodes")?;
            sizes.resize(sizes.len() + nodes, count(ranks, NODE_RANKS, "ranks on a node")?);
        }
        Ok(Self(sizes))
    }
}

impl FromStr for Placement {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "block" => Ok(Self::Block),
            "cyclic" => Ok(Self::Cyclic),
            _ => (text.strip_prefix("random:").and_then(|seed| seed.parse().ok()))
                .map(|seed| Self::Random { seed })
                .ok_or("write block, cyclic or random:SEED, where SEED is a number"),
        }
    }
}

impl fmt::Display for Placement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Block => formatter.write_str("block"),
            Self::Cyclic => formatter.write_str("cyclic"),
            Self::Random { seed } => write!(formatter, "random:{seed}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn products_and_lists_mix() {
        assert_eq!("2x3,7,1".parse::<Shape>().unwrap().0, [3, 3, 7, 1]);
    }

    #[test]
    fn a_random_placement_keeps_the_sizes_and_follows_its_seed() {
        let place = |seed| Shape(vec![7, 1, 5, 3]).place(Placement::Random { seed });
        let mut sizes: Vec<_> = (0..4).map(|node| place(1).locals(node)).collect();
        sizes.sort();
        assert_eq!(sizes, [1, 3, 5, 7]);
        assert_eq!(place(1), place(1));
        assert_ne!(place(1), place(2));
    }
}
