//! `MPIX_Exact_sum`, held against Python's exact fractions.

use std::process::Command;

use shoal_tests::{Program, built, repository};

use crate::{output, passes_on};

fn agrees_on(layouts: &[&str]) {
    let terms = tempfile::NamedTempFile::new().unwrap();
    let expected = output(
        Command::new("python3").arg(repository().join("tests/programs/exact_terms.py")).arg(terms.path()),
    );
    for (division, layout) in layouts.iter().enumerate() {
        let job = Program::test("exact_sum").job(&format!("lines {division}")).layout(layout);
        let run = job.env("TERMS", terms.path().to_str().unwrap()).run();
        run.assert_passed();
        let sums: Vec<_> = run.stderr.lines().filter_map(|line| line.strip_prefix("sum ")).collect();
        assert_eq!(sums, expected.lines().collect::<Vec<_>>(), "on {layout}");
    }
}

#[test]
fn it_is_the_exact_sum_rounded_once_however_the_terms_are_divided() {
    agrees_on(&["1x1", "1x2", "2,1", "3,1,3", "1x1", "2x2"]);
}

#[test]
#[ignore = "it runs 70 jobs; run `tests/run exact-sums`"]
fn so_it_is_on_1_to_70_ranks() {
    let layouts: Vec<_> =
        (2..=70).map(|ranks| format!("{},{}", ranks - ranks / 3 - 1, ranks / 3 + 1)).collect();
    agrees_on(&["1x1"].into_iter().chain(layouts.iter().map(String::as_str)).collect::<Vec<_>>());
}

#[test]
fn it_takes_only_doubles() {
    passes_on("1x1", "block", "exact_sum", "other_type");
}

#[test]
fn it_matches_no_allreduce() {
    passes_on("1x3", "block", "exact_sum", "mismatched");
}

#[test]
fn fortran_may_give_it_a_section() {
    let program = Program::fortran("exact-sum", "tests/fortran/check.f90 tests/fortran/exact_sum.f90");
    program.job("").layout("2,1").run().assert_passed();
}

mod long {
    use super::*;

    #[test]
    fn python_may_give_it_any_array_of_doubles() {
        let script = "import numpy, shoal_sums
field = numpy.array([[1e100, 7, 1], [-1e100, 7, 0.5]])
assert [shoal_sums.exact_sum(it) for it in (field, field.T, field[:, ::2], field[:0])] == [46.5, 46.5, 4.5, 0]
assert shoal_sums.exact_sum(numpy.ma.masked_greater(abs(field), 1)) == 4.5";
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, script).unwrap();
        let job = Program::at(built("python/bin/python", "make mpi4py")).job(file.path().to_str().unwrap());
        let run =
            job.env("PYTHONPATH", built("prefix/lib/python", "make").to_str().unwrap()).layout("2,1").run();
        assert!(run.status.success(), "{run}");
    }
}
