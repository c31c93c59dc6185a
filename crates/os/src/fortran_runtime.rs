//! The calls that gfortran makes for `INQUIRE`, `CLOSE` and the like, for a program that goes on running.

use std::ffi::{c_char, c_int};
use std::os::fd::RawFd;
use std::{io, mem, ptr};

use crate::exit::objects::{self, Listing, Object};
use crate::limits::{FORTRAN_UNITS, HIGH_FORTRAN_UNITS};
use crate::open_files;

const HAS_IOSTAT: c_int = 1 << 5;
const HAS_NUMBER: c_int = 1 << 9;
const HAS_FILE: c_int = 1 << 14;
const HAS_POSITION: c_int = 1 << 18;
const OPEN_HAS_FILE: c_int = 1 << 8;
const OPEN_HAS_NEW_UNIT: c_int = 1 << 23;
const READ_HAS_FORMAT_AND_ADVANCE: c_int = 3 << 12;
const READ_HAS_POSITION: c_int = 1 << 17;
const FIRST_NEW_UNIT: c_int = -10;
const NO_UNIT: c_int = -1;

/// `st_parameter_common`, which is part of libgfortran's ABI. A statement reads only those further fields that its flags name.
#[repr(C)]
struct Common {
    flags: c_int,
    unit: c_int,
    source_file: *const c_char,
    line_and_message: [usize; 3],
    iostat: *mut c_int,
}

impl Common {
    fn new(flags: c_int, unit: c_int, iostat: *mut c_int) -> Self {
        Self {
            flags: HAS_IOSTAT | flags,
            unit,
            source_file: c"Shoal".as_ptr(),
            line_and_message: [0; 3],
            iostat,
        }
    }
}

/// The start of `st_parameter_open`.
#[repr(C)]
struct OpenParameters {
    common: Common,
    record_length: i64,
    file_bytes: usize,
    file: *const u8,
    status_to_asynchronous: [[usize; 2]; 14],
    new_unit: *mut c_int,
}

/// The start of `st_parameter_inquire`.
#[repr(C)]
struct Parameters {
    common: Common,
    exist_and_opened: [usize; 2],
    number: *mut c_int,
    named_to_position: [usize; 4],
    file: *const u8,
    file_bytes: usize,
    access_to_blank: [usize; 6],
    position: *mut u8,
    position_bytes: usize,
}

/// `st_parameter_dt`, whose end is the runtime's own scratch space.
#[repr(C)]
struct ReadParameters {
    common: Common,
    record_to_descriptor: [usize; 4],
    format: *const u8,
    format_bytes: usize,
    advance_bytes: usize,
    advance: *const u8,
    internal_unit_to_id: [usize; 5],
    position: i64,
    rest: [usize; 128],
}

type Read = unsafe extern "C" fn(*mut ReadParameters);
type Statement = unsafe extern "C" fn(*mut Parameters);
type Open = unsafe extern "C" fn(*mut OpenParameters);
type DescriptorOf = unsafe extern "C" fn(unit: &c_int) -> c_int;
type Tell = unsafe extern "C" fn(unit: &c_int) -> i64;
type Seek = unsafe extern "C" fn(unit: &c_int, offset: &i64, whence: &c_int, status: &mut c_int);

/// A copy of gfortran's runtime.
#[derive(Clone, Copy)]
pub(crate) struct Runtime {
    inquire: Statement,
    flush: Statement,
    close: Statement,
    rewind: Statement,
    /// A static runtime may lack these three.
    read: Option<[Read; 2]>,
    open: Option<Open>,
    descriptor_of: Option<DescriptorOf>,
    tell: Tell,
    seek: Seek,
}

/// Carries out a statement on a unit, or on a file. Only `INQUIRE` knows the flag that asks for the number.
fn execute(statement: Statement, unit: c_int, file: Option<&str>) -> io::Result<c_int> {
    let (mut iostat, mut number) = (0, NO_UNIT);
    // SAFETY: zeroes are valid in all fields, and the flags name only those that are set.
    unsafe {
        statement(&mut Parameters {
            common: Common::new(HAS_NUMBER | file.map_or(0, |_| HAS_FILE), unit, &mut iostat),
            number: &mut number,
            file: file.map_or(ptr::null(), str::as_ptr),
            file_bytes: file.map_or(0, str::len),
            ..mem::zeroed()
        });
    }
    if iostat == 0 { Ok(number) } else { Err(io::Error::from_raw_os_error(iostat)) }
}

