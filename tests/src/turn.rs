//! Tests run in parallel, but their jobs take turns, since a fault test holds the library to a time.
//!
//! There is a *seat* for each core, which is a file to lock. A job takes one for each of its processes, or all that
//! there are. So jobs run side by side only while no process need share a core, and a crowded job runs alone.

use std::fs::{self, File};
use std::thread;
use std::time::Duration;

use crate::built;

const RETRY: Duration = Duration::from_millis(25);

/// The seats are free again when this is dropped, or the process ends.
#[derive(Default)]
pub(crate) struct Turn {
    _seats: Vec<File>,
}

impl Turn {
    /// A small job may overtake a large one, which fills the machine better than a queue would.
    pub fn wait(processes: usize) -> Self {
        let directory = built("", "make").join("seats");
        fs::create_dir_all(&directory).expect("build/ is writable");
        let open = |name: &str| File::create(directory.join(name)).expect("build/ is writable");
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let wanted = processes.min(cores);
        let door = open("door");
        loop {
            // One at a time, or two jobs could each keep the other from its last seats.
            door.lock().expect("files can be locked");
            let free = (0..cores).map(|seat| open(&seat.to_string())).filter(|seat| seat.try_lock().is_ok());
            let seats: Vec<_> = free.take(wanted).collect();
            let seated = (seats.len() == wanted).then_some(seats);
            door.unlock().expect("it is locked");
            match seated {
                Some(seats) => return Self { _seats: seats },
                None => thread::sleep(RETRY),
            }
        }
    }
}
