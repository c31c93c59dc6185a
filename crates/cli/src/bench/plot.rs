//! The sweep's median time against size, on logarithmic axes: as text, and as SVG.

use std::fmt::Write;

use crate::print;

/// A panel of the text, in characters. Braille gives each 2 by 4 dots.
const PANEL_COLUMNS: usize = 21;
const ROWS_PER_DECADE: usize = 2;
const PANELS_ABREAST: usize = 3;
const BRAILLE_BITS: [[u32; 2]; 4] = [[0x01, 0x08], [0x02, 0x10], [0x04, 0x20], [0x40, 0x80]];

/// The SVG's plotting area, in pixels.
const LEFT_PX: f64 = 70.0;
const TOP_PX: f64 = 50.0;
const WIDTH_PX: f64 = 520.0;
const HEIGHT_PX: f64 = 330.0;

/// Okabe and Ito's, which the colour-blind can tell apart.
const COLOURS: [&str; 6] = ["#0072b2", "#e69f00", "#009e73", "#d55e00", "#56b4e9", "#cc79a7"];

pub struct Curve {
    pub name: String,
    /// Bytes above zero, ascending, and microseconds.
    pub points: Vec<(usize, f64)>,
}

pub struct Plot {
    curves: Vec<Curve>,
    /// The axes begin and end at whole powers: of two bytes, and of ten microseconds.
    octaves: [u32; 2],
    decades: [i32; 2],
}

impl Plot {
    pub fn new(curves: Vec<Curve>) -> Self {
        let points = || curves.iter().flat_map(|curve| &curve.points);
        let octaves = || points().map(|(bytes, _)| bytes.ilog2());
        let decades = || points().map(|(_, time_us)| time_us.max(1e-3).log10().floor() as i32);
        let (first, low) = (octaves().min().unwrap_or(0), decades().min().unwrap_or(0));
        let (last, high) = (octaves().max().unwrap_or(0).max(first + 1), decades().max().unwrap_or(0) + 1);
        Self { curves, octaves: [first, last], decades: [low, high] }
    }

    /// As fractions of the area, from its top left corner.
    fn place(&self, (bytes, time_us): (usize, f64)) -> (f64, f64) {
        let ([first, last], [low, high]) = (self.octaves.map(f64::from), self.decades.map(f64::from));
        let (x, y) =
            (((bytes as f64).log2() - first) / (last - first), (high - time_us.log10()) / (high - low));
        (x.clamp(0.0, 1.0), y.clamp(0.0, 1.0))
    }

    /// A panel for each curve, all with the same axes: in one colour, curves that cross could not be told apart.
    pub fn text(&self) -> String {
        let [low, high] = self.decades;
        let rows = (high - low) as usize * ROWS_PER_DECADE + 1;
        let [first, last] = self.octaves.map(|octave| print::size(1 << octave));
        let sizes = format!(" {first}{last:>0$}", PANEL_COLUMNS - first.len());
        let mut lines = vec!["median time against size".to_owned()];
        for curves in self.curves.chunks(PANELS_ABREAST) {
            let mut line = |label: &str, cell: &dyn Fn(&Curve) -> String| {
                let cells = curves.iter().map(|curve| format!(" {:1$}", cell(curve), PANEL_COLUMNS + 2));
                lines.push(format!("{label:>6}{}", cells.collect::<String>()).trim_end().into());
            };
            line("", &|_| String::new());
            line("", &|curve| format!(" {}", curve.name));
            for row in 0..rows {
                let decade = (row % ROWS_PER_DECADE == 0).then(|| high - (row / ROWS_PER_DECADE) as i32);
                let axis = if decade.is_some() { '┤' } else { '│' };
                line(&decade.map(time).unwrap_or_default(), &|curve| {
                    format!("{axis}{}", self.dots(curve, rows, row))
                });
            }
            line("", &|_| format!("└{}", "─".repeat(PANEL_COLUMNS)));
            line("", &|_| sizes.clone());
        }
        lines.join("\n")
    }

    /// One row of a panel. The axis runs from the middle of the first row to that of the last.
    fn dots(&self, curve: &Curve, rows: usize, row: usize) -> String {
        let (width, height) = ((2 * PANEL_COLUMNS - 1) as f64, (4 * (rows - 1)) as f64);
        let mut cells = [0; PANEL_COLUMNS];
        for pair in curve.points.windows(2) {
            let [(x0, y0), (x1, y1)] = [pair[0], pair[1]].map(|point| self.place(point));
            let steps = ((x1 - x0) * width).max((y1 - y0).abs() * height).ceil().max(1.0);
            for along in (0..=steps as usize).map(|step| step as f64 / steps) {
                let x = ((x0 + (x1 - x0) * along) * width).round() as usize;
                let y = ((y0 + (y1 - y0) * along) * height + 1.5).round() as usize;
                if y / 4 == row {
                    cells[x / 2] |= BRAILLE_BITS[y % 4][x % 2];
                }
            }
        }
        cells
            .iter()
            .map(|&bits| char::from_u32('⠀' as u32 + bits).filter(|_| bits != 0).unwrap_or(' '))
            .collect()
    }

