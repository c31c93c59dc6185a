//! Sends a file's reductions through stubs, which tell the library the kinds that gfortran's own descriptors lack.
//!
//! A file has one stub for each procedure, since the optimiser may merge calls. It ends in a jump to the procedure's own name,
//! so the linker and profilers see what they would without it. Only x86-64 has two formats of 16 bytes.

use std::collections::BTreeMap;

use crate::operands::Operands;
use crate::tree::Call;

/// By the procedure's symbol.
pub struct Stubs(BTreeMap<String, Operands>);

impl Stubs {
    pub fn of(calls: &[Call]) -> Self {
        let needy = calls.iter().filter(|it| cfg!(target_arch = "x86_64") && it.may_hide_its_format());
        let of_all =
            |name: &str| calls.iter().filter(|it| it.name == name).fold(0, |all, it| all | it.operands);
        Self(needy.map(|it| (format!("{}_", it.name), of_all(&it.name))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn put_into(&self, assembly: &str) -> String {
        let ends_name = |letter: char| !letter.is_ascii_alphanumeric() && letter != '_';
        let mut text = String::new();
        for line in assembly.split_inclusive('\n') {
            let is_instruction = line.starts_with('\t') && !line.starts_with("\t.");
            for word in line.split_inclusive(ends_name) {
                if is_instruction && self.0.contains_key(word.trim_end_matches(ends_name)) {
                    text += "shoal_stub_";
                }
                text += word;
            }
        }
        text.extend(self.0.iter().map(|(symbol, &operands)| stub(symbol, operands)));
        text
    }
}

/// The seven pushes also align the stack. The name is weak, since a serial build may link procedures of its own in MPI's place.
fn stub(symbol: &str, operands: Operands) -> String {
    format!(
        "\t.text
\t.att_syntax
shoal_stub_{symbol}:
\tendbr64
\tpush %rax; push %rdi; push %rsi; push %rdx; push %rcx; push %r8; push %r9
\t.weak mpi_shoal_note_operands
\tmov mpi_shoal_note_operands@GOTPCREL(%rip), %rax
\ttest %rax, %rax
\tjz 1f
\tmov ${operands}, %edi
\tcall *%rax
1:\tpop %r9; pop %r8; pop %rcx; pop %rdx; pop %rsi; pop %rdi; pop %rax
\tjmp {symbol}@PLT
"
    )
}
