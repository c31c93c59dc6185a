//! Keeping off the program's buffers once it has begun to exit with requests pending, since its handlers may free them.
//!
//! The engine comes to a *standstill*: its exposed buffers are withdrawn, the service thread leaves it alone,
//! and the requests move onto copies of their buffers. Whatever a handler does to those buffers then reaches
//! no other process. A request's result is copied back when the program collects it.
//!
//! If the status is 0, all have copies and none is in doubt, they go on at once. A rank that stands still answers no
//! handshake, so a bad link to it could not be found.
//!
//! Otherwise a handler may still use MPI, and its first call ends the standstill. The first of these that applies decides what
//! becomes of the pending sends and collectives:
//!
//! | If | They |
//! |---|---|
//! | one has no copy, and the call neither waits for it nor tests it | fail, since a handler may yet free its buffer |
//! | the exit's status is 0, or the call waits or tests | go on, since the program seems to be looking after them |
//! | one is a collective that buffer guards do not show to be intact | fail, since its buffer may have been freed before the copy |
//! | the call finalizes, and one is a collective or a blocking send of the main thread | fail, since nobody will see it through |
//! | otherwise | go on, since a send's receiver will notice from its buffer guard if its buffer was freed |
//!
//! If a handler returns with requests pending, the engine stands still again, and only the first row applies.
//!
//! A window in the program's memory brings a standstill too, but has no copy. It is never served again, since nothing shows
//! when a handler frees that memory: any access to it fails the window. So does an access of this rank's own that is still pending.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use rustix::thread::gettid;
use shoal_engine::{Exposure, Request};
use shoal_os::{Region, room};
use shoal_program::exit;
use shoal_wire::{At, CommId, Process, SharedMemory};

use super::fabric::RealFabric;
use super::limits::{LAST_WORDS_TIME, LEAST_EXIT_COPY_BYTES, MOST_EXIT_COPY_BYTES};
use super::state::State;
use super::{RealEngine, Runtime};
use crate::shm::Withdrawal;

static RUNTIME: OnceLock<(Weak<Runtime>, Withdrawal)> = OnceLock::new();
/// The thread that has called `exit`, or 0.
static EXITING_THREAD: AtomicI32 = AtomicI32::new(0);

/// What decides the fate of the pending requests when a caller ends the standstill.
pub(super) struct Standstill {
    exposure: Exposure,
    is_vouched_for: bool,
    is_finalizing: bool,
}

impl Standstill {
    /// Whether nothing that a handler does can harm the requests, or be harmed by them.
    fn is_needless(&self) -> bool {
        let Exposure { uncopied, is_any_in_doubt, is_a_collective_in_doubt, has_uncopied_receives, .. } =
            &self.exposure;
        uncopied.is_empty() && !is_any_in_doubt && !is_a_collective_in_doubt && !has_uncopied_receives
    }

    fn may_go_on(&self) -> bool {
        let Exposure { ref uncopied, is_any_in_doubt, has_collectives, is_a_collective_in_doubt, .. } =
            self.exposure;
        let are_copies_sound = || match self.is_finalizing {
            true => !is_any_in_doubt && !has_collectives,
            false => !is_a_collective_in_doubt && (!is_any_in_doubt || exit::has_called_exit()),
        };
        uncopied.is_empty() && (self.is_vouched_for || are_copies_sound())
    }
}

/// The copies of buffers that an exit has made, by their identities, so that none is copied again.
#[derive(Default)]
pub(super) struct Copies {
    all: HashMap<[usize; 2], Region, FixedHasher>,
    bytes: usize,
}

/// The default hasher keeps its keys in a thread-local variable.
type FixedHasher = std::hash::BuildHasherDefault<std::hash::DefaultHasher>;

impl Copies {
    fn move_requests(&mut self, engine: &mut RealEngine) -> Exposure {
        let (me, layout) = (engine.config().me, engine.group(CommId::JOB).layout());
        let locals = layout.locals(layout.node_of(me));
        // Each buffer is kept, so that no other takes its identity.
        let (mut made, mut limit_bytes) = (HashMap::<_, (Region, Region), FixedHasher>::default(), None);
        engine.suspend_single_copy();
        engine.move_onto_copies(|fabric, buffer| {
            let identity = buffer.identity();
            if let Some(copy) = self.all.get(&identity).or(made.get(&identity).map(|(_, copy)| copy)) {
                return Some(copy.clone());
            }
            let bytes = self.bytes + buffer.len().next_multiple_of(rustix::param::page_size());
            if bytes > LEAST_EXIT_COPY_BYTES && bytes > *limit_bytes.get_or_insert_with(|| room_bytes(locals))
            {
                return None;
            }
            let copy = try_copy(fabric, me, buffer)?;
            self.bytes = bytes;
            self.all.insert(copy.identity(), copy.clone());
            made.insert(identity, (buffer.clone(), copy.clone()));
            Some(copy)
        })
    }
}

