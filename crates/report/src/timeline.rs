//! Every call of every rank, in the JSON of Chrome's trace events. A node is a process there, and a rank a thread.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::limits::SPANS;
use crate::{Occasion, Summary};

/// One call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    /// Since the timeline's origin.
    pub start_ns: u64,
    /// How long it took.
    pub time_ns: u64,
    /// The size of its buffer or of one block, or 0.
    pub bytes: usize,
    /// Whether it went on while the program did.
    pub is_background: bool,
}

/// One rank's first calls.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timeline {
    rank: usize,
    node: usize,
    /// By the wall clock, which is all that machines have in common.
    origin_ns: u64,
    names: Vec<String>,
    /// Each with the index of its name.
    spans: Vec<(usize, Span)>,
    capacity: usize,
    pub(crate) calls_cut: u64,
}

impl Timeline {
    /// For one of `size` ranks.
    pub fn new(rank: usize, size: usize, node: usize, origin_ns: u64) -> Self {
        let capacity = SPANS / size;
        Self { rank, node, origin_ns, names: Vec::new(), spans: Vec::new(), capacity, calls_cut: 0 }
    }

    /// Adds a call, or counts it if there is no room.
    pub fn add(&mut self, name: &str, span: Span) {
        if self.spans.len() == self.capacity {
            self.calls_cut += 1;
            return;
        }
        let index = self.names.iter().position(|known| known == name).unwrap_or_else(|| {
            self.names.push(name.to_owned());
            self.names.len() - 1
        });
        self.spans.push((index, span));
    }

    /// `zero_ns` is the trace's beginning by the wall clock.
    fn events(&self, zero_ns: u64) -> impl Iterator<Item = Value> {
        // Perfetto takes 0 for the kernel's idle task.
        let (pid, tid) = (self.node + 1, self.rank + 1);
        let at_us = move |time_ns| (self.origin_ns - zero_ns + time_ns) as f64 / 1e3;
        let label = format!("rank {}", self.rank);
        let heading =
            json!({"ph": "M", "name": "thread_name", "pid": pid, "tid": tid, "args": {"name": label}});
        let calls = self.spans.iter().enumerate().flat_map(move |(index, &(name, span))| {
            let (name, start_us, args) = (&self.names[name], at_us(span.start_ns), json!({"bytes": span.bytes}));
            if !span.is_background {
                let time_us = span.time_ns as f64 / 1e3;
                return vec![
                    json!({"ph": "X", "name": name, "pid": pid, "tid": tid, "ts": start_us, "dur": time_us, "args": args}),
                ];
            }
            // These overlap the rank's other calls and each other, which only asynchronous events may.
            let (name, id) = (format!("{label}: {name}"), format!("{tid}.{index}"));
            let event = |(phase, time_us)| json!({"ph": phase, "cat": "nonblocking", "name": name, "id2": {"local": id}, "pid": pid, "tid": tid, "ts": time_us, "args": args});
            [("b", start_us), ("e", at_us(span.start_ns + span.time_ns))].map(event).into()
        });
        let cut = (self.calls_cut > 0).then(|| {
            let end_ns = self.spans.iter().map(|(_, span)| span.start_ns + span.time_ns).max().unwrap_or(0);
            let name = format!("cut here: {} more calls", self.calls_cut);
            json!({"ph": "i", "s": "t", "name": name, "pid": pid, "tid": tid, "ts": at_us(end_ns)})
        });
        [heading].into_iter().chain(calls).chain(cut)
    }
}

/// Writes the timelines of a summary, one event to a line.
pub fn trace(summary: &Summary, occasion: &Occasion, to: &mut impl Write) -> io::Result<()> {
    let zero_ns = summary.timelines.iter().map(|timeline| timeline.origin_ns).min().unwrap_or(0);
    let heading =
        |(name, pid)| json!({"ph": "M", "name": "process_name", "pid": pid, "args": {"name": name}});
    let nodes = occasion.nodes.iter().zip(1..).map(heading);
    let calls = summary.timelines.iter().flat_map(|timeline| timeline.events(zero_ns));
    to.write_all(b"{\"traceEvents\":[")?;
    for (index, event) in nodes.chain(calls).enumerate() {
        to.write_all(if index == 0 { b"\n" } else { b",\n" })?;
        serde_json::to_writer(&mut *to, &event)?;
    }
    let about =
        json!({"program": occasion.program, "calls_cut": summary.calls_cut(), "missing": occasion.missing});
    writeln!(to, "\n],\"displayTimeUnit\":\"ns\",\"otherData\":{about}}}")
}
