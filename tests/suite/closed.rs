//! A program may close its standard descriptors. The library's own never take their numbers.

use crate::passes_on;

#[test]
fn before_start_up() {
    passes_on("2,1", "block", "closed", "before");
}

#[test]
fn after_start_up() {
    passes_on("2x3", "block", "closed", "after");
}
