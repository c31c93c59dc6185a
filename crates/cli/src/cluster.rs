//! The options that describe a cluster, whether it is to be emulated or only reasoned about.

use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Result, bail};
use shoal::emulation::Link;
use shoal_plan::limits::NODE_RANKS;

use crate::shape::{Placement, Shape};
use crate::units;

#[derive(Debug, clap::Args)]
pub struct Cluster {
    /// The number of ranks, all on one node unless --layout says otherwise (also -np)
    #[arg(short = 'n', long = "np", value_name = "RANKS", value_parser = clap::value_parser!(u32).range(1..))]
    ranks: Option<u32>,

    /// The nodes: NODESxRANKS, such as 8x3, or each node's ranks, such as 7,1,5,3
    #[arg(long)]
    pub layout: Option<Shape>,

    /// How ranks are dealt to nodes: block, cyclic or random:SEED
    #[arg(long, value_name = "ORDER", default_value = "block")]
    pub place: Placement,

    /// The delay between two nodes, one way, such as 50us
    #[arg(long, value_name = "TIME", value_parser = units::duration)]
    pub latency: Option<Duration>,

    /// The limit on each node's traffic, in each direction, such as 2500mbit
    #[arg(long, value_name = "RATE", value_parser = units::bits_per_second)]
    pub bandwidth: Option<NonZeroU64>,
}

impl Cluster {
    pub fn shape(&self) -> Result<Shape> {
        match (self.ranks.map(|ranks| ranks as usize), &self.layout) {
            (Some(ranks), Some(shape)) if ranks != shape.ranks() => {
                bail!("-n asks for {ranks} ranks and --layout for {}; leave out one of them", shape.ranks())
            }
            (_, Some(shape)) => Ok(shape.clone()),
            (Some(ranks), None) if ranks > NODE_RANKS => {
                bail!("a node holds at most {NODE_RANKS} ranks; divide them among several with --layout")
            }
            (ranks, None) => Ok(Shape(vec![ranks.unwrap_or(1)])),
        }
    }

    pub fn link(&self) -> Link {
        Link { latency: self.latency.unwrap_or_default(), bits_per_second: self.bandwidth }
    }
}
