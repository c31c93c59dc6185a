//! Errors, and the codes that stand for them.
//!
//! A code's low bits are its class. The rest number one of the latest texts, which name the culprit.

pub(crate) mod added;
pub(crate) mod errhandler;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard};

use shoal::FailureKind;
use shoal_program::exit::avoiding_heap;

use self::errhandler::Handler;
use crate::abi::*;
use crate::comm::Communicator;
use crate::guard::lock;
use crate::io::{OpenFile, unchecked};
use crate::limits::{ERROR_CLASS_BITS, ERROR_TEXTS};

pub type Result<T = ()> = std::result::Result<T, Error>;

/// Returns an error that is the caller's doing, with a class and a formatted text.
macro_rules! fail {
    ($class:expr, $($text:tt)+) => {
        return Err($crate::error::Error::new($class, format_args!($($text)+)))
    };
}
pub(crate) use fail;

/// Boxed, so that a call that succeeds returns its result in registers.
pub struct Error(Box<Details>);

struct Details {
    class: c_int,
    cause: Cause,
    text: String,
    /// What the call must return, if that is not a code for the class and the text.
    exact_code: Option<c_int>,
    /// The communicator whose handler applies, if the call's arguments do not say.
    comm: Option<Arc<Communicator>>,
    /// The file whose handler applies. It comes before the communicator's.
    file: Option<Arc<OpenFile>>,
    /// The window whose handler applies, if the call's arguments do not say.
    window: Option<Win>,
    /// That window's handler, if the call has freed it.
    last_handler: Option<Handler>,
    failure: Option<shoal::Failure>,
    /// The communicators of the persistent collectives that the call has failed to start.
    unstarted: Vec<Arc<Communicator>>,
    /// Whether it ends the job under any error handler.
    is_fatal: bool,
    /// Whether it is returned even under a fatal handler.
    is_never_fatal: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// This call's arguments. No other rank knows of it.
    Caller,
    /// Shoal does not implement the call. No other rank is left waiting in it.
    Unsupported,
    /// Something that the engine found, or that a callback did.
    Failure,
    /// The others have gone on without this rank, or may have. It must not end their job.
    Exclusion,
    /// A signal handler has made the call inside another. No error handler hears of it, since a fatal one would cut short
    /// whatever the program still has to save.
    Interruption,
}

impl Error {
    pub fn lacks_quorum(&self) -> bool {
        self.0.exact_code == Some(MPIX_ERR_NO_QUORUM)
    }

    #[cold]
    pub fn new(class: c_int, text: impl ToString) -> Self {
        // A bad argument often comes of the same overrun as a corrupt heap.
        avoiding_heap(|| {
            Self(Box::new(Details {
                class,
                cause: Cause::Caller,
                text: text.to_string(),
                exact_code: None,
                comm: None,
                file: None,
                window: None,
                last_handler: None,
                failure: None,
                unstarted: Vec::new(),
                is_fatal: false,
                is_never_fatal: false,
            }))
        })
    }

    pub fn of_unsupported_call() -> Self {
        let mut error = Self::new(ERR_UNSUPPORTED_OPERATION, "Shoal does not implement this call");
        error.0.cause = Cause::Unsupported;
        error
    }

    pub fn of_interruption() -> Self {
        let mut error = Self::new(ERR_OTHER, "a signal handler cannot finalize inside another MPI call");
        error.0.cause = Cause::Interruption;
        error
    }

    /// Passes on the code that one of the program's functions has returned.
    pub fn of_callback(code: c_int, function: impl Display) -> Result {
        if code == SUCCESS {
            return Ok(());
        }
        let mut error = Self::new(
            classify(code).map_or(ERR_OTHER, |(class, _)| class),
            format_args!("{function} returned {code}"),
        );
        (error.0.cause, error.0.exact_code) = (Cause::Failure, Some(code));
        Err(error)
    }

    pub fn in_call(mut self, name: &str) -> Self {
        self.0.text = avoiding_heap(|| format!("{name}: {}", self.0.text));
        self
    }

    /// Makes the error end the job under any error handler. The text gains the `reason`.
    pub fn made_fatal(mut self, reason: &str) -> Self {
        self.0.text = avoiding_heap(|| {
            format!("{}; this ends the job under any error handler, since {reason}", self.0.text)
        });
        self.0.is_fatal = true;
        self
    }

    pub fn never_fatal(mut self) -> Self {
        self.0.is_never_fatal = true;
        self
    }

    pub fn is_fatal(&self) -> bool {
        self.0.is_fatal
    }

