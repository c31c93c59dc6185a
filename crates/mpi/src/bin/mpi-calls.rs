//! Prints the generated `docs/calls.md`, for `make pages`.

const PAGE: &str = include_str!(concat!(env!("OUT_DIR"), "/calls.md"));

fn main() {
    print!("{PAGE}");
}

#[test]
fn the_page_of_calls_is_current() {
    assert!(
        PAGE == include_str!("../../../../docs/calls.md"),
        "the ABI's table has changed: run `make pages`"
    );
}
