//! The [meaning](super::meaning) of calls in which each rank has counts of its own. The single term is all inputs
//! end to end, and after them every possible stamp.

use shoal_plan::limits::STAMP_BYTES;
use shoal_plan::{Call, Flow, Rank};

use super::extent::Extent;
use super::symbol::{Symbol, Value};
use super::{Breach, require};

const FIRST_STAMP: usize = 1 << 62;

pub struct VectorColl<'a> {
    flow: Flow,
    calls: &'a [Call],
    /// Where each rank's input starts in the term.
    starts: Vec<usize>,
}

impl<'a> VectorColl<'a> {
    pub fn new(flow: Flow, calls: &'a [Call]) -> Self {
        let start =
            |end: &mut usize, call: &Call| Some(std::mem::replace(end, *end + flow.sent_bytes(&call.counts)));
        Self { flow, calls, starts: calls.iter().scan(0, start).collect() }
    }

    pub fn contribution(&self, rank: Rank, extent: Extent) -> Value {
        let mut value = Value::default();
        extent.ranges().for_each(|row| value.push(symbol(self.starts[rank] + row.start), row.len()));
        value
    }

    pub fn result(&self, rank: Rank, extent: Extent) -> Value {
        let (size, mut value) = (self.calls.len(), Value::default());
        let (senders, receivers) = (self.flow.senders(size), self.flow.receivers(size));
        for row in extent.ranges().filter(|row| !row.is_empty()) {
            let offsets = self.calls[rank].counts.offsets();
            let offsets = &offsets[offsets.len() - 1 - senders.len()..];
            let (mut start, end) = (offsets[0] + row.start, offsets[0] + row.end);
            while start < end {
                let block = offsets.partition_point(|&offset| offset <= start) - 1;
                let (from, bytes) = (senders.start + block, end.min(offsets[block + 1]) - start);
                let sent = self.calls[from].counts.range(rank - receivers.start);
                value.push(symbol(self.starts[from] + sent.start + start - offsets[block]), bytes);
                start += bytes;
            }
        }
        value
    }

    pub fn name(&self, Symbol { position, .. }: Symbol) -> String {
        if position >= FIRST_STAMP {
            return "part of a stamp".to_owned();
        }
        let from = self.starts.partition_point(|&start| start <= position) - 1;
        format!("byte {} of rank {from}'s input", position - self.starts[from])
    }
}

pub fn stamp(digest: u64) -> Value {
    let mut value = Value::default();
    value
        .push(symbol(FIRST_STAMP + digest as usize % (FIRST_STAMP / STAMP_BYTES) * STAMP_BYTES), STAMP_BYTES);
    value
}

pub fn sum_of_stamps(stamps: &Value) -> Result<Value, Breach> {
    let mut sum = 0u64;
    for start in (0..stamps.bytes()).step_by(STAMP_BYTES) {
        let one = stamps.slice(start..start + STAMP_BYTES);
        let position = one.runs().next().map_or(0, |(first, _)| first.position);
        let digest = (position.saturating_sub(FIRST_STAMP) / STAMP_BYTES) as u64;
        require!(one == stamp(digest), Misaligned, "it adds something that is no stamp");
        sum = sum.wrapping_add(digest);
    }
    Ok(stamp(sum))
}

fn symbol(position: usize) -> Symbol {
    Symbol { term: 0, canonical: false, position }
}
