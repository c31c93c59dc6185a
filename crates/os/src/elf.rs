//! The program's loaded objects and their symbols. Unlike `dlsym` this needs no heap, and sees those in a local scope.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ops::Range;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;
use std::{iter, mem, ptr, slice};

use libc::{Elf64_Ehdr, Elf64_Phdr, Elf64_Shdr, Elf64_Sym};
use rustix::fs::{Mode, OFlags, fstat, open};
use rustix::mm::{MapFlags, ProtFlags, mmap};

use crate::limits::LISTED_OBJECTS;

const SHT_SYMTAB: u32 = 2;
const DT_NEEDED: usize = 1;
const DT_PLTRELSZ: usize = 2;
const DT_STRTAB: usize = 5;
const DT_SYMTAB: usize = 6;
const DT_RELA: usize = 7;
const DT_RELASZ: usize = 8;
const DT_STRSZ: usize = 10;
const DT_JMPREL: usize = 23;
const DT_FINI_ARRAY: usize = 26;
const DT_FINI_ARRAYSZ: usize = 28;
const DT_GNU_HASH: usize = 0x6fff_fef5;

/// A symbol's name, for [`Object::function`]. A linker exports from an executable only what some library refers to. So this
/// also refers to the symbol, weakly, and a runtime that is linked statically can still be found.
#[macro_export]
macro_rules! wanted {
    ($name:expr) => {{
        mod reference {
            std::arch::global_asm!(
                ".pushsection .data.rel.ro.shoal_wanted, \"awR\"",
                ".balign 8",
                concat!(".weak ", $name),
                concat!(".quad ", $name),
                ".popsection",
            );
        }
        match std::ffi::CStr::from_bytes_with_nul(concat!($name, "\0").as_bytes()) {
            Ok(name) => name,
            Err(_) => panic!("a name has no zero inside"),
        }
    }};
}
pub use wanted;

/// A `fn()`, or null. It is no `OnceLock`, since a signal handler may set it.
static PROGRESS: AtomicPtr<()> = AtomicPtr::new(ptr::null_mut());

/// Has `note` called now and then during each search, for a caller that must tell a long one from a hang.
pub fn report_progress_to(note: fn()) {
    PROGRESS.store(note as *mut (), Relaxed);
}

fn note_progress() {
    // SAFETY: only a `fn()` is ever stored, and null is `None`.
    if let Some(note) = unsafe { mem::transmute::<*mut (), Option<fn()>>(PROGRESS.load(Relaxed)) } {
        note();
    }
}

/// The executable or a shared library.
pub struct Object<'a>(&'a libc::dl_phdr_info, Option<&'a Executable>);

/// Whether the loader's list is read under its lock.
#[derive(Clone, Copy)]
pub enum Listing {
    /// Under the lock, as is usual.
    Locked,
    /// Only for an attempt, since it crashes if an object is unloaded meanwhile.
    Unlocked,
}

/// Visits each loaded object. With `executable`, the symbols that the program does not export are seen too.
pub fn for_each(listing: Listing, executable: Option<&Executable>, visit: &mut dyn FnMut(&Object)) {
    type Visit<'a> = &'a mut dyn FnMut(&libc::dl_phdr_info);
    unsafe extern "C" fn call(info: *mut libc::dl_phdr_info, _: usize, visit: *mut c_void) -> c_int {
        // SAFETY: the loader passes a description, and the pointer that it was given below.
        unsafe { (*visit.cast::<Visit>())(&*info) };
        0
    }
    let mut visit: Visit = &mut |info| {
        note_progress();
        // SAFETY: the loader says how many headers there are.
        let headers =
            unsafe { slice::from_raw_parts(info.dlpi_phdr.cast::<Header>(), info.dlpi_phnum.into()) };
        visit(&Object(info, executable.filter(|it| it.headers == headers)))
    };
    match listing {
        // SAFETY: `visit` outlives the call.
        Listing::Locked => _ = unsafe { libc::dl_iterate_phdr(Some(call), (&raw mut visit).cast()) },
        Listing::Unlocked => list_as_a_debugger(visit),
    }
}

