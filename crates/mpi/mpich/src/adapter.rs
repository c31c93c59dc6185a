//! What Shoal calls in place of the program's functions, which must be given MPICH's handles and codes.
//!
//! Where a function has an extra state, that is replaced by a [`State`]. Operations and
//! [error handlers](crate::handler) have none, so Shoal keeps their function as a context, and passes that as one more argument.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::mem::transmute;
use std::ptr::with_exposed_provenance_mut;
use std::sync::Mutex;

use crate::handle::Handle;
use crate::status::Status;
use crate::value::{Code, Datatype, Key, Value};
use crate::{Ref, c, read};

/// Returns `adapter`, which the next operation or handler is to call with `function` as its context. Shoal refuses a null one.
pub fn in_place_of(function: Ref, adapter: Ref) -> Ref {
    // SAFETY: the context is only kept.
    unsafe { c::PMPIX_Adapter_set_context(function) };
    if function.is_null() { function } else { adapter }
}

pub fn of_operation(function: Ref) -> Ref {
    unsafe extern "C" fn operate(input: Ref, inout: Ref, length: Ref, datatype: Ref, function: Ref) {
        // SAFETY: these are an operation's arguments.
        unsafe {
            let function = transmute::<Ref, unsafe extern "C" fn(Ref, Ref, Ref, *mut c_int)>(function);
            function(input, inout, length, &mut Datatype::outward(read(datatype)))
        }
    }
    in_place_of(function, operate as Ref)
}

/// The program's functions, in the order of the call that registered them, and its extra state.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct State {
    functions: [usize; 3],
    extra: usize,
}

impl State {
    pub fn new(given: &[Ref], extra: Ref) -> Self {
        let functions = std::array::from_fn(|index| given.get(index).map_or(0, |it| it.expose_provenance()));
        Self { functions, extra: extra.expose_provenance() }
    }

    /// Shoal does not say when a key's last attribute has gone. So these are never freed, and equal ones are shared.
    pub fn for_good(self) -> Ref {
        static STATES: Mutex<BTreeSet<&State>> = Mutex::new(BTreeSet::new());
        let mut states = STATES.lock().expect("nothing panics with it");
        let state = states.get(&self).copied().unwrap_or_else(|| Box::leak(Box::new(self)));
        states.insert(state);
        std::ptr::from_ref(state).cast_mut().cast()
    }

    /// [`grequest_free`] frees it.
    pub fn for_one_request(self) -> Ref {
        Box::into_raw(Box::new(self)).cast()
    }
}

/// Calls one of a state's functions, unless it is null, and translates its code. `$extra` names the program's own state.
macro_rules! invoke {
    ($state:ident[$index:literal], $extra:ident, $($argument:expr => $kind:ty),*) => {{
        let $extra: Ref = with_exposed_provenance_mut($state.extra);
        let function: Ref = with_exposed_provenance_mut($state.functions[$index]);
        // SAFETY: the program gave this function for such arguments, which are as Shoal has passed them.
        unsafe {
            let function = transmute::<Ref, Option<unsafe extern "C" fn($($kind),*) -> c_int>>(function);
            function.map_or(c::SUCCESS, |function| Code::inward(function($($argument),*)))
        }
    }};
}

pub fn of_copy<Object: Value<Theirs = c_int, Ours = Handle>>(function: Ref) -> Ref {
    if function.is_null() { function } else { copy::<Object> as Ref }
}

pub fn of_delete<Object: Value<Theirs = c_int, Ours = Handle>>(function: Ref) -> Ref {
    if function.is_null() { function } else { delete::<Object> as Ref }
}

/// The handle is passed as wide as Shoal's, since the functions in `callback` take it so.
fn object<Object: Value<Theirs = c_int, Ours = Handle>>(ours: Handle) -> Handle {
    Object::outward(ours) as Handle
}

extern "C" fn copy<Object: Value<Theirs = c_int, Ours = Handle>>(
    ours: Handle,
    keyval: c_int,
    state: &State,
    value: Ref,
    result: Ref,
    flag: Ref,
) -> c_int {
    let (object, keyval) = (object::<Object>(ours), Key::outward(keyval));
    invoke!(state[0], extra, object => Handle, keyval => c_int, extra => Ref, value => Ref, result => Ref, flag => Ref)
}

extern "C" fn delete<Object: Value<Theirs = c_int, Ours = Handle>>(
    ours: Handle,
    keyval: c_int,
    value: Ref,
    state: &State,
) -> c_int {
    let (object, keyval) = (object::<Object>(ours), Key::outward(keyval));
    invoke!(state[1], extra, object => Handle, keyval => c_int, value => Ref, extra => Ref)
}

pub extern "C" fn grequest_query(state: &State, status: &mut Status) -> c_int {
    let mut theirs = Status::outward(*status);
    let code = invoke!(state[0], extra, extra => Ref, (&raw mut theirs).cast() => Ref);
    *status = Status::inward(theirs).with_error_of(*status);
    code
}

pub extern "C" fn grequest_free(state: Box<State>) -> c_int {
    invoke!(state[1], extra, extra => Ref)
}

pub extern "C" fn grequest_cancel(state: &State, is_complete: c_int) -> c_int {
    invoke!(state[2], extra, extra => Ref, is_complete => c_int)
}

/// A pass of the resilient loop.
pub extern "C" fn pass(state: &State) -> c_int {
    invoke!(state[0], extra, extra => Ref)
}

pub extern "C" fn locate(state: &State, buffer: Ref, count: Ref, datatype: &mut Handle) -> c_int {
    let mut theirs = 0;
    let code = invoke!(state[0], extra, extra => Ref, buffer => Ref, count => Ref, &mut theirs => *mut c_int);
    *datatype = Datatype::inward(theirs);
    code
}

/// MPICH's `MPI_DUP_FN`.
#[unsafe(no_mangle)]
extern "C" fn MPIR_Dup_fn(
    _: c_int,
    _: c_int,
    _: Ref,
    value: Ref,
    result: &mut Ref,
    flag: &mut c_int,
) -> c_int {
    (*result, *flag) = (value, 1);
    c::SUCCESS
}