/// All the ranks of a node may exit at once. They leave half of the memory that is free to them alone.
fn room_bytes(locals: usize) -> usize {
    let free_bytes =
        [room::in_machine_bytes(), room::in_cgroups_bytes()].into_iter().flatten().min().unwrap_or(0);
    (free_bytes / 2 / locals).min(MOST_EXIT_COPY_BYTES)
}

/// The kernel does the reading if it will, since the buffer may be unmapped already.
fn try_copy(fabric: &mut RealFabric, me: Process, buffer: &Region) -> Option<Region> {
    let copy = Region::try_sparse(buffer.len())?;
    let mut fetch = |from: &Region, bytes| {
        fabric
            .expose(At(from, 0))
            .is_some_and(|exposed_buffer| fabric.fetch(me, exposed_buffer, 0, At(&copy, 0), bytes))
    };
    if !fetch(buffer, copy.len()) {
        if fetch(&copy, 1) {
            return None;
        }
        buffer.copy_to(0, &copy, 0, copy.len());
    }
    Some(copy)
}

impl Runtime {
    /// From now on an exit brings the engine to a standstill.
    pub(crate) fn stand_still_on_exit(self: &Arc<Self>) {
        let withdrawal = self.with(|engine| engine.fabric().withdrawal());
        RUNTIME.get_or_init(|| (Arc::downgrade(self), withdrawal));
        exit::ask_for_warning(on_exit);
    }

    /// For a caller that is about to wait for requests that it started earlier, or to test them.
    #[inline(always)]
    pub(crate) fn collecting(&self, requests: impl Iterator<Item = Request>) -> &Self {
        if EXITING_THREAD.load(Relaxed) != 0 {
            self.vouch_for(requests);
        }
        self
    }

    #[cold]
    fn vouch_for(&self, requests: impl Iterator<Item = Request>) {
        if is_exiting_thread()
            && let Some(standstill) = &mut self.lock.enter().standstill
        {
            standstill.is_vouched_for = true;
            let named: HashSet<_, FixedHasher> = requests.collect();
            standstill.exposure.uncopied.retain(|request| !named.contains(request));
        }
    }

    /// For a caller that is about to finalize.
    pub(crate) fn finalizing(&self) -> &Self {
        if let Some(standstill) = &mut self.lock.enter().standstill {
            standstill.is_finalizing = true;
        }
        self
    }
}

fn is_exiting_thread() -> bool {
    EXITING_THREAD.load(Relaxed) == gettid().as_raw_nonzero().get()
}

/// For a caller that leaves the program's memory in the library's hands.
pub(super) fn renew_warning() {
    match EXITING_THREAD.load(Relaxed) {
        0 => exit::renew_warning(),
        // Another thread that is in a call would end each new standstill, and so keep the exit from ending.
        _ if is_exiting_thread() => exit::repeat_warning(),
        _ => {}
    }
}

fn on_exit(status: u8) {
    let Some((runtime, withdrawal)) = RUNTIME.get() else { return };
    let Some(runtime) = runtime.upgrade() else { return };
    withdrawal.begin_exit();
    // The lock may be this very thread's, if a signal handler has called `exit`. Then nobody will drive the engine again.
    let Some(mut state) = runtime.lock.enter_within(LAST_WORDS_TIME) else { return withdrawal.withdraw() };
    let state = &mut *state;
    // The next call that leaves a request pending then renews the warning.
    state.alarm.go_stale();
    let is_repeated = EXITING_THREAD.swap(gettid().as_raw_nonzero().get(), Relaxed) != 0;
    if let Some(standstill) = &mut state.standstill {
        // The first warning could only guess the status.
        standstill.is_vouched_for = status == 0;
    } else if !state.is_stopped
        && (state.engine.has_pending_requests() || state.engine.serves_programs_memory())
    {
        // A signal handler may have called `exit` from inside `malloc`.
        let exposure = exit::avoiding_heap(|| state.copies.move_requests(&mut state.engine));
        let is_vouched_for = status == 0 || is_repeated;
        state.standstill = Some(Standstill { exposure, is_vouched_for, is_finalizing: false });
        // A handler may join a thread that is in a call, which has nobody else to drive the engine for it now.
        state.sleepers.wake();
    }
    if status == 0
        && exit::is_status_known()
        && state.standstill.as_ref().is_some_and(Standstill::is_needless)
    {
        state.go_on();
    }
}

impl State {
    /// Must come before a caller uses the engine.
    #[inline(always)]
    pub(super) fn end_standstill(&mut self) {
        if self.standstill.is_some() {
            self.go_on();
        }
    }

    #[cold]
    fn go_on(&mut self) {
        let Some(standstill) = self.standstill.take() else { return };
        self.engine.withdraw_windows();
        if standstill.may_go_on() {
            self.engine.renew_exposed();
        } else {
            self.engine.close_unfinished_comms();
            self.engine.abandon_requests();
        }
        self.alarm.ring();
    }

    /// Must come before the engine is used to end the process. The others will hear of that.
    pub(super) fn end_standstill_for_good(&mut self) {
        if self.standstill.take().is_some() {
            self.engine.withdraw_windows();
            self.engine.abandon_requests();
        }
    }
}
