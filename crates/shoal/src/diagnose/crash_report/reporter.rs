//! A failing process's part in a crash report: it asks its agent whether it is the one to report, and prints
//! if so.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use shoal_wire::{CommId, Process};

use super::lease::{Leases, Right};
use super::limits::{
    CRASH_REPORT_TIME, LEISURE, LONG_CALL_TIME, NODES_PER_LEISURE, ROUND_TIME, SAID_TIME, TERM,
};
use super::{Complaint, Plea};
use crate::FailureKind;
use crate::control::ControlQueues;
use crate::diagnose::messages::{Delivery, Request, ask};
use crate::diagnose::recorder::CallKind;
use crate::progress::{RealEngine, Runtime, report as print};

/// Returns once the complaint, or another's in its place, has been printed. The job may well end first.
/// True if it was this one, and there is time to add to it.
///
/// A process that `is_outcast` ends alone, so it shares a report only with others like it on its node.
pub fn hold(runtime: &Runtime, complaint: &Complaint, is_outcast: bool) -> bool {
    // Leases are held by processes, so threads take turns. None that comes second has anything to add.
    static HAS_BEEN_HELD: Mutex<bool> = Mutex::new(false);
    let Ok(mut has_been_held) = HAS_BEEN_HELD.lock() else { return false };
    if std::mem::replace(&mut *has_been_held, true) {
        return false;
    }
    // An evicted process must not take the floor, which would silence the others' next report.
    let mut locked = runtime.lock_engine();
    drop(locked.check_membership(CommId::JOB));
    let (mut reporter, was_evicted) = (Reporter::new(&mut locked, complaint), locked.is_excluded());
    locked.end();
    if !is_outcast && !was_evicted {
        return reporter.speak(complaint.headline) && !reporter.is_late;
    }
    let is_first = reporter.leases.take(Right::Outcast, reporter.me, TERM);
    if is_first {
        print(complaint.headline);
    }
    is_first
}

struct Reporter {
    me: Process,
    plea: Plea,
    is_late: bool,
    leases: Leases,
    queues: ControlQueues,
}

impl Reporter {
    fn new(engine: &mut RealEngine, complaint: &Complaint) -> Self {
        let is_late = is_late(engine);
        let by_size = engine.config().node_names.len().div_ceil(NODES_PER_LEISURE) as u32;
        let plea = Plea {
            culprit: complaint.failure.and_then(|failure| failure.culprit()),
            is_absent: complaint.failure.is_some_and(|failure| failure.kind == FailureKind::ProcessFailed),
            leisure: if is_late { by_size.min(LEISURE) } else { LEISURE },
        };
        let call_kind = if complaint.failure.is_some() { CallKind::Fail } else { CallKind::Abort };
        let (me, first_request) = (engine.config().me, engine.requests_made());
        let fabric = engine.fabric();
        let mut ticket = fabric.recorder().enter(call_kind, CommId::JOB, first_request);
        fabric.recorder().wait(&mut ticket);
        Self { me, plea, is_late, leases: fabric.leases(), queues: fabric.heartbeat().queues() }
    }

    fn speak(&mut self, headline: &str) -> bool {
        let findings = self.await_findings().unwrap_or_default();
        let is_first = self.leases.take(Right::Said, self.me, SAID_TIME);
        if is_first {
            print(&format!("{headline}{findings}"));
            let accept = |delivery| matches!(delivery, Delivery::Announced).then_some(());
            // Wait for the reply, since this process may be the agent, and is about to exit.
            ask(&mut self.queues, &Request::Announce, self.plea.leisure * ROUND_TIME, accept);
        }
        is_first
    }

    fn await_findings(&mut self) -> Option<String> {
        let mut start = Instant::now();
        let accept = |delivery| if let Delivery::Findings(text) = delivery { Some(text) } else { None };
        while start.elapsed() < self.scaled(CRASH_REPORT_TIME) {
            // Even once the report is printed, this process stays: the job should end with the reporter's
            // status.
            let is_said = self.leases.is_held(Right::Said, SAID_TIME);
            let is_refused = !is_said && self.leases.is_held(Right::Refused, self.scaled(TERM));
            if is_refused {
                start = Instant::now();
            }
            if is_said || is_refused || !self.leases.take(Right::Reporter, self.me, self.scaled(TERM)) {
                thread::sleep(self.scaled(ROUND_TIME));
            } else if let Some(text) =
                ask(&mut self.queues, &Request::CrashReport(self.plea), ROUND_TIME, accept)
            {
                return Some(text);
            }
        }
        None
    }

    fn scaled(&self, limit: Duration) -> Duration {
        self.plea.leisure * limit
    }
}

/// Whether most of the time that a job has to end in may be gone.
fn is_late(engine: &mut RealEngine) -> bool {
    let last = engine.fabric().recorder().history().and_then(|mut history| history.records.pop());
    engine.has_met_silence()
        || last.is_some_and(|call| call.left.is_some_and(|left| left > call.entered + LONG_CALL_TIME))
}
