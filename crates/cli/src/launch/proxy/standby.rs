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
use shoal::control::{NodeControl, Unheard};
use shoal::emulation::EmulatedNetwork;
use shoal::init::handover;
use shoal_os::process::thread_with_stack;
use shoal_plan::Rank;
use signal_hook::consts::SIGABRT;

use crate::launch::limits::{STANDBY_INTERVAL, STANDBY_STACK_BYTES};
use crate::launch::wire::Ending;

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
    /// Whether a rank has died of a signal that it did not choose.
    has_crashes: bool,
    patience: Arc<Mutex<Patience>>,
}

/// Which announcements are repeated while nobody has heard them.
#[derive(Clone, Copy, Default)]
enum Patience {
    #[default]
    All,
    /// Those that no node at all has taken.
    Unanswered,
    /// Nor those of ranks that had their error for a cut, and then chose to end. The other side may be gone for good.
    Surprises,
    None,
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
                match handover::receive(&ours, emulated_network.as_ref()) {
                    Some(Ok(node)) => nodes.living.push((Arc::new(node), 0)),
                    // If that fails, the node's death will look like silence.
                    Some(Err(node)) => drop(node.pass_on()),
                    None => {}
                }
                nodes.announce_ended();
            }
        })?;
        Ok(Self { theirs, nodes })
    }

    /// What ranks find in `SHOAL_HANDOVER`.
    pub fn descriptor(&self) -> RawFd {
        self.theirs.as_raw_fd()
    }

    pub fn are_timeouts_suspended(&self) -> bool {
        lock(&self.nodes).living.iter().any(|(node, _)| !node.suspension().is_zero())
    }

    /// Spares the job the time until the next look at a rank that has ended.
    pub fn note_end(&self, rank: Rank, ending: Ending) {
        let mut nodes = lock(&self.nodes);
        nodes.has_crashes |= matches!(ending, Ending::Killed(signal) if signal != SIGABRT);
        for (node, _) in nodes.living.iter().filter(|(node, _)| node.holds(rank)) {
            node.note_end();
        }
        nodes.announce_ended();
    }

    /// For a proxy that has nothing else left to do: whether it must stay, since other machines have yet to hear of deaths here.
    pub fn is_still_needed(&self) -> bool {
        let mut nodes = lock(&self.nodes);
        if matches!(*lock(&nodes.patience), Patience::All) {
            *lock(&nodes.patience) =
                if nodes.has_crashes { Patience::Unanswered } else { Patience::Surprises };
        }
        nodes.announce_ended();
        !nodes.announcements.is_empty()
    }

    /// From now on an announcement is made only once.
    pub fn give_up(&self) {
        *lock(&lock(&self.nodes).patience) = Patience::None;
    }

    /// Waits until each node that has ended has said so, or has given up.
    pub fn finish(&self) {
        self.give_up();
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
                let (node, patience) = (node.clone(), self.patience.clone());
                let is_wanted = move |unheard: Unheard| match *lock(&patience) {
                    Patience::All => true,
                    Patience::Unanswered => !unheard.was_answered,
                    Patience::Surprises => unheard.is_surprising(),
                    Patience::None => false,
                };
                *announced = ends;
                // If either fails, the other nodes find this one silent.
                self.announcements.extend(spawn(move || drop(node.announce_end(is_wanted))));
            }
            !have_all_ended
        });
    }
}

fn spawn(body: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    thread_with_stack(STANDBY_STACK_BYTES).spawn(body)
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a panic ends the proxy")
}
