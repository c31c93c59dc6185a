//! What can be sent, and what can be reduced.

use shoal_engine::Outcome;
use shoal_os::Element;
use shoal_plan::Rank;
use shoal_wire::Envelope;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Error, Result, Tag};

/// A type that is nothing but its bytes. A struct becomes one by deriving these three traits of `zerocopy`.
pub trait Data: FromBytes + Immutable + IntoBytes + 'static {}

impl<T: FromBytes + Immutable + IntoBytes + 'static> Data for T {}

/// A type that can be reduced.
pub trait Number: Data + Copy {
    /// What the arithmetic takes it for.
    const ELEMENT: Element;
}

macro_rules! numbers {
    ($($number:ty => $element:ident),*) => {
        $(impl Number for $number {
            const ELEMENT: Element = Element::$element;
        })*
    };
}

numbers!(i8 => I8, i16 => I16, i32 => I32, i64 => I64, f32 => F32, f64 => F64);
numbers!(u8 => U8, u16 => U16, u32 => U32, u64 => U64);
#[cfg(target_pointer_width = "64")]
numbers!(isize => I64, usize => U64);

/// A collective's input: a borrowed slice, array or vector, or [`InPlace`].
pub trait Input<'a, T> {
    /// `None` for [`InPlace`].
    fn slice(self) -> Option<&'a [T]>;
}

/// Says that a collective's input lies in its output buffer.
#[derive(Clone, Copy, Debug)]
pub struct InPlace;

impl<'a, T> Input<'a, T> for InPlace {
    fn slice(self) -> Option<&'a [T]> {
        None
    }
}

impl<'a, T, S: AsRef<[T]> + ?Sized> Input<'a, T> for &'a S {
    fn slice(self) -> Option<&'a [T]> {
        Some(self.as_ref())
    }
}

/// Where a message came from, and how long it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Received {
    /// Its sender.
    pub source: Rank,
    /// Its tag.
    pub tag: Tag,
    /// The number of whole elements in it.
    pub count: usize,
}

impl Received {
    pub(super) fn new<T>(Envelope { source, tag, bytes }: Envelope) -> Self {
        Self { source, tag: tag as Tag, count: bytes / size_of::<T>().max(1) }
    }

    pub(super) fn from_outcome<T>(outcome: Outcome) -> Result<Self> {
        match outcome {
            Outcome::Received(envelope) => Ok(Self::new::<T>(envelope)),
            Outcome::Truncated(envelope) => Err(Error::Truncated(envelope)),
            _ => unreachable!("a receive is cancelled only when nobody wants its result"),
        }
    }
}
