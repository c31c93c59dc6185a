//! The installed tree, as build systems find it after it has been moved.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use shoal_tests::{built, repository};
use tempfile::TempDir;

use crate::output;

struct Moved {
    prefix: PathBuf,
    work: TempDir,
}

impl Moved {
    fn to(name: &str) -> Self {
        let work = tempfile::tempdir().unwrap();
        let prefix = work.path().canonicalize().unwrap().join(name);
        output(Command::new("cp").arg("-RP").arg(built("prefix", "make")).arg(&prefix));
        Self { prefix, work }
    }

    /// Runs a script in the work directory, with the tree's programs first on the path.
    #[track_caller]
    fn shell(&self, script: &str) -> String {
        let mut path = OsString::from(self.prefix.join("bin"));
        path.extend([":".into(), env::var_os("PATH").unwrap()]);
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(self.work.path()).env("PATH", path);
        output(shell.env("PREFIX", &self.prefix).env("PROJECT", repository().join("tests/cmake")))
    }

    /// The program runs, and with this tree's library rather than the one that it was copied from.
    #[track_caller]
    fn assert_runs(&self, program: &str) {
        assert_eq!(
            self.shell(&format!("mpiexec -n 2 ./{program}")).matches("2 ranks under Shoal").count(),
            2
        );
        let libraries = self.shell(&format!("ldd {program}"));
        assert!(libraries.contains(self.prefix.to_str().unwrap()), "{libraries}");
        assert!(!libraries.contains("build/prefix"), "{libraries}");
    }
}

#[test]
fn every_wrapper_builds_and_shows_a_command_that_does_the_same() {
    let tree = Moved::to("moved tree");
    let languages =
        [("mpicc", "c"), ("mpicxx", "c"), ("mpifort", "f90"), ("mpif90", "f90"), ("mpif77", "f90")];
    for (wrapper, suffix) in languages {
        tree.shell(&format!("cp \"$PROJECT/count.{suffix}\" .; {wrapper} count.{suffix} -o direct"));
        tree.shell(&format!("eval \"$({wrapper} -show count.{suffix} -o shown)\""));
        tree.assert_runs("direct");
        tree.assert_runs("shown");
    }
}

#[test]
fn pkg_config_gives_flags_that_work() {
    let tree = Moved::to("moved");
    for (compiler, suffix, package) in [("cc", "c", "mpi-c"), ("gfortran", "f90", "mpi-fort")] {
        let flags = format!("$(PKG_CONFIG_PATH=$PREFIX/lib/pkgconfig pkg-config --cflags --libs {package})");
        tree.shell(&format!("{compiler} \"$PROJECT/count.{suffix}\" {flags} -o count"));
        tree.assert_runs("count");
    }
}

#[test]
fn another_mpi_with_the_same_file_name_is_neither_linked_nor_loaded() {
    let tree = Moved::to("moved");
    tree.shell(
        "mkdir other; echo 'int MPI_Init(void) { return 1; }' > other.c
         cc -shared -fPIC other.c -Wl,-soname,libmpi_abi.so.1 -o other/libmpi_abi.so.1
         ln -s libmpi_abi.so.1 other/libmpi_abi.so",
    );
    let pkg_config = "PKG_CONFIG_PATH=$PREFIX/lib/pkgconfig pkg-config --cflags --libs";
    for build in [
        "mpicc $PROJECT/count.c -L other -Wl,-rpath,$PWD/other",
        "mpicxx $PROJECT/count.c -L other -Wl,-rpath,$PWD/other",
        "mpifort $PROJECT/count.f90 -L other -Wl,-rpath,$PWD/other",
        &format!("cc $PROJECT/count.c -L other $({pkg_config} mpi-c)"),
        &format!("gfortran $PROJECT/count.f90 -L other $({pkg_config} mpi-fort)"),
    ] {
        let printed =
            tree.shell(&format!("{build} -o count; LD_LIBRARY_PATH=$PWD/other mpiexec -n 2 ./count"));
        assert_eq!(printed.matches("2 ranks under Shoal").count(), 2, "{build}");
    }
}

#[test]
fn cmake_finds_it_for_c_and_fortran() {
    let tree = Moved::to("moved");
    tree.shell("cmake \"$PROJECT\"; cmake --build .; ctest --output-on-failure");
    tree.assert_runs("in-c");
    tree.assert_runs("in-fortran");
}

