//! Handles, and the tables of the objects that they stand for.
//!
//! A handle is an index and a generation, never an address. So a stale or random one gives an error, and any
//! one fits a Fortran integer. Generations start at 1, which keeps clear of the predefined handles.
//! A slot that has had every generation rests while others serve, so that a handle comes back only after very many others.

use std::cell::UnsafeCell;
use std::collections::VecDeque;
use std::ffi::c_int;
use std::marker::PhantomData;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, AtomicU32, Ordering};

use shoal_os::BiasedMutex;

use crate::abi::{Datatype, ERR_NO_MEM};
use crate::error::{Error, Result, fail};
use crate::foreign;
use crate::limits::{HANDLE_GENERATIONS, HANDLE_INDEX_BITS, RESTING_SLOTS_BYTES};

const INDEX_MASK: u32 = (1 << HANDLE_INDEX_BITS) - 1;
const VACANT: u32 = 0;

/// The bits of a handle that is not predefined and that no table gives out, being of generation 0.
pub const UNTABLED: usize = INDEX_MASK as usize;

pub trait Handle: Copy {
    /// The type's C name, less the `MPI_`.
    const KIND: &str;
    fn from_bits(bits: usize) -> Self;
    fn bits(self) -> usize;
}

pub fn to_int(handle: impl Handle) -> c_int {
    handle.bits() as c_int
}

pub fn from_int<H: Handle>(integer: c_int) -> H {
    H::from_bits(integer as usize)
}

