//! Taking signals to the ranks by `scancel`, since `srun` itself would turn most into SIGKILL.
//!
//! That needs Slurm's controller, which may be away for minutes while the step runs on. So it has a thread of its own.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::mpsc::Receiver;
use std::{io, thread};

use shoal_os::process::thread_with_stack;
use signal_hook::consts::{SIGCONT, SIGSTOP, SIGTSTP};

use crate::launch::console::{self, say};
use crate::launch::limits::{RECONNECT, STACK_BYTES};
use crate::launch::signals;
use crate::launch::wire::Stream;

/// Delivers these signals, in their order, to the step of this name.
pub fn start(step: String, queue: Receiver<i32>) -> io::Result<()> {
    let body = move || {
        for signal in queue {
            if signal == SIGTSTP {
                deliver(&step, SIGSTOP);
                signals::stay_suspended();
                deliver(&step, SIGCONT);
            } else {
                deliver(&step, signal);
            }
        }
    };
    thread_with_stack(STACK_BYTES).spawn(body).map(drop)
}

fn deliver(step: &str, signal: i32) {
    let mut scancel = Command::new("scancel");
    scancel.args(["--quiet", &format!("--signal={signal}"), step]).stdin(Stdio::null()).process_group(0);
    for attempt in 0.. {
        let outcome = match scancel.output() {
            Ok(outcome) => outcome,
            Err(error) => return say(format_args!("cannot run scancel to pass on signal {signal}: {error}")),
        };
        // After any other failure some ranks may have had the signal, and they must not get it twice.
        let complaint = String::from_utf8_lossy(&outcome.stderr);
        if outcome.status.success()
            || !["slurm_load_jobs", "controller"].iter().any(|it| complaint.contains(it))
        {
            return console::quote(Stream::Errors, &outcome.stderr);
        }
        if attempt == 0 {
            say(format_args!(
                "Slurm's controller does not answer; the ranks get signal {signal} once it does"
            ));
        }
        thread::sleep(RECONNECT);
    }
}
