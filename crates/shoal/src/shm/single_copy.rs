//! Single copy (CMA): reading another process's buffer directly, which saves one of two copies.
//!
//! An *exposed buffer* is a region's name and its owner's epoch. An owner that fails a call raises its epoch
//! before it hands the buffer back, and the reader checks the epoch *after* reading, so it never accepts
//! reused memory.
//!
//! An owner that dies or calls `exec` raises nothing, and its pid may come to mean other memory. So every
//! read also looks for the owner's [`Token`].

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::fence;

use shoal_os::{Peer, Region, Sibling, Token};
use shoal_wire::ExposedBuffer;

use super::node_memory::{Field, Local, NodeMemory};

/// The words of [`Field::SingleCopy`].
const EPOCH: usize = 0;
const TOKEN: usize = 1;
const TOKEN_ADDRESS: usize = 2;
const IS_EXITING: usize = 3;
const PID_NAMESPACE: usize = 4;

/// Withdraws a process's exposed buffers without needing the engine.
pub struct Withdrawal {
    pub(super) node_memory: NodeMemory,
    pub(super) exposer: Local,
}

impl Withdrawal {
    /// No read that ends after this is accepted.
    pub fn withdraw(&self) {
        raise_epoch(&self.node_memory, self.exposer);
    }

    /// Ends single copies from the process's windows, which outlast epochs.
    pub fn begin_exit(&self) {
        self.node_memory.word(self.exposer, Field::SingleCopy, IS_EXITING).store(1, Relaxed);
        // Pairs with the fence in `Neighbour::fetch`: whoever reads what an exit handler has written sees this.
        fence(SeqCst);
    }

    pub fn is_exiting(&self) -> bool {
        self.node_memory.word(self.exposer, Field::SingleCopy, IS_EXITING).load(Relaxed) != 0
    }
}

fn raise_epoch(node_memory: &NodeMemory, exposer: Local) {
    node_memory.word(exposer, Field::SingleCopy, EPOCH).fetch_add(1, Relaxed);
    // Pairs with the fence in `fetch`: whoever reads a later write to the buffer sees the new epoch.
    fence(SeqCst);
}

pub struct SingleCopy {
    me: Local,
    pids: Vec<u32>,
    /// Whether this process can read itself.
    is_enabled: bool,
}

impl SingleCopy {
    /// Asks only whether the system call works here. Asking a neighbour would make the answer depend on that
    /// neighbour's life, and a reader finds out for itself whether it has the permission.
    pub fn new(node_memory: &NodeMemory, me: Local, pids: Vec<u32>, enabled: bool) -> std::io::Result<Self> {
        let token = Token::new()?;
        // Whatever carries an exposed buffer to its reader orders these stores before the read.
        node_memory.word(me, Field::SingleCopy, TOKEN).store(token.value, Relaxed);
        node_memory.word(me, Field::SingleCopy, TOKEN_ADDRESS).store(token.address, Relaxed);
        node_memory.word(me, Field::SingleCopy, PID_NAMESPACE).store(Sibling::own_namespace(), Relaxed);
        Ok(Self { me, is_enabled: enabled && Peer { pid: pids[me], token }.is_readable(), pids })
    }

    pub fn expose(&self, node_memory: &NodeMemory, memory: &Region, offset: usize) -> Option<ExposedBuffer> {
        let epoch = node_memory.word(self.me, Field::SingleCopy, EPOCH).load(Relaxed);
        self.is_enabled.then(|| [memory.name(offset), epoch])
    }

    pub fn withdraw(&self, node_memory: &NodeMemory) {
        raise_epoch(node_memory, self.me);
    }

    /// `None` if this process has no pid for that one.
    pub fn sibling(&self, node_memory: &NodeMemory, local: Local) -> Option<Sibling> {
        Sibling::new(
            self.pids[local],
            node_memory.word(local, Field::SingleCopy, PID_NAMESPACE).load(Relaxed),
        )
    }

    /// `None` if single copy is off.
    pub fn peer(&self, node_memory: &NodeMemory, local: Local) -> Option<Peer> {
        let word = |index| node_memory.word(local, Field::SingleCopy, index).load(Relaxed);
        let token = Token { address: word(TOKEN_ADDRESS), value: word(TOKEN) };
        self.is_enabled.then_some(Peer { pid: self.pids[local], token })
    }

    pub fn fetch(
        &self,
        node_memory: &NodeMemory,
        exposer: Local,
        [name, epoch]: ExposedBuffer,
        offset: usize,
        to: (&Region, usize),
        bytes: usize,
    ) -> bool {
        let peer = self.peer(node_memory, exposer);
        let was_read = peer.is_some_and(|peer| to.0.fetch(to.1, bytes, (peer, name), offset).is_ok());
        // Pairs with the fence in `raise_epoch`.
        fence(SeqCst);
        was_read && node_memory.word(exposer, Field::SingleCopy, EPOCH).load(Relaxed) == epoch
    }
}
