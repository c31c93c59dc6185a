//! Predefined operations and the program's own, as one type.

use std::sync::Arc;

use rustix::thread::{Pid, gettid};
use shoal_engine::UserFunction;
use shoal_os::Region;
use shoal_plan::Reduction;
use shoal_wire::Signature;

/// How a reduction's elements combine.
pub type Operator = shoal_engine::Operator<shoal_os::Operator, Region>;

/// Users' operations have the codes from here on. Their handles are local, so ranks can compare only the size of an
/// element.
const FIRST_USER_CODE: u16 = 512;
/// Elements of this size or more share a code, and have their size hashed.
const LARGE_ELEMENT_BYTES: usize = (Signature::LARGE_ELEMENTS - FIRST_USER_CODE) as usize;

/// What a plan needs to know of an operator. A user's keeps to the reference tree even if it commutes, since it need
/// not be associative to the last bit.
#[inline]
pub fn reduction(operator: &Operator) -> Reduction {
    match operator {
        Operator::Predefined(kernel) => {
            Reduction { element_bytes: kernel.element_bytes(), ordered: kernel.is_ordered() }
        }
        Operator::User(function) => Reduction { element_bytes: function.element_bytes(), ordered: true },
    }
}

/// The number by which ranks tell that they mean the same operator.
#[inline]
pub(super) fn code(operator: &Operator) -> u16 {
    match operator {
        Operator::Predefined(kernel) => kernel.code(),
        Operator::User(function) => {
            FIRST_USER_CODE + function.element_bytes().min(LARGE_ELEMENT_BYTES) as u16
        }
    }
}

/// What a [`code`] stands for, for an error's text.
pub(crate) fn describe_operator(code: u16) -> String {
    match code.checked_sub(FIRST_USER_CODE) {
        Some(_) if code >= Signature::LARGE_ELEMENTS => "a user's operation".into(),
        Some(bytes) => format!("a user's operation on elements of {bytes} bytes"),
        None => shoal_os::Operator::describe(code),
    }
}

/// Keeps a user's operation on the calling thread, which is about to block until its call ends. The function may use
/// that thread's own data or rounding mode.
#[inline(always)]
pub(super) fn keep_on_this_thread(operator: &mut Option<Operator>) {
    if let Some(Operator::User(function)) = operator {
        *function = Arc::new(OnOneThread { function: function.clone(), thread: gettid() });
    }
}

#[derive(Debug)]
struct OnOneThread {
    function: Arc<dyn UserFunction<Region>>,
    thread: Pid,
}

impl UserFunction<Region> for OnOneThread {
    fn element_bytes(&self) -> usize {
        self.function.element_bytes()
    }

    fn apply(&self, left: &Region, right: &Region, bytes: usize) {
        self.function.apply(left, right, bytes);
    }

    fn suits_this_thread(&self) -> bool {
        self.thread == gettid()
    }
}
