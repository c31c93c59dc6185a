//! Reading `--bind-to` and `--map-by`, as Open MPI and Hydra spell them.

use super::Binding;
use super::machine::Level;

#[derive(Default)]
pub struct Request {
    pub map_by: Option<Level>,
    /// How many ranks in a row each of those objects gets. Otherwise they get one each in turn.
    pub ranks_each: Option<usize>,
    pub cores_each: Option<usize>,
    pub bind_to: Option<Level>,
    pub is_unbound: bool,
    pub counts_hwthreads: bool,
    /// A warning for each word that means nothing here.
    pub unknown: Vec<String>,
}

impl Request {
    pub fn read(options: &Binding) -> Self {
        let mut request = Self { counts_hwthreads: options.use_hwthread_cpus, ..Self::default() };
        for (flag, values) in [("--map-by", &options.map_by), ("--bind-to", &options.bind_to)] {
            for value in values {
                let lowered = value.to_lowercase();
                let mut words = lowered.split([':', ',']);
                while let Some(word) = words.next() {
                    if request.read_word(flag == "--map-by", word, &mut words).is_none() {
                        request.unknown.push(format!("ignoring `{word}` in `{flag} {value}`; see --help"));
                    }
                }
            }
        }
        // With no object inside the machine, as in `ppr:2:node`, the count says nothing of cores.
        request.ranks_each = request.map_by.and(request.ranks_each);
        request.counts_hwthreads |= request.map_by.or(request.bind_to) == Some(Level::Hwthread);
        request
    }

    fn read_word<'a>(
        &mut self,
        is_mapping: bool,
        word: &str,
        rest: &mut impl Iterator<Item = &'a str>,
    ) -> Option<()> {
        let count = |text: &str| text.parse::<u16>().ok().filter(|&count| count > 0).map(usize::from);
        match (word, Level::named(word)) {
            (_, Some(level)) if is_mapping => self.map_by = Some(level),
            (_, Some(level)) => (self.bind_to, self.is_unbound) = (Some(level), false),
            ("none", _) if !is_mapping => self.is_unbound = true,
            ("ppr", _) if is_mapping => self.ranks_each = Some(count(rest.next()?)?),
            ("hwtcpus", _) => self.counts_hwthreads = true,
            // None of these changes anything inside one machine.
            ("" | "slot" | "node" | "oversubscribe" | "overload-allowed" | "if-supported", _) => {}
            // Hydra gives the number bare, as in `core:2`.
            _ if [self.map_by, self.bind_to].contains(&Some(Level::Core)) && count(word).is_some() => {
                self.cores_each = count(word)
            }
            _ => self.cores_each = Some(count(word.strip_prefix("pe=")?)?),
        }
        Some(())
    }

    pub fn is_default(&self) -> bool {
        self.map_by.is_none() && self.bind_to.is_none() && self.cores_each.is_none()
    }
}
