//! Which operations exist on which types.

use super::kernel::Kernels;
#[cfg(target_arch = "x86_64")]
use super::long_double::LongDouble;
use super::number::{Arithmetic, Bits, Complex, Located, Ordered};
use super::quad::Quad;
use super::rules::{BitAnd, BitOr, BitXor, LogicalAnd, LogicalOr, LogicalXor, Max, Min, Product, Sum};

/// Declares an enum together with the list of its variants.
macro_rules! listed {
    ($(#[$meta:meta])* $name:ident { $($(#[$doc:meta])* $variant:ident),* $(,)? }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        #[expect(missing_docs, reason = "most names say it all")]
        pub enum $name { $($(#[$doc])* $variant),* }

        impl $name {
            /// Every variant, in order.
            pub const ALL: &[Self] = &[$(Self::$variant),*];
        }
    };
}

listed! {
    /// One of MPI's predefined operations.
    Operation {
        Sum, Product, Min, Max, LogicalAnd, LogicalOr, LogicalXor, BitAnd, BitOr, BitXor, MinLoc, MaxLoc,
    }
}

listed! {
    /// A type that can be reduced. Pairs are laid out as C structs of a value and its location.
    Element {
        I8, I16, I32, I64, U8, U16, U32, U64, Bool, F32, F64,
        /// The x87's 80 bits in 16 bytes. Other processors have no operations on it.
        LongDouble,
        ComplexF32, ComplexF64, ComplexLongDouble,
        ShortInt, IntInt, LongInt, FloatInt, DoubleInt, LongDoubleInt,
        /// Fortran's `MPI_2REAL`.
        FloatFloat,
        /// Fortran's `MPI_2DOUBLE_PRECISION`.
        DoubleDouble,
        I128, F128, ComplexF128,
        /// Fortran's `LOGICAL`s, of which true is 1.
        Bool16, Bool32, Bool64, Bool128,
        /// Bits that are no number.
        Byte,
    }
}

impl Element {
    /// Its packed size, unless this processor has no operation on it.
    pub fn bytes(self) -> Option<usize> {
        Operation::ALL.iter().find_map(|&operation| Some(kernels(operation, self)?.element_bytes))
    }

    /// Whether it has a floating-point number in it.
    pub fn is_floating(self) -> bool {
        use Element::*;
        matches!(
            self,
            F32 | F64 | F128 | LongDouble | ComplexF32 | ComplexF64 | ComplexF128 | ComplexLongDouble
        ) || matches!(self, FloatInt | DoubleInt | LongDoubleInt | FloatFloat | DoubleDouble)
    }
}

type Found = Option<&'static Kernels>;

pub(super) fn kernels(operation: Operation, element: Element) -> Found {
    let family = match element {
        Element::I8 => integer::<i8>,
        Element::I16 => integer::<i16>,
        Element::I32 => integer::<i32>,
        Element::I64 => integer::<i64>,
        Element::I128 => integer::<i128>,
        Element::U8 => integer::<u8>,
        Element::U16 => integer::<u16>,
        Element::U32 => integer::<u32>,
        Element::U64 => integer::<u64>,
        Element::Bool => logical::<u8>,
        Element::Bool16 => logical::<u16>,
        Element::Bool32 => logical::<u32>,
        Element::Bool64 => logical::<u64>,
        Element::Bool128 => logical::<i128>,
        Element::Byte => bitwise::<u8>,
        Element::F32 => real::<f32>,
        Element::F64 => real::<f64>,
        Element::F128 => real::<Quad>,
        Element::ComplexF32 => arithmetic::<Complex<f32>>,
        Element::ComplexF64 => arithmetic::<Complex<f64>>,
        Element::ComplexF128 => arithmetic::<Complex<Quad>>,
        Element::ShortInt => located::<Located<i16, i32>>,
        Element::IntInt => located::<Located<i32, i32>>,
        Element::LongInt => located::<Located<i64, i32>>,
        Element::FloatInt => located::<Located<f32, i32>>,
        Element::DoubleInt => located::<Located<f64, i32>>,
        Element::FloatFloat => located::<Located<f32, f32>>,
        Element::DoubleDouble => located::<Located<f64, f64>>,
        #[cfg(target_arch = "x86_64")]
        Element::LongDouble => real::<LongDouble>,
        #[cfg(target_arch = "x86_64")]
        Element::ComplexLongDouble => arithmetic::<Complex<LongDouble>>,
        #[cfg(target_arch = "x86_64")]
        Element::LongDoubleInt => located::<Located<LongDouble, i32>>,
        #[cfg(not(target_arch = "x86_64"))]
        Element::LongDouble | Element::ComplexLongDouble | Element::LongDoubleInt => return None,
    };
    family(operation)
}

fn integer<T: Arithmetic + Ordered + Bits>(operation: Operation) -> Found {
    real::<T>(operation).or_else(|| logical::<T>(operation)).or_else(|| bitwise::<T>(operation))
}

fn bitwise<T: Bits>(operation: Operation) -> Found {
    match operation {
        Operation::BitAnd => Some(Kernels::of::<T, BitAnd>()),
        Operation::BitOr => Some(Kernels::of::<T, BitOr>()),
        Operation::BitXor => Some(Kernels::of::<T, BitXor>()),
        _ => None,
    }
}

fn logical<T: Bits>(operation: Operation) -> Found {
    match operation {
        Operation::LogicalAnd => Some(Kernels::of::<T, LogicalAnd>()),
        Operation::LogicalOr => Some(Kernels::of::<T, LogicalOr>()),
        Operation::LogicalXor => Some(Kernels::of::<T, LogicalXor>()),
        _ => None,
    }
}

fn real<T: Arithmetic + Ordered>(operation: Operation) -> Found {
    match operation {
        Operation::Min => Some(Kernels::of::<T, Min>()),
        Operation::Max => Some(Kernels::of::<T, Max>()),
        _ => arithmetic::<T>(operation),
    }
}

fn arithmetic<T: Arithmetic>(operation: Operation) -> Found {
    match operation {
        Operation::Sum => Some(Kernels::of::<T, Sum>()),
        Operation::Product => Some(Kernels::of::<T, Product>()),
        _ => None,
    }
}

fn located<T: Ordered>(operation: Operation) -> Found {
    match operation {
        Operation::MinLoc => Some(Kernels::of::<T, Min>()),
        Operation::MaxLoc => Some(Kernels::of::<T, Max>()),
        _ => None,
    }
}
