//! Finding a restore that could overwrite the first access to a window, by an origin that protects nothing at that time.
//!
//! The blocking collectives of all ranks cut the life of a window into *stages*, which all ranks number alike. A restore and an access
//! in the same stage race, unless one of the two ranks has had some other news.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use shoal::Rank;
use shoal_checkpoint::{Moments, WindowUse};

use crate::abi::*;
use crate::comm;
use crate::error::errhandler::Owner;
use crate::guard::lock;
use crate::resilient::is_in_pass;

/// A window of all ranks that is new to the pass since its last commit.
#[derive(Default)]
struct Young {
    bit: u64,
    stage: u32,
    /// Whether this rank has received a message or made a smaller collective in this stage.
    has_news: bool,
    /// Whether it has protected an array in this stage. [`restores`](super::restores) then judges its accesses.
    has_protected: bool,
    is_accessed: bool,
    /// The stage and the target of its first access, if that may race.
    lone_access: Option<(u32, Rank)>,
    restores: Moments,
}

static YOUNG: Mutex<Vec<Young>> = Mutex::new(Vec::new());
/// For the short paths: whether any of them has a stage that can be noted, and whether any such has yet to be accessed.
static IS_COUNTING: AtomicBool = AtomicBool::new(false);
static AWAITS_ACCESS: AtomicBool = AtomicBool::new(false);

#[cold]
fn update(windows: u64, change: impl Fn(&mut Young)) {
    let (mut young, is_counted) = (lock(&YOUNG), |it: &Young| it.stage < u64::BITS);
    young.iter_mut().filter(|it| it.bit & windows != 0 && is_counted(it)).for_each(change);
    IS_COUNTING.store(young.iter().any(is_counted), Relaxed);
    AWAITS_ACCESS.store(young.iter().any(|it| is_counted(it) && !it.is_accessed), Relaxed);
}

fn is_everybody(ranks: usize) -> bool {
    comm::get(COMM_WORLD).is_ok_and(|world| world.size() == ranks)
}

pub fn add(bit: u64, ranks: usize) {
    if is_in_pass() {
        // Two windows may share a bit, and must not be taken for each other.
        lock(&YOUNG).retain(|it| it.bit != bit);
        lock(&YOUNG).extend(is_everybody(ranks).then(|| Young { bit, ..Young::default() }));
        update(0, |_| ());
    }
}

#[inline(always)]
pub fn awaits_access() -> bool {
    AWAITS_ACCESS.load(Relaxed)
}

#[inline(always)]
pub fn note_collective(owner: Owner) {
    if IS_COUNTING.load(Relaxed) {
        count_collective(owner);
    }
}

#[cold]
fn count_collective(owner: Owner) {
    if matches!(owner, Owner::Comm(comm) if comm::get(comm).is_ok_and(|comm| is_everybody(comm.size()))) {
        update(u64::MAX, |it| (it.stage, it.has_news, it.has_protected) = (it.stage + 1, false, false));
    } else {
        note_news();
    }
}

#[inline(always)]
pub fn note_news() {
    if IS_COUNTING.load(Relaxed) {
        update(u64::MAX, |it| it.has_news = true);
    }
}

/// For any array.
pub fn note_protect() {
    update(u64::MAX, |it| {
        it.has_protected = true;
        it.lone_access.take_if(|access| access.0 == it.stage);
    });
}

/// For an array in the window, in which this process is `rank`.
pub fn note_restore(bit: u64, rank: Rank) {
    update(bit, |it| {
        if !it.has_news {
            it.restores.insert(it.stage, rank);
        }
    });
}

/// `target` is `None` if that is known to be ready.
pub fn note_access(bit: u64, target: Option<Rank>) {
    update(bit, |it| {
        if !std::mem::replace(&mut it.is_accessed, true) && !it.has_news && !it.has_protected {
            it.lone_access = target.map(|target| (it.stage, target));
        }
    });
}

/// Moves what has been noted into `record`.
pub fn take(record: &mut WindowUse) {
    for window in lock(&YOUNG).drain(..) {
        let mut accesses = Moments::default();
        if let Some((stage, target)) = window.lone_access {
            accesses.insert(stage, target);
        }
        record.young.push((window.bit, [window.restores, accesses]));
    }
    update(0, |_| ());
}
