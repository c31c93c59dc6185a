//! What a rank tells a launcher of Shoal's for the sake of the job's exit status. These are additions to PMI-1.
//!
//! Under `shoal run` they share the socket of PMI, and go on after its `finalize`. Under Slurm they have one of their own.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::{env, io};

use rustix::fs::fstat;

use super::Client;
use crate::limits::REQUEST_RUNS;

/// One thing that a rank can tell. Processes are given by their numbers in the job, in ascending order.
#[derive(Clone, Copy, Debug)]
pub enum Status<'a> {
    /// It is about to call its launcher, which may never answer a task's second program.
    Calling,
    /// It has begun start-up, and so waits for every other rank. Only for a launcher that does not serve PMI itself.
    Starting,
    /// It waits for no other rank's start-up any more.
    Started,
    /// It has become a keeper after its own start-up, and will tell of its model's.
    Keeping,
    /// It has joined the job with this number, which for a newcomer is not its launcher's.
    Joined(usize),
    /// `MPI_Finalize` has succeeded, in a job that did without these processes.
    Finished(&'a [usize]),
    /// `MPI_Finalize` has failed.
    Failed,
    /// It is sure to be a member, and is about to abort a job that had recovered from the loss of these processes.
    Recovered(&'a [usize]),
    /// The job goes on without these processes.
    Lost(Loss, &'a [usize]),
    /// It is an idle spare, and has ignored a request to end, since the working ranks handle that.
    IgnoredRequest,
    /// It is a keeper, and is writing a checkpoint to disk. It says so again and again until it has done.
    Saving,
    /// It is ending with this status, which a wrapper may hide.
    Ending(u8),
    /// As PMI's request of that name, for a launcher that does not serve PMI itself.
    Abort(i32),
    /// Likewise.
    Finalize,
    /// Likewise.
    Withdraw,
}

/// What a running job has done about a process that it has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// It has found that the process has failed.
    Failed,
    /// It has left the process out, which may still exist.
    LeftOut,
    /// The program has recovered.
    Recovered,
}

/// A rank's way to tell its [`Status`].
#[derive(Debug)]
pub struct StatusChannel(Client);

impl StatusChannel {
    const VARIABLE: &str = "PMI_SHOAL_STATUS";

    /// The variable that offers a child this socket. It has the inode too, since a later process may have another file under that number.
    pub fn offer(socket: BorrowedFd) -> io::Result<(&'static str, String)> {
        Ok((Self::VARIABLE, format!("{}:{}", socket.as_raw_fd(), fstat(socket)?.st_ino)))
    }

    /// Whether the launcher is Shoal's, and later than the releases that had no such channel.
    pub fn is_offered() -> bool {
        env::var_os(Self::VARIABLE).is_some()
    }

    /// `None` under any launcher but Shoal's.
    pub fn from_env() -> Option<Self> {
        let offer = env::var(Self::VARIABLE).ok()?;
        let (descriptor, inode) = offer.split_once(':')?;
        let socket = shoal_os::launch::inherited(descriptor.parse().ok()?).ok()?;
        (fstat(&socket).ok()?.st_ino.to_string() == inode)
            .then(|| Self(Client::unopened(socket, std::time::Instant::now())))
    }

    /// Awaits no reply. A launcher that has gone need not know.
    pub fn tell(&mut self, status: Status) {
        match status {
            Status::Calling => self.0.notify("calling"),
            Status::Starting => self.0.notify("starting"),
            Status::Keeping => self.0.notify("keeping"),
            Status::Started => self.0.notify("started"),
            Status::Joined(process) => self.0.notify(&format!("joined process={process}")),
            Status::Finished([]) => self.0.notify("excuse"),
            Status::Finished(processes) => self.list("excuse", processes),
            Status::Failed => self.0.notify("fail"),
            Status::Recovered([]) => self.0.notify("recovered"),
            Status::Recovered(processes) => self.list("recovered", processes),
            Status::Lost(Loss::Failed, processes) => self.list("lost", processes),
            Status::Lost(Loss::LeftOut, processes) => self.list("left_out", processes),
            Status::Lost(Loss::Recovered, processes) => self.list("outlived", processes),
            Status::IgnoredRequest => self.0.notify("ignored"),
            Status::Saving => self.0.notify("saving"),
            Status::Ending(status) => self.0.notify(&format!("ending status={status}")),
            Status::Abort(code) => crate::Bootstrap::abort(&mut self.0, code),
            Status::Finalize => self.0.notify("finalize"),
            Status::Withdraw => self.0.notify("withdraw"),
        }
    }

    /// Waits until the launcher has written the lines that this rank has printed. Returns whether it has lost none of the job's,
    /// and has not asked the job to end.
    pub fn await_output(&mut self) -> bool {
        self.0.await_receipt("flush").is_ok()
    }

    fn list(&mut self, command: &str, processes: &[usize]) {
        let runs = processes.chunk_by(|one, next| one + 1 == *next);
        let runs: Vec<_> = runs.map(|run| format!("{}+{}", run[0], run.len())).collect();
        for runs in runs.chunks(REQUEST_RUNS) {
            self.0.notify(&format!("{command} runs={}", runs.join(",")));
        }
    }
}
