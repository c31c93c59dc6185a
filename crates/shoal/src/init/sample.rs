//! Finding out whether the processes of a node may read each other's memory.
//!
//! Each offers a [`Token`], and the node leader tries to read them all. Finding one shows both the permission
//! and the right process, which pid namespaces make doubtful.

use std::io;

use serde::{Deserialize, Serialize};
use shoal_os::{Peer, Token};

use super::records::Record;

/// Whether a node's processes may read each other's memory, from worst to best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fetching {
    /// One of them exposes no buffer.
    #[default]
    Off,
    /// The system refuses, as Yama does. A plan that fetches still runs there, since a reader then asks the owner for the data.
    Refused,
    Works,
}

impl Fetching {
    /// Whether a job's collectives are planned with single copy. Asking is slower than staging, so at most half of the nodes
    /// that have several processes may need it.
    pub fn is_planned(records: &[Record]) -> bool {
        let count = |kind| records.iter().filter(|it| it.residents.len() > 1 && it.fetching == kind).count();
        records.iter().all(|it| it.fetching != Self::Off) && count(Self::Refused) <= count(Self::Works)
    }
}

/// A token on its way to the node leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    address: u64,
    value: u64,
}

impl Sample {
    /// `None` if this process cannot even read itself.
    pub fn offer() -> io::Result<Option<Self>> {
        let Token { address, value } = Token::new()?;
        Ok(Some(Self { address, value }).filter(|sample| sample.is_readable_in(std::process::id())))
    }

    pub fn is_readable_in(self, pid: u32) -> bool {
        Peer { pid, token: Token { address: self.address, value: self.value } }.is_readable()
    }
}

#[cfg(test)]
mod tests {
    use super::Fetching::{Off, Refused, Works};
    use super::*;
    use crate::init::records::Resident;

    #[test]
    fn one_nodes_refusal_leaves_the_others_their_single_copy() {
        let resident = Resident { process: 0, port: 0, pid: 0, sample: None, program: None, provider: None };
        let record =
            |&fetching: &Fetching| Record { fetching, residents: vec![resident; 2], ..Record::default() };
        let is_planned = |nodes: &[Fetching]| Fetching::is_planned(&Vec::from_iter(nodes.iter().map(record)));
        assert!(is_planned(&[Works, Refused]));
        assert!(!is_planned(&[Refused, Works, Refused]) && !is_planned(&[Works, Works, Off]));
    }
}
