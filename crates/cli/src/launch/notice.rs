//! SIGTERM to the launcher of one node of several, which is taken as notice that this node must go.
//!
//! The signal is held back while the node is [drained](crate::status::drain). It is passed on as any other if that is not
//! possible, or if another launcher has had one too, since it is then meant for the job.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Sender;
use std::time::Instant;

use shoal_os::process::thread_with_stack;

use super::limits::{NOTICE_TIME, STACK_BYTES};
use super::supervisor::Event;
use crate::status::drain::drain_own_node;

#[derive(Default)]
pub struct Notice {
    is_held: Arc<AtomicBool>,
    /// When this launcher or another last had SIGTERM.
    last_signal: Option<Instant>,
    /// When word of one was last sent on each link of the tree.
    told_at: BTreeMap<usize, Instant>,
}

impl Notice {
    /// For SIGTERM to any launcher. Returns whether it is the first lately.
    pub fn note_signal(&mut self) -> bool {
        self.last_signal.replace(Instant::now()).is_none_or(|time| time.elapsed() > NOTICE_TIME)
    }

    /// Whether to send word of it on `link`. Once each way tells every launcher whether any other has had one.
    pub fn is_news_on(&mut self, link: usize) -> bool {
        self.told_at.insert(link, Instant::now()).is_none_or(|time| time.elapsed() > NOTICE_TIME)
    }

    /// Returns whether the signal is held. [`Event::NoticeOver`] then follows.
    pub fn hold(&mut self, events: Sender<Event>) -> bool {
        self.is_held = Arc::new(AtomicBool::new(true));
        let is_held = self.is_held.clone();
        let drain = move || {
            let is_empty = drain_own_node(NOTICE_TIME, || is_held.load(SeqCst));
            let _ = events.send(Event::NoticeOver { is_empty });
        };
        self.is_held.store(thread_with_stack(STACK_BYTES).spawn(drain).is_ok(), SeqCst);
        self.is_held.load(SeqCst)
    }

    /// Gives up the drain, and returns whether a signal was being held for it.
    pub fn release(&mut self) -> bool {
        self.is_held.swap(false, SeqCst)
    }
}
