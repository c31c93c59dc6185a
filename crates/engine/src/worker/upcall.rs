//! Upcalls: running the reduction operations that the program has defined.
//!
//! A user's function may take an interpreter's lock, call the library or compute for minutes, so it cannot run inside
//! the engine. A step that needs it leaves an *upcall*, which a calling thread runs with the engine unlocked. The
//! operands are copies: the function may write over them, and the call may fail and return meanwhile.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use shoal_wire::{At, Buffer, Fabric};

use super::Worker;
use crate::base::Request;

/// How a reduction's elements combine.
#[derive(Clone, Debug)]
pub enum Operator<Kernel, Memory> {
    /// By a kernel of the fabric.
    Predefined(Kernel),
    /// By the program's function, in [`Upcall`]s.
    User(Arc<dyn UserFunction<Memory>>),
}

/// An operation that the program has defined.
pub trait UserFunction<Memory>: Debug + Send + Sync {
    /// The size of one element.
    fn element_bytes(&self) -> usize;

    /// Element by element, `right = op(left, right)` on the first `bytes`. It may spoil `left`.
    fn apply(&self, left: &Memory, right: &Memory, bytes: usize);

    /// Whether the calling thread may apply it.
    fn suits_this_thread(&self) -> bool {
        true
    }
}

/// One step's worth of a user's function.
pub struct Upcall<Memory> {
    pub(crate) request: Request,
    pub(crate) function: Arc<dyn UserFunction<Memory>>,
    rows: Vec<Buffer<Memory>>,
    is_done: AtomicBool,
}

impl<Memory: Clone> Upcall<Memory> {
    /// Leaves the reference tree over `rows` for a caller to work out.
    pub(crate) fn post<'a, F: Fabric<Region = Memory>>(
        worker: &mut Worker<F>,
        request: Request,
        function: &Arc<dyn UserFunction<Memory>>,
        rows: impl Iterator<Item = At<'a, Memory>>,
        bytes: usize,
    ) -> Arc<Self>
    where
        Memory: 'a,
    {
        let rows = rows.map(|row| worker.keep(row, bytes)).collect();
        let upcall = Arc::new(Self { request, function: function.clone(), rows, is_done: false.into() });
        worker.upcalls.push_back(upcall.clone());
        upcall
    }

    /// Calls the function. The engine's next pass finds the result.
    pub fn run(&self) {
        self.fold(&self.rows);
        // Release: pairs with the acquire in `is_done`.
        self.is_done.store(true, Ordering::Release);
    }

    /// Combines `rows` in the reference tree. The result is in the last row.
    fn fold<'a>(&self, rows: &'a [Buffer<Memory>]) -> &'a Memory {
        if let [only] = rows {
            return &only.memory;
        }
        let (left, right) = rows.split_at(rows.len().next_power_of_two() / 2);
        let (left, right) = (self.fold(left), self.fold(right));
        self.function.apply(left, right, rows[0].bytes);
        right
    }

    pub(crate) fn is_done(&self) -> bool {
        // Acquire: pairs with the release in `run`.
        self.is_done.load(Ordering::Acquire)
    }

    /// Stores the result of an upcall that [is done](Self::is_done).
    pub(crate) fn collect<F: Fabric<Region = Memory>>(&self, worker: &mut Worker<F>, to: At<Memory>) {
        if let Some(result) = self.rows.last() {
            worker.copy(At(&result.memory, 0), to, result.bytes);
            for Buffer { memory, bytes } in &self.rows {
                worker.recycle(Buffer { memory: memory.clone(), bytes: *bytes });
            }
        }
    }
}
