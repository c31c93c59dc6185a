//! Named files in memory, which a keeper holds so that they outlive its model.
//!
//! In a kept model each call is a round trip to the keeper. Any other process, such as the keeper, has a shelf of its own.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Mutex, PoisonError};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use shoal_os::descriptor::above_standard;
use shoal_os::slot::Slot;

use super::Request;

/// The longest name that Linux gives such a file is 249 bytes. This is in characters.
const LABEL_CHARACTERS: usize = 60;

static SHELF: Mutex<BTreeMap<String, OwnedFd>> = Mutex::new(BTreeMap::new());

/// What is asked of a shelf.
#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// It comes with the file.
    Put(String),
    /// The file comes back, if there is one.
    Get(String),
    /// Forgets a name.
    Remove(String),
    /// Asks for all names.
    List,
}

/// The names that were listed or found, or else the number of an error.
pub type Reply = Result<Vec<String>, i32>;

/// Makes an empty file, and [`put`]s it.
pub fn make(name: &str) -> io::Result<File> {
    let file = new_file(name)?;
    put(name, &file).map(|()| file)
}

/// Makes an empty slot with room for `bytes`, and [`put`]s it. It takes no descriptor, so the program cannot close it.
pub fn make_slot(name: String, bytes: usize) -> io::Result<Slot> {
    let file = new_file(&name)?;
    let slot = Slot::new(name, &file, bytes)?;
    put(&slot.name, &file).map(|()| slot)
}

/// Makes an empty file, to be [`put`] once it is filled.
pub fn new_file(name: &str) -> io::Result<File> {
    let label: String = "shoal-".chars().chain(name.chars()).take(LABEL_CHARACTERS).collect();
    Ok(above_standard(|| memfd_create(label, MemfdFlags::CLOEXEC))?.into())
}

/// Keeps `file` under `name`, in place of any other. All handles on it share one position.
pub fn put(name: &str, file: &File) -> io::Result<()> {
    call(Call::Put(name.into()), Some(file.as_fd())).map(drop)
}

/// The file of that name, if there is one.
pub fn get(name: &str) -> io::Result<Option<File>> {
    match call(Call::Get(name.into()), None)? {
        (names, _) if names.is_empty() => Ok(None),
        // The kernel drops descriptors that the receiver has no room for.
        (_, file) => Ok(Some(file.ok_or(Errno::MFILE)?.into())),
    }
}

/// Forgets a name. Its memory is freed once nobody has the file open or mapped.
pub fn remove(name: &str) -> io::Result<()> {
    call(Call::Remove(name.into()), None).map(drop)
}

/// All names, in order.
pub fn names() -> io::Result<Vec<String>> {
    Ok(call(Call::List, None)?.0)
}

fn call(call: Call, file: Option<BorrowedFd>) -> io::Result<(Vec<String>, Option<OwnedFd>)> {
    let (reply, file) = if super::is_kept() {
        super::ask(&Request::Shelf(call), file)?
    } else {
        answer(call, file.map(|it| it.try_clone_to_owned()).transpose()?)
    };
    Ok((reply.map_err(io::Error::from_raw_os_error)?, file))
}

/// Carries out a call on this process's own shelf.
pub fn answer(call: Call, file: Option<OwnedFd>) -> (Reply, Option<OwnedFd>) {
    let mut shelf = SHELF.lock().unwrap_or_else(PoisonError::into_inner);
    let no_room = (Err(Errno::MFILE.raw_os_error()), None);
    match call {
        Call::Put(name) => match file {
            Some(file) => drop(shelf.insert(name, file)),
            None => return no_room,
        },
        Call::Get(name) => match shelf.get(&name).map(OwnedFd::try_clone) {
            Some(Ok(copy)) => return (Ok(vec![name]), Some(copy)),
            Some(Err(_)) => return no_room,
            None => {}
        },
        Call::Remove(name) => drop(shelf.remove(&name)),
        Call::List => return (Ok(shelf.keys().cloned().collect()), None),
    }
    (Ok(Vec::new()), None)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_file_outlives_its_handle_until_it_is_removed() {
        make("test").unwrap().write_all_at(b"kept", 0).unwrap();
        let mut bytes = [0; 4];
        get("test").unwrap().unwrap().read_exact_at(&mut bytes, 0).unwrap();
        assert_eq!(&bytes, b"kept");
        assert!(names().unwrap().contains(&"test".into()));
        remove("test").unwrap();
        assert!(get("test").unwrap().is_none());
    }
}
