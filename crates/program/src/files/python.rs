//! Python's file objects, if the process has an interpreter.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::io;
use std::marker::PhantomData;
use std::os::fd::RawFd;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use shoal_os::elf;
use shoal_os::elf::Listing;

use super::loaded::loaded_functions;

type Object = *mut c_void;

loaded_functions!(Functions {
    fn Py_IsInitialized() -> c_int;
    fn PyGILState_Ensure() -> c_int;
    fn PyGILState_Release(c_int);
    fn PyDict_New() -> Object;
    fn Py_CompileString(*const c_char, *const c_char, c_int) -> Object;
    fn PyEval_EvalCode(Object, Object, Object) -> Object;
    fn PyEval_GetBuiltins() -> Object;
    fn PyDict_SetItemString(Object, *const c_char, Object) -> c_int;
    fn PyUnicode_AsUTF8(Object) -> *const c_char;
    fn PyErr_Print();
    fn Py_DecRef(Object);
});

/// Python's names for a module's source and for an expression.
const STATEMENTS: c_int = 257;
const EXPRESSION: c_int = 258;

/// The interpreter, with its lock held. So no other thread runs Python's code, or will hold the lock while it is held itself.
pub struct Python {
    functions: Functions,
    lock_state: c_int,
    _on_this_thread: PhantomData<Object>,
}

impl Python {
    pub fn lock() -> Option<Self> {
        let mut found = None;
        elf::for_each(Listing::Locked, None, &mut |object| {
            found = found.or_else(|| Functions::inside(object))
        });
        // SAFETY: both may be called on any thread, the second once the interpreter runs.
        unsafe {
            let functions = found.filter(|it| (it.Py_IsInitialized)() != 0)?;
            Some(Self {
                functions,
                lock_state: (functions.PyGILState_Ensure)(),
                _on_this_thread: PhantomData,
            })
        }
    }

    /// Flushes the standard streams and the objects on these descriptors. An error comes with its descriptor.
    pub fn flush(&self, descriptors: &[RawFd]) -> Result<(), (RawFd, io::Error)> {
        let failure = self
            .globals()
            .and_then(|globals| self.run(&format!("flush({descriptors:?})"), EXPRESSION, globals));
        let unknown = || {
            format!("{} Python has raised an exception", descriptors.first().unwrap_or(&libc::STDOUT_FILENO))
        };
        match failure.unwrap_or_else(unknown).split_once(' ') {
            Some((descriptor, cause)) => Err((descriptor.parse().unwrap_or(-1), io::Error::other(cause))),
            None => Ok(()),
        }
    }

    /// What `sys.stdin` says of its place.
    pub fn place_in_input(&self) -> Option<i64> {
        self.run("place_in_input()", EXPRESSION, self.globals()?)?.parse().ok()
    }

    /// Those of `flush.py`, which is run once.
    fn globals(&self) -> Option<Object> {
        static GLOBALS: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
        if GLOBALS.load(Relaxed).is_null() {
            // SAFETY: the lock is held, and the dictionary is never freed.
            let globals = unsafe {
                let globals = self.unless_raised((self.functions.PyDict_New)())?;
                let builtins = (self.functions.PyEval_GetBuiltins)();
                (self.functions.PyDict_SetItemString)(globals, c"__builtins__".as_ptr(), builtins);
                globals
            };
            self.run(include_str!("flush.py"), STATEMENTS, globals)?;
            GLOBALS.store(globals, Relaxed);
        }
        Some(GLOBALS.load(Relaxed))
    }

    /// An expression must give a string. An exception is printed.
    fn run(&self, source: &str, kind: c_int, globals: Object) -> Option<String> {
        let (python, source) = (&self.functions, CString::new(source).ok()?);
        // SAFETY: the lock is held, and each object is used only while this function owns it.
        unsafe {
            let code =
                self.unless_raised((python.Py_CompileString)(source.as_ptr(), c"<commit>".as_ptr(), kind))?;
            let value = (python.PyEval_EvalCode)(code, globals, globals);
            (python.Py_DecRef)(code);
            self.unless_raised(value)?;
            let text = if kind == EXPRESSION { (python.PyUnicode_AsUTF8)(value) } else { c"".as_ptr() };
            let text = self
                .unless_raised(text.cast_mut().cast())
                .map(|_| CStr::from_ptr(text).to_string_lossy().into());
            (python.Py_DecRef)(value);
            text
        }
    }

    fn unless_raised(&self, object: Object) -> Option<Object> {
        if object.is_null() {
            // SAFETY: the lock is held, and an exception is set.
            unsafe { (self.functions.PyErr_Print)() };
        }
        Some(object).filter(|object| !object.is_null())
    }
}

impl Drop for Python {
    fn drop(&mut self) {
        // SAFETY: this thread took the lock with that state.
        unsafe { (self.functions.PyGILState_Release)(self.lock_state) };
    }
}