impl Runtime {
    /// All that are loaded and not hidden. Python's packages may each bring their own.
    pub fn all() -> Vec<Self> {
        let mut all = Vec::new();
        objects::for_each(Listing::Locked, None, &mut |object| all.extend(Self::inside(object)));
        all
    }

    fn inside(object: &Object) -> Option<Self> {
        // SAFETY: the symbols are functions of these types.
        unsafe {
            let find = |name| object.function(name);
            let statement = |name| find(name).map(|it| mem::transmute::<usize, Statement>(it));
            Some(Self {
                inquire: statement(c"_gfortran_st_inquire")?,
                flush: statement(c"_gfortran_st_flush")?,
                close: statement(c"_gfortran_st_close")?,
                rewind: statement(c"_gfortran_st_rewind")?,
                read: find(c"_gfortran_st_read")
                    .zip(find(c"_gfortran_st_read_done"))
                    .map(|(begin, end)| [begin, end].map(|it| mem::transmute::<usize, Read>(it))),
                open: find(c"_gfortran_st_open").map(|it| mem::transmute::<usize, Open>(it)),
                descriptor_of: find(c"_gfortran_fnum_i4").map(|it| mem::transmute::<usize, DescriptorOf>(it)),
                tell: mem::transmute::<usize, Tell>(find(c"_gfortran_ftell")?),
                seek: mem::transmute::<usize, Seek>(find(c"_gfortran_fseek_sub")?),
            })
        }
    }

    /// The unit must be connected.
    pub fn tell(self, unit: c_int) -> i64 {
        // SAFETY: it only reads the number.
        unsafe { (self.tell)(&unit) }
    }

    pub fn seek(self, unit: c_int, offset: i64) -> io::Result<()> {
        // Only rewinding forgets that the end was met. It is refused for direct access, which needs no position.
        if execute(self.rewind, unit, None).is_err() {
            return Ok(());
        }
        self.set_stream_position(unit, offset);
        // SAFETY: the unit is connected.
        unsafe { (self.seek)(&unit, &offset, &libc::SEEK_SET, &mut 0) };
        if self.tell(unit) == offset {
            Ok(())
        } else {
            Err(io::Error::other(format!("cannot rewind unit {unit}")))
        }
    }

    /// A unit with stream access counts its position apart from its file's, and skips a seek to that count. Only `POS=` sets it.
    /// This reads no data. The runtime refuses the form that does not fit the unit, and both for other kinds of access.
    fn set_stream_position(self, unit: c_int, offset: i64) {
        let Some([begin, end]) = self.read else { return };
        let (format, advance) = ("()", "no");
        for form in [0, READ_HAS_FORMAT_AND_ADVANCE] {
            let mut iostat = 0;
            // SAFETY: zeroes are valid in all fields, and the flags name only those that are set.
            unsafe {
                let mut parameters = ReadParameters {
                    common: Common::new(READ_HAS_POSITION | form, unit, &mut iostat),
                    format: format.as_ptr(),
                    format_bytes: format.len(),
                    advance_bytes: advance.len(),
                    advance: advance.as_ptr(),
                    position: offset + 1,
                    ..mem::zeroed()
                };
                begin(&mut parameters);
                end(&mut parameters);
            }
        }
    }

    fn has_met_end(self, unit: c_int) -> bool {
        let (mut iostat, mut position) = (0, [0; 6]);
        // SAFETY: zeroes are valid in all fields, and the flags name only those that are set.
        unsafe {
            (self.inquire)(&mut Parameters {
                common: Common::new(HAS_POSITION, unit, &mut iostat),
                position: position.as_mut_ptr(),
                position_bytes: position.len(),
                ..mem::zeroed()
            });
        }
        position == *b"APPEND"
    }

