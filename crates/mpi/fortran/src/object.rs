//! The executable and the shared libraries that are loaded, and the sections of their files.

use std::ffi::{CStr, OsStr, c_int, c_void};
use std::fs::File;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::{ptr, slice};

use libc::{Elf64_Ehdr, Elf64_Phdr, Elf64_Shdr, Elf64_Sym};

use crate::Ref;

const DT_STRTAB: usize = 5;
const DT_STRSZ: usize = 10;
const SHT_SYMTAB: u32 = 2;
/// The start of a file, which has its headers and its build's identifier.
const HEAD_BYTES: usize = 1024;

/// The executable or a shared library, while it stays loaded.
pub struct Object<'a> {
    pub base: usize,
    /// Empty for the executable.
    pub name: &'a CStr,
    headers: &'a [Elf64_Phdr],
}

impl<'a> Object<'a> {
    /// # Safety
    /// The description must be the loader's.
    pub unsafe fn of(info: &libc::dl_phdr_info) -> Self {
        // SAFETY: the caller's promise.
        let (name, headers) = unsafe {
            (CStr::from_ptr(info.dlpi_name), slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()))
        };
        Self { base: info.dlpi_addr as usize, name, headers }
    }

    pub fn at(address: Ref) -> Option<Self> {
        unsafe extern "C" fn visit(info: *mut libc::dl_phdr_info, _: usize, search: *mut c_void) -> c_int {
            // SAFETY: the loader passes a description, and the pointer that it was given below.
            unsafe {
                let (object, (address, found)) =
                    (Object::of(&*info), &mut *search.cast::<(usize, Option<Object>)>());
                *found = object.has(*address).then_some(object);
                found.is_some().into()
            }
        }
        let mut search: (usize, Option<Self>) = (address.addr(), None);
        // SAFETY: `search` outlives the call.
        unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut search).cast()) };
        search.1
    }

    /// None if it cannot be read, or has been replaced.
    pub fn file(&self) -> Option<ObjectFile> {
        let path = if self.name.is_empty() { c"/proc/self/exe" } else { self.name };
        let file = File::open(OsStr::from_bytes(path.to_bytes())).ok()?;
        let head = read_at(&file, 0, HEAD_BYTES)?;
        let (_, first) = self.segments(libc::PT_LOAD).find(|(header, _)| header.p_offset == 0)?;
        // SAFETY: at least a page is mapped there.
        let loaded = unsafe { slice::from_raw_parts(ptr::with_exposed_provenance(first.start), HEAD_BYTES) };
        if head.as_slice() != loaded {
            return None;
        }
        // SAFETY: any bytes are valid for these records.
        unsafe {
            let header = records::<Elf64_Ehdr>(&head).next()?;
            let table =
                read_at(&file, header.e_shoff, usize::from(header.e_shnum) * size_of::<Elf64_Shdr>())?;
            Some(ObjectFile {
                file,
                sections: records(&table).collect(),
                names_index: header.e_shstrndx.into(),
            })
        }
    }

    /// Those of the symbols that it imports or exports.
    pub fn dynamic_names(&self) -> impl Iterator<Item = &'a CStr> {
        let entry = |wanted: usize| {
            let (_, section) = self.segments(libc::PT_DYNAMIC).next()?;
            let first = ptr::with_exposed_provenance::<[usize; 2]>(section.start);
            // SAFETY: the section is pairs of a tag and a value.
            let entries = unsafe { slice::from_raw_parts(first, section.len() / size_of::<[usize; 2]>()) };
            entries.iter().find(|&&[tag, _]| tag == wanted).map(|&[_, value]| value)
        };
        let table = entry(DT_STRTAB).zip(entry(DT_STRSZ)).map_or(&[][..], |(start, bytes)| {
            // The loader has added the base, unless the section is read-only.
            let start = if self.has(start) { start } else { self.base.wrapping_add(start) };
            // SAFETY: the table is mapped, and does not change.
            unsafe { slice::from_raw_parts(ptr::with_exposed_provenance::<u8>(start), bytes) }
        });
        table.split_inclusive(|&byte| byte == 0).filter_map(|name| CStr::from_bytes_with_nul(name).ok())
    }

    pub fn has(&self, address: usize) -> bool {
        self.segments(libc::PT_LOAD).any(|(_, span)| span.contains(&address))
    }

    pub fn can_write(&self, address: usize) -> bool {
        self.segments(libc::PT_LOAD)
            .any(|(header, span)| header.p_flags & libc::PF_W != 0 && span.contains(&address))
    }

    pub fn segments(&self, kind: u32) -> impl Iterator<Item = (&Elf64_Phdr, Range<usize>)> {
        self.headers.iter().filter(move |header| header.p_type == kind).map(|header| {
            let start = self.base.wrapping_add(header.p_vaddr as usize);
            (header, start..start + header.p_memsz as usize)
        })
    }
}

pub struct ObjectFile {
    file: File,
    sections: Vec<Elf64_Shdr>,
    /// Which section has the names of all.
    names_index: usize,
}

impl ObjectFile {
    /// The full table of symbols, and their names.
    pub fn symbols(&self) -> Option<(Vec<Elf64_Sym>, Vec<u8>)> {
        let table = self.sections.iter().find(|section| section.sh_type == SHT_SYMTAB)?;
        let names = self.contents(self.sections.get(table.sh_link as usize)?)?;
        // SAFETY: any bytes are a valid symbol.
        Some((unsafe { records(&self.contents(table)?).collect() }, names))
    }

    /// The contents of the section with this name.
    pub fn named(&self, name: &CStr) -> Option<Vec<u8>> {
        let names = self.contents(self.sections.get(self.names_index)?)?;
        let is_it = |section: &&Elf64_Shdr| {
            names
                .get(section.sh_name as usize..)
                .is_some_and(|rest| rest.starts_with(name.to_bytes_with_nul()))
        };
        self.contents(self.sections.iter().find(is_it)?)
    }

    fn contents(&self, section: &Elf64_Shdr) -> Option<Vec<u8>> {
        read_at(&self.file, section.sh_offset, section.sh_size as usize)
    }
}

fn read_at(file: &File, offset: u64, bytes: usize) -> Option<Vec<u8>> {
    let mut contents = vec![0; bytes];
    file.read_exact_at(&mut contents, offset).ok().map(|()| contents)
}

/// # Safety
/// Any bytes must be a valid `T`.
unsafe fn records<T>(bytes: &[u8]) -> impl Iterator<Item = T> {
    // SAFETY: the caller's promise, and each piece has the size of one.
    bytes.chunks_exact(size_of::<T>()).map(|record| unsafe { record.as_ptr().cast::<T>().read_unaligned() })
}
