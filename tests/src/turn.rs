//! Tests run in parallel, but their jobs take turns, since a fault test holds the library to a time.
//!
//! Each core has two lock files, since a test's processes mostly sleep. A job locks one for each of its processes. One that
//! has a process for every core locks them all, and so runs alone. The files belong to the machine: every checkout and
//! every user locks the same ones.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity};

/// Not under `TMPDIR`, which may differ between users.
const LOCKS: &str = "/tmp/shoal-test-cores";
const RETRY: Duration = Duration::from_millis(25);

/// Some of the machine's cores. They are free again when this is dropped, or the process ends.
#[derive(Default)]
pub struct Turn {
    _locks: Vec<File>,
}

impl Turn {
    /// A small job may overtake a large one, which fills the machine better than a queue would.
    pub fn wait(processes: usize) -> Self {
        // A container's quota may be less than the cores that it can see.
        let quota = thread::available_parallelism().map_or(1, usize::from);
        let cores: Vec<_> = allowed_cores().take(quota).collect();
        let places: Vec<_> = cores.iter().flat_map(|core| [core.clone(), format!("{core}-second")]).collect();
        let wanted = if processes < cores.len() { processes } else { places.len() };
        let door = lock_file("door");
        loop {
            // One at a time, or two jobs could each keep the other from its last cores.
            door.lock().expect("files can be locked");
            let free = places.iter().map(|place| lock_file(place)).filter(|file| file.try_lock().is_ok());
            let locks: Vec<_> = free.take(wanted).collect();
            let enough = (locks.len() == wanted).then_some(locks);
            door.unlock().expect("it is locked");
            match enough {
                Some(locks) => return Self { _locks: locks },
                None => thread::sleep(RETRY),
            }
        }
    }
}

/// The numbers of the cores that this thread may run on.
pub(crate) fn allowed_cores() -> impl Iterator<Item = String> {
    let allowed = sched_getaffinity(None).expect("a thread may know its cores");
    (0..CpuSet::MAX_CPU).filter(move |&core| allowed.is_set(core)).map(|core| core.to_string())
}

/// Whoever comes first creates the file. Others only read it, which is enough to lock it.
fn lock_file(name: &str) -> File {
    let path = Path::new(LOCKS).join(name);
    let create = |_| {
        if fs::create_dir(LOCKS).is_ok() {
            fs::set_permissions(LOCKS, Permissions::from_mode(0o1777))?;
        }
        if let Ok(file) = File::create_new(&path) {
            file.set_permissions(Permissions::from_mode(0o444))?;
        }
        File::open(&path)
    };
    File::open(&path)
        .or_else(create)
        .unwrap_or_else(|error| panic!("cannot open {}: {error}", path.display()))
}
