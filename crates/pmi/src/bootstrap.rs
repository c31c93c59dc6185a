//! What a rank needs of its launcher, whichever protocol that speaks.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use shoal_os::descriptor::Checked;

use crate::limits::PROCESSES;

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The deadline passed.
    #[error("the launcher did not answer in time")]
    Late,
    /// The launcher closed its end.
    #[error("the launcher has gone; Slurm and Hydra also hang up before a task's second MPI program")]
    Gone,
    /// Another process has this rank's session.
    #[error(
        "this rank is running already, and cannot join its job again; to start an MPI program from a rank, put Shoal's `mpiexec -n 1` before it"
    )]
    InUse,
    /// An earlier program has ended this rank's session with Hydra.
    #[error("under Hydra, a task cannot run a second MPI program; launch each by itself, or use `shoal run`")]
    Spent,
    /// The launcher answered with an error.
    #[error("the launcher refused: {0}")]
    Refused(String),
    /// The answer made no sense.
    #[error("the launcher does not speak PMI-1: it said `{0}`")]
    Garbled(String),
    /// The rank or the size cannot be right.
    #[error(
        "PMI_RANK is {0} and PMI_SIZE is {1}; the rank must be below the size, and that at most {PROCESSES}"
    )]
    Misplaced(usize, usize),
    /// The PMIx library is missing, or one of its calls failed.
    #[error(transparent)]
    Pmix(io::Error),
    /// The socket failed.
    #[error("cannot reach the launcher: {0}")]
    Io(#[from] io::Error),
}

/// A rank's session with its launcher. No method waits beyond the deadline that the session was opened with, except that
/// leaving has a short one of its own.
pub trait Bootstrap: AsFd + Send {
    /// This process's number among those launched.
    fn rank(&self) -> usize;
    /// How many processes were launched.
    fn size(&self) -> usize;
    /// The name of the job's store, which tells one launcher from another.
    fn store(&self) -> &str;
    /// The longest value that [`put`](Self::put) takes.
    fn value_bytes(&self) -> usize;
    /// Stores a value, which all can get after the next fence. Neither text may hold a space or `=`.
    fn put(&mut self, key: &str, value: &str) -> Result<(), Error>;
    /// Fetches a value that `owner` put before an earlier fence. In PMI-1 a key has one value, whoever put it.
    fn get(&mut self, owner: usize, key: &str) -> Result<String, Error>;
    /// Says that each key with `prefix` is about to be fetched once. Only `shoal run` can then hand over many at a time.
    fn read_ahead(&mut self, _prefix: &str) -> Result<(), Error> {
        Ok(())
    }
    /// Whether this is PMIx, whose [`get`](Self::get) must be given the right owner.
    fn is_pmix(&self) -> bool {
        false
    }
    /// Which of the job's programs this process runs, if the launcher numbers them.
    fn program(&mut self) -> Result<Option<usize>, Error>;
    /// Waits for every process.
    fn fence(&mut self) -> Result<(), Error> {
        self.enter_fence()?;
        self.leave_fence()
    }
    /// The first half of a fence, for a caller with work to do meanwhile. The session's descriptor becomes
    /// readable when every process has entered.
    fn enter_fence(&mut self) -> Result<(), Error>;
    /// The second half of a fence.
    fn leave_fence(&mut self) -> Result<(), Error>;
    /// Says that there will be no more puts, gets or fences but the last.
    fn end_startup(&mut self) -> Result<(), Error> {
        Ok(())
    }
    /// A fence for a process that is about to end, and goes on after `patience` whoever is missing. Only PMI-1 has it.
    fn last_fence(&mut self, _patience: Duration) {}
    /// Tells the launcher that this process will end in good order. A launcher that has gone need not know.
    ///
    /// Returns the socket if the launcher would still take its closing for a failure, as Hydra does with `-disable-auto-cleanup`.
    fn finalize(self: Box<Self>) -> Option<Checked>;
    /// The number of the process `mpiexec.hydra`, on its own host, if that is the launcher.
    fn hydra_pid(&self) -> Option<u32> {
        None
    }
    /// As [`finalize`](Self::finalize), and adds that the job goes on without this process. Only `shoal run` knows this.
    fn withdraw(self: Box<Self>) {}
    /// Asks the launcher, if it is still there, to end the whole job with `code`.
    fn abort(&mut self, code: i32);
    /// Gives the launcher a moment to act on an abort. One that sees its last process end need not read any further.
    fn await_end(&mut self);
}
