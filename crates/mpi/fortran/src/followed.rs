//! Protecting an allocatable or pointer array wherever it goes.
//!
//! For such a dummy gfortran passes the variable's own descriptor, and not a copy. `move_alloc`, a pointer assignment
//! and an assignment that allocates all change that descriptor in place, so reading it again finds the array.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::Mutex;

use crate::handle::Handle;
use crate::section::{self, Section};
use crate::{NamedCall, Ref, c, read, refuse, text, write};

/// Where gfortran's descriptor has its rank.
const RANK_OFFSET: usize = 28;

unsafe extern "C" {
    fn MPIX_Checkpoint_follow(name: *const u8, locate: Ref, context: Ref) -> c_int;
}

/// What stays the same in a descriptor for as long as its variable exists: the rank, and the elements' datatype.
type Declaration = (u8, Option<Handle>);

/// Those of the protected variables, by the addresses of their descriptors, and whether each was allocated when it was protected.
static DECLARATIONS: Mutex<BTreeMap<usize, (Declaration, bool)>> = Mutex::new(BTreeMap::new());

unsafe fn declaration(descriptor: Ref) -> Declaration {
    // SAFETY: the caller's contract.
    unsafe { (read(descriptor.byte_add(RANK_OFFSET)), section::element_datatype(descriptor)) }
}

pub unsafe fn protect(name: Ref, name_length: usize, descriptor: Ref) -> c_int {
    let _call = NamedCall::enter("MPIX_Checkpoint_protect: ");
    // SAFETY: the caller's contract.
    unsafe {
        if section::is_scalar(descriptor) {
            refuse("a scalar has no descriptor that could be followed; give its count and its datatype");
        }
        DECLARATIONS
            .lock()
            .expect("nothing panics with it")
            .insert(descriptor.addr(), (declaration(descriptor), !read::<Ref>(descriptor).is_null()));
        MPIX_Checkpoint_follow(text::to_c(name, name_length, false).as_ptr(), locate as Ref, descriptor)
    }
}

unsafe extern "C" fn locate(descriptor: Ref, buffer: Ref, count: Ref, datatype: Ref) -> c_int {
    let (declared, was_allocated) = DECLARATIONS.lock().expect("nothing panics with it")[&descriptor.addr()];
    // SAFETY: the program keeps the variable while it is protected, and C has room for the results.
    unsafe {
        let (first, now) = (read::<Ref>(descriptor), declaration(descriptor));
        let (elements, element) = match now {
            // It looks so too if the object that it is part of has been moved.
            _ if first.is_null() && was_allocated => return c::ERR_BUFFER,
            _ if first.is_null() => (0, c::BYTE),
            (_, Some(element))
                if now == declared
                    && !section::is_part(descriptor)
                    && Section::with_gaps(descriptor).is_none() =>
            {
                (section::elements(descriptor), element)
            }
            _ => return c::ERR_BUFFER,
        };
        write(buffer, first);
        write(count, elements);
        write(datatype, element);
    }
    c::SUCCESS
}
