//! What the plug-in tells the library of a reduction's operands. Both compile this file.

/// A set of the bits below. It is empty if no operand can be a real of 16 bytes.
pub type Operands = u8;

/// One may be `real(10)` or `complex(10)`.
pub const EXTENDED: Operands = 1;
/// One may be `real(16)` or `complex(16)`.
pub const QUADRUPLE: Operands = 2;
/// One is declared with no kind, as a dummy `type(*)` is.
pub const UNDECLARED: Operands = 4;
