//! Announcing deaths for a node. When a process has ended and no other of its node runs, its proxy runs the
//! node's agent for a moment, to tell the other nodes so. Without that they would hear only silence, which
//! proves no death.
//!
//! It has a thread of its own, since the proxy's may be busy starting ranks or looking for processes.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::{env, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{FdFlags, fcntl_setfd};
use shoal::control::NodeControl;
use shoal::emulation::EmulatedNetwork;
use shoal::init::handover;
use shoal_os::process::thread_with_stack;
use shoal_plan::Rank;

use crate::launch::limits::{STANDBY_INTERVAL, STANDBY_STACK_BYTES};

pub struct Standby {
    /// The end of the socket that ranks inherit.
    theirs: OwnedFd,
    nodes: Arc<Mutex<Nodes>>,
}

#[derive(Default)]
struct Nodes {
    /// The nodes, each with the number of its ends that this proxy has announced.
    living: Vec<(Arc<NodeControl>, usize)>,
    announcements: Vec<JoinHandle<()>>,
}

impl Standby {
    pub fn start() -> io::Result<Self> {
        let (ours, theirs) = handover::sockets()?;
        fcntl_setfd(&theirs, FdFlags::empty())?;
        // A node that is cut off, as by a loss of power, must stay silent.
        let emulation = env::var("SHOAL_EMULATION").ok().and_then(|descriptor| descriptor.parse().ok());
        let emulated_network = emulation
            .map(|it| shoal_os::launch::inherited(it).and_then(EmulatedNetwork::open))
            .transpose()?;
        let nodes = Arc::<Mutex<Nodes>>::default();
        let shared = nodes.clone();
        spawn(move || {
            loop {
                // A rank that is a script's child ends unseen by the proxy.
                let _ = poll(
                    &mut [PollFd::new(&ours, PollFlags::IN)],
                    Timespec::try_from(STANDBY_INTERVAL).ok().as_ref(),
                );
                let mut nodes = lock(&shared);
                let received = handover::receive(&ours, emulated_network.as_ref());
                nodes.living.extend(received.into_iter().map(|node| (Arc::new(node), 0)));
                nodes.announce_ended();
            }
        })?;
        Ok(Self { theirs, nodes })
    }

    /// What ranks find in `SHOAL_HANDOVER`.
    pub fn descriptor(&self) -> RawFd {
        self.theirs.as_raw_fd()
    }

    /// Spares the job the time until the next look at a rank that has ended.
    pub fn note_end(&self, rank: Rank) {
        let mut nodes = lock(&self.nodes);
        for (node, _) in nodes.living.iter().filter(|(node, _)| node.holds(rank)) {
            node.note_end();
        }
        nodes.announce_ended();
    }

    /// Waits until each node that has ended has said so, or has given up.
    pub fn finish(&self) {
        for announcement in std::mem::take(&mut lock(&self.nodes).announcements) {
            let _ = announcement.join();
        }
    }
}

impl Nodes {
    fn announce_ended(&mut self) {
        self.announcements.retain(|announcement| !announcement.is_finished());
        self.living.retain_mut(|(node, announced)| {
            let (have_all_ended, ends) = (node.have_all_ended(), node.unattended_ends());
            if have_all_ended || ends > *announced {
                let node = node.clone();
                *announced = ends;
                // If either fails, the other nodes find this one silent.
                self.announcements.extend(spawn(move || drop(node.announce_end())));
            }
            !have_all_ended
        });
    }
}

fn spawn(body: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    thread_with_stack(STANDBY_STACK_BYTES).spawn(body)
}

fn lock(nodes: &Mutex<Nodes>) -> MutexGuard<'_, Nodes> {
    nodes.lock().expect("a panic ends the keeper")
}
