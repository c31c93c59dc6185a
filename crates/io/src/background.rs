//! A thread that carries out a file's nonblocking calls, in the order in which they were made.

use std::sync::Mutex;
use std::sync::mpsc::{self, Sender};

use crate::limits::STACK_BYTES;
use crate::lock;

type Task = Box<dyn FnOnce() + Send>;

/// Its thread starts with the first task, and ends when the queue is dropped.
#[derive(Default)]
pub struct Queue(Mutex<Option<Sender<Task>>>);

impl Queue {
    pub fn push(&self, task: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
        let mut sender = lock(&self.0);
        let sender = match &mut *sender {
            Some(sender) => sender,
            unstarted => {
                let (sender, tasks) = mpsc::channel::<Task>();
                let serve = move || tasks.into_iter().for_each(|task| task());
                shoal_os::process::spawn_library_thread("shoal-file", STACK_BYTES, serve)?;
                unstarted.insert(sender)
            }
        };
        sender.send(Box::new(task)).expect("the thread outlives its queue");
        Ok(())
    }

    /// Waits for the tasks that have been pushed so far.
    pub fn drain(&self) {
        let Some(sender) = lock(&self.0).clone() else { return };
        let (marker, until_dropped) = mpsc::channel::<()>();
        sender.send(Box::new(move || drop(marker))).expect("the thread outlives its queue");
        let _ = until_dropped.recv();
    }
}
