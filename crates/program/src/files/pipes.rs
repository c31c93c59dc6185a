//! A commit cannot make durable what has gone down a pipe. Even an empty one does not show that its reader has written anything,
//! and a recovery kills that reader.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use shoal_os::process::children;

/// The descriptors of a process that are pipes: each one's link in `/proc`, and the pipe's device and inode.
fn pipes_of(process: &str) -> impl Iterator<Item = (PathBuf, (u32, u64))> {
    let links =
        fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten().map(|it| it.path());
    links.filter_map(|link| {
        // A file's disk may be stalled, so only the kernel's cache is asked.
        let facts = statx(CWD, &link, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE | StatxFlags::INO).ok()?;
        let is_pipe = FileType::from_raw_mode(facts.stx_mode.into()) == FileType::Fifo;
        is_pipe.then_some((link, (facts.stx_dev_minor, facts.stx_ino)))
    })
}

fn children_of(process: &str) -> Vec<String> {
    children(process).iter().map(|it| it.as_raw_pid().to_string()).collect()
}

/// Fails if the model can write to a pipe that one of its own processes has as its standard input, or has opened by name.
/// Other pipes, such as those of a pool of workers, carry no output.
pub fn check_pipes() -> io::Result<()> {
    let (model, keeper) = (std::process::id().to_string(), std::os::unix::process::parent_id().to_string());
    // The keeper has inherited those that the model has left in the background.
    let mut processes = [children_of(&keeper), children_of(&model)].concat();
    processes.retain(|it| *it != model);
    if processes.is_empty() {
        return Ok(());
    }
    let allows = |link: &PathBuf, mode| link.symlink_metadata().is_ok_and(|it| it.mode() & mode != 0);
    let mut own =
        Vec::from_iter(pipes_of("thread-self").filter(|it| allows(&it.0, libc::S_IWUSR)).map(|it| it.1));
    // The reader of one that the keeper has too outlives the pass.
    pipes_of(&keeper).for_each(|(_, inherited)| own.retain(|&it| it != inherited));
    while let Some(process) = processes.pop() {
        processes.extend(children_of(&process));
        let is_input =
            |link: &PathBuf| link.ends_with("0") || link.read_link().is_ok_and(|it| it.is_absolute());
        if pipes_of(&process)
            .any(|(link, pipe)| own.contains(&pipe) && allows(&link, libc::S_IRUSR) && is_input(&link))
        {
            let command = fs::read(format!("/proc/{process}/cmdline")).unwrap_or_default();
            return Err(io::Error::other(format!(
                "a commit cannot keep what is written to the pipe to `{}`; close the pipe and wait for that child, as pclose does, before each commit",
                String::from_utf8_lossy(&command).replace('\0', " ").trim_end()
            )));
        }
    }
    Ok(())
}