fn list_as_a_debugger(visit: &mut dyn FnMut(&libc::dl_phdr_info)) {
    /// The starts of `struct r_debug` and `struct link_map`, which are in `<link.h>`.
    #[repr(C)]
    struct List {
        _version: c_int,
        first: *const Link,
    }
    #[repr(C)]
    struct Link {
        base: u64,
        name: *const c_char,
        _dynamic: usize,
        next: *const Link,
    }
    unsafe extern "C" {
        static _r_debug: List;
    }
    // SAFETY: the process is ending, and survives a fault here. Zeroes are a valid description.
    unsafe {
        for link in iter::successors(_r_debug.first.as_ref(), |link| link.next.as_ref()).take(LISTED_OBJECTS)
        {
            let mut info: libc::dl_phdr_info = mem::zeroed();
            // A file's header is at its base, unless it is an executable with fixed addresses.
            let (headers, count) =
                match ptr::with_exposed_provenance::<Elf64_Ehdr>(link.base as usize).as_ref() {
                    Some(head) if head.e_ident.starts_with(b"\x7fELF") => {
                        (link.base + head.e_phoff, head.e_phnum)
                    }
                    None if ptr::eq(link, _r_debug.first) => {
                        (libc::getauxval(libc::AT_PHDR), libc::getauxval(libc::AT_PHNUM) as u16)
                    }
                    _ => continue,
                };
            (info.dlpi_addr, info.dlpi_name) = (link.base, link.name);
            (info.dlpi_phdr, info.dlpi_phnum) = (ptr::with_exposed_provenance(headers as usize), count);
            visit(&info);
        }
    }
}

/// The bytes that describe a segment.
type Header = [u8; size_of::<Elf64_Phdr>()];

/// The full table of symbols in the executable's file, which also has those that its link has hidden.
pub struct Executable {
    /// They tell which object it is.
    headers: &'static [Header],
    symbols: &'static [Elf64_Sym],
    names: &'static [u8],
}

impl Executable {
    /// `None` if it is stripped. The file stays mapped.
    pub fn read() -> Option<Self> {
        /// Any bytes must be a valid `T`.
        unsafe fn records<T>(file: &[u8], offset: u64, count: u64) -> Option<&[T]> {
            // SAFETY: the caller's promise.
            let (misaligned, all, _) = unsafe { file.get(offset as usize..)?.align_to() };
            all.get(..count as usize).filter(|_| misaligned.is_empty())
        }
        let file = open(c"/proc/self/exe", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let bytes = fstat(&file).ok()?.st_size as usize;
        // SAFETY: the mapping is new, a running executable cannot be written, and the records are plain numbers.
        unsafe {
            let start = mmap(ptr::null_mut(), bytes, ProtFlags::READ, MapFlags::PRIVATE, &file, 0).ok()?;
            let file = slice::from_raw_parts(start.cast::<u8>(), bytes);
            let head = &records::<Elf64_Ehdr>(file, 0, 1)?[0];
            let sections = records::<Elf64_Shdr>(file, head.e_shoff, head.e_shnum.into())?;
            let symbols = sections.iter().find(|section| section.sh_type == SHT_SYMTAB)?;
            let names = sections.get(symbols.sh_link as usize)?;
            Some(Self {
                headers: records(file, head.e_phoff, head.e_phnum.into())?,
                symbols: records(file, symbols.sh_offset, symbols.sh_size / size_of::<Elf64_Sym>() as u64)?,
                names: records(file, names.sh_offset, names.sh_size)?,
            })
        }
    }

    fn offset_of(&self, name: &CStr) -> Option<usize> {
        note_progress();
        let is_named = |rest: &[u8]| rest.starts_with(name.to_bytes_with_nul());
        let is_it =
            |it: &&Elf64_Sym| it.st_shndx != 0 && self.names.get(it.st_name as usize..).is_some_and(is_named);
        Some(self.symbols.iter().find(is_it)?.st_value as usize)
    }
}

/// The addresses at which these bytes lie in a part of a loaded object.
pub fn occurrences(mut rest: Range<usize>, bytes: &[u8]) -> impl Iterator<Item = usize> {
    const PIECE_BYTES: usize = 256 << 10;
    iter::from_fn(move || {
        while !rest.is_empty() {
            note_progress();
            let (start, length) =
                (ptr::with_exposed_provenance(rest.start), rest.len().min(PIECE_BYTES + bytes.len()));
            // SAFETY: both ranges can be read.
            let found = unsafe { libc::memmem(start, length, bytes.as_ptr().cast(), bytes.len()) };
            if !found.is_null() {
                rest.start = found.addr() + 1;
                return Some(found.addr());
            }
            rest.start += PIECE_BYTES;
        }
        None
    })
}

impl Object<'_> {
    /// Whether its file's name starts so.
    pub fn is_named(&self, start: &str) -> bool {
        // SAFETY: the loader's names end in a zero.
        let path = unsafe { CStr::from_ptr(self.0.dlpi_name) }.to_bytes();
        path.rsplit(|&byte| byte == b'/').next().is_some_and(|name| name.starts_with(start.as_bytes()))
    }

    /// The loader has no name for the executable.
    pub fn file(&self) -> Option<std::path::PathBuf> {
        // SAFETY: as above.
        match unsafe { CStr::from_ptr(self.0.dlpi_name) }.to_str().ok()? {
            "" => std::env::current_exe().ok(),
            name => std::path::absolute(name).ok(),
        }
    }

