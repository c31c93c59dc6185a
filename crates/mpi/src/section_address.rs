//! Addresses inside a Fortran section with gaps, which count as if its elements lay end to end.
//!
//! The Fortran bindings describe the section by a datatype of absolute addresses, and pass an address that no memory has:
//!
//! ```text
//! binary 10 | the datatype's place in its table: 22 bits | the offset, plus half its range: 40 bits
//! ```
//!
//! Displacements work on that as on any address, and what a call makes of it is a region in the section itself. So no
//! request has a copy that somebody would have to fill or empty. Both libraries compile this file.

const OFFSET_BITS: u32 = 40;
pub const INDEX_BITS: u32 = 22;
const MARK: usize = 0b10;
const BIAS: usize = 1 << (OFFSET_BITS - 1);

/// The start of the section that a datatype describes. It means that for as long as the handle lives.
pub fn encode(datatype: usize) -> usize {
    let place = datatype % (1 << INDEX_BITS);
    (MARK << (INDEX_BITS + OFFSET_BITS)) + (place << OFFSET_BITS) + BIAS
}

#[inline(always)]
pub fn is_in_section(address: usize) -> bool {
    address >> (INDEX_BITS + OFFSET_BITS) == MARK
}

/// The datatype's place, and the offset in bytes.
pub fn decode(address: usize) -> (usize, isize) {
    ((address >> OFFSET_BITS) % (1 << INDEX_BITS), (address % (1 << OFFSET_BITS)) as isize - BIAS as isize)
}
