//! Callbacks that C passes values to, and Fortran references: those of attributes and generalized requests.
//!
//! C is given one of the functions here, and as its extra state a [`State`] that has the Fortran procedures.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::mem::transmute;
use std::sync::Mutex;

use crate::handle::Handle;
use crate::{Ref, attribute, c, read, write};

type Int = *mut c_int;
type Aint = *mut isize;

struct State {
    /// In the order of the call that registered them.
    procedures: Vec<Ref>,
    extra_state: isize,
    /// Whether they are MPI-1's, whose values are default integers.
    is_narrow: bool,
}

/// The addresses of all states, so that a leak checker does not report them. A key's is never freed: its attributes may
/// outlive it, and C does not say when the last has gone.
static STATES: Mutex<BTreeSet<usize>> = Mutex::new(BTreeSet::new());

pub fn state(procedures: &[Ref], extra_state: isize, is_narrow: bool) -> Ref {
    let state = Box::into_raw(Box::new(State { procedures: procedures.into(), extra_state, is_narrow }));
    STATES.lock().unwrap().insert(state.addr());
    state.cast()
}

/// Calls a state's procedure with `ierror` added, and gives that.
macro_rules! invoke {
    ($state:ident[$index:literal]($($argument:expr => $kind:ty),*)) => {{
        let state = &*$state.cast::<State>();
        let procedure = transmute::<Ref, unsafe extern "C" fn($($kind,)* Int)>(state.procedures[$index]);
        let mut ierror = c::SUCCESS;
        procedure($($argument,)* &mut ierror);
        ierror
    }};
}

unsafe fn extra(state: Ref) -> Aint {
    // SAFETY: C hands back what `state` made.
    unsafe { &raw mut (*state.cast::<State>()).extra_state }
}

pub unsafe extern "C" fn copy(
    object: Handle,
    mut keyval: c_int,
    state: Ref,
    original: Ref,
    copy: *mut Ref,
    flag: Int,
) -> c_int {
    // SAFETY: C calls this as a copy function, with the state that was registered with it.
    unsafe {
        let given = attribute::from_c(keyval, original);
        let (mut object, mut value, mut result, mut is_copied) = (object as c_int, given, 0, 0);
        let code = invoke!(state[0](
            &mut object => Int, &mut keyval => Int, extra(state) => Aint,
            &mut value => Aint, &mut result => Aint, &mut is_copied => Int
        ));
        let narrowed =
            |value| if (*state.cast::<State>()).is_narrow { value as c_int as isize } else { value };
        *flag = c_int::from(is_copied != 0);
        if is_copied != 0 {
            // An unchanged value stays in the language that set it.
            *copy = if narrowed(result) == narrowed(given) {
                original
            } else {
                attribute::to_c(narrowed(result))
            };
        }
        code
    }
}

pub unsafe extern "C" fn delete(object: Handle, mut keyval: c_int, value: Ref, state: Ref) -> c_int {
    // SAFETY: as in `copy`.
    unsafe {
        let (mut object, mut value) = (object as c_int, attribute::from_c(keyval, value));
        invoke!(state[1](&mut object => Int, &mut keyval => Int, &mut value => Aint, extra(state) => Aint))
    }
}

pub unsafe extern "C" fn grequest_query(state: Ref, status: Int) -> c_int {
    // SAFETY: as in `copy`.
    unsafe { invoke!(state[0](extra(state) => Aint, status => Int)) }
}

pub unsafe extern "C" fn grequest_free(state: Ref) -> c_int {
    // SAFETY: as in `copy`, and this is a request's last callback.
    unsafe {
        let code = invoke!(state[1](extra(state) => Aint));
        STATES.lock().unwrap().remove(&state.addr());
        drop(Box::from_raw(state.cast::<State>()));
        code
    }
}

pub unsafe extern "C" fn grequest_cancel(state: Ref, is_complete: c_int) -> c_int {
    let mut is_complete = c_int::from(is_complete != 0);
    // SAFETY: as in `copy`.
    unsafe { invoke!(state[2](extra(state) => Aint, &mut is_complete => Int)) }
}

/// A pass of the resilient loop. C's context is the program's subroutine, which has no arguments.
pub unsafe extern "C" fn pass(subroutine: unsafe extern "C" fn()) -> c_int {
    // SAFETY: the caller's contract.
    unsafe { subroutine() };
    c::SUCCESS
}

/// The predefined callbacks are real procedures, since a program's own may call them.
macro_rules! predefined {
    ($value:ty: $null_copy:ident $dup:ident $null_delete:ident) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $null_copy(_: Ref, _: Ref, _: Ref, _: Ref, _: Ref, flag: Int, ierror: Int) {
            // SAFETY: the caller's contract.
            unsafe { (*flag, *ierror) = (0, c::SUCCESS) }
        }

        #[unsafe(no_mangle)]
        unsafe extern "C" fn $dup(_: Ref, _: Ref, _: Ref, value: Ref, copy: Ref, flag: Int, ierror: Int) {
            // SAFETY: the caller's contract.
            unsafe {
                write(copy, read::<$value>(value));
                (*flag, *ierror) = (1, c::SUCCESS);
            }
        }

        #[unsafe(no_mangle)]
        unsafe extern "C" fn $null_delete(_: Ref, _: Ref, _: Ref, _: Ref, ierror: Int) {
            // SAFETY: the caller's contract.
            unsafe { *ierror = c::SUCCESS }
        }
    };
}

predefined!(c_int: mpi_null_copy_fn_ mpi_dup_fn_ mpi_null_delete_fn_);
predefined!(isize: mpi_comm_null_copy_fn_ mpi_comm_dup_fn_ mpi_comm_null_delete_fn_);
predefined!(isize: mpi_type_null_copy_fn_ mpi_type_dup_fn_ mpi_type_null_delete_fn_);
predefined!(isize: mpi_win_null_copy_fn_ mpi_win_dup_fn_ mpi_win_null_delete_fn_);

// These two only stand for "no conversion", and are never called.
#[unsafe(no_mangle)]
extern "C" fn mpi_conversion_fn_null_() {}
#[unsafe(no_mangle)]
extern "C" fn mpi_conversion_fn_null_c_() {}
