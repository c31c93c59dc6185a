//! The process's arguments as it was started. A C program may change them in place, as `strtok` and `getopt` do.

use std::ffi::OsString;
use std::sync::LazyLock;

static ORIGINAL: LazyLock<Vec<OsString>> = LazyLock::new(|| std::env::args_os().collect());

#[used]
#[unsafe(link_section = ".init_array")]
static COPY_BEFORE_MAIN: extern "C" fn() = copy;

extern "C" fn copy() {
    original();
}

/// The program's name, and then its arguments.
pub fn original() -> &'static [OsString] {
    &ORIGINAL
}
