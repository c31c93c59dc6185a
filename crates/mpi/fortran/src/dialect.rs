//! How a compiler other than gfortran lays out its C descriptors.
//!
//! The standard fixes only their first three members, and leaves the rest to each compiler's `ISO_Fortran_binding.h`, which
//! `mpifort` could not be sure to find. So the modules' own object code passes samples of known shapes and types as the
//! program is loaded (`generate/samples.f90`), and the members are found in those.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock};

use crate::c_descriptor::Converted;
use crate::section::{self, MOST_DIMENSIONS};
use crate::{Ref, c, read, refuse};

/// The address, the length of an element and the version come before this.
const FIRST_FREE_BYTE: usize = 20;
/// No compiler's dimensions are looked for beyond this.
const MOST_HEAD_BYTES: usize = 256;
const WORD_BYTES: usize = 8;
/// A lower bound, an extent and a stride, in any order.
const DIMENSION_BYTES: usize = 3 * WORD_BYTES;
/// Those of the sample of rank 2.
const SAMPLE_EXTENTS: [isize; 2] = [7, 11];
const SAMPLE_STRIDES_BYTES: [isize; 2] = [8, 204];

/// A type's code as gfortran's own descriptors have it, and its kind as gfortran numbers them.
type Element = (u8, u8);

/// The offsets of the members, in bytes.
#[derive(PartialEq)]
struct Dialect {
    rank: usize,
    extent: usize,
    stride: usize,
    type_code: usize,
    /// Some codes have one byte, and others two.
    type_mask: u16,
    elements: Vec<(u16, Element)>,
}

static DIALECT: OnceLock<Option<Dialect>> = OnceLock::new();
static HAS_SEVERAL: AtomicBool = AtomicBool::new(false);
/// The samples of types so far, each with the bytes before its dimensions.
static SAMPLES: Mutex<Vec<(Element, Vec<u8>)>> = Mutex::new(Vec::new());

/// For each precision and range that C's `float` has, whether the compiler selects that kind, and no shorter one.
static ARE_FLOATS: Mutex<[[u8; 38]; 7]> = Mutex::new([[1; _]; _]);

#[unsafe(no_mangle)]
extern "C" fn mpi_shoal_sample_kinds(are_floats: &[[u8; 38]; 7]) {
    *ARE_FLOATS.lock().expect("nothing panics with it") = *are_floats;
}

/// For the arguments of `MPI_Type_create_f90_real`, which knows no kind that is shorter than `float`.
pub fn refuse_short_reals(precision: c_int, range: c_int) {
    let are_floats = *ARE_FLOATS.lock().expect("nothing panics with it");
    let is_float = are_floats.get(precision.max(0) as usize).and_then(|row| row.get(range.max(0) as usize));
    if [precision, range] != [c::UNDEFINED; 2] && is_float == Some(&0) {
        refuse(
            "this compiler selects reals of under 4 bytes for that precision and range, and MPI has no datatype for those; \
             ask for a precision of 6, for the buffer too",
        );
    }
}

/// The offset of the first dimension's member that has these values in the sample of rank 2.
unsafe fn member_with(plane: Ref, values: [isize; 2]) -> Option<usize> {
    // SAFETY: the caller's contract. The search ends inside any descriptor that has the member.
    let word = |offset| unsafe { read::<isize>(plane.byte_add(offset)) };
    let mut offsets = (FIRST_FREE_BYTE.next_multiple_of(WORD_BYTES)..MOST_HEAD_BYTES).step_by(WORD_BYTES);
    offsets.find(|&offset| word(offset) == values[0] && word(offset + DIMENSION_BYTES) == values[1])
}

/// Takes a sample of rank 1 of one type. `digits` tells the two formats of reals of 16 bytes apart.
#[unsafe(no_mangle)]
unsafe extern "C" fn mpi_shoal_sample_type(line: Ref, plane: Ref, type_code: c_int, digits: c_int) {
    // SAFETY: the caller's contract. A descriptor of rank 1 reaches beyond its extent.
    unsafe {
        let head =
            std::slice::from_raw_parts(line.cast::<u8>(), member_with(plane, SAMPLE_EXTENTS).unwrap_or(0));
        let kind = match digits {
            64 => 10,
            113 => 16,
            _ => {
                read::<usize>(line.byte_add(WORD_BYTES)) as u8
                    >> u8::from(type_code == section::COMPLEX.into())
            }
        };
        SAMPLES.lock().expect("nothing panics with it").push(((type_code as u8, kind), head.to_vec()));
    }
}

