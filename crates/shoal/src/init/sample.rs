//! Finding out whether the processes of a node may read each other's memory.
//!
//! Each offers a [`Token`], and the node leader tries to read them all. Finding one shows both the permission
//! and the right process, which pid namespaces make doubtful.

use std::io;

use serde::{Deserialize, Serialize};
use shoal_os::{Peer, Token};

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
