//! Seeing the program's calls of the C library, whichever language or library makes them.
//!
//! Each loaded object calls an imported function through a slot in its own table. The slot is given the address of a stub,
//! which asks a [`Handler`] and then jumps on. So nothing of Shoal's is on the stack during the call, the order of linking
//! does not matter, and a program that cannot recover is never touched. A library that is loaded later is reached by
//! way of `dlsym`, which is therefore intercepted too.

use std::arch::naked_asm;
use std::cell::Cell;
use std::ffi::CStr;
use std::ptr;
use std::sync::Mutex;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use rustix::mm::{MprotectFlags, mprotect};
use shoal_os::elf;
use shoal_os::elf::{Listing, Object};

/// The words that a call passes in registers. A handler may change them.
pub(crate) type Arguments = [usize; 6];

/// Runs just before a call, perhaps in a signal handler. With `Some`, the call is not made and returns that, with the
/// handler's `errno`.
pub(crate) type Handler = unsafe fn(&mut Arguments) -> Option<isize>;

/// A function that can be intercepted.
pub(crate) struct Import {
    pub name: &'static CStr,
    pub handler: Handler,
    pub stub: unsafe extern "C" fn(),
    pub real: AtomicUsize,
}

/// Makes a slice of [`Import`]s, from names and their handlers.
macro_rules! imports {
    ($($name:literal => $handler:expr,)*) => {
        &[$({
            #[unsafe(naked)]
            unsafe extern "C" fn stub() {
                #[cfg(target_arch = "x86_64")]
                std::arch::naked_asm!("lea r11, [rip + {}]; jmp {}", sym IMPORT, sym $crate::interception::enter);
                #[cfg(not(target_arch = "x86_64"))]
                std::arch::naked_asm!(
                    "adrp x9, {0}; add x9, x9, :lo12:{0}; b {1}", sym IMPORT, sym $crate::interception::enter
                );
            }
            static IMPORT: $crate::interception::Import = $crate::interception::Import {
                name: $name,
                handler: $handler,
                stub,
                real: std::sync::atomic::AtomicUsize::new(0),
            };
            &IMPORT
        },)*]
    };
}
pub(crate) use imports;

struct State {
    /// With the start of the names of the objects whose calls are wanted.
    imports: Vec<(&'static Import, &'static str)>,
    /// The first addresses of the objects whose slots are done, and the loader's count of unloadings at that time.
    done: Vec<usize>,
    unloadings: u64,
}

static STATE: Mutex<State> = Mutex::new(State { imports: Vec::new(), done: Vec::new(), unloadings: 0 });

/// A child from `fork` inherits the slots, and may find any lock taken. Its calls are let through.
static PROCESS: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static IS_UNSEEN: Cell<bool> = const { Cell::new(false) };
}

/// From now on the handlers see these calls, in the objects whose names begin with a word of `callers`. A name that comes several times
/// stands for as many copies of its library.
pub(crate) fn intercept(imports: &'static [&'static Import], callers: &'static str) {
    static LOOK_UP: &[&Import] = imports! {
        c"dlsym" => |_| {
            reach_new_objects();
            None
        },
    };
    PROCESS.store(std::process::id(), Release);
    let mut state = STATE.lock().expect("nothing panics under it");
    for new in imports.iter().map(|&it| (it, callers)).chain([(LOOK_UP[0], "")]) {
        if !state.imports.iter().any(|old| ptr::eq(old.0, new.0)) {
            state.imports.push(new);
        }
    }
    state.done.clear();
    drop(state);
    reach_new_objects();
}

/// From now on those calls go straight to their functions again.
pub(crate) fn release(imports: &[&Import]) {
    let mut state = STATE.lock().expect("nothing panics under it");
    let before = state.imports.len();
    state.imports.retain(|old| !imports.iter().any(|import| ptr::eq(*import, old.0)));
    if state.imports.len() == before {
        return;
    }
    drop(state);
    elf::for_each(Listing::Locked, None, &mut |object| {
        for (name, slot) in object.imports() {
            if let Some(import) = imports.iter().find(|import| import.name == name) {
                replace(object, slot, |present| present == import.stub as usize, import.real.load(Acquire));
            }
        }
    });
}

/// False in a child from `fork`.
pub(crate) fn is_own_process() -> bool {
    PROCESS.load(Acquire) == std::process::id()
}

/// No handler sees the calls that this thread makes in `work`.
pub fn unseen<T>(work: impl FnOnce() -> T) -> T {
    with_sight(false, work)
}

/// For a handler that makes the call itself: the handlers see the calls in `work` again.
pub(crate) fn seen<T>(work: impl FnOnce() -> T) -> T {
    with_sight(true, work)
}

fn with_sight<T>(is_seen: bool, work: impl FnOnce() -> T) -> T {
    let before = IS_UNSEEN.replace(!is_seen);
    let result = work();
    IS_UNSEEN.set(before);
    result
}

fn reach_new_objects() {
    for_each_new_object(|state, object| {
        for &(import, _) in state.imports.iter().filter(|it| it.0.real.load(Acquire) == 0) {
            let is_free =
                |address: &usize| state.copies(import.name).all(|it| it.real.load(Acquire) != *address);
            import.real.store(object.function(import.name).filter(is_free).unwrap_or(0), Release);
        }
    });
    for_each_new_object(|state, object| {
        state.done.push(object.span().start);
        for (name, slot) in object.imports() {
            let is_alone = || state.copies(name).count() == 1;
            for &(import, _) in state.imports.iter().filter(|it| it.0.name == name && is_among(object, it.1))
            {
                // One that is yet to be bound points into its own object. One that has some other function is left alone.
                let real = import.real.load(Acquire);
                let is_plain = |present| {
                    real != 0 && (present == real || object.span().contains(&present) && is_alone())
                };
                replace(object, slot, is_plain, import.stub as usize);
            }
        }
    });
}

