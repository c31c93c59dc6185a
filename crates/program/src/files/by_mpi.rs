//! What a set-up that is run again does to files by MPI's own calls.
//!
//! Several ranks share such a file, so it can have no private [draft](super::drafts). The set-up writes to the file itself, as it
//! did before, but neither deletes it nor cuts it short.

use std::io;
use std::path::{Path, PathBuf};

use super::calls::resolve;
use super::drafts::{Drafts, Origin};
use super::reconnect::reconnect;
use super::start::drafts;
use crate::interception::unseen;
use crate::open_files::list_regular;

fn with_drafts<T>(path: &Path, follows: bool, act: impl FnOnce(&mut Drafts, PathBuf) -> T) -> Option<T> {
    unseen(|| Some(act(drafts().as_mut()?, resolve(&std::path::absolute(path).ok()?, follows)?)))
}

/// Whether the deletion is put off until the loop, like that of any other file.
pub fn defer_deletion(path: &Path) -> bool {
    let defer = |drafts: &mut Drafts, path: PathBuf| {
        drafts.facts_if_guarded(&path).filter(|facts| facts.is_file())?;
        Some(drafts.begin(&path, Origin::Nothing))
    };
    with_drafts(path, false, defer).flatten().is_some()
}

/// Whether the file must stay longer than `bytes`.
pub fn withhold_cut(path: &Path, bytes: u64) -> bool {
    let withhold = |drafts: &mut Drafts, path: PathBuf| {
        drafts.facts_if_guarded(&path).filter(|facts| facts.len() > bytes)?;
        drafts.uncut = Some(path);
        Some(())
    };
    with_drafts(path, true, withhold).flatten().is_some()
}

/// For a file that is about to be opened for writing. Returns whether the program believes that it has removed it.
pub fn take_over(path: &Path) -> io::Result<bool> {
    let take_over = |drafts: &mut Drafts, path: PathBuf| {
        if !path.exists() {
            drafts.own.push(path);
            return Ok(false);
        }
        drafts.opened_by_mpi.push(path.clone());
        if drafts.all.get(&path).is_none_or(|draft| draft.origin != Origin::Nothing) {
            return Ok(false);
        }
        let draft = drafts.all.remove(&path).expect("it is there");
        let open = list_regular("".as_ref())?;
        open.iter().filter(|file| file.path == draft.path).try_for_each(|file| reconnect(file, &path))?;
        drafts.uncut = Some(path);
        Ok(!draft.path.exists())
    };
    with_drafts(path, true, take_over).unwrap_or(Ok(false))
}
