//! The error classes, codes and strings that a program adds. They are numbered on from `MPI_ERR_LASTCODE`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::Mutex;
use std::sync::atomic::{AtomicI32, Ordering};

use crate::abi::*;
use crate::error::{Result, fail};
use crate::guard::lock;

#[derive(Clone)]
pub struct Added {
    /// The code's error class. For a class, that is itself.
    pub class: c_int,
    pub text: Option<String>,
}

type Codes = BTreeMap<c_int, Added>;

static CODES: Mutex<Codes> = Mutex::new(Codes::new());

/// The attribute `MPI_LASTUSEDCODE`.
pub static LAST_CLASS: AtomicI32 = AtomicI32::new(ERR_LASTCODE);

pub fn get(code: c_int) -> Option<Added> {
    lock(&CODES).get(&code).cloned()
}

pub fn add_error_class(class: &Cell<c_int>) -> Result {
    let codes = &mut lock(&CODES);
    class.set(next_number(codes));
    codes.insert(class.get(), Added { class: class.get(), text: None });
    note_last_class(codes);
    Ok(())
}

pub fn add_error_code(class: c_int, code: &Cell<c_int>) -> Result {
    let codes = &mut lock(&CODES);
    let is_predefined = class != SUCCESS && ERROR_CLASSES.iter().any(|(known, _)| *known == class);
    if !is_predefined && entry(codes, class)?.class != class {
        fail!(ERR_ARG, "{class} is a code, and not a class");
    }
    code.set(next_number(codes));
    codes.insert(code.get(), Added { class, text: None });
    Ok(())
}

pub fn add_error_string(code: c_int, text: Text) -> Result {
    entry(&mut lock(&CODES), code)?.text = Some(text.read()?);
    Ok(())
}

pub fn remove_error_class(class: c_int) -> Result {
    let codes = &mut lock(&CODES);
    if entry(codes, class)?.class != class {
        fail!(ERR_ARG, "{class} is a code, and not a class");
    }
    if let Some((code, _)) = codes.iter().find(|&(&code, added)| added.class == class && code != class) {
        fail!(ERR_ARG, "the class {class} still has the code {code}");
    }
    remove(codes, class)
}

pub fn remove_error_code(code: c_int) -> Result {
    let codes = &mut lock(&CODES);
    if entry(codes, code)?.class == code {
        fail!(ERR_ARG, "{code} is a class, and not a code");
    }
    remove(codes, code)
}

pub fn remove_error_string(code: c_int) -> Result {
    match entry(&mut lock(&CODES), code)?.text.take() {
        Some(_) => Ok(()),
        None => fail!(ERR_ARG, "{code} has no string"),
    }
}

fn entry(codes: &mut Codes, code: c_int) -> Result<&mut Added> {
    match codes.get_mut(&code) {
        Some(added) => Ok(added),
        None => fail!(ERR_ARG, "{code} is not a class or code that the program has added"),
    }
}

fn remove(codes: &mut Codes, code: c_int) -> Result {
    if entry(codes, code)?.text.is_some() {
        fail!(ERR_ARG, "{code} still has a string");
    }
    codes.remove(&code);
    note_last_class(codes);
    Ok(())
}

fn next_number(codes: &Codes) -> c_int {
    codes.keys().next_back().unwrap_or(&ERR_LASTCODE) + 1
}

fn note_last_class(codes: &Codes) {
    let last = codes.values().map(|added| added.class).fold(ERR_LASTCODE, c_int::max);
    LAST_CLASS.store(last, Ordering::Relaxed);
}
