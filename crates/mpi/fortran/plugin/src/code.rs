//! Reads the code that gfortran has generated, as [`OPTION`] prints it.

use std::collections::HashSet;

use crate::procedure::Procedure;
use crate::syntax;

/// With `uid`, each name ends in a number, as in `xD.4726`, which tells apart the variables of one name.
pub const OPTION: &str = "-fdump-tree-original-uid=stdout";

pub struct Code(pub String);

impl Code {
    /// The names of the subroutines that it calls.
    pub fn callees(&self) -> impl Iterator<Item = &str> {
        let heads = self.0.lines().filter_map(|line| line.trim_start().split_once(" ("));
        heads.map(|(head, _)| match numbered(head) {
            Some(((name, _), "")) => name,
            _ => head,
        })
    }

    /// Every name in it, as often as it occurs.
    fn names(&self) -> Vec<String> {
        let unescaped = self.0.replace(r"\\", "").replace("\\\"", "");
        let outside_strings = unescaped.lines().flat_map(|line| line.split('"').step_by(2));
        let words = outside_strings.flat_map(|text| text.split(|letter| !syntax::is_in_name(letter)));
        let names = words.map(|word| word.split("D.").next().unwrap_or(word));
        names.filter(|name| !name.is_empty()).map(str::to_owned).collect()
    }

    /// Whether it names a procedure with buffers other than in a call, as in `send => MPI_Send`.
    pub fn takes_a_procedures_address(&self) -> bool {
        let named = self.names().iter().filter_map(|name| Procedure::named(name)).count();
        named > self.callees().filter_map(Procedure::named).count()
    }

    /// Whether it names no procedure of MPI's but those that suit wide integers, not even to pass it on.
    pub fn suits_wide_integers(&self) -> bool {
        let names = self.names();
        let mut calls = names.iter().filter_map(|name| {
            ["mpi_", "pmpi_", "mpix_", "pmpix_"].iter().find_map(|it| name.strip_prefix(it))
        });
        calls.all(|it| it.ends_with("_sh8") || ["wtime", "wtick"].contains(&it))
    }

    /// Whether an array takes over the memory of a function's result, as in `x = pack(...)`. That never sets the unit of its strides.
    pub fn adopts_a_result(&self) -> bool {
        let is_data = |side: &str| side.rsplit_once(".dataD.").is_some_and(|it| it.1.parse::<u64>().is_ok());
        let mut sides = self.0.lines().filter_map(|line| line.trim().strip_suffix(';')?.split_once(" = "));
        sides.any(|(array, result)| {
            let is_named =
                numbered(array).is_some_and(|((name, _), _)| !name.is_empty() && !name.contains('.'));
            is_named && is_data(array) && result.starts_with("D.") && is_data(result)
        })
    }

    /// The arrays whose descriptor is first set from itself, so that it describes whatever lay on the stack.
    /// gfortran 13 to 16 do that for `associate (x => (cells%depth))`, and the parse tree has lost the parentheses.
    pub fn unset_arrays(&self) -> HashSet<&str> {
        let (mut untouched, mut unset) = (HashSet::new(), HashSet::new());
        for line in self.0.lines().map(str::trim_start) {
            if line.starts_with("struct array") {
                untouched.extend(line.rsplit(' ').next().and_then(numbered).map(|(array, _)| array));
            } else if let Some(((name, number), rest)) = numbered(line)
                && untouched.remove(&(name, number))
                && rest.contains(&format!(" = {name}D.{number}."))
            {
                unset.insert(name);
            }
        }
        unset
    }
}

/// The name at the start with its number, and the rest.
fn numbered(text: &str) -> Option<((&str, &str), &str)> {
    let (name, _) = syntax::name(text).0.split_once("D.")?;
    let rest = &text[name.len() + "D.".len()..];
    let (number, rest) =
        rest.split_at(rest.find(|letter: char| !letter.is_ascii_digit()).unwrap_or(rest.len()));
    Some(((name, number), rest))
}

#[cfg(test)]
mod tests {
    use super::Code;

    #[test]
    fn a_call_is_found_with_a_number_or_without_as_gfortran_11_prints_it() {
        let code = Code("  mpi_sendD.4738 (0, &eD.4737);\n  mpi_recv (0, &eD.4737);".to_owned());
        assert_eq!(code.callees().collect::<Vec<_>>(), ["mpi_send", "mpi_recv"]);
    }

    #[test]
    fn a_call_is_refused_under_a_name_that_gfortran_16_never_sets() {
        let tree = "procedure name = s
  symtree: 'u' || symbol: 'u'
    Array spec:(1 [0] AS_EXPLICIT 1 4 )
  code:
  ASSOCIATE  x = s:u(FULL)
    CALL mpi_send_ts ((s:u(FULL)))
  END ASSOCIATE
  CALL mpi_send_ts ((s:u(FULL)))";
        let errors = |first_statement| {
            let code = Code(format!(
                "struct array01_integer(kind=4) xD.26;
                 struct array01_integer(kind=4) xD.27;
                 {first_statement}
                 xD.26.dimD.19[0].uboundD.11 = xD.26.dimD.19[0].uboundD.11 + (1 - xD.26.dimD.19[0].lboundD.10);"
            ));
            let (calls, _) = crate::tree::read(tree, code.unset_arrays());
            calls.iter().flat_map(|it| it.errors(16)).count()
        };
        let statements =
            ["xD.26 = parm.3D.63;", "xD.26.spanD.61 = 8;", "parm.3D.63.spanD.61 = 8;", "xD.27 = parm.3D.63;"];
        assert_eq!(statements.map(errors), [0, 0, 1, 1]);
    }
}
