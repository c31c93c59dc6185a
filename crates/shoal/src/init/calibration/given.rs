//! A machine's parameters as text: by hand in `SHOAL_MACHINE`, and in the launcher's store.

use std::ops::{Index, IndexMut};

use shoal_plan::Machine;

use self::Parameter::{Burst, Cohosted, Crowding, Fetch, Hop, Link, Message, Signal, Socket, Tunnel};
use super::limits::LARGEST_PARAMETER;
use super::timing::nanoseconds;
use crate::init::settings::bits_per_second;

/// A field of [`Machine`].
#[derive(Clone, Copy)]
pub enum Parameter {
    Hop,
    Message,
    Link,
    Burst,
    Socket,
    Copy,
    Fetch,
    Signal,
    Crowding,
    Tunnel,
    Cohosted,
}

/// How a parameter is spelt, and where it belongs.
struct Row(Parameter, &'static str, fn(&str) -> Option<usize>, fn(&mut Machine) -> &mut usize);

const ROWS: [Row; 11] = [
    Row(Hop, "hop", time_ns, |machine| &mut machine.hop_ns),
    Row(Message, "message", time_ns, |machine| &mut machine.message_ns),
    Row(Link, "link", bytes_per_ms, |machine| &mut machine.link_bytes_per_ms),
    Row(Burst, "burst", count, |machine| &mut machine.burst_bytes),
    Row(Socket, "socket", bytes_per_ms, |machine| &mut machine.socket_bytes_per_ms),
    Row(Parameter::Copy, "copy", bytes_per_ms, |machine| &mut machine.copy_bytes_per_ms),
    Row(Fetch, "fetch", bytes_per_ms, |machine| &mut machine.fetch_bytes_per_ms),
    Row(Signal, "signal", time_ns, |machine| &mut machine.signal_ns),
    Row(Crowding, "crowding", count, |machine| &mut machine.crowding),
    Row(Tunnel, "tunnel", time_ns, |machine| &mut machine.tunnel_ns),
    Row(Cohosted, "cohosted", count, |machine| &mut machine.host_nodes),
];

fn time_ns(text: &str) -> Option<usize> {
    crate::init::settings::time(text).map(nanoseconds)
}

fn bytes_per_ms(text: &str) -> Option<usize> {
    usize::try_from(bits_per_second(text)?.get() / 8000).ok()
}

fn count(text: &str) -> Option<usize> {
    text.parse().ok()
}

/// The parameters of a [`Machine`] that need no measuring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Given([Option<usize>; ROWS.len()]);

impl Given {
    /// Reads a list such as `hop=65us,link=2500mbit`.
    pub fn parse(text: &str) -> Option<Self> {
        let mut given = Self::default();
        for item in text.split(',') {
            let (name, value) = item.split_once('=')?;
            let Row(parameter, _, read, _) = ROWS.into_iter().find(|row| row.1 == name)?;
            given[parameter] = Some(read(value).filter(|value| (1..=LARGEST_PARAMETER).contains(value))?);
        }
        Some(given)
    }

    /// `machine`, with these parameters in place of its own.
    pub fn over(self, mut machine: Machine) -> Machine {
        for Row(parameter, _, _, field) in ROWS {
            self[parameter].inspect(|&value| *field(&mut machine) = value);
        }
        machine
    }

    /// Adds what start-up has counted rather than timed.
    pub(crate) fn with_modex(mut self, crowding: usize, may_fetch: bool) -> Self {
        self[Crowding].get_or_insert(crowding);
        if !may_fetch {
            self[Fetch] = Some(0);
        }
        self
    }
}

impl Index<Parameter> for Given {
    type Output = Option<usize>;

    fn index(&self, parameter: Parameter) -> &Option<usize> {
        &self.0[parameter as usize]
    }
}

impl IndexMut<Parameter> for Given {
    fn index_mut(&mut self, parameter: Parameter) -> &mut Option<usize> {
        &mut self.0[parameter as usize]
    }
}

/// Bare integers, which nothing can round, and no `=`, which PMI-1 has a use for.
pub fn encode(mut machine: Machine) -> String {
    ROWS.map(|Row(.., field)| field(&mut machine).to_string()).join(",")
}

pub fn decode(text: &str) -> Option<Machine> {
    let (mut machine, mut words) = (Machine::default(), text.split(','));
    for Row(.., field) in ROWS {
        *field(&mut machine) = words.next()?.parse().ok()?;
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
