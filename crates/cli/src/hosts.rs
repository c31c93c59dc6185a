//! Lists of hosts, as `-host`, host files and batch systems give them.

use std::fs;
use std::net::{IpAddr, UdpSocket};
use std::path::Path;

use anyhow::{Context, Result, ensure};

#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    pub name: String,
    /// How many ranks it has room for.
    pub slots: usize,
}

/// Each host once, in the order of their first mention.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Hosts(pub Vec<Host>);

impl Hosts {
    /// `HOST[:RANKS],...`
    pub fn from_list(list: &str) -> Result<Self> {
        let mut hosts = Self::default();
        for entry in list.split([',', ' ', '\n']).filter(|it| !it.is_empty()) {
            hosts.read(entry)?;
        }
        ensure!(!hosts.0.is_empty(), "it names no host");
        Ok(hosts)
    }

    /// A host on each line, as Hydra, Open MPI or a batch system has it.
    pub fn from_file(path: &Path) -> Result<Self> {
        let mut hosts = Self::default();
        for (line, number) in text_of(path)?.lines().zip(1..) {
            hosts.read(line.split('#').next().unwrap_or(line)).with_context(|| format!("line {number}"))?;
        }
        ensure!(!hosts.0.is_empty(), "it names no host");
        Ok(hosts)
    }

    /// `HOST`, `HOST:4`, `HOST slots=4` or `HOST 4`. What else may follow is about binding or queues.
    fn read(&mut self, entry: &str) -> Result<()> {
        let mut words = entry.split_whitespace();
        let Some(first) = words.next() else { return Ok(()) };
        let first = first.rsplit('@').next().unwrap_or(first);
        let mut parts = first.splitn(if first.parse::<IpAddr>().is_ok() { 1 } else { 3 }, ':');
        let (name, attached) = (parts.next().unwrap_or(first), parts.next());
        let rest = words.collect::<Vec<_>>().join(" ").replace(" =", "=").replace("= ", "=");
        let keyed = |key: &str| rest.split(' ').find_map(|word| word.strip_prefix(key));
        let bare = rest.split(' ').next().filter(|word| !word.is_empty() && !word.contains('='));
        let keys = ["slots=", "count=", "cpu=", "max_slots=", "max-slots="];
        let count = attached.or_else(|| keys.into_iter().find_map(keyed)).or(bare).unwrap_or("1");
        let slots = count.parse::<u32>().ok().filter(|_| !name.is_empty());
        let slots =
            slots.with_context(|| format!("after a host's name comes a number of ranks, not `{count}`"))?;
        self.add(Host { name: name.to_owned(), slots: slots as usize });
        Ok(())
    }

    pub fn add(&mut self, host: Host) {
        // A batch system repeats each name, so the latest is the likeliest.
        let is_same = |it: &&mut Host| it.name.eq_ignore_ascii_case(&host.name);
        match self.0.iter_mut().rev().find(is_same) {
            Some(known) => known.slots += host.slots,
            None => self.0.extend((host.slots > 0).then_some(host)),
        }
    }

    pub fn slots(&self) -> usize {
        self.0.iter().map(|host| host.slots).sum()
    }

    pub fn first_other(&self) -> Option<&Host> {
        self.0.iter().find(|host| !host.is_this_machine())
    }

    /// Gives each host its number of processes, and leaves out those that get none. They are filled in order, and again if
    /// that is not enough. With `is_cyclic` they take one each in turn.
    pub fn share(mut self, processes: usize, is_cyclic: bool) -> Self {
        let (rounds, mut left) = (processes / self.slots(), processes % self.slots());
        let mut extra = vec![0; self.0.len()];
        while left > 0 {
            for (host, extra) in self.0.iter().zip(&mut extra) {
                let taken = (host.slots - *extra).min(if is_cyclic { left.min(1) } else { left });
                (*extra, left) = (*extra + taken, left - taken);
            }
        }
        self.0.iter_mut().zip(extra).for_each(|(host, extra)| host.slots = rounds * host.slots + extra);
        self.0.retain(|host| host.slots > 0);
        self
    }
}

impl Host {
    /// Whether it is named as this machine, with or without a domain, or by one of its addresses. No name server is asked.
    pub fn is_this_machine(&self) -> bool {
        if let Ok(address) = self.name.parse::<IpAddr>() {
            return address.is_loopback() || UdpSocket::bind((address, 0)).is_ok();
        }
        let (name, own) = (self.name.to_lowercase(), shoal::init::host_name().to_lowercase());
        let short = |name: &str| name.split('.').next().map(str::to_owned).unwrap_or_default();
        short(&name) == "localhost" || name == own || short(&name) == own || name == short(&own)
    }
}

/// A file that a person has written, perhaps on Windows.
pub fn text_of(path: &Path) -> Result<String> {
    let text = String::from_utf8_lossy(&fs::read(path)?).into_owned();
    ensure!(!text.contains('\0'), "it is not plain text; save it as UTF-8");
    Ok(text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(hosts: &Hosts) -> String {
        hosts.0.iter().map(|it| format!("{}:{} ", it.name, it.slots)).collect()
    }

    #[test]
    fn every_launchers_host_file_is_read() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "\u{feff}# nodes\r\na\r\n\r\n  A # again\nb:4\nc:2:ib0 binding=1\nme@d slots = 3 max_slots=9\ne\t5 all.q UNDEFINED\n::1\nf:0";
        fs::write(&file, text).unwrap();
        assert_eq!(shown(&Hosts::from_file(file.path()).unwrap()), "a:2 b:4 c:2 d:3 e:5 ::1:1 ");
        fs::write(&file, "a\nb slots=many\n").unwrap();
        assert!(format!("{:#}", Hosts::from_file(file.path()).unwrap_err()).starts_with("line 2: "));
    }

    #[test]
    fn hosts_are_filled_in_order_or_in_turn() {
        let share = |processes, is_cyclic| {
            shown(&Hosts::from_list("a:4,b:1,c:4").unwrap().share(processes, is_cyclic))
        };
        assert_eq!(
            [share(3, false), share(6, false), share(20, false)],
            ["a:3 ", "a:4 b:1 c:1 ", "a:10 b:2 c:8 "]
        );
        assert_eq!([share(2, true), share(6, true)], ["a:1 b:1 ", "a:3 b:1 c:2 "]);
    }
}
