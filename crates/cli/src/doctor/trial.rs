//! A real job of three ranks on two nodes. Only that shows whether ranks may read each other's memory: the system
//! may let a parent read its child and still forbid it to siblings.

use std::path::Path;
use std::process::{Command, Stdio};
use std::{env, io};

use anyhow::{Result, ensure};
use shoal::Operation;
use shoal::init::settings::Settings;

use super::Finding;
use super::limits::TRIAL_TIMEOUT;
use crate::launch::capacity::number;
use crate::print;

/// What rank 0 prints if start-up found single copies allowed.
const SINGLE_COPY: &str = "single-copy";

pub fn run(settings: &Settings) -> Vec<Finding> {
    match launch() {
        Ok(output) => vec![
            Finding::new("trial job", "3 ranks on 2 nodes started, and agreed on a sum"),
            single_copy(settings, output.contains(SINGLE_COPY)),
        ],
        Err(error) => {
            vec![
                Finding::new("trial job", error.to_string())
                    .problem_if(true, "mend the problems above, if any"),
            ]
        }
    }
}

/// The user's settings are judged apart, and some would make this job write files or wait for ever.
fn launch() -> io::Result<String> {
    let shoal = env::current_exe()?;
    let mut job = Command::new(&shoal);
    job.args(["run", "--layout", "2,1"]).arg(shoal).arg("trial").stdin(Stdio::null()).env_clear();
    job.envs(env::vars_os().filter(|(name, _)| !name.as_encoded_bytes().starts_with(b"SHOAL_")));
    let output =
        job.envs(["SHOAL_STARTUP_DEADLINE", "SHOAL_DEADLINE"].map(|name| (name, TRIAL_TIMEOUT))).output()?;
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into());
    }
    let complaint = String::from_utf8_lossy(&output.stderr);
    let reason =
        complaint.lines().next().map_or(output.status.to_string(), |line| line.replace("shoal: ", ""));
    Err(io::Error::other(format!("failed: {reason}")))
}

fn single_copy(settings: &Settings, is_allowed: bool) -> Finding {
    if is_allowed {
        return Finding::new("single copy", "one rank read another's memory")
            .warning_if(!settings.single_copy, "unset SHOAL_SINGLE_COPY, which turns that off");
    }
    let remedy = match number(Path::new("/proc/sys/kernel/yama/ptrace_scope")) {
        Some(1..) => "sysctl -w kernel.yama.ptrace_scope=0",
        _ => "let the container or sandbox call process_vm_readv (Docker's --cap-add SYS_PTRACE)",
    };
    Finding::new("single copy", "refused: large messages inside a node are copied twice")
        .warning_if(true, remedy)
}

/// One rank of the job.
pub fn take_part() -> Result<()> {
    let job = shoal::init()?;
    let sum = job.world().allreduce_one(1_i32, Operation::Sum)?;
    ensure!(sum as usize == job.world().size(), "the ranks counted themselves as {sum}");
    if job.world().rank() == 0 && job.machine().fetch_bytes_per_ms > 0 {
        print::line(SINGLE_COPY)?;
    }
    Ok(job.finalize()?)
}
