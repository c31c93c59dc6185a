//! Reads `mpich.table`, and writes how each kind of value is translated.

type Word = &'static str;

pub struct Mpich {
    /// Each section's heading, and its words.
    sections: Vec<(Vec<Word>, Vec<Word>)>,
}

impl Mpich {
    pub fn parse(text: Word) -> Self {
        let section = |text: Word| {
            let (heading, body) = text.split_once("]\n").expect("a heading ends its line");
            (heading.split(' ').collect(), body.split_whitespace().collect())
        };
        Self { sections: text.split("\n[").skip(1).map(section).collect() }
    }

    pub fn words(&self, heading: Word) -> impl Iterator<Item = Word> {
        self.sections.iter().filter(move |it| it.0 == [heading]).flat_map(|it| it.1.iter().copied())
    }

    /// The family of the constants that an integer parameter of this name may be.
    pub fn family_of(&self, parameter: &str) -> Option<Word> {
        let mut headings = self.sections.iter().map(|it| &it.0);
        headings.find(|it| it.len() > 2 && it[2..].contains(&parameter)).map(|it| it[1])
    }

    /// A call of one of the macros in `src/value.rs` for each family, with pairs of MPICH's value and the standard's.
    pub fn values(&self) -> String {
        let pair = |word: &Word| {
            let (name, value) = word.split_once('=').expect("a constant has a value");
            let lead = if name.starts_with(char::is_numeric) { "_" } else { "" };
            let value = if value.starts_with("0x") { &format!("{value}_u32 as c_int") } else { value };
            format!("({value}, c::{lead}{name}),")
        };
        let families = self.sections.iter().filter(|it| it.0.len() > 1);
        families
            .map(|(heading, words)| {
                let pairs: String = words.iter().map(pair).collect();
                format!("{}!({} [{pairs}]);\n", heading[0], heading[1])
            })
            .collect()
    }
}