    pub fn rewind_input(self) {
        const INPUT_UNIT: c_int = 5;
        let Some(descriptor_of) = self.descriptor_of else { return };
        // SAFETY: no unit of that number is left over from internal I/O.
        if unsafe { descriptor_of(&INPUT_UNIT) } == libc::STDIN_FILENO && self.has_met_end(INPUT_UNIT) {
            let _ = execute(self.rewind, INPUT_UNIT, None);
        }
    }

    pub fn flush(self, unit: c_int) -> io::Result<()> {
        // SAFETY: it is this thread's own.
        unsafe { *libc::__errno_location() = 0 };
        // The statement's status says only whether the unit is connected. Only `errno` shows a failed write.
        let is_connected = execute(self.flush, unit, None).is_ok();
        let cause = io::Error::last_os_error();
        if is_connected && !matches!(cause.raw_os_error(), Some(0 | libc::EINTR)) {
            Err(cause)
        } else {
            Ok(())
        }
    }

    pub fn close(self, unit: c_int) -> io::Result<()> {
        execute(self.close, unit, None).map(drop)
    }

    /// It waits for the unit's lock. One that is left over from internal I/O counts too.
    pub fn has(self, unit: c_int) -> bool {
        execute(self.inquire, unit, None).is_ok_and(|number| number != NO_UNIT)
    }

    /// Any of those that the file has.
    pub fn unit_named(self, name: &str) -> Option<c_int> {
        execute(self.inquire, 0, Some(name)).ok().filter(|&unit| unit != NO_UNIT)
    }

    pub fn unit_of(self, descriptor: RawFd) -> Option<c_int> {
        let of_same_file = self.unit_named(&format!("/proc/thread-self/fd/{descriptor}"))?;
        let Some(descriptor_of) = self.descriptor_of else { return Some(of_same_file) };
        // SAFETY: it crashes only for a unit that is left over from internal I/O, and is given none.
        let is_it = |unit: &c_int| unsafe { descriptor_of(unit) } == descriptor;
        Some(of_same_file)
            .filter(is_it)
            .or_else(|| self.find_new_unit(is_it))
            .or_else(|| (0..HIGH_FORTRAN_UNITS).find(is_it))
    }

    /// Searches the units of `NEWUNIT=`. What internal I/O has left over looks like one, but its number is free.
    /// So all free numbers are taken meanwhile.
    fn find_new_unit(self, is_it: impl Fn(&c_int) -> bool) -> Option<c_int> {
        let lowest = (FORTRAN_UNITS.start..=FIRST_NEW_UNIT).find(|&unit| self.has(unit))?;
        let mut taken = Vec::new();
        let found = loop {
            let Some(unit) = self.open_device(None) else { break None };
            taken.push(unit);
            if unit <= lowest {
                break (lowest..=FIRST_NEW_UNIT).find(&is_it);
            }
        };
        taken.into_iter().for_each(|unit| drop(self.close(unit)));
        found
    }

    /// Connects the unit, or else the first free one of `NEWUNIT=`, to a device, which the runtime neither buffers nor truncates.
    fn open_device(self, unit: Option<c_int>) -> Option<c_int> {
        // A program's own `OPEN` of the same one would change nothing.
        const DEVICE: &str = "/dev/zero";
        let (mut iostat, mut number) = (0, unit.unwrap_or(0));
        // SAFETY: the flags name only fields that are set.
        unsafe {
            self.open?(&mut OpenParameters {
                common: Common::new(
                    OPEN_HAS_FILE | unit.map_or(OPEN_HAS_NEW_UNIT, |_| 0),
                    number,
                    &mut iostat,
                ),
                file_bytes: DEVICE.len(),
                file: DEVICE.as_ptr(),
                new_unit: &mut number,
                ..mem::zeroed()
            });
        }
        (iostat == 0).then_some(number)
    }

    /// Connects a closed unit to a standard descriptor. Opening that by name would fail for a socket, and overwrite a file.
    pub fn connect(self, unit: c_int, descriptor: RawFd) -> io::Result<()> {
        let Some((unit, descriptor_of)) = self.open_device(Some(unit)).zip(self.descriptor_of) else {
            return Err(io::Error::other("it cannot be opened again; link the program with this mpifort"));
        };
        // SAFETY: the unit is connected.
        open_files::redirect(unsafe { descriptor_of(&unit) }, open_files::borrow(descriptor))
    }
}
