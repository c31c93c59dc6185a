//! Quantities in three figures.

fn figures(value: f64) -> String {
    let decimals = if value >= 99.95 {
        0
    } else if value >= 9.995 {
        1
    } else {
        2
    };
    let text = format!("{value:.decimals$}");
    if decimals > 0 { text.trim_end_matches('0').trim_end_matches('.').to_owned() } else { text }
}

/// In the largest of `units`, each `step` times the one before, of which there is at least one.
fn scaled(mut value: f64, step: f64, units: &[&str]) -> String {
    let mut index = 0;
    while value >= step - 0.5 && index + 1 < units.len() {
        (value, index) = (value / step, index + 1);
    }
    format!("{} {}", figures(value), units[index])
}

/// Such as `1.5 ms`.
pub fn time(time_ns: f64) -> String {
    match time_ns {
        ..600e9 => scaled(time_ns, 1e3, &["ns", "µs", "ms", "s"]),
        _ => scaled(time_ns / 60e9, 60.0, &["min", "h"]),
    }
}

/// Such as `8 B` or `1.5 MiB`.
pub fn size(bytes: f64) -> String {
    scaled(bytes, 1024.0, &["B", "KiB", "MiB", "GiB", "TiB"])
}

/// In bits, as links are sold: `2.5 Gbit/s`.
pub fn rate(bytes_per_s: f64) -> String {
    scaled(8.0 * bytes_per_s, 1e3, &["bit/s", "kbit/s", "Mbit/s", "Gbit/s"])
}

pub(crate) fn fraction(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}

pub(crate) fn percent(part: f64, whole: f64) -> String {
    match 100.0 * fraction(part, whole) {
        percent @ 9.95.. => format!("{percent:.0}%"),
        percent if percent > 0.0 && percent < 0.05 => "<0.1%".into(),
        percent => format!("{percent:.1}%"),
    }
}

/// With commas between the thousands.
pub(crate) fn count(value: f64) -> String {
    match value.round() as u64 {
        small @ ..1000 => small.to_string(),
        large => format!("{},{:03}", count((large / 1000) as f64), large % 1000),
    }
}

/// Such as `1 node` or `1,024 ranks`.
pub fn counted(value: f64, noun: &str) -> String {
    format!("{} {noun}{}", count(value), if value.round() == 1.0 { "" } else { "s" })
}