    /// From its first address to its last.
    pub fn span(&self) -> Range<usize> {
        let loaded = self.segments(libc::PT_LOAD);
        loaded.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end)).unwrap_or(0..0)
    }

    /// The address of a function that it defines.
    pub fn function(&self, name: &CStr) -> Option<usize> {
        self.exported(name)
            .or_else(|| Some(self.base() + self.1?.offset_of(name)?))
            .or_else(|| self.noted(name))
    }

    /// `-lmpi_fortran` adds a note, which outlasts stripping. It gives the distance to a list of names and addresses.
    fn noted(&self, name: &CStr) -> Option<usize> {
        const HEAD: &[u8] = b"\x06\0\0\0\x04\0\0\0\x01\0\0\0Shoal\0\0\0";
        let note = self.segments(libc::PT_NOTE).find_map(|notes| occurrences(notes, HEAD).next())?;
        let distance = ptr::with_exposed_provenance::<i32>(note + HEAD.len());
        // SAFETY: the list ends in a null name.
        let [_, address] = unsafe {
            let list = distance.byte_offset(distance.read() as isize).cast::<[*const c_char; 2]>();
            let mut entries = (0..).map(|index| list.add(index).read()).take_while(|it| !it[0].is_null());
            entries.find(|it| CStr::from_ptr(it[0]) == name)?
        };
        // A function that it imports may have a stub inside it.
        Some(address.addr())
            .filter(|address| self.span().contains(address) && !self.has_name_like(&name.to_string_lossy()))
    }

    /// The virtual functions of the C++ class whose type has this name, which also outlasts stripping.
    pub fn virtuals(&self, class: &CStr) -> Option<*const usize> {
        const WORD_BYTES: usize = size_of::<usize>();
        let stored = |is_writable| {
            let headers = self.headers().iter().rev().filter(|it| it.p_type == libc::PT_LOAD);
            let headers = headers.filter(move |it| {
                it.p_flags & libc::PF_R != 0 && (it.p_flags & libc::PF_W != 0) == is_writable
            });
            headers.map(|it| self.place(it.p_vaddr, it.p_filesz))
        };
        // The type's record has the name as its second word. The functions follow a zero and the record's address.
        let find = |bytes: &[u8]| stored(true).find_map(|data| occurrences(data, bytes).next());
        stored(false).flat_map(|text| occurrences(text, class.to_bytes_with_nul())).find_map(|name| {
            let record = find(&name.to_ne_bytes())? - WORD_BYTES;
            let head = find([[0; WORD_BYTES], record.to_ne_bytes()].as_flattened())?;
            Some(ptr::with_exposed_provenance(head + 2 * WORD_BYTES))
        })
    }

    fn exported(&self, name: &CStr) -> Option<usize> {
        let hash = name
            .to_bytes()
            .iter()
            .fold(5381u32, |hash, &byte| hash.wrapping_mul(33).wrapping_add(byte.into()));
        let table = ptr::with_exposed_provenance::<u32>(self.address(DT_GNU_HASH)?);
        let symbols = ptr::with_exposed_provenance::<Elf64_Sym>(self.address(DT_SYMTAB)?);
        let names = self.address(DT_STRTAB)?;
        // SAFETY: the table is a header, a Bloom filter, buckets, and chains that end in an odd entry.
        unsafe {
            let [bucket_count, first_hashed, filter_words] = table.cast::<[u32; 3]>().read();
            let buckets = table.add(4 + 2 * filter_words as usize);
            let mut index = *buckets.add(hash.checked_rem(bucket_count)? as usize);
            while index != 0 {
                let symbol = &*symbols.add(index as usize);
                let own_name = CStr::from_ptr(ptr::with_exposed_provenance(names + symbol.st_name as usize));
                if symbol.st_shndx != 0 && own_name == name {
                    return Some(self.base() + symbol.st_value as usize);
                }
                let is_last = *buckets.add((bucket_count + index - first_hashed) as usize) % 2 == 1;
                index = if is_last { 0 } else { index + 1 };
            }
        }
        None
    }

    /// Whether it imports or exports a name that starts so, in any case of letters.
    pub fn has_name_like(&self, start: &str) -> bool {
        let (Some(first), Some(bytes)) = (self.address(DT_STRTAB), self.entry(DT_STRSZ)) else {
            return false;
        };
        // SAFETY: the table stays while the object is loaded.
        let names = unsafe { slice::from_raw_parts(ptr::with_exposed_provenance::<u8>(first), bytes) };
        // A linker may let one name be the end of another.
        let is_at = |address: usize| {
            let name = names[address - first..].get(..start.len());
            name.is_some_and(|name| name.eq_ignore_ascii_case(start.as_bytes()))
        };
        let initial = start.as_bytes()[0];
        [initial.to_ascii_lowercase(), initial.to_ascii_uppercase()]
            .iter()
            .any(|it| occurrences(first..first + bytes, slice::from_ref(it)).any(is_at))
    }

    /// The places where the loader has stored the address of a function that it imports.
    pub fn import_slots(&self, name: &CStr) -> impl Iterator<Item = usize> {
        self.imports().filter(move |it| it.0 == name).map(|it| it.1)
    }

    /// The same for all, with their names.
    pub fn imports(&self) -> impl Iterator<Item = (&CStr, usize)> {
        let (symbols, names) = (self.address(DT_SYMTAB), self.address(DT_STRTAB));
        let tables =
            [(DT_JMPREL, DT_PLTRELSZ), (DT_RELA, DT_RELASZ)].into_iter().filter_map(|(table, bytes)| {
                let first = ptr::with_exposed_provenance::<[usize; 3]>(self.address(table)?);
                // SAFETY: the loader has read the same table. Each entry is a place, a symbol with a kind, and an addend.
                Some(unsafe { slice::from_raw_parts(first, self.entry(bytes)? / size_of::<[usize; 3]>()) })
            });
        tables.flatten().filter_map(move |&[place, info, addend]| {
            let index = Some(info >> 32).filter(|&index| index != 0 && addend == 0)?;
            let symbols = ptr::with_exposed_provenance::<Elf64_Sym>(symbols?);
            let names = ptr::with_exposed_provenance::<c_char>(names?);
            // SAFETY: and the same symbol, whose name ends in a zero.
            let own_name = unsafe { CStr::from_ptr(names.add((*symbols.add(index)).st_name as usize)) };
            Some((own_name, self.base() + place))
        })
    }

    /// Whether it is linked with a library whose name starts so.
    pub fn needs(&self, start: &str) -> bool {
        let Some(names) = self.address(DT_STRTAB) else { return false };
        self.entries(DT_NEEDED).any(|offset| {
            // SAFETY: the loader has read the same name, which ends in a zero.
            let name = unsafe { CStr::from_ptr(ptr::with_exposed_provenance(names + offset)) };
            name.to_bytes().starts_with(start.as_bytes())
        })
    }

    /// What the loader would call at an exit, last to first.
    pub fn destructors(&self) -> &'static [unsafe extern "C" fn()] {
        let (Some(first), Some(bytes)) = (self.address(DT_FINI_ARRAY), self.entry(DT_FINI_ARRAYSZ)) else {
            return &[];
        };
        // SAFETY: the array stays while the object is loaded, and the process is about to end.
        unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(first), bytes / size_of::<usize>()) }
    }

    /// How many objects the loader has unloaded so far.
    pub fn unloadings(&self) -> u64 {
        self.0.dlpi_subs
    }

    fn base(&self) -> usize {
        self.0.dlpi_addr as usize
    }

    /// Its program headers.
    pub fn headers(&self) -> &[Elf64_Phdr] {
        // SAFETY: the loader says how many there are.
        unsafe { slice::from_raw_parts(self.0.dlpi_phdr, self.0.dlpi_phnum.into()) }
    }

    /// The addresses of `bytes` at this offset from its base.
    pub fn place(&self, offset: u64, bytes: u64) -> Range<usize> {
        let start = self.base().wrapping_add(offset as usize);
        start..start + bytes as usize
    }

    /// The addresses of its segments of this kind.
    pub fn segments(&self, kind: u32) -> impl Iterator<Item = Range<usize>> {
        self.headers().iter().filter(move |it| it.p_type == kind).map(|it| self.place(it.p_vaddr, it.p_memsz))
    }

    fn entry(&self, wanted: usize) -> Option<usize> {
        self.entries(wanted).next()
    }

    fn entries(&self, wanted: usize) -> impl Iterator<Item = usize> {
        let entries = self.segments(libc::PT_DYNAMIC).take(1).flat_map(|section| {
            let first = ptr::with_exposed_provenance::<[usize; 2]>(section.start);
            // SAFETY: the dynamic section is pairs of a tag and a value, up to a tag of 0.
            (0..).map(move |index| unsafe { *first.add(index) })
        });
        entries
            .take_while(|&[tag, _]| tag != 0)
            .filter(move |&[tag, _]| tag == wanted)
            .map(|[_, value]| value)
    }

    /// The loader has added the base to some entries, and not to others.
    fn address(&self, tag: usize) -> Option<usize> {
        self.entry(tag)
            .map(|value| if self.span().contains(&value) { value } else { self.base().wrapping_add(value) })
    }
}
