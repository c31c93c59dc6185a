//! The drawings, as inline SVG. Their colours are classes of the style sheet.

use maud::{Markup, html};

use crate::histogram::Histogram;
use crate::limits::COLUMNS;
use crate::units::{fraction, time};

const WIDTH: f64 = 960.0;
const AXIS_HEIGHT: f64 = 24.0;

/// To a tenth of a pixel, which keeps the page small.
fn px(length: f64) -> String {
    format!("{length:.1}")
}

/// Parts side by side, each with its class, in a bar that `whole` would fill.
pub fn bar(parts: &[(&str, f64)], whole: f64) -> Markup {
    html! {
        div.bar {
            @for (class, part) in parts {
                span class=(class) style={ "width:" (format!("{:.2}", 100.0 * fraction(*part, whole).min(1.0))) "%" } {}
            }
        }
    }
}

/// One rank or one node in [`columns`].
pub struct Column {
    pub label: String,
    pub value: f64,
}

/// A column for each item, or for the largest of each few if there are too many. So one outlier among thousands shows.
pub fn columns(items: &[Column], class: &str, unit: fn(f64) -> String) -> Markup {
    let (left, top, height) = (72.0, 20.0, 110.0);
    let tallest = items.iter().map(|item| item.value).fold(0.0, f64::max);
    let peak = items.iter().find(|item| item.value == tallest && tallest > 0.0).map(|item| &item.label);
    let chunks: Vec<_> = items.chunks(items.len().div_ceil(COLUMNS).max(1)).collect();
    let pitch = (WIDTH - left) / chunks.len() as f64;
    let (width, labelled) =
        ((pitch * 0.8).min(64.0), chunks.len().div_ceil(if chunks.len() > 32 { 8 } else { 12 }));
    html! {
        svg viewBox={ "0 0 " (WIDTH) " " (top + height + AXIS_HEIGHT) } role="img" {
            @for level in [0.0, 0.5, 1.0] {
                @let y = top + height * (1.0 - level);
                line.grid x1=(left) x2=(WIDTH) y1=(y) y2=(y) {}
                text.end x=(left - 8.0) y=(y + 4.0) { @if level > 0.0 { (unit(level * tallest)) } @else { "0" } }
            }
            @for (index, chunk) in chunks.iter().enumerate() {
                @let item = chunk.iter().max_by(|a, b| a.value.total_cmp(&b.value)).unwrap_or(&chunk[0]);
                @let (middle, rise) = (left + pitch * (index as f64 + 0.5), height * fraction(item.value, tallest));
                rect class=(class) x=(px(middle - width / 2.0)) y=(px(top + height - rise)) width=(px(width)) height=(px(rise)) {
                    title { (item.label) ": " (unit(item.value)) }
                }
                @if Some(&item.label) == peak {
                    text.middle.peak x=(px(middle.clamp(left + 24.0, WIDTH - 24.0))) y=(top - 6.0) { (item.label) }
                }
                @if index % labelled == 0 {
                    text.middle x=(px(middle)) y=(top + height + 18.0) { (chunk[0].label) }
                }
            }
        }
    }
}

/// Histograms one above the other, on one logarithmic axis. Heights go by the square root, so that tails show.
pub fn distributions(rows: &[(String, &Histogram)]) -> Markup {
    let (left, right, pitch, height) = (330.0, WIDTH - 24.0, 44.0, 34.0);
    let buckets = || rows.iter().flat_map(|(_, times)| times.buckets());
    let first = buckets().map(|(range, _)| range.start.ilog10()).min().unwrap_or(0);
    let last = buckets().map(|(range, _)| range.end.ilog10() + 1).max().unwrap_or(1);
    let x =
        |time_ns: f64| left + (right - left) * (time_ns.log10() - f64::from(first)) / f64::from(last - first);
    let bottom = pitch * rows.len() as f64;
    html! {
        svg viewBox={ "0 0 " (WIDTH) " " (bottom + AXIS_HEIGHT) } role="img" {
            @for time_ns in (first..=last).map(|decade| 10f64.powi(decade as i32)) {
                line.grid x1=(px(x(time_ns))) x2=(px(x(time_ns))) y1="0" y2=(bottom + 4.0) {}
                text.middle x=(px(x(time_ns))) y=(bottom + 18.0) { (time(time_ns)) }
            }
            @for (index, (title, times)) in rows.iter().enumerate() {
                @let base = pitch * (index + 1) as f64;
                // Buckets are not equally wide on this axis, so it is their densities that compare.
                @let bars: Vec<_> = times.buckets().map(|(range, count)| {
                    let (from, to) = (x(range.start as f64), x(range.end as f64));
                    (from, to - from, (count as f64 / (to - from)).sqrt())
                }).collect();
                @let tallest = bars.iter().map(|bar| bar.2).fold(0.0, f64::max);
                text.name x="0" y=(base - 6.0) { (title) }
                line.grid x1="0" x2=(right) y1=(base) y2=(base) {}
                @for (from, width, density) in bars {
                    @let rise = (height * density / tallest).max(1.5);
                    rect.latency x=(px(from)) y=(px(base - rise)) width=(px(width + 0.2)) height=(px(rise)) {}
                }
                @for (class, quantile) in [("median", 0.5), ("tail", 0.99)] {
                    @let at = px(x(times.quantile_ns(quantile).max(1.0)));
                    line class=(class) x1=(at) x2=(at) y1=(base - height - 2.0) y2=(base) {}
                }
            }
        }
    }
}
