//! The short examples do what their comments say.

use shoal_tests::{Program, built, repository};

#[test]
fn the_rust_example_keeps_its_heat() {
    let run = Program::at(env!("CARGO_BIN_EXE_heat")).job("").layout("3x2").run();
    assert_eq!(run.value("heat"), "1.000000000");
}

/// With mpi4py's stand-ins for revoke and shrink, this would end in an error.
#[test]
fn the_python_example_outlives_a_node() {
    let script = repository().join("examples/python/pi.py");
    let python = Program::at(built("python/bin/python", "make mpi4py"));
    let run = python.job(script.to_str().unwrap()).layout("3x2").options("--fault kill:node=1@1s").run();
    assert_eq!(run.stdout, "pi is 3.141592654, say 4 ranks\n", "{run}");
}
