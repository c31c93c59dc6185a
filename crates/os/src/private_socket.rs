//! Local datagram sockets on which no other user can queue anything, such as a file that takes an hour to close.
//!
//! They are in the abstract namespace, behind a [filter](require_tag). A sandbox may have no filters. There each is a
//! file, in a folder of its own that only its user can enter.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::os::unix::net::UnixDatagram;
use std::path::PathBuf;
use std::sync::{LazyLock, Mutex};

use rustix::net::{self, SocketAddrUnix};

use crate::socket::require_tag;

const FILE: &str = "socket";

static LACKS_FILTERS: LazyLock<bool> = LazyLock::new(|| {
    let trial = UnixDatagram::unbound().and_then(|socket| require_tag(socket, 0, &[]));
    trial.is_err_and(|error| matches!(error.raw_os_error(), Some(libc::ENOPROTOOPT | libc::EOPNOTSUPP)))
});
/// Those that this process has bound a socket in.
static FOLDERS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Where the socket of this name is. No stranger must be able to guess the name.
pub fn address(name: &[u8; 16]) -> SocketAddrUnix {
    let address = match *LACKS_FILTERS {
        true => SocketAddrUnix::new(folder(name).join(FILE)),
        false => SocketAddrUnix::new_abstract_name(spell(name).as_bytes()),
    };
    address.expect("the name is short")
}

/// Gives `socket` its name. Messages to it must begin with `tag`.
pub fn bind(socket: impl AsFd, name: &[u8; 16], tag: &[u8]) -> io::Result<()> {
    guard(&socket, tag)?;
    let folder = LACKS_FILTERS.then(|| folder(name));
    if let Some(folder) = &folder {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        if fs::symlink_metadata(folder)?.uid() != rustix::process::geteuid().as_raw() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
    }
    net::bind(socket, &address(name))?;
    FOLDERS.lock().expect("nothing panics with it").extend(folder);
    Ok(())
}

/// Has `socket` drop messages that lack `tag`, where there are filters.
pub fn guard(socket: impl AsFd, tag: &[u8]) -> io::Result<()> {
    if *LACKS_FILTERS { Ok(()) } else { require_tag(socket, 0, tag) }
}

/// For a process that has done with its sockets.
pub fn remove_files() {
    for folder in FOLDERS.try_lock().map(|mut folders| std::mem::take(&mut *folders)).unwrap_or_default() {
        let _ = fs::remove_file(folder.join(FILE)).and_then(|()| fs::remove_dir(folder));
    }
}

fn spell(name: &[u8; 16]) -> String {
    format!("shoal-{:032x}", u128::from_le_bytes(*name))
}

/// Not under `TMPDIR`, which may differ between ranks, or be too long for an address.
fn folder(name: &[u8; 16]) -> PathBuf {
    PathBuf::from("/tmp").join(spell(name))
}
