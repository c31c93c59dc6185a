//! Sends a file's calls through stubs, which supply what gfortran's descriptors lack: the kinds of a reduction's operands in its
//! own, and the strides of a whole allocatable array in C's.
//!
//! A file has one stub for each procedure, since the optimiser may merge calls. It ends in a jump to the procedure's own name,
//! so the linker and profilers see what they would without it. Stubs are for x86-64, which alone has two formats of 16 bytes.

use std::collections::BTreeMap;

use crate::buffer::Buffer;
use crate::operands::Operands;
use crate::tree::Call;

/// How many arguments are passed in registers.
const REGISTERS: usize = 6;

enum Task {
    NoteOperands(Operands),
    /// For the arguments in these places, by this function of the library's.
    MendStrides(Vec<usize>, &'static str),
}

/// The places where a call has a whole allocatable array, and no call of its procedure in the file has anything with gaps.
/// The library checks that again where it can.
pub fn mendable(call: &Call, all: &[Call]) -> Vec<usize> {
    let is_contiguous = |it: &Buffer| {
        let may_have_gaps =
            it.has_gaps || it.is_pointer || it.is_handed_on || it.is_parts || it.name.is_some();
        it.rank == 0 || !may_have_gaps && (it.is_whole_allocatable || !it.is_section)
    };
    let suits = |index: usize| {
        let mut same = all.iter().filter(|it| it.name == call.name);
        call.buffers[index].as_ref().is_ok_and(|it| it.is_whole_allocatable)
            && same.all(|it| it.buffers[index].as_ref().is_ok_and(is_contiguous))
    };
    let places = call.procedure.buffers.iter().map(|it| it.0).enumerate();
    let may_have_stub = cfg!(target_arch = "x86_64") && call.has_c_descriptors;
    places.filter(|&(index, at)| may_have_stub && at < REGISTERS && suits(index)).map(|it| it.1).collect()
}

/// By the procedure's symbol.
pub struct Stubs(BTreeMap<String, Task>);

impl Stubs {
    /// In a file that [adopts a result](crate::code::Code::adopts_a_result), any stride may be what lay on the stack.
    pub fn of(calls: &[Call], adopts_a_result: bool) -> Self {
        let mend = if adopts_a_result { "mpi_shoal_set_strides" } else { "mpi_shoal_mend_strides" };
        let task = |call: &Call| {
            let same = calls.iter().filter(|it| it.name == call.name);
            if !call.mended.is_empty() {
                let places = (0..REGISTERS).filter(|at| same.clone().any(|it| it.mended.contains(at)));
                return Some((format!("{}_cdesc", call.name), Task::MendStrides(places.collect(), mend)));
            }
            let task = Task::NoteOperands(same.fold(0, |all, it| all | it.operands));
            (cfg!(target_arch = "x86_64") && call.may_hide_its_format())
                .then(|| (format!("{}_", call.name), task))
        };
        Self(calls.iter().filter_map(task).collect())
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
        text.extend(self.0.iter().map(|(symbol, task)| stub(symbol, task)));
        text
    }
}

/// The seven pushes also align the stack. The first name is weak, since a serial build may link procedures of its own in MPI's place.
fn stub(symbol: &str, task: &Task) -> String {
    let work = match task {
        Task::NoteOperands(operands) => format!(
            "\t.weak mpi_shoal_note_operands
\tmov mpi_shoal_note_operands@GOTPCREL(%rip), %rax
\ttest %rax, %rax
\tjz 1f
\tmov ${operands}, %edi
\tcall *%rax\n"
        ),
        Task::MendStrides(places, function) => {
            let mend =
                |at| format!("\tmov {}(%rsp), %rdi\n\tcall {function}@PLT\n", 8 * (REGISTERS - 1 - at));
            places.iter().map(mend).collect()
        }
    };
    format!(
        "\t.text
\t.att_syntax
shoal_stub_{symbol}:
\tendbr64
\tpush %rax; push %rdi; push %rsi; push %rdx; push %rcx; push %r8; push %r9
{work}1:\tpop %r9; pop %r8; pop %rcx; pop %rdx; pop %rsi; pop %rdi; pop %rax
\tjmp {symbol}@PLT
"
    )
}
