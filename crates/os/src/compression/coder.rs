//! Choosing the routines that code a block: one pair for each order, compiled for each kind of processor.

use super::block::Block;
use super::kernels::Portable;

/// The routines for one order, on instructions that this processor has.
#[derive(Clone, Copy)]
pub struct Coder {
    pub order: u8,
    encode: unsafe fn(&mut Block, usize) -> usize,
    decode: unsafe fn(&mut Block, usize, usize) -> Option<()>,
}

/// Defines a function from an order to its [`Coder`], which gives `None` unless the processor has the features.
macro_rules! path {
    ($name:ident, $kernels:expr $(, $feature:tt)*) => {
        fn $name(order: u8) -> Option<Coder> {
            $(#[target_feature(enable = $feature)])*
            fn encode<const ORDER: usize>(block: &mut Block, rows: usize) -> usize {
                block.encode::<ORDER>($kernels, rows)
            }
            $(#[target_feature(enable = $feature)])*
            fn decode<const ORDER: usize>(block: &mut Block, rows: usize, bytes: usize) -> Option<()> {
                block.decode::<ORDER>($kernels, rows, bytes)
            }
            $(is_x86_feature_detected!($feature).then_some(())?;)*
            Some(match order {
                1 => Coder { order, encode: encode::<1>, decode: decode::<1> },
                2 => Coder { order, encode: encode::<2>, decode: decode::<2> },
                3 => Coder { order, encode: encode::<3>, decode: decode::<3> },
                4 => Coder { order, encode: encode::<4>, decode: decode::<4> },
                _ => return None,
            })
        }
    };
}

path!(portable, Portable);
#[cfg(target_arch = "x86_64")]
path!(avx2, super::x86::Avx2::new(), "avx2", "bmi1", "bmi2", "lzcnt", "popcnt");
#[cfg(target_arch = "x86_64")]
path!(
    avx512,
    super::x86::Avx512::new(),
    "avx512dq",
    "avx512vl",
    "avx512vbmi2",
    "bmi1",
    "bmi2",
    "lzcnt",
    "popcnt"
);

/// The fastest first. All make the same code.
pub const PATHS: &[fn(u8) -> Option<Coder>] = &[
    #[cfg(target_arch = "x86_64")]
    avx512,
    #[cfg(target_arch = "x86_64")]
    avx2,
    portable,
];

impl Coder {
    /// `None` if there is no such order.
    pub fn best(order: u8) -> Option<Self> {
        PATHS.iter().find_map(|path| path(order))
    }

    /// See [`Block::encode`].
    pub fn encode(self, block: &mut Block, rows: usize) -> usize {
        // SAFETY: a coder is made only if the processor has its features.
        unsafe { (self.encode)(block, rows) }
    }

    /// See [`Block::decode`].
    pub fn decode(self, block: &mut Block, rows: usize, bytes: usize) -> Option<()> {
        // SAFETY: as for `encode`.
        unsafe { (self.decode)(block, rows, bytes) }
    }
}
