//! Info objects: keys and values, as bytes, in the order in which the keys came.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::Mutex;

use crate::abi::*;
use crate::env;
use crate::error::{Result, fail};
use crate::guard::lock;
use crate::handle::Table;

pub type Entries = Vec<(Vec<u8>, Vec<u8>)>;

static INFOS: Table<Info, Mutex<Entries>> = Table::new(ERR_INFO);

/// Sets `info` to a new object.
pub fn give<K: Into<Vec<u8>>, V: Into<Vec<u8>>>(
    entries: impl IntoIterator<Item = (K, V)>,
    info: &Cell<Info>,
) -> Result {
    let entries = entries.into_iter().map(|(key, value)| (key.into(), value.into())).collect();
    info.set(INFOS.insert(Mutex::new(entries))?);
    Ok(())
}

/// Checks the `info` argument of a call that takes no hint from it.
pub fn check(info: Info) -> Result {
    if info == INFO_NULL { Ok(()) } else { read(info, |_| ()) }
}

/// The value under `key` in a call's `info` argument, which may be null.
pub fn hint(info: Info, key: &str) -> Result<Option<String>> {
    let value = if info == INFO_NULL { None } else { value_of(info, key.as_bytes())? };
    Ok(value.map(|value| String::from_utf8_lossy(&value).trim().to_owned()))
}

fn read<T>(info: Info, reader: impl FnOnce(&Entries) -> T) -> Result<T> {
    if info == INFO_ENV { Ok(reader(&env::entries())) } else { change(info, |entries| reader(entries)) }
}

fn change<T>(info: Info, changer: impl FnOnce(&mut Entries) -> T) -> Result<T> {
    if info == INFO_ENV {
        fail!(ERR_INFO, "MPI_INFO_ENV cannot be changed");
    }
    // SAFETY: by the caller's contract no other thread frees it, and the reference ends here.
    Ok(changer(&mut lock(unsafe { INFOS.get(info)? })))
}

fn value_of(info: Info, key: &[u8]) -> Result<Option<Vec<u8>>> {
    read(info, |entries| place_of(entries, key).map(|place| entries[place].1.clone()))
}

fn place_of(entries: &Entries, key: &[u8]) -> Option<usize> {
    entries.iter().position(|(known, _)| known == key)
}

fn checked_key(key: Text) -> Result<Vec<u8>> {
    match key.bytes() {
        Ok(key) if (1..MAX_INFO_KEY as usize).contains(&key.len()) => Ok(key),
        _ => fail!(ERR_INFO_KEY, "a key must have from 1 to {} characters", MAX_INFO_KEY - 1),
    }
}

/// Gives `report` the value under `key`, and says in `flag` whether there is one.
fn look_up(info: Info, key: Text, flag: &Cell<c_int>, report: impl FnOnce(&[u8]) -> Result) -> Result {
    let value = value_of(info, &checked_key(key)?)?;
    flag.set(value.is_some().into());
    value.map_or(Ok(()), |value| report(&value))
}

fn checked_length(length: c_int) -> Result<usize> {
    usize::try_from(length).or_else(|_| fail!(ERR_ARG, "the length {length} is negative"))
}

pub fn info_create(info: &Cell<Info>) -> Result {
    give(Entries::new(), info)
}

pub fn info_dup(info: Info, copy: &Cell<Info>) -> Result {
    give(read(info, Entries::clone)?, copy)
}

pub fn info_free(info: &Cell<Info>) -> Result {
    INFOS.remove(info.get())?;
    info.set(INFO_NULL);
    Ok(())
}

pub fn info_set(info: Info, key: Text, value: Text) -> Result {
    let key = checked_key(key)?;
    let Some(value) = value.bytes().ok().filter(|value| value.len() <= MAX_INFO_VAL as usize) else {
        fail!(ERR_INFO_VALUE, "a value must be a string of at most {MAX_INFO_VAL} characters");
    };
    put(info, key, value)
}

/// Sets a key in a call's `info` argument, unless that is predefined.
pub fn report(info: Info, key: &str, value: &str) -> Result {
    if matches!(info, INFO_NULL | INFO_ENV) { Ok(()) } else { put(info, key.into(), value.into()) }
}

fn put(info: Info, key: Vec<u8>, value: Vec<u8>) -> Result {
    change(info, |entries| match place_of(entries, &key) {
        Some(place) => entries[place].1 = value,
        None => entries.push((key, value)),
    })
}

pub fn info_delete(info: Info, key: Text) -> Result {
    let key = checked_key(key)?;
    match change(info, |entries| place_of(entries, &key).map(|place| entries.remove(place)))? {
        Some(_) => Ok(()),
        None => fail!(ERR_INFO_NOKEY, "there is no key \"{}\"", key.escape_ascii()),
    }
}

/// Here `length` does not count the terminator.
pub fn info_get(info: Info, key: Text, length: c_int, value: Text, flag: &Cell<c_int>) -> Result {
    let capacity = checked_length(length)? + 1;
    look_up(info, key, flag, |found| value.store(found, capacity).map(drop))
}

pub fn info_get_valuelen(info: Info, key: Text, length: &Cell<c_int>, flag: &Cell<c_int>) -> Result {
    look_up(info, key, flag, |found| {
        length.set(found.len() as c_int);
        Ok(())
    })
}

/// Here `length` counts the terminator, and 0 asks only how much room the value needs.
pub fn info_get_string(
    info: Info,
    key: Text,
    length: &Cell<c_int>,
    value: Text,
    flag: &Cell<c_int>,
) -> Result {
    let capacity = checked_length(length.get())?;
    look_up(info, key, flag, |found| {
        length.set(found.len() as c_int + 1);
        if capacity == 0 { Ok(()) } else { value.store(found, capacity).map(drop) }
    })
}

pub fn info_get_nkeys(info: Info, count: &Cell<c_int>) -> Result {
    count.set(read(info, Entries::len)? as c_int);
    Ok(())
}

pub fn info_get_nthkey(info: Info, n: c_int, key: Text) -> Result {
    match read(info, |entries| Some(entries.get(usize::try_from(n).ok()?)?.0.clone()))? {
        Some(found) => key.store(&found, MAX_INFO_KEY as usize).map(drop),
        None => fail!(ERR_ARG, "there is no key number {n}"),
    }
}
