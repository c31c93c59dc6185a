//! Keeps a predefined operation from taking one format of 16-byte reals for the other.
//!
//! Only a C descriptor shows the kind, so the plug-in asks for those. In a file that cannot have them, each reduction goes through
//! a stub (`plugin/src/stub.rs`), which says what kinds that file gives that procedure.

use std::cell::Cell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::handle::{FIRST_MADE, Handle};
use crate::number::{self, Contents, Number};
use crate::operands::{EXTENDED, Operands, QUADRUPLE, UNDECLARED};
use crate::{Ref, c, refuse, section};

#[derive(Clone, Copy, PartialEq)]
enum Format {
    /// The x87's: `real(10)`, and C's `long double`.
    Extended,
    /// `real(16)`.
    Quadruple,
}

thread_local! {
    /// Those of the reduction that this thread is about to call.
    static NEXT_OPERANDS: Cell<Operands> = const { Cell::new(UNDECLARED) };
}

/// Whether `MPI_Type_match_size` has given a quadruple datatype, which the program may have wanted for either format.
static IS_MATCHED: AtomicBool = AtomicBool::new(false);

/// Whether a file that calls it has `real(10)`. The reduction may be in another, which names no kind.
static MATCHES_EXTENDED: AtomicBool = AtomicBool::new(false);

/// Called by a stub.
#[unsafe(no_mangle)]
extern "C" fn mpi_shoal_note_operands(operands: Operands) {
    NEXT_OPERANDS.set(operands);
}

/// Every reduction calls this once, so that no later one takes these operands for its own.
#[inline]
pub fn take_operands() -> Operands {
    NEXT_OPERANDS.replace(UNDECLARED)
}

/// Called by `blocks.c`.
#[unsafe(no_mangle)]
extern "C" fn mpi_shoal_note_matches_extended() {
    MATCHES_EXTENDED.store(true, Relaxed);
}

pub fn note_match(datatype: Handle) {
    IS_MATCHED.fetch_or(Format::of(datatype).is_some(), Relaxed);
}

impl Format {
    fn of_kind(kind: u8) -> Option<Self> {
        match kind {
            10 => Some(Self::Extended),
            16 => Some(Self::Quadruple),
            _ => None,
        }
    }

    #[inline]
    fn of(datatype: Handle) -> Option<Self> {
        match datatype {
            // Elsewhere there is only one.
            _ if !cfg!(target_arch = "x86_64") => None,
            c::REAL16 | c::COMPLEX32 => Some(Self::Quadruple),
            c::LONG_DOUBLE | c::C_LONG_DOUBLE_COMPLEX | c::CXX_LONG_DOUBLE_COMPLEX => Some(Self::Extended),
            FIRST_MADE.. => Self::ask(datatype),
            _ => None,
        }
    }

    /// A predefined operation takes only datatypes whose parts are all alike.
    #[cold]
    fn ask(datatype: Handle) -> Option<Self> {
        const EXTENDED_DIGITS: i64 = 18;
        let contents = Contents::of(datatype)?;
        match (contents.combiner, number::size_bytes(datatype)?) {
            (c::COMBINER_F90_REAL, 16) | (c::COMBINER_F90_COMPLEX, 32) => {
                Some(if contents.counts[0] <= EXTENDED_DIGITS { Self::Extended } else { Self::Quadruple })
            }
            _ => Self::of(*contents.datatypes.first()?),
        }
    }

    /// Whether a datatype of this format may be wrong for an operand that shows no kind.
    fn is_in_doubt(self, operands: Operands) -> bool {
        let [has_extended, has_quadruple, has_any] =
            [EXTENDED, QUADRUPLE, UNDECLARED].map(|it| operands & it != 0);
        match self {
            Self::Extended => has_quadruple && !has_extended,
            Self::Quadruple if IS_MATCHED.load(Relaxed) => {
                has_extended || has_any && MATCHES_EXTENDED.load(Relaxed)
            }
            Self::Quadruple => has_extended && !has_quadruple,
        }
    }
}

/// Ends the job if an operand has, or may have, another format than its datatype. A call without an interface has no `descriptor`.
#[inline]
pub unsafe fn check(op: Handle, datatype: Handle, operands: Operands, descriptor: Option<Ref>) {
    if op >= FIRST_MADE || [c::REPLACE, c::NO_OP].contains(&op) {
        return;
    }
    // SAFETY: the caller's contract.
    if descriptor.is_some_and(|it| unsafe { section::number(it) } != Some(Number::Real(16))) {
        return;
    }
    let Some(named) = Format::of(datatype) else { return };
    // SAFETY: the caller's contract.
    let held = descriptor.and_then(|it| Format::of_kind(unsafe { section::kind(it) }?));
    if held.map_or_else(|| named.is_in_doubt(operands), |held| held != named) {
        refuse(
            "an operand may have another format of 16 bytes than its datatype: MPI_REAL16 and MPI_Type_match_size are for \
             real(16), and MPI_LONG_DOUBLE for real(10); take the datatype from MPI_Type_create_f90_real or _complex",
        );
    }
}