/// Takes the samples of ranks 1 to 3, which come last.
#[unsafe(no_mangle)]
unsafe extern "C" fn mpi_shoal_sample_shapes(line: Ref, plane: Ref, cube: Ref) {
    let samples = std::mem::take(&mut *SAMPLES.lock().expect("nothing panics with it"));
    // SAFETY: the caller's contract.
    let learn = || unsafe { Dialect::of([line, plane, cube], &samples) };
    if *DIALECT.get_or_init(learn) != learn() {
        HAS_SEVERAL.store(true, Relaxed);
    }
}

impl Dialect {
    unsafe fn of(shapes: [Ref; 3], samples: &[(Element, Vec<u8>)]) -> Option<Self> {
        // SAFETY: the caller's contract.
        let (extent, stride) = unsafe {
            (member_with(shapes[1], SAMPLE_EXTENTS)?, member_with(shapes[1], SAMPLE_STRIDES_BYTES)?)
        };
        let head = FIRST_FREE_BYTE..extent.min(stride);
        // SAFETY: each has dimensions, which come after these offsets.
        let is_rank =
            |&offset: &usize| shapes.map(|it| unsafe { read::<u8>(it.byte_add(offset)) }) == [1, 2, 3];
        let rank = head.clone().find(is_rank)?;

        let fields =
            [0xff, 0xffff].into_iter().flat_map(|mask| head.clone().map(move |offset| (offset, mask)));
        fields.filter(|&(offset, mask)| mask == 0xff || offset % 2 == 0).find_map(|(type_code, type_mask)| {
            let code =
                |head: &[u8]| u16::from_le_bytes([head[type_code], *head.get(type_code + 1).unwrap_or(&0)]);
            let elements: Vec<_> = samples.iter().map(|(it, head)| (code(head) & type_mask, *it)).collect();
            // A compiler may give logicals the code of integers, or that of derived types, whose sample comes first.
            let numbers =
                || elements.iter().filter(|(_, it)| ![section::LOGICAL, section::DERIVED].contains(&it.0));
            let tells_apart =
                numbers().all(|one| numbers().all(|other| (one.0 == other.0) == (one.1 == other.1)));
            tells_apart.then_some(Self { rank, extent, stride, type_code, type_mask, elements })
        })
    }
}

/// Whether any part of the program has such a compiler's modules.
#[inline]
pub fn is_in_use() -> bool {
    DIALECT.get().is_some()
}

pub unsafe fn convert(descriptor: Ref) -> Converted {
    let Some(dialect) = DIALECT.get().and_then(Option::as_ref).filter(|_| !HAS_SEVERAL.load(Relaxed)) else {
        refuse_unknown()
    };
    // SAFETY: the caller's contract; a descriptor ends in as many dimensions as its rank.
    unsafe {
        let code = read::<u16>(descriptor.byte_add(dialect.type_code)) & dialect.type_mask;
        let element =
            dialect.elements.iter().find(|it| it.0 == code).map_or((section::DERIVED, 0), |it| it.1);
        let rank = usize::from(read::<u8>(descriptor.byte_add(dialect.rank)));
        if rank > MOST_DIMENSIONS {
            refuse("a buffer has more than 15 dimensions");
        }
        let member = |offset, index| read::<isize>(descriptor.byte_add(offset + index * DIMENSION_BYTES));
        let dimensions =
            (0..rank).map(|index| (member(dialect.extent, index), member(dialect.stride, index)));
        Converted::new(read(descriptor), read(descriptor.byte_add(WORD_BYTES)), element, dimensions)
    }
}

/// The address and the length of a string.
pub unsafe fn string(descriptor: Ref) -> (Ref, usize) {
    // SAFETY: the caller's contract.
    unsafe { (read(descriptor), read(descriptor.byte_add(WORD_BYTES))) }
}

#[cold]
fn refuse_unknown() -> ! {
    refuse(match DIALECT.get() {
        None => {
            "the object code of the modules is missing; link with mpifort, and the SHOAL_FC that compiled the program"
        }
        Some(None) => "this Fortran compiler's C descriptors are not as the standard has them; use mpif.h",
        Some(Some(_)) => {
            "the program has the modules of two Fortran compilers whose C descriptors differ; build all with one"
        }
    })
}