    pub fn on_file(mut self, file: Arc<OpenFile>) -> Self {
        self.0.file = Some(file);
        self
    }

    pub fn file(&self) -> Option<&OpenFile> {
        self.0.file.as_deref()
    }

    pub fn on_window(mut self, window: Win) -> Self {
        self.0.window = Some(window);
        self
    }

    pub fn on_freed_window(mut self, window: Win, handler: Handler) -> Self {
        self.0.last_handler = Some(handler);
        self.on_window(window)
    }

    pub fn on(mut self, comm: Arc<Communicator>) -> Self {
        self.0.comm = Some(comm);
        self
    }

    pub fn leaving_unstarted(mut self, comms: impl Iterator<Item = Arc<Communicator>>) -> Self {
        self.0.unstarted.extend(comms);
        self
    }

    pub fn unstarted(&self) -> &[Arc<Communicator>] {
        &self.0.unstarted
    }

    /// The error of a call that has put this one's code in a status.
    pub fn in_status(mut self) -> Self {
        // The standard makes this one a code, which programs compare with.
        self.0.exact_code = Some(ERR_IN_STATUS);
        self
    }

    pub fn class(&self) -> c_int {
        self.0.class
    }

    pub fn cause(&self) -> Cause {
        self.0.cause
    }

    pub fn text(&self) -> &str {
        &self.0.text
    }

    pub fn comm(&self) -> Option<&Arc<Communicator>> {
        self.0.comm.as_ref()
    }

    pub fn failure(&self) -> Option<&shoal::Failure> {
        self.0.failure.as_ref()
    }

    pub fn code(&self) -> c_int {
        if self.0.exact_code == Some(MPIX_ERR_NO_QUORUM) {
            texts().entries.insert(MPIX_ERR_NO_QUORUM, self.text().to_owned());
        }
        self.0.exact_code.unwrap_or_else(|| self.recorded_code())
    }

    /// The code that stands for the class and the text.
    pub fn recorded_code(&self) -> c_int {
        texts().record(self.class(), self.text())
    }
}

impl From<shoal::Error> for Error {
    #[cold]
    fn from(error: shoal::Error) -> Self {
        match error {
            shoal::Error::Failure(failure) => failure.into(),
            shoal::Error::Startup(_) => Self::new(ERR_OTHER, error),
            shoal::Error::Argument(_) => Self::new(ERR_ARG, error),
            shoal::Error::Truncated(_) => Self::new(ERR_TRUNCATE, error),
        }
    }
}

impl From<shoal::Failure> for Error {
    #[cold]
    fn from(failure: shoal::Failure) -> Self {
        let (class, cause) = class_and_cause(failure.kind);
        let mut error = Self::new(class, &failure);
        error.0.exact_code = (failure.kind == FailureKind::NoQuorum).then_some(MPIX_ERR_NO_QUORUM);
        (error.0.cause, error.0.failure) = (cause, Some(failure));
        error
    }
}

fn class_and_cause(kind: FailureKind) -> (c_int, Cause) {
    match kind {
        FailureKind::ProcessFailed => (MPIX_ERR_PROC_FAILED, Cause::Failure),
        FailureKind::Evicted | FailureKind::NoMajority => (MPIX_ERR_PROC_FAILED, Cause::Exclusion),
        FailureKind::Revoked => (MPIX_ERR_REVOKED, Cause::Failure),
        FailureKind::Mismatch => (ERR_NOT_SAME, Cause::Failure),
        FailureKind::InvalidArgument => (ERR_ARG, Cause::Failure),
        FailureKind::TooFewSpares => (ERR_SPAWN, Cause::Failure),
        FailureKind::Exhausted => (ERR_NO_MEM, Cause::Failure),
        FailureKind::OutsideWindow => (ERR_RMA_RANGE, Cause::Failure),
        FailureKind::Damaged | FailureKind::Late | FailureKind::BrokenLink | FailureKind::NoQuorum => {
            (ERR_OTHER, Cause::Failure)
        }
    }
}

/// The latest texts, in a ring for each class.
#[derive(Default)]
struct Texts {
    entries: BTreeMap<c_int, String>,
    recorded: BTreeMap<c_int, usize>,
    /// Each class is its own code, and has only its latest text.
    are_classes_codes: bool,
}

fn texts() -> MutexGuard<'static, Texts> {
    static TEXTS: Mutex<Texts> =
        Mutex::new(Texts { entries: BTreeMap::new(), recorded: BTreeMap::new(), are_classes_codes: false });
    lock(&TEXTS)
}

