//! The memory that a keeper shares with each model that it starts: a few words, and then the [`Welcome`].

use std::fs::File;
use std::io;
use std::net::IpAddr;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;

use serde::{Deserialize, Serialize};
use shoal_os::Region;

use super::shelf;

/// What the page is called on the shelf.
pub const NAME: &str = "link";
const WORDS_BYTES: usize = 128;

/// The words, as offsets. Each stands alone.
#[derive(Clone, Copy)]
pub enum Word {
    /// See [`lease`](super::lease).
    Lease = 0,
    /// Counts the calls of [`note_commit`](super::note_commit).
    Commits = 8,
    /// A model that begins to end sets [`ECHO`] or [`CAUSE`]. The keeper clears it.
    Ending = 16,
    /// See [`is_asked_to_end`](super::is_asked_to_end).
    IsAskedToEnd = 24,
    /// Until when a commit is to [move](super::moves) this rank elsewhere, in nanoseconds of the monotonic clock.
    DrainUntil = 32,
    /// Whether this keeper's rank [can be moved](super::moves::are_possible).
    IsMovable = 40,
    /// See [`has_way_back`](super::moves::has_way_back).
    HasWayBack = 48,
    /// The first position of a piped standard input, counted from 1, that the model's set-up has not read. 0 if it is no pipe.
    OwnUnreadInput = 56,
    /// Rank 0's [`OwnUnreadInput`](Self::OwnUnreadInput) at the last commit, which outlives that rank here.
    CommittedUnreadInput = 64,
    /// Until when the keeper's timeouts are suspended, in milliseconds of the monotonic clock.
    SuspendedUntil = 72,
    /// The latest model's process number, for the keeper's [warden](shoal_os::warden). 0 while what it has started is to be left alone.
    Model = 80,
    /// What [`Commits`](Self::Commits) was when the model last asked for a sync that had no directory. 0 if it never has.
    CommitsAtVainSync = 88,
    /// See [`note_repeated_commit`](super::note_repeated_commit).
    RepeatedCommit = 96,
    /// Who has last sent a model a signal that [its own handler has had](shoal_program::exit::heed_warnings), or 0.
    Signaller = 120,
}

/// The model ends because another rank has aborted.
pub const ECHO: u64 = 1;
/// It has itself aborted, exited or crashed.
pub const CAUSE: u64 = 2;

/// What a model is told as it starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Welcome {
    /// See [`pass`](super::pass).
    pub pass: u64,
    /// See [`cause`](super::cause).
    pub cause: Option<String>,
    /// See [`was_on_purpose`](super::was_on_purpose).
    pub was_on_purpose: bool,
    /// See [`has_spare_keeper`](super::has_spare_keeper).
    pub has_spare_keeper: bool,
    /// Whether it is [restartable](super::is_restartable) from its start.
    pub is_restartable: bool,
    /// Whether it stays so until it has finalized.
    pub has_restarts: bool,
    /// Whether the program had started MPI when its keeper became one.
    pub has_late_keeper: bool,
    /// `SHOAL_SPARES`, as the keeper has found it.
    pub spares: usize,
    /// What it has from the keepers' job.
    pub site: Site,
    /// Whether any of the program had run when its keeper became one, and so may have given that its settings.
    pub had_begun: bool,
}

/// What the keepers have settled in their own start-up, for all passes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Site {
    pub(crate) job_id: u64,
    /// As the launcher's store has it.
    pub(crate) machine: String,
    /// Where the node listens.
    pub(crate) addresses: Vec<IpAddr>,
}

static WORDS: LazyLock<Region> = LazyLock::new(|| {
    let words = file().and_then(|file| Region::map(file, 0, WORDS_BYTES));
    words.unwrap_or_else(|cause| panic!("cannot map the keeper's page: {cause}"))
});

fn file() -> io::Result<File> {
    if let Some(file) = shelf::get(NAME)? {
        return Ok(file);
    }
    let file = shelf::make(NAME)?;
    file.set_len(WORDS_BYTES as u64)?;
    file.write_all_at(&u64::MAX.to_ne_bytes(), Word::Lease as u64)?;
    Ok(file)
}

/// The same word in the keeper and in its model.
pub fn word(word: Word) -> &'static AtomicU64 {
    WORDS.word(word as usize)
}

/// For a keeper, before it starts a model.
pub fn write_welcome(welcome: &Welcome) -> io::Result<()> {
    file()?.write_all_at(&postcard::to_allocvec(welcome).expect("it is plain data"), WORDS_BYTES as u64)
}

pub(super) fn read_welcome() -> Welcome {
    let read = || {
        // An ending process may not be able to map them any more.
        LazyLock::force(&WORDS);
        let file = file()?;
        let mut bytes = vec![0; file.metadata()?.len() as usize - WORDS_BYTES];
        file.read_exact_at(&mut bytes, WORDS_BYTES as u64)?;
        postcard::from_bytes(&bytes).map_err(io::Error::other)
    };
    read().unwrap_or_else(|cause| panic!("cannot read the keeper's page: {cause}"))
}
