//! Where a standard stream leaves the program. That is behind any filter that the program has started, as by `popen("gzip")`.
//!
//! A witness must not keep such a filter's input open, since the program may wait for the filter to end.

use std::fs::{self, File};
use std::process::Stdio;

/// Whether `stream` leaves by a pipe that is not `process`'s own. Those of ksh93 are sockets.
pub(super) fn is_other_pipe(stream: u8, process: &str) -> bool {
    let own = file(&behind_filter(stream).unwrap_or_else(|| link("self", stream)));
    own.zip(file(&link(process, stream))).is_some_and(|(own, theirs)| {
        own != theirs && ["pipe:", "socket:"].iter().any(|it| own.starts_with(it))
    })
}

/// What a child needs to keep the outlet of `stream` open.
pub(super) fn share(stream: u8) -> Stdio {
    let Some(outlet) = behind_filter(stream) else { return Stdio::inherit() };
    let pipe = file(&outlet).filter(|it| it.starts_with("pipe:"));
    pipe.and_then(|_| File::options().write(true).open(outlet).ok()).map_or_else(Stdio::null, Stdio::from)
}

/// The output of the last of this process's children that `stream` goes through.
fn behind_filter(stream: u8) -> Option<String> {
    let threads = fs::read_dir("/proc/self/task").ok()?.flatten();
    let children: String =
        threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    let (mut children, mut outlet) = (Vec::from_iter(children.split_whitespace()), None::<String>);
    while let Some(pipe) =
        file(outlet.as_ref().unwrap_or(&link("self", stream))).filter(|it| !it.starts_with('/'))
        && let Some(reader) = children.iter().position(|it| file(&link(it, 0)).as_ref() == Some(&pipe))
    {
        outlet = Some(link(children.swap_remove(reader), 1));
    }
    outlet
}

fn link(process: &str, descriptor: u8) -> String {
    format!("/proc/{process}/fd/{descriptor}")
}

fn file(link: &str) -> Option<String> {
    Some(fs::read_link(link).ok()?.to_string_lossy().into_owned())
}
