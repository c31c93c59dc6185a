//! The files that a rank's wrapper writes its output to, as by `> log.$PMI_RANK` or `| tee`.
//!
//! A respawn runs that wrapper again, which would empty them. So they are copied first. They stay in place, since other ranks may share them.

use std::collections::HashSet;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use rustix::fs::OFlags;
use rustix::process::{Pid, getpid};

use crate::launch::family::Process;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Log {
    pub path: PathBuf,
    inode: u64,
}

impl Log {
    /// Those of a `program` that has just joined its job. It is `outermost`, or descends from that.
    pub fn find(outermost: Pid, program: Pid) -> HashSet<Self> {
        let mut family = vec![outermost];
        let mut logs = HashSet::from_iter(["1", "2"].into_iter().filter_map(|it| Self::at(program, it)));
        while let Some(pid) = family.pop() {
            if pid == program {
                continue;
            }
            let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
            family.extend(children.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?)));
            if Process::find(pid).is_some_and(|it| it.is_filter()) {
                logs.extend(Self::all_of(pid));
            }
        }
        if !logs.is_empty() {
            // No wrapper opens again what it has inherited.
            Self::all_of(getpid()).for_each(|inherited| _ = logs.remove(&inherited));
        }
        logs
    }

    fn all_of(pid: Pid) -> impl Iterator<Item = Self> {
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        descriptors.filter_map(move |it| Self::at(pid, it.file_name().to_str()?))
    }

    /// A regular file that is open for writing, and not for appending.
    fn at(pid: Pid, descriptor: &str) -> Option<Self> {
        let link = format!("/proc/{pid}/fd/{descriptor}");
        let inode = fs::metadata(&link).ok().filter(fs::Metadata::is_file)?.ino();
        let about = fs::read_to_string(format!("/proc/{pid}/fdinfo/{descriptor}")).ok()?;
        let flags = about.lines().find_map(|line| line.strip_prefix("flags:"))?;
        let flags = OFlags::from_bits_retain(u32::from_str_radix(flags.trim(), 8).ok()?);
        let path = fs::read_link(link).ok()?;
        (flags.contains(OFlags::WRONLY) && !flags.contains(OFlags::APPEND)).then_some(Self { path, inode })
    }

    /// Copies it to the first of `NAME.lost-1`, `NAME.lost-2` and so on that is free, unless it is empty or gone.
    pub fn copy_aside(&self) -> io::Result<Option<PathBuf>> {
        if !fs::metadata(&self.path).is_ok_and(|it| it.ino() == self.inode && it.len() > 0) {
            return Ok(None);
        }
        let numbered = |number: u32| {
            let mut name = self.path.clone().into_os_string();
            name.push(format!(".lost-{number}"));
            PathBuf::from(name)
        };
        let free = (1..u32::MAX).map(numbered).find(|it| !it.exists()).ok_or(io::ErrorKind::AlreadyExists)?;
        fs::copy(&self.path, &free).map(|_| Some(free))
    }
}