impl Texts {
    /// A repeated error gets its old code, so that a loop of refused calls pushes no text out.
    fn record(&mut self, class: c_int, text: &str) -> c_int {
        if self.are_classes_codes {
            self.entries.insert(class, text.to_owned());
            return class;
        }
        let is_same = |&(&code, known): &(&c_int, &String)| class_bits(code) == class && known == text;
        if let Some((&code, _)) = self.entries.iter().find(is_same) {
            return code;
        }
        let recorded = self.recorded.entry(class).or_default();
        let code = ((*recorded % ERROR_TEXTS) as c_int + 1) << ERROR_CLASS_BITS | class;
        *recorded += 1;
        self.entries.insert(code, text.to_owned());
        code
    }

    fn find(&self, code: c_int) -> Option<&str> {
        self.entries.get(&code).map(String::as_str)
    }
}

fn class_bits(code: c_int) -> c_int {
    code & ((1 << ERROR_CLASS_BITS) - 1)
}

/// A code's class, and the name of that.
fn classify(code: c_int) -> Result<(c_int, &'static str)> {
    let named = |class| ERROR_CLASSES.iter().copied().find(|(known, _)| *known == class);
    let may_have_text = (0..=ERR_LASTCODE).contains(&code) && class_bits(code) != SUCCESS;
    match named(class_bits(code)).filter(|_| may_have_text).or_else(|| named(code)) {
        Some(class) => Ok(class),
        None => fail!(ERR_ARG, "{code} is not an error code"),
    }
}

/// A code's text with its class, or the class alone if the text is gone.
pub fn describe(code: c_int) -> Result<String> {
    if let Some(added) = added::get(code) {
        return Ok(added.text.unwrap_or_default());
    }
    let (_, name) = classify(code)?;
    Ok(texts().find(code).map_or_else(|| name.to_owned(), |text| format!("{text} ({name})")))
}

pub fn error_class(code: c_int, class: &Cell<c_int>) -> Result {
    unchecked::acknowledge(class_bits(code));
    class.set(match added::get(code) {
        Some(added) => added.class,
        None => classify(code)?.0,
    });
    Ok(())
}

pub fn use_classes_as_codes() -> Result {
    texts().are_classes_codes = true;
    Ok(())
}

pub fn error_string(code: c_int, string: Text, length: &Cell<c_int>) -> Result {
    string.write(&describe(code)?, MAX_ERROR_STRING, length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_keep_their_class_and_the_texts_stay_bounded() {
        let mut texts = Texts::default();
        for number in 0..1000 {
            let code = texts.record(MPIX_ERR_REVOKED, &format!("error {number}"));
            assert!(code <= ERR_LASTCODE);
            assert_eq!(classify(code).ok(), Some((MPIX_ERR_REVOKED, "MPIX_ERR_REVOKED")));
            assert_eq!(texts.find(code), Some(&*format!("error {number}")));
        }
        assert_eq!(texts.entries.len(), ERROR_TEXTS);
    }

    #[test]
    fn a_futile_shrink_does_not_read_as_being_left_out() {
        assert_ne!(class_and_cause(FailureKind::BrokenLink).0, class_and_cause(FailureKind::Evicted).0);
    }

    #[test]
    fn a_repeated_error_does_not_push_out_the_first() {
        let mut texts = Texts::default();
        let first = texts.record(MPIX_ERR_PROC_FAILED, "rank 3 has died");
        for _ in 0..1000 {
            texts.record(MPIX_ERR_PROC_FAILED, "refused");
        }
        assert_eq!(texts.find(first), Some("rank 3 has died"));
    }

    #[test]
    fn errors_of_other_classes_do_not_hand_a_code_to_another_culprit() {
        let mut texts = Texts::default();
        let first = texts.record(MPIX_ERR_PROC_FAILED, "rank 3 has died");
        for number in 1..ERROR_TEXTS {
            texts.record(ERR_ARG, &format!("error {number}"));
        }
        texts.record(MPIX_ERR_PROC_FAILED, "rank 4 has died");
        assert_eq!(texts.find(first), Some("rank 3 has died"));
    }

    #[test]
    fn every_class_is_its_own_class_and_nonsense_has_none() {
        for &(class, name) in ERROR_CLASSES {
            assert_eq!(classify(class).ok(), Some((class, name)));
        }
        for nonsense in [-1, 100, 1 << ERROR_CLASS_BITS, ERR_LASTCODE + 2] {
            assert!(classify(nonsense).is_err(), "{nonsense}");
        }
    }
}
