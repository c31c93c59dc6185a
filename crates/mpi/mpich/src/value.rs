//! Handles, constants and error codes, each as MPICH has it and as the standard ABI has.

use std::ffi::c_int;
use std::ptr::without_provenance_mut;

use crate::handle::{FIRST_MADE, Handle};
use crate::{Ref, c};

/// A kind of value that the two ABIs write differently.
pub trait Value {
    type Theirs: Copy;
    type Ours: Copy + PartialEq;
    /// No call gives this, so it shows that a call has left an output alone.
    const UNWRITTEN: Self::Ours;

    fn inward(theirs: Self::Theirs) -> Self::Ours;
    fn outward(ours: Self::Ours) -> Self::Theirs;

    /// Whether an output that began as [`Self::UNWRITTEN`] is to be given to [`Self::store`].
    #[inline(always)]
    fn may_be_written(ours: &Self::Ours) -> bool {
        *ours != Self::UNWRITTEN
    }

    #[inline(always)]
    unsafe fn store(ours: Self::Ours, place: *mut Self::Theirs) {
        // SAFETY: the caller's contract.
        unsafe { place.write(Self::outward(ours)) }
    }
}

/// Shoal's own handles are positive, as are most of MPICH's predefined ones. So the program gets them with this bit set.
const MADE: c_int = c_int::MIN;
/// Five predefined datatypes have that bit too, from this one on. The five datatypes of Shoal's that would look like them take
/// the numbers from [`MADE`] on, which no handle has otherwise.
const FIRST_PAIR: c_int = 0x8c00_0000_u32 as c_int;
const PAIRS: u32 = 5;
/// What is passed on for a number that means nothing to MPICH, but might to Shoal. It is no handle, rank, tag or constant.
const INVALID: c_int = -99;
/// A kind with up to so many predefined handles is quicker without a table.
const COMPARED_HANDLES: usize = 3;

#[inline(always)]
fn is_among_pairs(value: c_int, first: c_int) -> bool {
    (value.wrapping_sub(first) as u32) < PAIRS
}

#[inline(always)]
fn made_inward(theirs: c_int, is_datatype: bool) -> Handle {
    (if is_datatype && is_among_pairs(theirs, MADE) { theirs | FIRST_PAIR } else { theirs } & !MADE) as Handle
}

#[inline(always)]
fn made_outward(ours: Handle, is_datatype: bool) -> c_int {
    let theirs = ours as c_int | MADE;
    if is_datatype && is_among_pairs(theirs, FIRST_PAIR) { theirs & !FIRST_PAIR | MADE } else { theirs }
}

/// Predefined handles of one kind differ in their low bytes, but for null handles and pairs, which the two highest bits set apart.
const fn place_of(theirs: c_int) -> usize {
    (theirs as u8).wrapping_add(0x50 * (theirs as u32 >> 30) as u8) as usize
}

const fn by_place(pairs: &[(c_int, Handle)]) -> [(c_int, u16); 256] {
    let (mut table, mut index) = ([(0, 0); 256], 0);
    while index < pairs.len() {
        let (theirs, ours) = pairs[index];
        let place = &mut table[place_of(theirs)];
        assert!(place.0 == 0 || place.0 == theirs, "two handles have one place");
        (*place, index) = ((theirs, ours as u16), index + 1);
    }
    table
}

#[inline(always)]
fn theirs_for<Ours: Copy + PartialEq>(pairs: &[(c_int, Ours)], ours: Ours) -> Option<c_int> {
    pairs.iter().find(|it| it.1 == ours).map(|it| it.0)
}

#[inline(always)]
fn ours_for<Ours: Copy>(pairs: &[(c_int, Ours)], theirs: c_int) -> Option<Ours> {
    pairs.iter().find(|it| it.0 == theirs).map(|it| it.1)
}

/// Any value above this, such as a rank or a tag, is the same on both sides.
const fn highest(pairs: &[(c_int, c_int)]) -> c_int {
    let [(theirs, ours), rest @ ..] = pairs else { return c_int::MIN };
    let (first, rest) = (if *theirs > *ours { *theirs } else { *ours }, highest(rest));
    if first > rest { first } else { rest }
}

/// Has the compiler branch round the work, and not do it for every value.
#[cold]
#[inline]
fn rarely(work: impl FnOnce() -> c_int) -> c_int {
    work()
}

macro_rules! family {
    ($name:ident: $theirs:ty => $ours:ty = $unwritten:expr; |$a:ident| $inward:expr; |$b:ident| $outward:expr) => {
        pub struct $name;

        impl Value for $name {
            type Theirs = $theirs;
            type Ours = $ours;
            const UNWRITTEN: $ours = $unwritten;

            #[inline(always)]
            fn inward($a: $theirs) -> $ours {
                $inward
            }

            #[inline(always)]
            fn outward($b: $ours) -> $theirs {
                $outward
            }
        }
    };
}

