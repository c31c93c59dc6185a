//! Telling one state of a file from the next, and whether it has changed since the pass began.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;

use rustix::fs::{Stat, stat};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::start;

const SECOND_NS: i64 = 1_000_000_000;

/// The default stands for no file.
#[derive(Clone, Copy, Default, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
pub struct Stamp {
    state: u64,
    /// The file's length.
    pub bytes: u64,
    /// When it last got contents or a name.
    pub(super) changed_ns: i64,
}

impl Stamp {
    /// It does not allocate.
    pub fn of(path: impl rustix::path::Arg) -> Self {
        let Ok(facts) = stat(path) else { return Self::default() };
        let state = (facts.st_ino, facts.st_size, facts.st_mtime, facts.st_mtime_nsec);
        Self {
            state: BuildHasherDefault::<DefaultHasher>::default().hash_one(state),
            bytes: facts.st_size as u64,
            changed_ns: changed_ns(&facts),
        }
    }

    /// The same, for a file that is there and is older than the pass, whatever its name shows.
    pub(super) fn as_old(self) -> Self {
        Self { state: self.state.max(1), changed_ns: 0, ..self }
    }

    pub(super) fn exists(self) -> bool {
        self.state != 0
    }

    /// A link or a renaming does not count.
    pub fn differs_from(self, other: Self) -> bool {
        self.state != other.state
    }

    /// Whether the file at `path` had come to this state since the pass began. In doubt, it had.
    pub(super) fn is_recent(self, path: &Path) -> bool {
        let (Ok(facts), mut began_ns) = (stat(path), start::get().began_ns) else { return false };
        // A server has its own clock. That is at least as far as the file's last change.
        if rustix::fs::major(facts.st_dev) == 0 && changed_ns(&facts) > self.changed_ns {
            began_ns -= (now_ns() - changed_ns(&facts)).clamp(0, crate::limits::CLOCK_SKEW.as_nanos() as i64);
        }
        self.exists() && self.changed_ns >= began_ns - if facts.st_ctime_nsec == 0 { SECOND_NS } else { 0 }
    }
}

fn changed_ns(facts: &Stat) -> i64 {
    facts.st_ctime.saturating_mul(SECOND_NS).saturating_add(facts.st_ctime_nsec as i64)
}

/// The time that this machine would give to a file.
pub fn now_ns() -> i64 {
    let now = clock_gettime(ClockId::RealtimeCoarse);
    now.tv_sec * SECOND_NS + now.tv_nsec
}

/// Waits until a change would give each of these files another time than it has. Lustre counts whole seconds.
pub fn await_tick(mut paths: impl Iterator<Item = impl AsRef<Path>>) {
    let is_coarse = paths.any(|it| stat(it.as_ref()).is_ok_and(|it| it.st_ctime_nsec == 0));
    std::thread::sleep(crate::limits::CLOCK_TICK + std::time::Duration::from_secs(is_coarse.into()));
}