    pub fn svg(&self, title: &str) -> String {
        let (right, bottom) = (LEFT_PX + WIDTH_PX, TOP_PX + HEIGHT_PX);
        let (width, height) = (right + 150.0, bottom + 55.0);
        let mut parts = vec![
            format!(
                r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="13">"#
            ),
            r#"<rect width="100%" height="100%" fill="white"/>"#.into(),
            format!(r#"<text x="{LEFT_PX}" y="28" font-size="16">{title}</text>"#),
            label(
                LEFT_PX + WIDTH_PX / 2.0,
                bottom + 42.0,
                "middle",
                "the buffer, or one block of allgather and alltoall",
            ),
        ];
        for decade in self.decades[0]..=self.decades[1] {
            let (_, y) = self.pixel((1, 10_f64.powi(decade)));
            parts.push(format!(r##"<path d="M{LEFT_PX} {y:.1}H{right}" stroke="#ddd"/>"##));
            parts.push(label(LEFT_PX - 8.0, y + 4.0, "end", &time(decade)));
        }
        for bytes in (self.octaves[0]..=self.octaves[1]).step_by(3).map(|octave| 1 << octave) {
            let (x, _) = self.pixel((bytes, 1.0));
            parts.push(format!(r##"<path d="M{x:.1} {TOP_PX}V{bottom}" stroke="#ddd"/>"##));
            parts.push(label(x, bottom + 20.0, "middle", &print::size(bytes)));
        }
        for (index, (curve, colour)) in self.curves.iter().zip(COLOURS.iter().cycle()).enumerate() {
            let (x, y) = (right + 16.0, TOP_PX + 8.0 + 22.0 * index as f64);
            parts.push(self.trace(curve, colour));
            parts.push(format!(r#"<path d="M{x} {y}h20" stroke="{colour}" stroke-width="3"/>"#));
            parts.push(label(x + 28.0, y + 4.0, "start", &curve.name));
        }
        parts.join("\n") + "\n</svg>\n"
    }

    fn trace(&self, curve: &Curve, colour: &str) -> String {
        let (mut corners, mut dots) = (String::new(), String::new());
        for &(bytes, time_us) in &curve.points {
            let ((x, y), size) = (self.pixel((bytes, time_us)), print::size(bytes));
            let tip = format!("<title>{}, {size}: {time_us:.2} us</title>", curve.name);
            let _ = write!(corners, "{x:.1},{y:.1} ");
            let _ = write!(dots, r#"<circle cx="{x:.1}" cy="{y:.1}" r="3.5" fill="{colour}">{tip}</circle>"#);
        }
        format!(r#"<polyline points="{corners}" fill="none" stroke="{colour}" stroke-width="2"/>{dots}"#)
    }

    fn pixel(&self, point: (usize, f64)) -> (f64, f64) {
        let (x, y) = self.place(point);
        (LEFT_PX + x * WIDTH_PX, TOP_PX + y * HEIGHT_PX)
    }
}

fn label(x: f64, y: f64, anchor: &str, text: &str) -> String {
    format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{text}</text>"#)
}

/// Ten to this power, of microseconds.
fn time(decade: i32) -> String {
    let thousands = decade.div_euclid(3).min(2);
    format!(
        "{} {}",
        10_u64.pow((decade - 3 * thousands) as u32),
        ["ns", "us", "ms", "s"][(thousands + 1) as usize]
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plot(points: &[(usize, f64)]) -> Plot {
        Plot::new(vec![Curve { name: "reduce".into(), points: points.into() }])
    }

    #[test]
    fn a_level_curve_lies_beside_its_label() {
        let text = plot(&[(8, 100.0), (1 << 20, 100.0)]).text();
        assert!(text.contains(&format!("100 us ┤{}\n", "⠤".repeat(PANEL_COLUMNS))), "{text}");
        assert!(text.contains("  1 ms ┤\n") && text.ends_with("8 B             1 MiB"), "{text}");
    }

    #[test]
    fn both_axes_are_logarithmic() {
        let plot = plot(&[(8, 1.0), (64, 10.0), (512, 99.0)]);
        assert_eq!([(8, 1.0), (64, 10.0)].map(|point| plot.place(point)), [(0.0, 1.0), (0.5, 0.5)]);
        assert!(plot.svg("").contains(r#"points="70.0,380.0 330.0,215.0 590.0,"#));
    }
}
