//! Calling a program's own operation. Plans move packed data, and the function wants it laid out as its type says.

use std::ffi::c_int;
use std::fmt;
use std::mem::transmute;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use shoal::raw::UserFunction;
use shoal_os::Region;
use shoal_os::unwinding::{Escape, contain};

use crate::abi::*;
use crate::datatype::{Access, Held};
use crate::env::init;
use crate::error::{Result, fail};
use crate::limits::UNCHECKED_SPAN_BYTES;

/// No C type asks for more, and every [`Region::zeroed`] has it.
const ALIGNMENT_BYTES: isize = 64;

type Callback<Length> = unsafe extern "C" fn(Address, Address, *mut Length, *mut Datatype);
/// As it is called, with an [adapter's context](crate::adapter::set_context).
type Called<Length> = unsafe extern "C" fn(Address, Address, *mut Length, *mut Datatype, usize);

/// The function, in either of its C types. Fortran's looks like C's, since a handle's first bytes are its integer.
#[derive(Clone, Copy)]
pub enum Function {
    Narrow(Callback<c_int>, usize),
    Wide(Callback<Count>, usize),
}

/// What `MPI_Op_create` or its large-count twin is given.
pub trait Pointer {
    fn with(self, context: usize) -> Function;
}

impl Pointer for Callback<c_int> {
    fn with(self, context: usize) -> Function {
        Function::Narrow(self, context)
    }
}

impl Pointer for Callback<Count> {
    fn with(self, context: usize) -> Function {
        Function::Wide(self, context)
    }
}

/// A function and the datatype of one call.
pub struct Bound {
    function: Function,
    datatype: Held,
    /// Whether an array of the type is its own packed form.
    is_dense: bool,
    /// The memory of the last piece's arrays. A few columns span a whole matrix, so fresh memory for each piece would
    /// cost a page fault for each row.
    rooms: Mutex<Vec<Region>>,
}

impl Bound {
    pub fn new(function: Function, datatype: Datatype) -> Result<Self> {
        let datatype = Held::new(datatype)?;
        Ok(Self { function, is_dense: datatype.typemap().is_dense(), datatype, rooms: Mutex::default() })
    }

    /// `inout = input op inout`, on arrays of `count` elements.
    pub fn call(&self, input: Address, inout: Address, count: usize) {
        let most = if let Function::Narrow(..) = self.function { c_int::MAX as usize } else { usize::MAX };
        for done in (0..count).step_by(most) {
            let done_bytes = (done as isize).wrapping_mul(self.datatype.typemap().extent_bytes());
            let (input, inout) = (input.offset(done_bytes), inout.offset(done_bytes));
            let (count, mut handle) = (most.min(count - done), self.datatype.handle());
            // SAFETY: by the caller's contract it is such a function, and both arrays have these elements.
            // In C's calling convention, a function does not notice one argument more than it takes.
            unsafe {
                match self.function {
                    Function::Narrow(function, context) => {
                        let function = transmute::<Callback<c_int>, Called<c_int>>(function);
                        function(input, inout, &mut (count as c_int), &mut handle, context)
                    }
                    Function::Wide(function, context) => {
                        let function = transmute::<Callback<Count>, Called<Count>>(function);
                        function(input, inout, &mut (count as Count), &mut handle, context)
                    }
                }
            }
        }
    }

    fn call_for_engine(&self, input: Address, inout: Address, count: usize) {
        contain::<Self>(&mut || self.call(input, inout, count));
    }

    /// Refuses a type of which not even one element can be laid out, as when its addresses reach from the heap to the stack.
    /// Once the call is under way, a lack of memory ends the process.
    pub fn require_room(&self) -> Result {
        let bytes = self.datatype.typemap().span(1).len();
        if bytes > UNCHECKED_SPAN_BYTES && Region::try_sparse(bytes).is_none() {
            fail!(
                ERR_NO_MEM,
                "a user's operation needs copies of the data in the datatype's layout, which spans {bytes} bytes; \
                 move the data into one array or struct"
            );
        }
        Ok(())
    }

    fn rooms(&self) -> MutexGuard<'_, Vec<Region>> {
        self.rooms.lock().expect("nothing panics with the lock")
    }

    /// Room for an array of `count` elements, gaps included, since the function may copy whole structs.
    fn lay_out(&self, count: usize) -> Array {
        let typemap = self.datatype.typemap();
        let Range { start: lowest, end } = typemap.span(count);
        let start = lowest - lowest.rem_euclid(ALIGNMENT_BYTES);
        let bytes = (end - start) as usize;
        let kept = self.rooms().pop().filter(|room| room.len() >= bytes);
        let room = kept.unwrap_or_else(|| Region::zeroed(bytes));
        let base = address(&room).offset(-start);
        let packed = base.elements(count, typemap, Access::Write).ok().expect("the room is no sentinel");
        Array { base, packed, room }
    }
}

/// The collective would wait for the function for ever, and the engine holds the buffers of the call that was left.
/// The others see this process fail.
impl Escape for Bound {
    fn on_unwinding() {
        init::report(
            "a user's operation was left by an exception or by the end of its thread; it must return",
        );
        shoal::progress::ending::leave(ERR_OP)
    }
}

fn address(region: &Region) -> Address {
    Address::of(std::ptr::with_exposed_provenance::<u8>(region.address()))
}

/// Private memory in a datatype's layout.
struct Array {
    base: Address,
    packed: Region,
    room: Region,
}

impl UserFunction<Region> for Bound {
    fn element_bytes(&self) -> usize {
        self.datatype.typemap().shape().bytes().max(1)
    }

    fn apply(&self, left: &Region, right: &Region, bytes: usize) {
        let count = bytes / self.element_bytes();
        if self.is_dense && !left.is_scattered() && !right.is_scattered() {
            return self.call_for_engine(address(left), address(right), count);
        }
        let [input, inout] = [left, right].map(|operand| {
            let array = self.lay_out(count);
            operand.copy_to(0, &array.packed, 0, bytes);
            array
        });
        self.call_for_engine(input.base, inout.base, count);
        inout.packed.copy_to(0, right, 0, bytes);
        self.rooms().extend([inout.room, input.room]);
    }
}

impl fmt::Debug for Bound {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a user's function on elements of {} bytes", self.element_bytes())
    }
}