/// Under `-fdefault-real-8`, Fortran's `MPI_REAL` and its kin are numbers that only its bindings can resolve.
pub fn type_from_int(integer: c_int) -> Datatype {
    const PROMOTED: std::ops::Range<c_int> = 0x300..0x400;
    // SAFETY: the names end in a zero, nothing is loaded, and that is the function's type.
    let resolver = || unsafe {
        let bindings = libc::dlopen(c"libmpi_fortran.so.1".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        let function =
            (!bindings.is_null()).then(|| libc::dlsym(bindings, c"mpi_shoal_resolve_datatype".as_ptr()));
        std::mem::transmute::<*mut libc::c_void, Option<extern "C" fn(usize) -> usize>>(function?)
    };
    let resolve = PROMOTED.contains(&integer).then(resolver).flatten();
    resolve.map_or(from_int(integer), |resolve| Datatype::from_bits(resolve(integer as usize)))
}

/// The error for a handle that stands for no object. `may_be_stale` says that it may once have.
#[cold]
pub fn invalid<H: Handle>(class: c_int, handle: H, may_be_stale: bool) -> Error {
    let hint = foreign::library_of(handle, may_be_stale).map_or(String::new(), |library| {
        format!(
            "; it looks like one of {library}, so a second MPI is linked or its headers were used: look with ldd, \
             and build every part again with Shoal's mpicc or mpifort"
        )
    });
    let (kind, bits) = (H::KIND, handle.bits());
    Error::new(class, format_args!("the MPI_{kind} {bits:#x} is null, freed or not a handle{hint}"))
}

/// The objects of one kind. Looking one up takes no lock, since slots never move.
pub struct Table<H, T> {
    /// The error class of a bad handle.
    class: c_int,
    /// Chunk `k` holds the indices from `2^k` up to `2^(k + 1)`.
    chunks: [OnceLock<Box<[Slot<T>]>>; HANDLE_INDEX_BITS as usize],
    /// Where each chunk starts, once it has been made. A look-up then needs neither its state nor its length.
    starts: [AtomicPtr<Slot<T>>; HANDLE_INDEX_BITS as usize],
    vacancies: BiasedMutex<Vacancies>,
    handles: PhantomData<H>,
}

struct Slot<T> {
    handle: AtomicU32,
    object: UnsafeCell<Option<T>>,
}

// SAFETY: an object is written only by the thread that holds its vacancy or the lock.
unsafe impl<T: Send + Sync> Sync for Slot<T> {}

struct Vacancies {
    freed: Vec<u32>,
    /// The indices of slots that have had every generation, the latest last.
    resting: VecDeque<u32>,
    highest_index: u32,
}

impl<H: Handle, T> Table<H, T> {
    pub const fn new(class: c_int) -> Self {
        let vacancies =
            BiasedMutex::new(Vacancies { freed: Vec::new(), resting: VecDeque::new(), highest_index: 0 });
        let starts = [const { AtomicPtr::new(std::ptr::null_mut()) }; _];
        Self { class, chunks: [const { OnceLock::new() }; _], starts, vacancies, handles: PhantomData }
    }

    /// Makes inserting and removing cheap for this thread.
    pub fn favour_this_thread(&self) {
        self.vacancies.favour_this_thread();
    }

    pub fn insert(&self, object: T) -> Result<H> {
        self.insert_named(|_| object)
    }

    /// Makes an object that is to know its handle, if there is room for it.
    pub fn insert_named(&self, make: impl FnOnce(H) -> T) -> Result<H> {
        let vacancy = self.reserve()?;
        let object = make(H::from_bits(vacancy.handle as usize));
        Ok(vacancy.fill(object))
    }

    /// Makes room for an object.
    #[inline(always)]
    pub fn reserve(&self) -> Result<Vacancy<'_, H, T>> {
        match self.vacancies.lock().next_handle(RESTING_SLOTS_BYTES / size_of::<Slot<T>>()) {
            Some(handle) => Ok(Vacancy { table: self, handle }),
            None => fail!(ERR_NO_MEM, "{INDEX_MASK} MPI_{} handles are in use; free some", H::KIND),
        }
    }

    /// # Safety
    /// The handle must not be removed or changed while the reference is in use.
    #[inline]
    pub unsafe fn get(&self, handle: H) -> Result<&T> {
        // SAFETY: the caller's promise.
        unsafe { self.find(handle) }.ok_or_else(|| self.invalid(handle))
    }

    /// # Safety
    /// As for [`get`](Self::get).
    #[inline(always)]
    pub unsafe fn find(&self, handle: H) -> Option<&T> {
        // SAFETY: a live slot is written only by `remove` and `change`, which the caller rules out.
        unsafe { &*self.slot(handle)?.object.get() }.as_ref()
    }

    /// Shows an object that another thread may be changing or removing. `look` must not use the table.
    pub fn inspect<R>(&self, handle: H, look: impl FnOnce(&T) -> R) -> Result<R> {
        let _vacancies = self.vacancies.lock();
        // SAFETY: the lock keeps `remove` and `change` away.
        unsafe { self.get(handle) }.map(look)
    }

    /// `act` must not use the table.
    ///
    /// # Safety
    /// No reference from [`get`](Self::get) to this object may be in use.
    #[inline]
    pub unsafe fn change(&self, handle: H, act: impl FnOnce(&mut T)) -> Result {
        let _vacancies = self.vacancies.lock();
        // SAFETY: the caller's promise, and the lock keeps `remove` and `inspect` away.
        let object = self.slot(handle).and_then(|slot| unsafe { &mut *slot.object.get() }.as_mut());
        object.map(act).ok_or_else(|| self.invalid(handle))
    }

    #[inline(always)]
    pub fn remove(&self, handle: H) -> Result<T> {
        self.remove_if(handle, |_| true).ok_or_else(|| self.invalid(handle))
    }

    /// `None` if the object stays, or the handle is bad. `goes` must not use the table.
    #[inline(always)]
    pub fn remove_if(&self, handle: H, goes: impl FnOnce(&T) -> bool) -> Option<T> {
        // Held throughout, so that only one of two racing calls finds the handle live.
        let mut vacancies = self.vacancies.lock();
        let slot = self.slot(handle)?;
        // SAFETY: the lock keeps every writer away.
        goes(unsafe { &*slot.object.get() }.as_ref()?).then_some(())?;
        slot.handle.store(VACANT, Ordering::Relaxed);
        vacancies.freed.push(handle.bits() as u32);
        // SAFETY: no reference from `get` is in use, and the lock keeps `insert` from this vacancy.
        unsafe { &mut *slot.object.get() }.take()
    }

    /// All live handles.
    pub fn handles(&self) -> Vec<H> {
        let slots = self.chunks.iter().filter_map(OnceLock::get).flatten();
        let live = slots.map(|slot| slot.handle.load(Ordering::Relaxed)).filter(|&bits| bits != VACANT);
        live.map(|bits| H::from_bits(bits as usize)).collect()
    }

    /// The live handle whose lowest bits are `index`, or else one that stands for nothing.
    pub fn handle_at(&self, index: usize) -> H {
        let chunk = index.checked_ilog2().and_then(|chunk| self.chunks.get(chunk as usize)?.get());
        H::from_bits(
            chunk.map_or(VACANT, |chunk| chunk[index - chunk.len()].handle.load(Ordering::Relaxed)) as usize
        )
    }

    #[cold]
    pub fn invalid(&self, handle: H) -> Error {
        let chunk = u32::try_from(handle.bits()).ok().and_then(|bits| (bits & INDEX_MASK).checked_ilog2());
        invalid(self.class, handle, chunk.is_some_and(|chunk| self.chunks[chunk as usize].get().is_some()))
    }

    /// The slot of a live handle.
    #[inline(always)]
    fn slot(&self, handle: H) -> Option<&Slot<T>> {
        let handle = u32::try_from(handle.bits()).ok()?;
        let slot = self.slot_at(handle & INDEX_MASK)?;
        // Acquire: pairs with the release in `insert`.
        (slot.handle.load(Ordering::Acquire) == handle).then_some(slot)
    }

    /// `None` if its chunk has not been made.
    #[inline(always)]
    fn slot_at(&self, index: u32) -> Option<&Slot<T>> {
        let number = index.checked_ilog2()?;
        // Acquire: pairs with the release in `make_slot`.
        let start = self.starts[number as usize].load(Ordering::Acquire);
        // SAFETY: the index is one of its chunk's, and that stays where it is for as long as the table lasts.
        (!start.is_null()).then(|| unsafe { &*start.add((index ^ 1 << number) as usize) })
    }

    #[cold]
    fn make_slot(&self, index: u32) -> &Slot<T> {
        let (number, vacant) = (index.ilog2() as usize, |_| Slot {
            handle: AtomicU32::new(VACANT),
            object: UnsafeCell::new(None),
        });
        let chunk = self.chunks[number].get_or_init(|| (0..1 << number).map(vacant).collect());
        // Release: pairs with the acquire in `slot_at`.
        self.starts[number].store(chunk.as_ptr().cast_mut(), Ordering::Release);
        &chunk[index as usize ^ chunk.len()]
    }
}

