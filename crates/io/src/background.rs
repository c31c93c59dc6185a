//! A thread that carries out a file's nonblocking calls, in the order in which they were made.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};

use shoal::raw::Comm;

use crate::limits::STACK_BYTES;
use crate::lock;

type Task = Box<dyn FnOnce() + Send>;

/// Its thread starts with the first task, and ends when the queue is dropped.
#[derive(Default)]
pub struct Queue {
    sender: Mutex<Option<Sender<Task>>>,
    unfinished: Arc<AtomicUsize>,
}

impl Queue {
    pub fn push(&self, task: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
        let mut sender = lock(&self.sender);
        let sender = match &mut *sender {
            Some(sender) => sender,
            unstarted => {
                let (sender, tasks) = mpsc::channel::<Task>();
                let serve = move || tasks.into_iter().for_each(|task| task());
                shoal_os::process::spawn_library_thread("shoal-file", STACK_BYTES, serve)?;
                unstarted.insert(sender)
            }
        };
        let unfinished = self.unfinished.clone();
        unfinished.fetch_add(1, SeqCst);
        let task = move || {
            task();
            unfinished.fetch_sub(1, SeqCst);
        };
        sender.send(Box::new(task)).expect("the thread outlives its queue");
        Ok(())
    }

    /// Waits for the tasks that have been pushed so far. They may need other ranks, which may in turn need this thread.
    pub fn drain(&self, comm: &Comm) {
        let Some(sender) = lock(&self.sender).clone() else { return };
        if self.unfinished.load(SeqCst) > 0 {
            comm.progress_until_signal(|signal| sender.send(signal).expect("the thread outlives its queue"));
        }
    }
}