fn for_each_new_object(mut visit: impl FnMut(&mut State, &Object)) {
    elf::for_each(Listing::Locked, None, &mut |object| {
        let mut state = STATE.lock().expect("nothing panics under it");
        if std::mem::replace(&mut state.unloadings, object.unloadings()) != object.unloadings() {
            state.done.clear();
        }
        if !state.done.contains(&object.span().start) && !is_shoal(object) {
            visit(&mut state, object);
        }
    });
}

impl State {
    /// Those of this name whose function has been found.
    fn copies(&self, name: &CStr) -> impl Iterator<Item = &'static Import> {
        self.imports.iter().map(|it| it.0).filter(move |it| it.name == name && it.real.load(Acquire) != 0)
    }
}

/// `.` stands for the executable.
fn is_among(object: &Object, callers: &str) -> bool {
    // SAFETY: it takes no pointer.
    let is_executable = || object.span().contains(&(unsafe { libc::getauxval(libc::AT_PHDR) } as usize));
    callers.split(' ').any(|name| if name == "." { is_executable() } else { object.is_named(name) })
}

/// Its own shared library, and not an executable that it is linked into.
pub(crate) fn is_shoal(object: &Object) -> bool {
    object.is_named("lib") && object.span().contains(&(is_shoal as *const () as usize))
}

fn replace(object: &Object, slot: usize, is_old: impl Fn(usize) -> bool, function: usize) {
    let mut writable = object.headers().iter().filter(|it| it.p_flags & libc::PF_W != 0);
    if !writable.any(|it| object.place(it.p_vaddr, it.p_memsz).contains(&slot)) {
        return;
    }
    // SAFETY: a slot is an aligned word, and its object stays while the loader's list is locked.
    let word = unsafe { AtomicUsize::from_ptr(ptr::with_exposed_provenance_mut(slot)) };
    if !is_old(word.load(Acquire)) {
        return;
    }
    let page_of = |address: usize| address - address % rustix::param::page_size();
    let is_sealed =
        object.segments(libc::PT_GNU_RELRO).any(|it| (page_of(it.start)..page_of(it.end)).contains(&slot));
    let allow = |access| {
        // SAFETY: the page stays readable, and the loader has finished with it.
        !is_sealed || unsafe { mprotect(ptr::with_exposed_provenance_mut(page_of(slot)), 1, access) }.is_ok()
    };
    if allow(MprotectFlags::READ | MprotectFlags::WRITE) {
        word.store(function, Release);
        allow(MprotectFlags::READ);
    }
}

/// Returns the function to jump to.
unsafe extern "C" fn decide(arguments: &mut Arguments, import: &Import) -> usize {
    extern "C" fn give_back(result: isize) -> isize {
        result
    }
    let is_seen = shoal_os::process::is_program_thread() && !IS_UNSEEN.get() && is_own_process();
    // SAFETY: the arguments are those of the function that the handler was written for. A thread's `errno` is always there.
    unsafe {
        let errno = *libc::__errno_location();
        if is_seen && let Some(result) = unseen(|| (import.handler)(arguments)) {
            arguments[0] = result.cast_unsigned();
            return give_back as *const () as usize;
        }
        *libc::__errno_location() = errno;
    }
    import.real.load(Acquire)
}

/// Where every stub goes, with its [`Import`] in a scratch register.
#[unsafe(naked)]
pub(crate) unsafe extern "C" fn enter() {
    #[cfg(target_arch = "x86_64")]
    naked_asm!(
        ".cfi_startproc",
        "push rax; push r9; push r8; push rcx; push rdx; push rsi; push rdi",
        ".cfi_adjust_cfa_offset 56",
        "mov rdi, rsp; mov rsi, r11; sub rsp, 128",
        ".cfi_adjust_cfa_offset 128",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7; movups [rsp + 16 * \\n], xmm\\n; .endr",
        "call {}; mov r11, rax",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7; movups xmm\\n, [rsp + 16 * \\n]; .endr",
        "add rsp, 128",
        ".cfi_adjust_cfa_offset -128",
        "pop rdi; pop rsi; pop rdx; pop rcx; pop r8; pop r9; pop rax",
        ".cfi_adjust_cfa_offset -56",
        "jmp r11",
        ".cfi_endproc",
        sym decide,
    );
    #[cfg(not(target_arch = "x86_64"))]
    naked_asm!(
        ".cfi_startproc",
        "stp x0, x1, [sp, #-64]!; stp x2, x3, [sp, #16]; stp x4, x5, [sp, #32]; str x30, [sp, #48]",
        ".cfi_adjust_cfa_offset 64; .cfi_rel_offset x30, 48",
        "mov x0, sp; mov x1, x9",
        "stp q0, q1, [sp, #-128]!; stp q2, q3, [sp, #32]; stp q4, q5, [sp, #64]; stp q6, q7, [sp, #96]",
        ".cfi_adjust_cfa_offset 128",
        "bl {}; mov x16, x0",
        "ldp q6, q7, [sp, #96]; ldp q4, q5, [sp, #64]; ldp q2, q3, [sp, #32]; ldp q0, q1, [sp], #128",
        ".cfi_adjust_cfa_offset -128",
        "ldr x30, [sp, #48]; ldp x4, x5, [sp, #32]; ldp x2, x3, [sp, #16]; ldp x0, x1, [sp], #64",
        ".cfi_adjust_cfa_offset -64; .cfi_restore x30",
        "br x16",
        ".cfi_endproc",
        sym decide,
    );
}