/// A place in a table that no other thread can take.
#[must_use]
pub struct Vacancy<'table, H, T> {
    table: &'table Table<H, T>,
    handle: u32,
}

impl<H: Handle, T> Vacancy<'_, H, T> {
    #[inline(always)]
    pub fn fill(self, object: T) -> H {
        let index = self.handle & INDEX_MASK;
        let slot = self.table.slot_at(index).unwrap_or_else(|| self.table.make_slot(index));
        // SAFETY: the slot is vacant, so it holds nothing and nobody reads it, and its vacancy is this thread's.
        unsafe { slot.object.get().write(Some(object)) };
        // Release: pairs with the acquire in `slot`.
        slot.handle.store(self.handle, Ordering::Release);
        H::from_bits(self.handle as usize)
    }

    #[inline(always)]
    pub fn give_back(self) {
        self.table.vacancies.lock().freed.push(self.handle);
    }
}

impl Vacancies {
    #[inline(always)]
    fn next_handle(&mut self, most_resting: usize) -> Option<u32> {
        let last = match self.freed.pop() {
            Some(handle) if handle >> HANDLE_INDEX_BITS < HANDLE_GENERATIONS => handle,
            spent => self.next_index(spent, most_resting)?,
        };
        Some(last + (1 << HANDLE_INDEX_BITS))
    }

    /// A slot that is new or has rested, in place of the one of a `spent` handle if there is that.
    #[cold]
    fn next_index(&mut self, spent: Option<u32>, most_resting: usize) -> Option<u32> {
        self.resting.extend(spent.map(|handle| handle & INDEX_MASK));
        if self.resting.len() > most_resting || self.highest_index == INDEX_MASK {
            return self.resting.pop_front();
        }
        self.highest_index += 1;
        Some(self.highest_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::abi::{ERR_GROUP, GROUP_NULL, Group};

    type Numbers = Table<Group, usize>;

    fn insert(table: &Numbers, number: usize) -> Group {
        table.insert(number).ok().expect("there is room")
    }

    #[test]
    fn a_freed_handle_does_not_reach_the_next_object_in_its_place() {
        let table = Numbers::new(ERR_GROUP);
        let stale = insert(&table, 1);
        assert_eq!(table.remove(stale).ok(), Some(1));
        let fresh = insert(&table, 2);
        assert_eq!(table.remove(stale).err().map(|error| error.class()), Some(ERR_GROUP));
        assert_eq!(table.remove(fresh).ok(), Some(2));
    }

    #[test]
    fn nor_does_it_reach_any_of_the_next_ten_million_and_the_table_stays_small() {
        let table = Numbers::new(ERR_GROUP);
        let stale = insert(&table, 0);
        table.remove(stale).ok();
        for number in 1..30_000_000 {
            let fresh = insert(&table, number);
            assert!(number > 10_000_000 || fresh.bits() != stale.bits(), "it came back after {number}");
            assert!(fresh.bits() & INDEX_MASK as usize <= 1 << 16);
            table.remove(fresh).ok();
        }
    }

    #[test]
    fn values_that_were_never_handles_are_refused() {
        let table = Numbers::new(ERR_GROUP);
        let live = insert(&table, 1).bits();
        for bits in [0, 1, GROUP_NULL.bits(), live + 1, live | 1 << 40, usize::MAX] {
            assert!(table.remove(Group::from_bits(bits)).is_err(), "{bits:#x}");
        }
    }

    #[test]
    fn a_handle_stays_a_positive_integer_through_every_generation() {
        let table = Numbers::new(ERR_GROUP);
        for number in 0..2 * HANDLE_GENERATIONS as usize {
            let integer = to_int(insert(&table, number));
            assert!(integer > INDEX_MASK as c_int);
            assert_eq!(table.remove(from_int(integer)).ok(), Some(number));
        }
    }

    #[test]
    fn threads_get_their_own_objects_back() {
        let table = Numbers::new(ERR_GROUP);
        let churn = |thread: usize| {
            let numbers = thread * 5000..(thread + 1) * 5000;
            let handles: Vec<Group> = numbers.clone().map(|number| insert(&table, number)).collect();
            assert!(handles.into_iter().flat_map(|handle| table.remove(handle)).eq(numbers));
        };
        std::thread::scope(|scope| (0..4).for_each(|thread| drop(scope.spawn(move || churn(thread)))));
    }
}
