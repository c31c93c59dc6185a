//! Errors on files that the program may never have seen. They fail `MPI_Finalize`, so that lost output cannot end in status 0.
//!
//! MPI returns errors on files to a program that has not asked for them. The library cannot see a program compare a code with
//! `MPI_SUCCESS`. It can see one set a handler for files, ask for a code's class, or recover from a fault.
//! Asking for a code's text is not enough: many programs print that and go on.

use std::ffi::c_int;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use super::access::Moved;
use crate::abi::*;
use crate::error::{Error, Result, fail};
use crate::guard::lock;

struct Unchecked {
    /// The first error of each class, oldest first.
    errors: Vec<Kept>,
    /// The text of the last open that failed, which explains a later use of its null handle.
    failed_open: Option<String>,
    /// The results of requests, unless they are known to have succeeded or been reported.
    requests: Vec<Arc<Moved>>,
    has_recovered: bool,
}

struct Kept {
    class: c_int,
    text: String,
    is_of_fault: bool,
}

static UNCHECKED: Mutex<Unchecked> = Mutex::new(Unchecked {
    errors: Vec::new(),
    failed_open: None,
    requests: Vec::new(),
    has_recovered: false,
});

/// For an error that `call` returns under the default handler of files.
pub fn keep(call: &str, error: &Error) {
    let Unchecked { errors, failed_open, has_recovered, .. } = &mut *lock(&UNCHECKED);
    match (call, error.class()) {
        // These lose no data, and libraries use them to probe.
        ("MPI_File_open", _) => *failed_open = Some(error.text().to_owned()),
        ("MPI_File_delete" | "MPI_File_preallocate", _) | ("MPI_File_close", ERR_FILE) => {}
        // The program clears up after the fault, and this rank's part is synced. A new fault fails `MPI_Finalize` by itself.
        ("MPI_File_close", _) if *has_recovered && error.failure().is_some_and(shoal::link::is_fault) => {}
        (_, class) if errors.iter().any(|kept| kept.class == class) => {}
        (_, class) => {
            let cause = failed_open.as_deref().filter(|_| class == ERR_FILE);
            let text = cause.unwrap_or(error.text()).to_owned();
            errors.push(Kept { class, text, is_of_fault: error.failure().is_some() });
        }
    }
}

/// For a nonblocking read or write, under any handler. The program may free its request, or never wait for it.
pub fn watch(moved: Arc<Moved>) {
    let requests = &mut lock(&UNCHECKED).requests;
    if requests.len() == requests.capacity() {
        requests
            .retain(|moved| !moved.is_reported.load(Relaxed) && !matches!(moved.bytes.get(), Some(Ok(_))));
    }
    requests.push(moved);
}

/// A program that recovers has seen the fault, and may write its files again.
pub fn note_recovery() {
    let mut unchecked = lock(&UNCHECKED);
    unchecked.errors.retain(|kept| !kept.is_of_fault);
    unchecked.has_recovered = true;
}

/// The program has looked at an error of this class.
pub fn acknowledge(class: c_int) {
    lock(&UNCHECKED).errors.retain(|kept| kept.class != class);
}

/// The error for `MPI_Finalize`, if any is left.
pub fn check() -> Result {
    let Unchecked { errors, requests, .. } = &*lock(&UNCHECKED);
    if let Some(Kept { class, text, .. }) = errors.first() {
        fail!(
            *class,
            "an error on a file was not handled: {text}; if the program checks such codes, \
             have it call MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN) first"
        );
    }
    let mut unreported = requests.iter().filter(|moved| !moved.is_reported.load(Relaxed));
    match unreported.find_map(|moved| moved.bytes.get()?.clone().err()) {
        Some(error) => Err(Error::from(error).in_call("a freed or forgotten request")),
        None => Ok(()),
    }
}