macro_rules! handles {
    // It is a pointer to MPICH, and null is the only predefined one.
    (File $pairs:tt) => {
        family!(File: Handle => Handle = Handle::MAX;
            |theirs| if theirs == 0 { c::FILE_NULL } else { theirs };
            |ours| if ours == c::FILE_NULL { 0 } else { ours });
    };
    // The first pair is the null handle's.
    ($name:ident $pairs:tt) => {
        family!($name: c_int => Handle = Handle::MAX;
            |theirs| {
                static PREDEFINED: [(c_int, u16); 256] = by_place(&$pairs);
                let is_datatype = stringify!($name) == "Datatype";
                if theirs < 0 && !(is_datatype && is_among_pairs(theirs, FIRST_PAIR)) {
                    return made_inward(theirs, is_datatype);
                }
                if $pairs.len() <= COMPARED_HANDLES {
                    return ours_for(&$pairs, theirs).unwrap_or(0);
                }
                let (known, ours) = PREDEFINED[place_of(theirs)];
                if known == theirs { ours.into() } else { 0 }
            };
            |ours| match ours {
                FIRST_MADE.. => made_outward(ours, stringify!($name) == "Datatype"),
                _ => theirs_for(&$pairs, ours).unwrap_or($pairs[0].0),
            });
    };
}

macro_rules! values {
    // In Fortran each predefined key is one higher. Those that a program makes are handles.
    (Key $pairs:tt) => {
        family!(Key: c_int => c_int = c_int::MIN;
            |theirs| match theirs {
                ..0 => made_inward(theirs, false) as c_int,
                _ => ours_for(&$pairs, theirs).or(ours_for(&$pairs, theirs - 1)).unwrap_or(c::KEYVAL_INVALID),
            };
            |ours| theirs_for(&$pairs, ours).unwrap_or(made_outward(ours as Handle, false)));
    };
    (Code $pairs:tt) => {
        const CLASSES: &[(c_int, c_int)] = &$pairs;
    };
    ($name:ident $pairs:tt) => {
        family!($name: c_int => c_int = c_int::MIN;
            |theirs| match theirs {
                _ if theirs > const { highest(&$pairs) } => theirs,
                _ => rarely(|| ours_for(&$pairs, theirs).unwrap_or(theirs_for(&$pairs, theirs).map_or(theirs, |_| INVALID))),
            };
            |ours| if ours > const { highest(&$pairs) } { ours } else { rarely(|| theirs_for(&$pairs, ours).unwrap_or(ours)) });
    };
}

macro_rules! flags {
    ($name:ident $pairs:tt) => {
        family!($name: c_int => c_int = c_int::MIN;
            |theirs| {
                let is_known = theirs & !$pairs.iter().fold(0, |all, it| all | it.0) == 0;
                $pairs.iter().filter(|it| theirs & it.0 != 0).fold(if is_known { 0 } else { 1 << 30 }, |all, it| all | it.1)
            };
            |ours| $pairs.iter().filter(|it| ours & it.1 != 0).fold(0, |all, it| all | it.0));
    };
}

include!(concat!(env!("OUT_DIR"), "/values.rs"));

/// The low bits of one of Shoal's codes are its class. Only those are translated, so that a code keeps its text.
const CLASS_MASK: c_int = 0x7f;
/// The codes that a program adds are numbered on from `MPI_ERR_LASTCODE`, which is this much higher for MPICH.
const ADDED_CODES_OFFSET: c_int = 0x3fff_ffff - c::ERR_LASTCODE;

/// Pairs of classes, and then of the numbers that each side has left over. So any code that a callback returns comes back as it was.
fn class_pairs() -> impl Iterator<Item = (c_int, c_int)> + Clone {
    let named = CLASSES.iter().copied().filter(|it| it.1 <= CLASS_MASK);
    let left_over = |side: fn((c_int, c_int)) -> c_int| {
        let named = named.clone();
        (0..=CLASS_MASK).filter(move |&number| named.clone().all(|it| side(it) != number))
    };
    named.clone().chain(left_over(|it| it.0).zip(left_over(|it| it.1)))
}

#[cold]
#[inline(never)]
fn translate_code(
    code: c_int,
    turn: fn((c_int, c_int)) -> (c_int, c_int),
    first_added: c_int,
    offset: c_int,
) -> c_int {
    if let Some((_, class)) = CLASSES.iter().copied().map(turn).find(|it| it.0 == code) {
        class
    } else if (0..=c::ERR_LASTCODE).contains(&code) {
        let class =
            class_pairs().map(turn).find(|it| it.0 == code & CLASS_MASK).expect("every number has a pair");
        code & !CLASS_MASK | class.1
    } else if code >= first_added {
        code.wrapping_add(offset)
    } else {
        code
    }
}

family!(Code: c_int => c_int = c_int::MIN;
|theirs| match theirs {
    c::SUCCESS => theirs,
    _ => translate_code(theirs, |it| it, c::ERR_LASTCODE + ADDED_CODES_OFFSET, -ADDED_CODES_OFFSET),
};
|ours| match ours {
    c::SUCCESS => ours,
    _ => translate_code(ours, |it| (it.1, it.0), c::ERR_LASTCODE, ADDED_CODES_OFFSET),
});

pub fn last_code(ours: c_int) -> c_int {
    ours + ADDED_CODES_OFFSET
}

pub const IN_PLACE: Ref = without_provenance_mut(usize::MAX);
pub const BUFFER_AUTOMATIC: Ref = without_provenance_mut(usize::MAX - 1);
pub const OUR_BUFFER_AUTOMATIC: Ref = without_provenance_mut(2);

#[inline(always)]
pub fn buffer(theirs: Ref) -> Ref {
    if theirs >= BUFFER_AUTOMATIC { without_provenance_mut(theirs.addr().wrapping_neg()) } else { theirs }
}

pub fn displacement(theirs: i64) -> i64 {
    const THEIR_CURRENT: i64 = -54_278_278;
    match theirs {
        THEIR_CURRENT => -1,
        -1 => INVALID.into(),
        _ => theirs,
    }
}
