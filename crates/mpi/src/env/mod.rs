//! What a program may ask about its surroundings: `MPI_INFO_ENV`, the predefined attributes, and Fortran's sizes.

pub(crate) mod abort;
pub(crate) mod about;
pub(crate) mod info;
pub(crate) mod init;
pub(crate) mod memory;
pub(crate) mod tools;

use std::cell::Cell;
use std::env;
use std::ffi::c_int;
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;

use self::info::Entries;
use crate::abi::*;
use crate::error::added;
use crate::error::{Result, fail};
use crate::{argument, comm};

/// Buffers may be in any of the host's memory, and in no device's.
pub const MEMORY_KINDS: (&str, &str) = ("mpi_memory_alloc_kinds", "mpi,system");

/// The keys and values of `MPI_INFO_ENV`.
pub fn entries() -> Entries {
    entries_for(env::args_os().map(OsStringExt::into_vec).collect())
}

fn entries_for(command_line: Vec<Vec<u8>>) -> Entries {
    let level = Cell::default();
    let level_name = |()| match level.get() {
        THREAD_SINGLE => "MPI_THREAD_SINGLE",
        THREAD_FUNNELED => "MPI_THREAD_FUNNELED",
        THREAD_SERIALIZED => "MPI_THREAD_SERIALIZED",
        _ => "MPI_THREAD_MULTIPLE",
    };
    let entries = [
        ("command", command_line.first().cloned()),
        ("argv", command_line.get(1..).filter(|rest| !rest.is_empty()).map(|rest| rest.join(&b' '))),
        ("maxprocs", comm::get(COMM_WORLD).ok().map(|world| world.size().to_string().into())),
        ("host", init::get().ok().map(|job| job.node_name().into())),
        ("arch", Some(env::consts::ARCH.into())),
        ("wdir", env::current_dir().ok().map(|path| path.into_os_string().into_vec())),
        ("thread_level", init::query_thread(&level).ok().map(level_name).map(Vec::from)),
        (MEMORY_KINDS.0, Some(MEMORY_KINDS.1.into())),
    ];
    let fitting = |value: Vec<u8>| value.into_iter().take(MAX_INFO_VAL as usize - 1).collect();
    entries.into_iter().filter_map(|(key, value)| Some((key.into(), fitting(value?)))).collect()
}

pub fn info_create_env(count: c_int, words: *mut Text, info: &Cell<Info>) -> Result {
    // SAFETY: the caller's contract.
    let entries = match unsafe { argument::nullable_array(words, count.into()) } {
        [] => entries(),
        words => entries_for(words.iter().map(|word| word.get().bytes()).collect::<Result<_>>()?),
    };
    info::give(entries, info)
}

/// The address of a predefined attribute's integer. The standard asks them of the world, and programs of any
/// communicator.
pub fn attribute(keyval: c_int) -> Result<Option<Address>> {
    static PROGRAM: OnceLock<c_int> = OnceLock::new();
    static UNIVERSE: OnceLock<c_int> = OnceLock::new();
    let (job, world) = (init::get()?, comm::get(COMM_WORLD)?);
    let integer: &'static c_int = match keyval {
        TAG_UB => &c_int::MAX,
        IO => &ANY_SOURCE,
        HOST => &PROC_NULL,
        WTIME_IS_GLOBAL => &0,
        APPNUM => PROGRAM.get_or_init(|| job.program().unwrap_or(0) as c_int),
        // Nothing can be spawned.
        UNIVERSE_SIZE => UNIVERSE.get_or_init(|| world.size() as c_int),
        LASTUSEDCODE => return Ok(Some(Address::of(added::LAST_CLASS.as_ptr()))),
        _ => return Ok(None),
    };
    Ok(Some(Address::of(integer)))
}

/// Shoal does not look at the hardware within a node, so it has nothing to list.
pub fn get_hw_resource_info(info: &Cell<Info>) -> Result {
    info::info_create(info)
}

pub fn abi_get_info(info: &Cell<Info>) -> Result {
    let sizes = [("aint", size_of::<Aint>()), ("count", size_of::<Count>()), ("offset", size_of::<Offset>())];
    info::give(sizes.map(size_entry), info)
}

/// The Fortran types are fixed when Shoal is built, with gfortran's default kinds.
pub fn abi_get_fortran_info(info: &Cell<Info>) -> Result {
    const OPTIONAL_TYPES: &str = "logical1 logical2 logical4 logical8 logical16 integer1 integer2 integer4 \
        integer8 integer16 real2 real4 real8 real16 complex4 complex8 complex16 complex32 double_complex";
    let sizes = [("logical", 4), ("integer", 4), ("real", 4), ("double_precision", 8)].map(size_entry);
    let is_supported = |name| !matches!(name, "real2" | "complex4");
    let support = |name| (format!("mpi_{name}_supported"), is_supported(name).to_string());
    info::give(sizes.into_iter().chain(OPTIONAL_TYPES.split(' ').map(support)), info)
}

fn size_entry((name, bytes): (&str, usize)) -> (String, String) {
    (format!("mpi_{name}_size"), bytes.to_string())
}

pub fn abi_get_fortran_booleans(
    bytes: c_int,
    truth: Address,
    falsity: Address,
    is_set: &Cell<c_int>,
) -> Result {
    let store = |place: Address, value: bool| match bytes {
        1 => place.store(u8::from(value)),
        2 => place.store(u16::from(value)),
        4 => place.store(u32::from(value)),
        8 => place.store(u64::from(value)),
        16 => place.store(u128::from(value)),
        _ => fail!(ERR_ARG, "no LOGICAL has {bytes} bytes"),
    };
    store(truth, true)?;
    store(falsity, false)?;
    is_set.set(1);
    Ok(())
}

pub fn abi_set_fortran_info(_: Info) -> Result {
    fail!(ERR_ABI, "the Fortran types are already set")
}

pub fn abi_set_fortran_booleans(_: c_int, _: Address, _: Address) -> Result {
    fail!(ERR_ABI, "the Fortran booleans are already set")
}

/// It is there for profilers to intercept.
pub fn pcontrol(_level: c_int) -> Result {
    Ok(())
}
