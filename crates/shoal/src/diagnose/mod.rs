//! Finding out what a job does or did: the flight recorder, the crash report, the profiler and `shoal status`.

mod call_site;
pub(crate) mod crash_report;
pub(crate) mod messages;
pub(crate) mod profiler;
pub mod recorder;
pub mod status;

pub use self::call_site::CallSite;
pub use self::crash_report::last_line::claim_last_line;
