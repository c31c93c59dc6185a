//! Calls the program's error handlers.
//!
//! Shoal calls a handler inside the failed call, where statuses and requests are still in their translated copies. A handler
//! may look at the program's own, and may throw or jump away. So it is only noted there, and called once they are stored.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::mem::transmute;
use std::ptr::null_mut;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::handle::Handle;
use crate::value::{Code, Value};
use crate::{Ref, adapter, c};

/// A call of a handler, with the library's handle and code.
#[derive(Clone, Copy)]
pub struct Due(unsafe fn(Ref, Handle, c_int), Ref, Handle, c_int);

#[derive(Clone, Copy)]
pub enum State {
    /// No entry point would call a handler that is noted now.
    Outside,
    InCall,
    Noted(Due),
}

thread_local! {
    static STATE: Cell<State> = const { Cell::new(State::Outside) };
}

/// Spares a program that has made no handler that variable.
static HAS_ANY: AtomicBool = AtomicBool::new(false);

pub fn of<Object: Value<Ours = Handle>>(function: Ref) -> Ref {
    HAS_ANY.store(true, Relaxed);
    adapter::in_place_of(function, note::<Object> as Ref)
}

unsafe extern "C" fn note<Object: Value<Ours = Handle>>(object: &Handle, code: &c_int, function: Ref) {
    let mut is_finalized = 0;
    // SAFETY: the output is this function's own, and the function is a handler for such an object.
    unsafe {
        c::PMPI_Finalized(&mut is_finalized);
        match STATE.get() {
            // Afterwards a handler's own calls fail too, and only inside the call does Shoal keep that from going on for ever.
            State::InCall if is_finalized == 0 => {
                STATE.set(State::Noted(Due(tell::<Object>, function, *object, *code)))
            }
            _ => tell::<Object>(function, *object, *code),
        }
    }
}

unsafe fn tell<Object: Value<Ours = Handle>>(function: Ref, object: Handle, code: c_int) {
    // SAFETY: the caller's contract.
    unsafe {
        let function = transmute::<Ref, unsafe extern "C" fn(*mut Object::Theirs, *mut c_int, ...)>(function);
        function(&mut Object::outward(object), &mut Code::outward(code), null_mut::<c_void>())
    }
}

/// Begins a call. Returns the state of any that it is made in, as by a callback.
#[inline(always)]
pub fn enter() -> Option<State> {
    HAS_ANY.load(Relaxed).then(|| STATE.replace(State::InCall))
}

/// Ends a call whose outputs are stored, and calls the handler that has been noted in it.
#[inline(always)]
pub unsafe fn leave(outer: Option<State>) {
    if let Some(State::Noted(Due(tell, function, object, code))) = outer.map(|outer| STATE.replace(outer)) {
        // SAFETY: `note` has paired them.
        unsafe { tell(function, object, code) }
    }
}
