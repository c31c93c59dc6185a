//! What a job tells its user: reports, `shoal status`, and the output that outlives a crash.

#[path = ""]
pub mod long {
    mod crash_report;
    pub mod debugging;
    mod fortran_logs;
    mod output_at_crash;
    mod output_at_exit;
    mod report;
    mod status;
    mod trace_replay;
}
