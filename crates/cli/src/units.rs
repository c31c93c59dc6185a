//! Quantities as people write them on a command line.

use std::num::NonZeroU64;
use std::time::Duration;

use shoal::init::settings::{self, Settings};

pub fn duration(text: &str) -> Result<Duration, String> {
    let time = settings::time(text).filter(|&time| time <= Settings::FOREVER);
    time.ok_or_else(|| "write a time with its unit, such as 50us, 500ms or 2s".into())
}

pub fn bits_per_second(text: &str) -> Result<NonZeroU64, String> {
    settings::bits_per_second(text)
        .ok_or_else(|| "write a rate above zero with its unit, such as 2500mbit or 100gbit".into())
}

pub fn percent_as_ppm(text: &str) -> Result<u32, String> {
    let percent = text.strip_suffix('%').unwrap_or(text).parse::<f64>().ok();
    let ppm = percent
        .filter(|percent| (0.0..100.0).contains(percent))
        .map(|percent| (percent * 1e4).round() as u32);
    ppm.ok_or_else(|| "write a percentage below 100, such as 10 or 0.1%".into())
}

pub fn bytes(text: &str) -> Result<usize, String> {
    let units = [("KiB", 1 << 10), ("MiB", 1 << 20), ("GiB", 1 << 30), ("", 1)];
    let in_unit = |(unit, bytes)| text.strip_suffix(unit)?.parse::<usize>().ok()?.checked_mul(bytes);
    let size = units.into_iter().find_map(in_unit).filter(|&size| size <= 16 << 30);
    size.ok_or_else(|| "write a size of up to 16GiB, such as 8, 64KiB or 48MiB".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_capital_m_is_not_taken_for_months() {
        assert_eq!(duration("10m"), Ok(Duration::from_secs(600)));
        assert!(duration("10M").is_err());
    }

    #[test]
    fn rates_are_decimal_and_need_a_unit() {
        assert_eq!(bits_per_second("2.5Gbit"), bits_per_second("2500mbit"));
        assert_eq!(bits_per_second("3kbit").unwrap().get(), 3000);
        for wrong in ["100", "0mbit", "-1gbit", "infgbit", "fast"] {
            assert!(bits_per_second(wrong).is_err(), "{wrong}");
        }
    }
}
