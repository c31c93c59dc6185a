//! Results as text. A table is made from the values that `--json` prints, so the two cannot differ.

use std::io::{self, Write};

use serde::Serialize;
use serde_json::{Value, json};
use shoal_plan::Machine;
use shoal_report::units;

pub fn microseconds(time_ns: usize) -> f64 {
    time_ns as f64 / 1e3
}

/// Such as `1 node` or `3 nodes`.
pub fn counted(count: usize, noun: &str) -> String {
    units::counted(count as f64, noun)
}

/// Such as `8 B` or `1.5 MiB`.
pub fn size(bytes: usize) -> String {
    units::size(bytes as f64)
}

pub fn machine(machine: &Machine) -> Value {
    json!({
        "hop_ns": machine.hop_ns,
        "message_ns": machine.message_ns,
        "tunnel_ns": machine.tunnel_ns,
        "link_bytes_per_ms": machine.link_bytes_per_ms,
        "burst_bytes": machine.burst_bytes,
        "socket_bytes_per_ms": machine.socket_bytes_per_ms,
        "copy_bytes_per_ms": machine.copy_bytes_per_ms,
        "fetch_bytes_per_ms": machine.fetch_bytes_per_ms,
        "signal_ns": machine.signal_ns,
        "crowding": machine.crowding,
        "host_nodes": machine.host_nodes,
    })
}

/// Writes a line to standard output. A reader that has had enough, such as `head`, is no error.
pub fn line(text: &str) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}

/// A record's fields as `name=value`, on one line.
pub fn pairs(record: &impl Serialize) -> String {
    let pairs = fields(record).into_iter().map(|(name, value)| format!("{name}={}", text(&value)));
    pairs.collect::<Vec<_>>().join(" ")
}

/// A row for each record, under the names of their fields. Numbers stand to the right, and words to the left.
pub fn table(records: &[impl Serialize]) -> String {
    let rows: Vec<_> = records.iter().map(fields).collect();
    let mut lines = vec![String::new(); 1 + rows.len()];
    for (column, (name, first)) in rows.first().into_iter().flatten().enumerate() {
        let mut cells = vec![name.clone()];
        cells.extend(rows.iter().map(|row| text(&row[column].1)));
        let width = cells.iter().map(String::len).max().unwrap_or(0);
        for (line, cell) in lines.iter_mut().zip(cells) {
            *line +=
                &if first.is_number() { format!("{cell:>width$}  ") } else { format!("{cell:width$}  ") };
        }
    }
    lines.iter().map(|line| line.trim_end()).collect::<Vec<_>>().join("\n")
}

fn fields(record: &impl Serialize) -> Vec<(String, Value)> {
    let Value::Object(fields) = json!(record) else { unreachable!("a record is a struct") };
    fields.into_iter().collect()
}

fn text(value: &Value) -> String {
    match (value, value.as_f64()) {
        (_, Some(number)) if value.is_f64() => format!("{number:.2}"),
        (Value::String(text), _) => text.clone(),
        (Value::Null, _) => "-".into(),
        _ => value.to_string(),
    }
}
