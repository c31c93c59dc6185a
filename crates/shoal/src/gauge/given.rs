//! A machine's parameters as text: by hand in `SHOAL_MACHINE`, and in the launcher's store.

use shoal_plan::Machine;

use super::limits::LARGEST_PARAMETER;
use super::timing::nanoseconds;
use crate::settings::bits_per_second;

/// The parameters of a [`Machine`] that need no measuring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Given {
    pub(super) hop_ns: Option<usize>,
    pub(super) message_ns: Option<usize>,
    pub(super) link_bytes_per_ms: Option<usize>,
    pub(super) burst_bytes: Option<usize>,
    pub(super) socket_bytes_per_ms: Option<usize>,
    pub(super) copy_bytes_per_ms: Option<usize>,
    pub(super) fetch_bytes_per_ms: Option<usize>,
    pub(super) signal_ns: Option<usize>,
    crowding: Option<usize>,
}

impl Given {
    /// Reads a list such as `hop=65us,link=2500mbit`.
    pub fn parse(text: &str) -> Option<Self> {
        let time = |text| humantime::parse_duration(text).ok().map(nanoseconds);
        let rate = |text| usize::try_from(bits_per_second(text)?.get() / 8000).ok();
        let mut given = Self::default();
        for item in text.split(',') {
            let (slot, value) = match item.split_once('=')? {
                ("hop", text) => (&mut given.hop_ns, time(text)),
                ("message", text) => (&mut given.message_ns, time(text)),
                ("link", text) => (&mut given.link_bytes_per_ms, rate(text)),
                ("burst", text) => (&mut given.burst_bytes, text.parse().ok()),
                ("socket", text) => (&mut given.socket_bytes_per_ms, rate(text)),
                ("copy", text) => (&mut given.copy_bytes_per_ms, rate(text)),
                ("fetch", text) => (&mut given.fetch_bytes_per_ms, rate(text)),
                ("signal", text) => (&mut given.signal_ns, time(text)),
                ("crowding", text) => (&mut given.crowding, text.parse().ok()),
                _ => return None,
            };
            *slot = Some(value.filter(is_in_range)?);
        }
        Some(given)
    }

    /// `machine`, with these parameters in place of its own.
    pub fn over(self, machine: Machine) -> Machine {
        Machine {
            hop_ns: self.hop_ns.unwrap_or(machine.hop_ns),
            message_ns: self.message_ns.unwrap_or(machine.message_ns),
            link_bytes_per_ms: self.link_bytes_per_ms.unwrap_or(machine.link_bytes_per_ms),
            burst_bytes: self.burst_bytes.unwrap_or(machine.burst_bytes),
            socket_bytes_per_ms: self.socket_bytes_per_ms.unwrap_or(machine.socket_bytes_per_ms),
            copy_bytes_per_ms: self.copy_bytes_per_ms.unwrap_or(machine.copy_bytes_per_ms),
            fetch_bytes_per_ms: self.fetch_bytes_per_ms.unwrap_or(machine.fetch_bytes_per_ms),
            signal_ns: self.signal_ns.unwrap_or(machine.signal_ns),
            crowding: self.crowding.unwrap_or(machine.crowding),
        }
    }

    pub(crate) fn fetching_only_if(self, is_allowed: bool) -> Self {
        Self { fetch_bytes_per_ms: if is_allowed { self.fetch_bytes_per_ms } else { Some(0) }, ..self }
    }

    pub(crate) fn or_crowding(self, crowding: usize) -> Self {
        Self { crowding: self.crowding.or(Some(crowding)), ..self }
    }
}

fn is_in_range(value: &usize) -> bool {
    (1..=LARGEST_PARAMETER).contains(value)
}

fn parameters(machine: &mut Machine) -> [&mut usize; 9] {
    let Machine {
        hop_ns,
        message_ns,
        link_bytes_per_ms,
        burst_bytes,
        socket_bytes_per_ms,
        copy_bytes_per_ms,
        fetch_bytes_per_ms,
        signal_ns,
        crowding,
    } = machine;
    [
        hop_ns,
        message_ns,
        link_bytes_per_ms,
        burst_bytes,
        socket_bytes_per_ms,
        copy_bytes_per_ms,
        fetch_bytes_per_ms,
        signal_ns,
        crowding,
    ]
}

/// Bare integers, which nothing can round, and no `=`, which PMI-1 has a use for.
pub fn encode(mut machine: Machine) -> String {
    parameters(&mut machine).map(|value| value.to_string()).join(",")
}

pub fn decode(text: &str) -> Option<Machine> {
    let (mut machine, mut words) = (Machine::default(), text.split(','));
    for parameter in parameters(&mut machine) {
        *parameter = words.next()?.parse().ok()?;
    }
    words.next().is_none().then_some(machine)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn given_parameters_replace_only_their_own() {
        let machine = Given::parse("hop=1400us,link=1gbit").unwrap().over(Machine::default());
        assert_eq!(machine, Machine { hop_ns: 1_400_000, link_bytes_per_ms: 125_000, ..Machine::default() });
        assert_eq!(decode(&encode(machine)), Some(machine));
    }

    #[test]
    fn unknown_names_missing_units_and_absurd_values_are_refused() {
        for wrong in ["hops=1us", "hop=65", "hop", "link=1kbit", "crowding=0", "hop=1h"] {
            assert_eq!(Given::parse(wrong), None, "{wrong}");
        }
    }
}
