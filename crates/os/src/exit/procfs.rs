//! Reading the kernel's files about a process, without the heap.

use std::ffi::CStr;
use std::mem;
use std::ops::Range;

use rustix::fs::{Mode, OFlags, open};

/// Visits the start of each line, and says whether that was all of the file.
pub fn for_each_line(path: &CStr, mut visit: impl FnMut(&str)) -> bool {
    let Ok(file) = open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()) else { return false };
    let (mut piece, mut line, mut length) = ([0; 2048], [0; 40], 0);
    loop {
        let bytes = match rustix::io::read(&file, &mut piece) {
            Ok(bytes @ 1..) => bytes,
            end => return end.is_ok(),
        };
        for &byte in &piece[..bytes] {
            if byte == b'\n' {
                visit(str::from_utf8(&line[..mem::take(&mut length)]).unwrap_or_default());
            } else if length < line.len() {
                line[length] = byte;
                length += 1;
            }
        }
    }
}

/// Likewise for this process's mappings of some kinds. A line starts like `7f00-7f80 rw-p`, and ends that with its kind.
pub fn for_each_mapping(kinds: &[&str], mut visit: impl FnMut(Range<usize>)) -> bool {
    let parse = |line: &str| {
        let (addresses, rest) = line.split_once(' ')?;
        let (start, end) =
            addresses.split_once('-').filter(|_| kinds.iter().any(|kind| rest.starts_with(kind)))?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    for_each_line(c"/proc/self/maps", |line| {
        if let Some(mapping) = parse(line) {
            visit(mapping);
        }
    })
}