#[test]
fn cmake_builds_a_widened_model_that_cxx_links_with_plain_compilers_or_the_wrappers() {
    for compilers in ["CXX=c++ FC=gfortran", "CXX=mpicxx FC=mpifort"] {
        let tree = Moved::to("moved");
        tree.shell(&format!("{compilers} cmake \"$PROJECT/mixed\"; cmake --build ."));
        assert_eq!(tree.shell("mpiexec -n 2 ./mixed"), " 2.2 2.2 2.2 2.2\n".repeat(2), "{compilers}");
    }
}

#[test]
fn gfortran_gets_the_plug_in_by_any_name_and_no_other_compiler_does() {
    let tree = Moved::to("moved");
    assert!(
        tree.shell("ln -s \"$(command -v gfortran)\" fc; SHOAL_FC=./fc mpifort -show").contains("-fplugin=")
    );
    assert!(!tree.shell("XDG_CACHE_HOME=$PWD SHOAL_FC=true mpifort -show").contains("-fplugin="));
}

/// gfortran stands in for such a compiler. `tests/run other-compilers` tries flang.
#[test]
fn another_fortran_compiler_gets_modules_of_its_own_from_mpifort_and_from_cmake() {
    let tree = Moved::to("moved");
    tree.shell(
        r#"printf '#!/bin/sh\n[ "$*" = --version ] && exec echo Other Fortran\nexec gfortran "$@"\n' > other; chmod +x other
        export SHOAL_FC=$PWD/other XDG_CACHE_HOME=$PWD/cache
        rm "$PREFIX"/include/*.mod
        mpifort -std=f2018 "$PROJECT/count.f90" -o direct
        mpifort "$PROJECT/../fortran/check.f90" "$PROJECT/../fortran/f08.f90" -o f08
        mpicc -c "$PROJECT/../fortran/other_commit.c"
        mpifort "$PROJECT/../fortran/other_units.f90" other_commit.o -o units
        mpifort "$PROJECT/../fortran/other_copies.f90" -o copies
        mpifort "$PROJECT/../fortran/other_protects.f90" -o protects
        mpifort "$PROJECT/../fortran/other_kinds.f90" -o kinds
        $SHOAL_FC $(mpifort --showme:compile) -c "$PROJECT/../fortran/other_kinds.f90"
        mpifort other_kinds.o -o shown
        FC=$SHOAL_FC cmake "$PROJECT"; cmake --build .
        nm direct | grep -q mpi_allreduce_f08ts_cfi
        test "$(ls cache/shoal | wc -l)" = 1
        rm -r cache"#,
    );
    tree.assert_runs("direct");
    tree.assert_runs("in-fortran");
    assert_eq!(tree.shell("mpiexec -n 3 ./f08").matches("passed").count(), 3);
    for driver in ["", "DRIVER=c"] {
        assert_eq!(tree.shell(&format!("rm -f series far; {driver} mpiexec -n 1 ./units")), "passed\n");
        let refusal = tree.shell(&format!("if {driver} mpiexec -n 1 ./units early 2>&1; then exit 1; fi"));
        assert!(refusal.contains("the file early is open for writing as the set-up ends"), "{refusal}");
    }
    assert_eq!(tree.shell("mpiexec -n 1 ./copies"), "passed\n");
    let refusal = tree.shell("if mpiexec -n 1 ./copies expression 2>&1; then exit 1; fi");
    assert!(refusal.contains("MPI_Isend: its buffer has been freed"), "{refusal}");
    let refusal = tree.shell("if mpiexec -n 1 ./protects 2>&1; then exit 1; fi");
    assert!(refusal.contains("MPIX_Checkpoint_protect: its buffer has been freed"), "{refusal}");
    assert_eq!(tree.shell("mpiexec -n 1 ./kinds"), "passed\n");
    for (command, cause) in [("kinds short", "reals of under 4 bytes"), ("shown", "without mpifort's flags")]
    {
        let refusal = tree.shell(&format!("if mpiexec -n 1 ./{command} 2>&1; then exit 1; fi"));
        assert!(refusal.contains(cause), "{refusal}");
    }
}

#[test]
fn a_commit_from_c_flushes_another_compilers_units_or_else_is_refused() {
    let tree = Moved::to("moved");
    tree.shell(
        r#"mpicc -DLINKED -rdynamic "$PROJECT/../fortran/other_runtime.c" -o linked
        mpicc -s "$PROJECT/../fortran/other_runtime.c" -o bare"#,
    );
    assert_eq!(tree.shell("mpiexec -n 1 ./linked"), "passed\n");
    let refusal = tree.shell("if mpiexec -n 1 ./bare 2>&1; then exit 1; fi");
    assert!(refusal.contains("records: it may be a Fortran unit, which a commit cannot flush"), "{refusal}");
}

#[test]
fn the_wrappers_take_the_queries_and_the_variables_of_mpich_and_open_mpi() {
    let tree = Moved::to("moved");
    let prefix = tree.prefix.display();
    let asked = tree
        .shell("mpicc --showme:compile; mpicc -compile_info; mpicxx -showme:incdirs; mpifort --showme:libs");
    assert_eq!(
        asked,
        format!("-I{prefix}/include\ncc -I{prefix}/include\n{prefix}/include\nmpi_fortran mpi_abi\n")
    );
    let commands = "MPICH_CC=a mpicc --showme:command; OMPI_CXX=b mpicxx --showme:command
        SHOAL_CC=c OMPI_CC=x mpicc --showme:command; SHOAL_CC=x mpicc -cc=d --showme:command";
    assert_eq!(tree.shell(commands), "a\nb\nc\nd\n");
    tree.shell("cc $(mpicc --showme:compile) \"$PROJECT/count.c\" $(mpicc --showme:link) -o count");
    tree.assert_runs("count");
}

#[test]
fn the_plug_in_leaves_the_names_of_gfortrans_other_outputs_alone() {
    Moved::to("moved")
        .shell("cp \"$PROJECT/count.f90\" .; mpifort -c --coverage count.f90; test -s count.gcno");
}

#[test]
fn the_fortran_flags_of_cmake_and_of_pkg_config_go_together() {
    let both = "eval \"$(mpifort -show -c)\" $(pkg-config --cflags moved/lib/pkgconfig/mpi-fort.pc) \
        \"$PROJECT/count.f90\" 2>&1";
    assert_eq!(Moved::to("moved").shell(both), "");
}

#[test]
fn programs_launched_together_know_their_numbers() {
    let tree = Moved::to("moved");
    let source = r#"
        #include <mpi.h>
        #include <stdlib.h>
        int main(int count, char **words) {
            int *number, found;
            MPI_Init(0, 0);
            MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &number, &found);
            return MPI_Finalize() || !found || *number != atoi(words[1]);
        }"#;
    fs::write(tree.work.path().join("part.c"), source).unwrap();
    tree.shell("mpicc part.c -o part; mpiexec -n 2 ./part 0 : -n 3 ./part 1");
}

#[test]
fn the_manual_and_the_completions_are_installed() {
    let files = "man/man1/shoal.1 bash-completion/completions/shoal zsh/site-functions/_shoal \
                 fish/vendor_completions.d/shoal.fish";
    Moved::to("moved")
        .shell(&format!("cd \"$PREFIX/share\"; for file in {files}; do grep -q doctor $file; done"));
}

/// RHEL 8 has glibc 2.28. A newer glibc keeps each function's first version beside its latest.
#[test]
fn every_function_that_is_imported_from_glibc_was_in_version_2_28() {
    let script = r#"
        objdump -T $(ldd "$PREFIX/bin/shoal" | grep -o '/[^ ]*') |
            awk 'NF > 1 && $(NF - 1) ~ /GLIBC_2\.(1?[0-9]|2[0-8])([.)]|$)/ { print $NF }' > old
        # These were linked statically before 2.33.
        printf '%s\n' stat64 fstat64 lstat64 fstatat64 >> old
        nm -D "$PREFIX/bin/shoal" "$PREFIX"/lib/*.so.1 | sed -n 's/^ *U \(.*\)@GLIBC.*/\1/p' > imported
        grep -qx malloc imported
        grep -vxFf old imported || true"#;
    assert_eq!(Moved::to("tree").shell(script), "");
}
