//! Finding out what a job does or did: the flight recorder, the crash report, the profiler and `shoal status`.

pub(crate) mod crash_report;
pub(crate) mod messages;
pub(crate) mod profiler;
pub mod recorder;
pub mod status;
