//! The holder: an idle shell that keeps a finalized rank's socket to Hydra open for as long as the other end is.
//!
//! With `-disable-auto-cleanup`, Hydra would take its closing for a failure, and tell all hosts. It dies of SIGPIPE if one has only just left.

use std::ffi::CStr;
use std::io::{self, BufRead, BufReader};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::{fs, iter};

use rustix::net::{SendFlags, send};
use shoal_os::descriptor::Checked;
use shoal_os::launch::run_apart;
use shoal_os::unnoticed;
use shoal_pmi::Bootstrap;

use crate::progress::report;

/// The holder is an orphan, since the program may wait for all its children. It says its number, and awaits leave to stay.
/// Without that it stays for a second, which is enough if the hosts finish together and nobody waits for it after all.
const SCRIPT: &CStr = c"cd /; exec 3<&0; \
    { read pid rest < /proc/self/stat; echo $pid; read leave <&1 || exec sleep 1; while read line <&3; do :; done; } &";

/// What is wrong if a wrapper adopts the holder. It must then end before Hydra's proxy, which may be waiting for that wrapper.
pub(crate) const ADOPTED: &str = "a wrapper or PID namespace adopts the processes that this rank starts, so Hydra with \
    -disable-auto-cleanup would take the rank's normal end for a failure; drop that option or the wrapper";

pub(crate) fn hand_on(socket: Checked) -> io::Result<()> {
    if !start(socket.get()?.as_fd())? {
        report(ADOPTED);
    }
    Ok(())
}

/// Whether this rank is known to need a holder, and cannot have one. The one that is started as a trial soon ends.
///
/// Until a rank has finalized, only Hydra's command line shows the option. So only ranks on its host can tell.
pub(crate) fn is_impossible(pmi: &dyn Bootstrap) -> bool {
    let command =
        pmi.hydra_pid().and_then(|pid| fs::read(format!("/proc/{pid}/cmdline")).ok()).unwrap_or_default();
    command.split(|&byte| byte == 0).any(|word| word.ends_with(b"-disable-auto-cleanup"))
        && matches!(UnixStream::pair().and_then(|(socket, _peer)| start(socket.as_fd())), Ok(false))
}

/// Returns whether the holder may stay.
fn start(socket: BorrowedFd) -> io::Result<bool> {
    let (ours, theirs) = UnixStream::pair()?;
    unnoticed::run(&mut || run_apart(c"shoal-holder", SCRIPT, socket, theirs.as_fd()))?;
    drop(theirs);
    let mut holder = String::new();
    BufReader::new(&ours).read_line(&mut holder)?;
    let may_stay = !may_be_awaited(holder.trim());
    if may_stay {
        send(&ours, b"\n", SendFlags::NOSIGNAL)?;
    }
    Ok(may_stay)
}

/// Whether a wrapper of the rank, which Hydra's proxy waits for, traces this process or has adopted it.
fn may_be_awaited(holder: &str) -> bool {
    let field = |process: &str, name: &str| {
        let status = fs::read(format!("/proc/{process}/status")).ok()?;
        String::from_utf8_lossy(&status).lines().find_map(|it| Some(it.strip_prefix(name)?.trim().to_owned()))
    };
    let is_proxy = |process: &str| field(process, "Name:").is_some_and(|name| name == "hydra_pmi_proxy");
    // One whose parent has gone still has the rank's environment, and its output, which the proxy waits for too.
    let is_wrapper = |process: &str| {
        let settings = fs::read(format!("/proc/{process}/environ")).unwrap_or_default();
        settings.split(|&byte| byte == 0).any(|setting| setting.starts_with(b"MPI_LOCALRANKID="))
    };
    let is_of_the_job = |relative| {
        iter::successors(field(holder, relative), |process| field(process, "PPid:"))
            .any(|process| is_proxy(&process) || is_wrapper(&process))
    };
    ["TracerPid:", "PPid:"].into_iter().any(is_of_the_job)
}
