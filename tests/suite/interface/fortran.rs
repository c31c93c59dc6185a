//! The Fortran bindings. The programs are in `tests/fortran`.

use std::path::Path;
use std::process::Command;

use shoal_tests::{Program, Run, built, repository};

/// Takes back the leniency that `mpifort` has for `mpif.h`.
const STRICT: &str = "-fno-allow-argument-mismatch";

fn program(name: &str, flags: &str, source: &str) -> Program {
    Program::fortran(name, &format!("{flags} tests/fortran/check.f90 tests/fortran/{source}"))
}

#[track_caller]
fn passes(name: &str, flags: &str, source: &str) {
    let program = program(name, flags, source);
    assert_eq!(program.job("").layout("1x1").run().assert_passed(), 1);
    assert_eq!(program.job("").layout("3,1,2").place("cyclic").run().assert_passed(), 6);
}

#[test]
fn mpif_h_works_in_fixed_form() {
    passes("fixed", "-std=legacy", "fixed.f");
}

#[test]
fn with_open_mpis_modules_of_extensions_error_codes_equal_their_classes() {
    for (name, flags) in [("mpi-ext", "-O0"), ("mpi-f08-ext", "-O2 -DF08")] {
        let arguments = format!("{flags} -Wall -Werror tests/fortran/extensions.F90");
        let run = Program::fortran(name, &arguments).job("").layout("2x1").run();
        assert!(run.status.success() && run.stdout == "T\nT\n", "{run}");
    }
}

#[test]
fn mpif_h_works_in_free_form() {
    passes("free", "-std=f2008", "free.f90");
}

#[test]
fn use_mpi_takes_buffers_of_any_type_and_rank() {
    passes("module", STRICT, "module.f90");
}

#[test]
fn use_mpi_f08_has_typed_handles_and_large_counts() {
    passes("f08", "-std=f2018", "f08.f90");
}

#[test]
fn every_binding_works_with_default_reals_of_8_bytes() {
    for (name, source) in [("fixed-r8", "fixed.f"), ("module-r8", "module.f90"), ("f08-r8", "f08.f90")] {
        passes(name, "-fdefault-real-8", source);
    }
}

/// A name for each binding, and the flags that pick it in `binding.inc`.
pub const BINDINGS: [(&str, &str); 3] =
    [("header", "-UBINDING"), ("mpi", "-DBINDING=mpi"), ("f08", "-DBINDING=mpi_f08 -DTYPED")];
const UNKNOWN_SIZE: &str = "cannot tell which size MPI_REAL";
const OTHER_SIZE: &str = "but its datatype has numbers of";

#[test]
fn in_every_binding_a_section_is_served_where_it_lies_or_refused() {
    for (name, binding) in BINDINGS {
        let program = program(&format!("components-{name}"), binding, "components.F90");
        assert_eq!(program.job("").layout("2,1").run().assert_passed(), 3);
        for (case, cause) in [
            ("copy", "a temporary copy"),
            ("pointer", "a temporary copy"),
            ("section", "a temporary copy"),
            ("address", "a temporary copy"),
            ("dummy", "a part of each element"),
            ("blocking", "MPI_Bcast: gfortran may give a wrong address"),
            ("c_ptr", "type(c_ptr)"),
            ("strings", "lost the length"),
            ("attach", "a section with gaps"),
        ] {
            assert_refused(&program.job(case).layout("1x1").run(), cause);
        }
    }
}

#[test]
fn so_it_is_in_a_call_without_an_interface() {
    for (name, flags) in [
        ("only", "-O2 -DBINDING=mpi -fopenmp"),
        ("plain", "-std=f2008"),
        ("static", "-DBINDING=mpi -static-libgfortran"),
    ] {
        let program = program(&format!("no-interface-{name}"), flags, "no_interface.F90");
        program.job("").layout("1x1").run().assert_passed();
        for (case, cause) in [
            ("whole", "a part of each element"),
            ("section", "MPI_Allreduce: gfortran may give a wrong address"),
            ("copy", "MPI_Irecv: gfortran has passed a temporary copy"),
        ] {
            assert_refused(&program.job(case).layout("1x1").run(), cause);
        }
    }
}

/// Runs so many cells of each form in the matrix, of those that match the pattern.
fn matrix(pattern: &str, sample: usize) {
    let mut matrix = Command::new(repository().join("tests/fortran/matrix/matrix.py"));
    crate::output(matrix.arg(built("prefix", "make")).args([
        pattern,
        "--jobs=2",
        &format!("--sample={sample}"),
    ]));
}

#[test]
fn each_form_of_buffer_is_right_or_refused() {
    matrix("^(?!associated|beside|addressed)", 1);
}

#[test]
fn so_is_an_associate_name_for_it() {
    matrix("^associated.*(mpifort|config)$", 1);
}

#[test]
fn so_it_is_in_a_file_that_would_take_c_descriptors() {
    matrix("^beside.*/mpi(_f08)?/.*/mpifort", 1);
}

#[test]
fn so_it_is_in_a_file_that_passes_addresses() {
    matrix("^addressed.*/mpifort", 1);
}

/// With no MPI it is right, so a crash is not excused.
#[test]
fn without_the_plug_in_a_string_that_a_function_points_to_is_refused() {
    matrix("^function_word/mpi(_f08)?/.*/by-hand$", 4);
}

#[test]
fn so_are_the_cells_that_each_check_was_made_for() {
    let cells = [
        "(sizeof|function_scalar)/mpif.h/(kind|send)/none/mpifort",
        "(probe|floats|f90_reals|reals_beyond_their_section)/mpi/kind/wide/mpifort",
        "points/mpi/kind/wide/by-hand",
        "associated_row_by_(component|keyword)/only/send/none/mpifort",
        "(component|borrowed_parts|pointer_parts|computed_vector)/only/irecv/none/mpifort",
        "(wrong_)?after_a_labelled_end_if/mpi/send/none/mpifort",
        "(by_value|by_reference|dummy_untyped|object)/(mpi|mpif.h)/recv/none/mpifort",
        "(inherited|in_a_named_block|associated_pointer_inherited)/mpi/recv/none/mpifort",
        "addressed_extended/mpi/recv/none/mpifort",
        "(transposed_parts|assumed_rank_parts)/mpi/(send|irecv)/none/mpifort",
        "row/only/persistent/none/lgfortran",
        "reversed/only/address/lto/mpifort",
        "(associated_(class|deferred)_section|unlimited_words|vector)/mpi_f08/replace/none/mpifort",
        "(deferred_component_section|associated_row)/only/send/none/cmake",
        "fixed_component/mpif.h/irecv/none/cmake-c-first",
        "(address|dummy_parts|pointed_function|owned_row)/mpi_f08/send/none/mpifort",
        "(component_of_section|assumed_rank|function_from_zero)/mpi_f08/irecv/none/mpifort",
    ];
    matrix(&format!("^({})$", cells.join("|")), 1);
}

#[test]
fn another_threads_calls_do_not_hide_a_temporary_copy() {
    let program = program("polled", "-O2 -fopenmp", "polled.f90");
    assert_refused(&program.job("").layout("1x1").run(), "MPI_Irecv: gfortran has passed a temporary copy");
}

#[test]
fn a_copy_for_which_there_is_no_memory_ends_the_job_with_the_cause() {
    let cramped = Program::fortran("cramped", "tests/fortran/cramped.f90");
    let limited = format!("--core=0 --as=5900000000 {}", cramped.path().display());
    let run = Program::at("/usr/bin/prlimit").job(&limited).layout("1x1").run();
    assert_refused(&run, "MPI_Alltoall: out of memory for a copy");
}

#[test]
fn a_file_whose_parse_tree_cannot_be_read_does_not_compile_if_it_passes_a_buffer() {
    let with = |choice| compile("unreadable.F90", "-w", choice);
    assert_eq!(with("-UPASSES_A_BUFFER"), Ok(()));
    assert!(with("-DPASSES_A_BUFFER").is_err_and(|it| it.contains("fails to print the parse tree")));
}

/// The compiler's errors, if it fails.
fn compile(source: &str, binding: &str, choice: &str) -> Result<(), String> {
    let folder = tempfile::tempdir().unwrap();
    let mut mpifort = Command::new(built("prefix/bin/mpifort", "make"));
    mpifort.current_dir(&folder).args(["-c", choice]).arg(repository().join("tests/fortran").join(source));
    let output = mpifort.args(binding.split(' ')).output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&output.stderr).into()) }
}

#[test]
fn a_file_compiles_for_this_machines_processor() {
    assert_eq!(compile("free.f90", "-O2", "-march=native"), Ok(()));
}

#[test]
fn a_file_is_checked_with_a_label_after_a_semicolon_and_when_it_is_compiled_twice() {
    for flags in ["-DLABEL=10", "-DLABEL= -O2 -fcompare-debug"] {
        let with = |buffer| compile("semicolon.F90", flags, buffer);
        assert_eq!(with("-DBUFFER=names"), Ok(()), "{flags}");
        assert!(with("-DBUFFER=names(2:3)").is_err_and(|it| it.contains("character(:)")), "{flags}");
    }
}

#[test]
fn in_no_binding_does_a_receive_buffer_with_a_vector_subscript_compile() {
    for (_, binding) in BINDINGS {
        let compiles = |choice| compile("components.F90", binding, choice).is_ok();
        assert!(compiles("-URECEIVES_INTO_PICKS") && !compiles("-DRECEIVES_INTO_PICKS"), "{binding}");
    }
}

#[test]
fn a_subscript_that_is_made_of_arrays_is_refused_only_if_it_is_one() {
    let with = |choice: &str| compile("subscripts.F90", "-w -ffree-line-length-none", choice);
    assert_eq!(with("-O0"), Ok(()));
    assert_eq!(with("-O2"), Ok(()));
    for vector in [
        "iall(m,1)",
        "merge(1,2,any(wet,2))",
        "transfer(i,k)",
        "transfer(i,i,1)",
        "len_trim(names)",
        "maxloc(m,wet)",
    ] {
        assert!(
            with(&format!("-DVECTOR={vector}")).is_err_and(|it| it.contains("a vector subscript")),
            "{vector}"
        );
    }
}

#[test]
fn nor_does_a_section_of_strings_of_deferred_length_that_gfortran_would_misplace() {
    for (_, binding) in BINDINGS {
        let with = |buffer| compile("deferred.F90", binding, &format!("-DBUFFER={buffer}"));
        for buffer in ["names(2:3)", "dummy(first:)", "table(:,2)", "held%items(2:3)", "local(2:3)"] {
            assert!(
                with(buffer).is_err_and(|it| it.contains("an array of character(:)")),
                "{binding} {buffer}"
            );
        }
    }
    for buffer in
        ["names", "names(first)", "names(:first)", "text(2:3)", "fixed(2:3)", "shared(2:3)", "held%items"]
    {
        assert_eq!(compile("deferred.F90", BINDINGS[1].1, &format!("-DBUFFER={buffer}")), Ok(()), "{buffer}");
    }
}

#[test]
fn nor_without_an_interface_does_an_associate_name_that_may_have_gaps() {
    let with = |flag, selector| compile("associated.F90", flag, &format!("-DSELECTOR={selector}"));
    for selector in ["u(column,:)", "u(::2,1)", "u(1:2,:)", "shaped", "held%borrowed", "held%owned(1,:)"] {
        assert!(
            with("-UINTERFACE", selector)
                .is_err_and(|it| it.contains("an associate name that may have gaps")),
            "{selector}"
        );
    }
    for selector in ["u", "u(:,column)", "u(2:3,1)", "u(:,2:column)", "u(1,1)", "held%owned"] {
        assert_eq!(with("-UINTERFACE", selector), Ok(()), "{selector}");
    }
    assert_eq!(with("-DINTERFACE", "u(column,:)"), Ok(()));
}

#[test]
fn in_every_binding_a_loosely_described_buffer_works_if_its_data_are_not_in_doubt() {
    for (name, binding) in BINDINGS {
        passes(&format!("loose-{name}"), binding, "loose.F90");
    }
}

#[test]
fn in_every_binding_one_sided_calls_take_sections_and_scalars() {
    for (name, binding) in BINDINGS {
        passes(&format!("one-sided-{name}"), binding, "one_sided.F90");
    }
}

/// Builds a program by a line of shell, in which `"$@"` has the sources and flags. Returns a function that runs one case.
fn built_by_shell(sources: &str, compile: &str, flags: &str) -> impl Fn(&str) -> Run + use<> {
    let (folder, prefix) = (tempfile::tempdir().unwrap(), built("prefix", "make"));
    let sources = sources.split(' ').map(|file| repository().join("tests/fortran").join(file));
    let mut shell = Command::new("sh");
    shell.current_dir(&folder).env("PKG_CONFIG_PATH", prefix.join("lib/pkgconfig")).env("PREFIX", prefix);
    crate::output(shell.args(["-ec", compile, "sh"]).args(flags.split(' ')).args(sources));
    move |case| Program::at(folder.path().join("a.out")).job(case).layout("1x2").run()
}

fn kinds(compile: &str, flags: &str) -> impl Fn(&str) -> Run + use<> {
    built_by_shell("check.f90 kinds.F90", compile, flags)
}

const MPIFORT: &str = r#""$PREFIX/bin/mpifort" "$@""#;
const BY_HAND: &str = r#"gfortran "$@" -I"$PREFIX/include" $(pkg-config --libs mpi-fort)"#;

#[test]
fn mpi_sizeof_works_in_an_object_of_the_last_release_if_it_had_an_interface() {
    let run = built_by_shell("released.f90", BY_HAND, "-w");
    assert_eq!(run("sizeof").stdout, "8 2 32 20 12\n".repeat(2));
    assert_refused(&run("bare_sizeof"), "MPI_Sizeof: a call without an interface");
}

#[test]
fn todays_mpi_sizeof_without_an_interface_is_refused_whatever_its_data_look_like() {
    for compile in [MPIFORT, BY_HAND] {
        for flags in ["-DBINDING=mpi", "-DBINDING=mpi -O2 -flto", "-std=f2008", "-std=f2008 -O2 -flto"] {
            let run = built_by_shell("bare_sizeof.F90", compile, flags)("");
            assert_refused(&run, "MPI_Sizeof: a call without an interface");
        }
    }
}

#[test]
fn the_widened_mpi_real_of_the_last_release_has_a_size_only_once_a_buffer_has_shown_it() {
    let run = built_by_shell("released.f90", BY_HAND, "-w");
    assert_refused(&run("size"), UNKNOWN_SIZE);
    assert_eq!(run("size_after_a_buffer").stdout, "8\n8\n");
    assert_eq!(run("pack_size").stdout, "8\n8\n");
}

#[test]
fn it_may_mean_reals_of_4_bytes_as_that_release_allowed() {
    let run = built_by_shell("released.f90", BY_HAND, "-w");
    assert_eq!(run("narrow_vector").stdout, "8\n8\n");
    assert!(run("both").status.success());
    for case in ["wide_vector", "size_of_a_vector", "size_after_both"] {
        assert_refused(&run(case), UNKNOWN_SIZE);
    }
}

#[track_caller]
fn assert_widened_reals_are_right_or_refused(compile: &str, flags: &str) {
    for (_, binding) in BINDINGS {
        let run = kinds(compile, &format!("{binding} {flags}"));
        for case in ["default", "sized", "counted", "derived", "size", "put"] {
            run(case).assert_passed();
        }
        assert_refused(&run("points"), UNKNOWN_SIZE);
        if flags == "-fdefault-real-8" {
            run("narrow").assert_passed();
            for case in ["narrow_pair", "narrow_points", "half_the_points"] {
                assert_refused(&run(case), UNKNOWN_SIZE);
            }
            run("narrow_named").assert_passed();
            assert_refused(&run("double"), OTHER_SIZE);
            assert_refused(&run("c_double"), OTHER_SIZE);
            assert_refused(&run("integer"), OTHER_SIZE);
        }
    }
}

#[test]
fn mpi_real_has_8_bytes_when_mpifort_widens_reals() {
    for flags in ["-fdefault-real-8", "-fdefault-real-8 -fdefault-double-8", "-freal-4-real-8"] {
        assert_widened_reals_are_right_or_refused(MPIFORT, flags);
    }
}

#[test]
fn so_it_does_with_the_flags_of_pkg_config() {
    let compile = r#"gfortran "$@" $(pkg-config --cflags --libs mpi-fort)"#;
    assert_widened_reals_are_right_or_refused(compile, "-fdefault-real-8");
}

#[test]
fn a_build_that_only_records_its_widening_flag_is_right_or_refused() {
    let compile = r#"gfortran -w -fallow-argument-mismatch -frecord-gcc-switches -fdefault-real-8 \
        -I"$PREFIX/include" "$@" $(pkg-config --libs mpi-fort)"#;
    let run = kinds(compile, "-DBINDING=mpi");
    for case in ["default", "sized", "narrow", "narrow_points"] {
        run(case).assert_passed();
    }
    for case in ["derived", "points", "size", "put"] {
        assert_refused(&run(case), "cannot tell which size MPI_REAL");
    }
}

#[test]
fn so_it_does_with_the_flags_that_cmake_keeps() {
    let compile = r#"eval "$("$PREFIX/bin/mpifort" -show | sed -E 's/ / "$@" /')""#;
    for flags in ["-fdefault-real-8", "-freal-4-real-8 -s -O2 -flto"] {
        assert_widened_reals_are_right_or_refused(compile, flags);
    }
}

#[test]
fn a_view_or_a_target_of_widened_mpi_real_takes_only_reals_of_8_bytes() {
    let run = built_by_shell("check.f90 viewed.f90", MPIFORT, "-fdefault-real-8");
    run("").assert_passed();
    for case in ["file", "window"] {
        assert_refused(&run(case), "in the file's view or the target's datatype");
    }
}

#[test]
fn with_only_the_include_folder_a_module_refuses_a_widened_mpi_real() {
    for (_, binding) in &BINDINGS[1..] {
        let run = kinds(BY_HAND, &format!("{binding} -fdefault-real-8"));
        run("sized").assert_passed();
        for case in ["default", "derived"] {
            assert_refused(&run(case), OTHER_SIZE);
        }
        for case in ["points", "padded"] {
            assert_refused(&run(case), UNKNOWN_SIZE);
        }
        kinds(BY_HAND, binding)("padded").assert_passed();
    }
}

#[test]
fn without_interfaces_mpif_h_refuses_every_datatype_that_is_widened() {
    let run = kinds(MPIFORT, "-std=f2008 -fdefault-real-8");
    run("named").assert_passed();
    for case in ["default", "derived", "double"] {
        assert_refused(&run(case), UNKNOWN_SIZE);
    }
    kinds(MPIFORT, "-std=f2008 -fdefault-real-8 -fdefault-double-8")("sized").assert_passed();
}

#[test]
fn mpif_h_does_not_compile_with_kinds_that_its_procedures_cannot_take() {
    let header = std::fs::read_to_string(built("prefix/include/mpif.h", "make")).unwrap();
    for (flag, cause) in [
        ("-fdefault-integer-8", "MPI_NEEDS_4_BYTE_INTEGERS"),
        ("-finteger-4-integer-8", "MPI_NEEDS_4_BYTE_INTEGERS"),
        ("-freal-8-real-4", "MPI_NEEDS_REAL_8"),
        ("-freal-8-real-16", "MPI_NEEDS_REAL_8"),
    ] {
        let mut gfortran = Command::new("gfortran");
        gfortran.current_dir(repository()).args([flag, "-fsyntax-only", "tests/fortran/free.f90", "-I"]);
        let output = gfortran.arg(built("prefix/include", "make")).output().unwrap();
        let line = header.lines().position(|line| line.contains(cause)).unwrap() + 1;
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && errors.starts_with(&format!("mpif.h:{line}:")),
            "{flag}: {errors}"
        );
    }
}

#[test]
fn with_wide_integers_mpif_h_has_the_calls_whose_integers_are_scalars() {
    let run = built_by_shell("wide.F90", MPIFORT, "-fdefault-integer-8");
    assert_eq!(run("").stdout, "T\nT\n");
    assert_refused(&run("halves"), OTHER_SIZE);
    assert_refused(&run("large"), "does not fit");
    for more in ["-DCALLS", "-DIN_PLACE", "-DHANDS_ON", "-DAGREES"] {
        assert!(
            compile("wide.F90", "-fdefault-integer-8", more).is_err_and(|it| it.contains("mpif.h:3:")),
            "{more}"
        );
    }
}

#[test]
fn a_link_may_name_the_library_twice() {
    built_by_shell("check.f90 free.f90", &format!("{MPIFORT} -lmpi_fortran"), "-std=f2008")("")
        .assert_passed();
}

#[test]
fn a_program_links_without_mpi_if_only_its_library_uses_that() {
    let compile = format!(
        "{MPIFORT} -o liblayer.so; echo 'use private_layer; call greet; end' > main.f90; gfortran main.f90 \"$PWD/liblayer.so\""
    );
    assert_eq!(built_by_shell("private_layer.f90", &compile, "-shared -fPIC")("").stdout, "hello\nhello\n");
}

#[test]
fn the_buffers_of_a_block_that_is_a_directives_body_are_known() {
    let with = |choice| compile("regions.F90", "-w -fopenmp", choice);
    assert_eq!(with("-UPICKS"), Ok(()));
    assert!(with("-DPICKS").is_err_and(|it| it.contains("a vector subscript")));
}

#[test]
fn the_bindings_mix_across_a_shared_library_and_a_c_profiler_sees_each_call_once() {
    let library = Program::fortran("libsums.so", "-shared -fPIC tests/fortran/library.f90");
    let others = format!("-Wl,--no-as-needed {} tests/fortran/profiler.c", library.path().display());
    passes("mixed", &others, "mixed.f90");
}

#[test]
fn a_profiler_in_fortran_sees_the_calls_that_have_descriptors() {
    for (name, binding) in &BINDINGS[..2] {
        passes(&format!("profiled-{name}"), binding, "profiled.F90");
    }
}

#[test]
fn so_does_one_in_a_static_library() {
    let profiler = repository().join("tests/fortran/archived.c");
    let compile =
        format!("cc -c '{}'; ar rc profiler.a archived.o; {MPIFORT} profiler.a", profiler.display());
    for flags in ["-DBINDING=mpi", "-UBINDING -pipe"] {
        let run = kinds(&compile, flags)("default");
        run.assert_passed();
        assert!(run.stderr.contains("seen"), "{run}");
    }
}

#[test]
fn valid_calls_that_look_like_refused_ones_work() {
    passes("lookalikes", "-fcray-pointer", "lookalikes.f90");
}

#[test]
fn a_models_own_layer_may_pass_on_buffers_of_any_type() {
    passes("layered", "tests/fortran/layer.f90", "layered.f90");
}

/// The run lasts at least three seconds, so the fault falls inside it.
#[test]
fn the_example_loses_a_node_and_keeps_its_total() {
    let example = Program::fortran("survive", "-std=f2018 examples/fortran/survive.f90");
    let run = example.job("").layout("2,1,2").options("--fault kill:node=0@1500ms").run();
    assert_eq!((run.value("total"), run.value("ranks")), ("22597575000", "3"), "{run}");
}

#[test]
fn an_abort_writes_out_the_programs_log_and_ends_even_inside_an_output_statement() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let abort = |place| {
        let job = program("abort", STRICT, "abort.f90").job(&format!("{} {place}", log.path().display()));
        let run = job.layout("1x1").run();
        assert_eq!(run.status.code(), Some(3), "{run}");
    };
    abort("");
    assert_eq!(std::fs::read_to_string(&log).unwrap(), "blew up\n");
    abort("printing");
}

#[test]
fn sections_with_gaps_work_in_blocking_nonblocking_and_persistent_calls() {
    passes("sections", "-std=f2018", "sections.f90");
}

#[test]
fn a_blocking_call_that_reaches_beyond_a_section_with_gaps_fails() {
    assert_eq!(program("overrun", "-O0", "overrun.f90").job("").layout("2,1").run().assert_passed(), 3);
}

#[test]
fn a_receive_that_overstates_its_section_takes_just_the_messages_that_fit() {
    passes("overstated", "-O0", "overstated.f90");
}

#[test]
fn in_every_binding_reals_of_16_bytes_are_reduced_in_their_own_format_or_refused() {
    for binding in BINDINGS.map(|(_, flags)| flags).into_iter().chain(["-std=f2008 -O2 -flto"]) {
        for kinds in ["-DDIGITS=18", "-DDIGITS=30", "-DDIGITS=18 -DOTHER=30"] {
            let run = built_by_shell("check.f90 formats.F90", MPIFORT, &format!("{binding} {kinds}"));
            run("selected").assert_passed();
            let [right, wrong] =
                if kinds == "-DDIGITS=30" { ["matched", "long_double"] } else { ["long_double", "matched"] };
            run(right).assert_passed();
            assert_refused(&run(wrong), "another format of 16 bytes");
        }
    }
}

#[test]
fn so_they_are_through_a_routine_that_takes_any_type() {
    let run = |flags| built_by_shell("check.f90 any_sum.f90 generic.F90", MPIFORT, flags)("");
    run("-DKIND=16 -DMATCHED").assert_passed();
    for flags in ["-DKIND=10 -DMATCHED", "-DKIND=10 -DMATCHED -DBINDING=mpi -O2 -flto"] {
        assert_refused(&run(flags), "another format of 16 bytes");
    }
}

#[test]
fn a_real_of_16_bytes_that_is_no_operand_casts_no_doubt() {
    built_by_shell("check.f90 any_sum.f90 generic.F90 unsent.f90", MPIFORT, "-DKIND=16")("").assert_passed();
}

#[test]
fn nor_does_one_that_another_file_reduces() {
    built_by_shell("check.f90 any_sum.f90 both_kinds.f90 extended_sum.f90", MPIFORT, "-O0")("")
        .assert_passed();
}

fn assert_operands_are_judged(defines: &str) {
    let others = ["-std=f2008 -O2 -flto -pipe -fno-plt", "-g -masm=intel -mcmodel=large -fPIC"];
    for flags in BINDINGS.map(|(_, flags)| flags).into_iter().chain(others) {
        for (kind, other) in [(10, 16), (16, 10)] {
            let flags = format!("{flags} {defines} -DKIND={kind} -DOTHER={other}");
            let run = built_by_shell("check.f90 operands.F90", MPIFORT, &flags);
            for (datatype, its_kind) in [("real16", 16), ("matched", 16), ("long_double", 10)] {
                if its_kind == kind {
                    run(datatype).assert_passed();
                } else {
                    assert_refused(&run(datatype), "MPI_Allreduce: an operand may have another format");
                }
            }
        }
    }
}

#[test]
fn a_reduction_is_judged_by_the_kinds_that_its_own_file_gives_that_procedure() {
    assert_operands_are_judged("-UONLY_ARRAY");
}

#[test]
fn so_is_one_of_an_allocatable_array_alone() {
    assert_operands_are_judged("-DONLY_ARRAY");
}

#[test]
fn an_array_that_an_intrinsics_result_has_allocated_is_passed_whole() {
    for flags in ["-DWHOLE=x -DQUAD", "-DWHOLE=x", "-DWHOLE=x(:)", "-DWHOLE=x(::1)", "-DWHOLE=x(1:)"] {
        built_by_shell("check.f90 assigned.F90", MPIFORT, &format!("-DBINDING=mpi {flags}"))("")
            .assert_passed();
    }
}

#[test]
fn such_an_array_leaves_its_file_able_to_pass_a_part_of_each_element() {
    passes("beside-allocatable", "-flto", "beside_allocatable.f90");
}

#[test]
fn so_it_is_through_a_dummy_of_assumed_type() {
    built_by_shell("check.f90 untyped.f90", MPIFORT, "-O2")("").assert_passed();
}

#[test]
fn so_it_is_if_a_real_or_an_address_lay_where_its_descriptor_is() {
    for flags in ["-DLITTER=3d0", "-DLITTER=loc(given) -fPIE -pie"] {
        built_by_shell("check.f90 littered.F90", MPIFORT, flags)("").assert_passed();
    }
}

#[test]
fn with_c_descriptors_so_it_is_whatever_lay_there() {
    let flags = "-DLITTER=16_8 -DBESIDE_A_POINTER -g -fcheck=all";
    built_by_shell("check.f90 littered.F90", MPIFORT, flags)("").assert_passed();
}

#[test]
fn a_pointer_to_such_an_array_is_right_or_refused() {
    let run = built_by_shell("check.f90 aliased.f90", MPIFORT, "-O0")("");
    if !run.status.success() {
        assert_refused(&run, "has lost the strides");
    }
}

#[test]
fn what_ocean_models_call_works_with_the_removed_names_too() {
    passes("models", STRICT, "models.f90");
}

#[test]
fn callbacks_get_their_arguments_as_fortran_passes_them() {
    passes("callbacks", STRICT, "callbacks.f90");
}

#[test]
fn a_request_on_a_section_works_whoever_starts_completes_or_frees_it() {
    passes("requests", "tests/fortran/requests.c", "requests.f90");
}

/// The gold linker gives each library its own copy of a common block, and `-Bsymbolic` would bind a library to one.
#[test]
fn mpi_in_place_is_known_in_every_library_that_is_loaded() {
    let plugins =
        ["-fuse-ld=gold", "-fuse-ld=gold", "-Wl,-Bsymbolic"].iter().enumerate().map(|(index, flag)| {
            let arguments = format!("-shared -fPIC {flag} tests/fortran/plugin.f90");
            Program::fortran(&format!("libplugin{index}.so"), &arguments).path().display().to_string()
        });
    let job = Program::test("plugins").job("sums_in_place").layout("1x2");
    job.env("PLUGINS", &plugins.collect::<Vec<_>>().join(":")).run().assert_passed();
}

/// With gold, a library that hides its symbols or binds them to itself would have an `MPI_IN_PLACE` that nobody else knows.
#[test]
fn mpifort_gives_no_library_a_private_mpi_in_place() {
    let flags = ["-Bsymbolic", "-Bsymbolic", "--version-script=tests/fortran/plugin.map"];
    let plugins = flags.iter().enumerate().map(|(index, flag)| {
        let arguments = format!("-shared -fPIC -fuse-ld=gold -Wl,{flag} tests/fortran/plugin.f90");
        Program::fortran(&format!("libprivate{index}.so"), &arguments).path().display().to_string()
    });
    let job = Program::test("plugins").job("sums_in_place").layout("1x2");
    job.env("PLUGINS", &plugins.collect::<Vec<_>>().join(":")).run().assert_passed();
}

/// As a build system does that asks `mpifort` only for its flags.
#[test]
fn a_private_mpi_in_place_is_known_in_a_library_that_was_linked_without_mpifort() {
    let (folder, prefix) = (tempfile::tempdir().unwrap(), built("prefix", "make"));
    let script = "--version-script=tests/fortran/plugin.map";
    let plugins =
        [script, "-Bsymbolic", "-Bsymbolic", script].into_iter().enumerate().map(|(index, flag)| {
            let path = folder.path().join(format!("lib{index}.so"));
            let mut gfortran = Command::new("gfortran");
            gfortran.current_dir(repository()).args([
                "-shared",
                "-fPIC",
                "-fuse-ld=gold",
                &format!("-Wl,{flag}"),
            ]);
            gfortran
                .arg("-I")
                .arg(prefix.join("include"))
                .arg("tests/fortran/plugin.f90")
                .arg("-o")
                .arg(&path);
            gfortran
                .arg("-L")
                .arg(prefix.join("lib"))
                .args(["-Xlinker", "-rpath", "-Xlinker"])
                .arg(prefix.join("lib"));
            assert!(gfortran.args(["-lmpi_fortran", "-lmpi_abi"]).status().unwrap().success());
            path.display().to_string()
        });
    let job = Program::test("plugins").job("sums_in_place").layout("1x2");
    job.env("PLUGINS", &plugins.collect::<Vec<_>>().join(":")).run().assert_passed();
}

/// Builds a library without any file of Shoal's.
fn build_unlinked(source: &str, flags: &str, path: &Path) {
    let mut gfortran = Command::new("gfortran");
    gfortran.current_dir(repository()).args(["-shared", "-fPIC", source, "-I"]);
    gfortran.arg(built("prefix/include", "make")).args(flags.split(' ')).arg("-o").arg(path);
    assert!(gfortran.status().unwrap().success());
}

/// Runs such a plug-in in a program that supplies the MPI procedures.
fn run_unlinked(flags: &str) -> Run {
    run_plugin("tests/fortran/plugin.f90", flags)
}

fn run_plugin(source: &str, flags: &str) -> Run {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("libunlinked.so");
    build_unlinked(source, flags, &path);
    let host = Program::fortran("plugin_host", "-Wl,--no-as-needed tests/programs/plugins.c");
    host.job("sums_in_place").layout("1x2").env("PLUGINS", path.to_str().unwrap()).run()
}

const HIDDEN: &str = "-Wl,--version-script=tests/fortran/plugin.map";

const LINK_IT: &str = "link it with mpifort or -lmpi_fortran";

#[track_caller]
fn assert_refused(run: &Run, cause: &str) {
    assert!(!run.status.success() && run.stderr.contains(cause), "{run}");
}

#[test]
fn a_private_mpi_in_place_is_found_in_a_library_that_was_linked_without_mpi() {
    run_unlinked("-s").assert_passed();
}

/// It is loaded after `MPI_Init`, so its `MPI_IN_PLACE` is null, as an array is that was never allocated.
#[test]
fn a_plug_in_that_keeps_its_mpi_in_place_to_itself_is_refused_unless_it_uses_a_module() {
    let optimised = format!("{HIDDEN} -O2 -flto -fuse-ld=gold");
    for flags in [HIDDEN, &optimised, "-Wl,-Bsymbolic -s", &format!("{HIDDEN} -s")] {
        assert_refused(&run_unlinked(flags), LINK_IT);
        run_plugin("tests/fortran/modules_only.f90", flags).assert_passed();
    }
}

#[test]
fn a_hidden_librarys_unallocated_buffer_does_not_pass_for_mpi_in_place() {
    for flags in ["-O0", "-s", "-O2 -flto -s"] {
        assert_refused(
            &run_plugin("tests/fortran/forgets.f90", &format!("{HIDDEN} {flags}")),
            "never allocated",
        );
    }
}

#[test]
fn a_library_with_an_earlier_mpif_h_gets_the_sum_or_if_it_is_stripped_the_remedy() {
    for source in ["tests/fortran/outdated.f90", "tests/fortran/outdated_bottom.f90"] {
        run_plugin(source, HIDDEN).assert_passed();
        let run = run_plugin(source, &format!("{HIDDEN} -s"));
        assert!(
            !run.status.success() && run.stderr.contains("link it with mpifort or -lmpi_fortran"),
            "{run}"
        );
        assert!(!run.stderr.contains("plugins.c"), "{run}");
    }
}

#[test]
fn a_stripped_library_may_pass_a_static_zero_for_a_buffer_that_is_not_used() {
    run_plugin("tests/fortran/unused_buffers.f90", &format!("{HIDDEN} -s")).assert_passed();
}

#[test]
fn a_stripped_library_may_pass_static_zeroes_where_they_can_be_no_sentinel() {
    run_plugin("tests/fortran/static_zeroes.f90", &format!("{HIDDEN} -s")).assert_passed();
}

#[test]
fn the_modules_give_not_even_a_stripped_library_that_calls_no_mpi_a_private_mpi_in_place() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("libhands_on.so");
    build_unlinked("tests/fortran/hands_on.f90", &format!("{HIDDEN} -s"), &path);
    let program = Program::fortran("handed_on", &format!("tests/fortran/handed_on.f90 {}", path.display()));
    let run = program.job("").layout("1x2").run();
    assert!(run.stdout == "sum 4\nsum 4\n", "{run}");
}

/// Runs each case with a library that includes `mpif.h`, hides its symbols and calls no MPI.
fn hand_on<const CASES: usize>(name: &str, flags: &str, cases: [&str; CASES]) -> [Run; CASES] {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("libhands_on.so");
    let flags = format!("-Wl,--version-script=tests/fortran/hands_on.map {flags}");
    build_unlinked("tests/fortran/hands_on_included.f90", &flags, &path);
    let program = Program::fortran(name, &format!("tests/fortran/handed_on_included.f90 {}", path.display()));
    cases.map(|case| program.job(case).layout("1x2").run())
}

#[test]
fn no_constant_of_mpif_h_passes_for_data_even_from_a_stripped_library_that_calls_no_mpi() {
    let cases = ["allreduce", "allgather", "gatherv", "scatter", "bottom", "own", "statuses", "automatic"];
    let [in_place @ .., bottom, own, statuses, automatic] = hand_on("handed_on_stripped", "-s", cases);
    for run in &in_place {
        assert!(run.stdout == "an error\n", "{run}");
    }
    assert!(bottom.stdout == "7 8\n", "{bottom}");
    assert!(in_place[0].stderr.contains(LINK_IT), "{}", in_place[0]);
    assert!(own.stdout == "0 2\n", "{own}");
    assert_refused(&statuses, LINK_IT);
    assert_refused(&automatic, "a hidden MPI_BUFFER_AUTOMATIC; link it with");
}

#[test]
fn with_its_symbols_such_a_library_gets_the_right_results() {
    let cases =
        ["allreduce", "allgather", "gatherv", "scatter", "bottom", "statuses", "nothing", "automatic"];
    let results = ["12 14\n", "1 12\n", "1 11\n", "1 2\n", "7 8\n", "1 2\n", "1 2\n", "5 6\n"];
    for (run, result) in hand_on("handed_on_hidden", "-O2", cases).iter().zip(results) {
        assert!(run.stdout == result, "{run}");
    }
}

fn run_with_hidden_sum(name: &str, flags: &str) -> Run {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("libsum.so");
    build_unlinked("tests/fortran/hidden_sum.f90", &format!("{HIDDEN} {flags}"), &path);
    let arguments = format!("tests/fortran/unallocated.f90 {}", path.display());
    Program::fortran(name, &arguments).job("").layout("1x2").run()
}

#[track_caller]
fn assert_both_sums_are_refused(name: &str, flags: &str) {
    let run = run_with_hidden_sum(name, flags);
    assert!(run.stdout == "1 refused\n1 refused\n" && run.stderr.contains(LINK_IT), "{run}");
}

#[test]
fn a_hidden_library_does_not_make_the_programs_unallocated_buffer_pass_for_mpi_in_place() {
    let run = run_with_hidden_sum("unallocated0", "-O0");
    assert!(run.stdout == "2 refused\n2 refused\n", "{run}");
    assert_both_sums_are_refused("unallocated1", "-s");
    assert_both_sums_are_refused("unallocated2", "-O2 -flto");
}

/// A large library is optimised in parts, as this one is told to be. The pointer that they share is then a constant.
#[test]
fn a_pointer_to_mpi_in_place_that_cannot_be_written_is_left_alone() {
    assert_both_sums_are_refused("constant_pointer", "-O2 -flto -flto-partition=max");
}

/// In a program that is not position-independent, an address is so small that it could be an offset among the library's variables.
#[test]
fn the_mpi_bottom_of_an_earlier_mpif_h_passes_for_no_buffer_even_from_a_stripped_library_that_calls_no_mpi() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("libhands_on.so");
    build_unlinked(
        "tests/fortran/hands_on_outdated.f90",
        "-s -Wl,--version-script=tests/fortran/hands_on.map,--sort-common=ascending",
        &path,
    );
    for placing in ["-pie", "-no-pie"] {
        let program = Program::fortran(
            &format!("handed_on_outdated{placing}"),
            &format!("{placing} tests/fortran/handed_on_outdated.f90 {}", path.display()),
        );
        for case in ["allgather", "alltoallw", "f08", "neighbours"] {
            assert_refused(&program.job(case).layout("1x1").run(), "a hidden MPI_BOTTOM; link it with");
        }
        let run = program.job("own").layout("1x1").run();
        assert!(run.stdout == "3\n", "{run}");
    }
}

/// The checker's heap has a fixed address, where an executable that is placed at random may come to lie.
#[test]
fn a_leak_checker_finds_nothing_of_the_librarys() {
    let program = Program::fortran("tidy", "-fsanitize=leak -no-pie tests/fortran/tidy.f90");
    let run = program.job("").layout("2,1").run();
    assert!(run.stdout.contains("finished") && !run.stderr.contains("leaked"), "{run}");
}

#[test]
fn a_buffer_of_real_4_narrows_mpi_real_unless_a_call_without_a_buffer_has_guessed_otherwise() {
    let compile = r#""$PREFIX/bin/mpifort" -fdefault-real-8 -c "$2" "$3"; "$PREFIX/bin/mpifort" "$4" ./*.o"#;
    let run = built_by_shell("check.f90 single.f90 size_in_c.c", compile, "-");
    for uses in ["nwn", "nc4n", "w8w", "ins", "wsi"] {
        run(uses).assert_passed();
    }
    for uses in ["8", "si", "sn", "w8n", "wnc", "n4w"] {
        assert_refused(&run(uses), UNKNOWN_SIZE);
    }
    built_by_shell("check.f90 only_wide.f90 size_in_c.c", compile, "-")("").assert_passed();
}

#[test]
fn the_modules_draw_no_warning_under_any_standard() {
    for flags in ["f95 -Werror", "f2003 -Werror", "f2008 -Werror -DFOLLOWED"] {
        let compile = r#""$PREFIX/bin/mpifort" -c "$2"; "$PREFIX/bin/mpifort" -std=FLAGS "$3" check.o"#;
        built_by_shell("check.f90 standards.F90", &compile.replace("FLAGS", flags), "-")("").assert_passed();
    }
}

#[test]
fn a_stub_that_has_misjudged_a_section_ends_the_job() {
    assert_refused(&built_by_shell("misjudged.c", MPIFORT, "-O0")(""), "has come with gaps");
}

#[test]
fn drawn_sections_arrive_as_the_compiler_copies_them() {
    crate::output(Command::new(repository().join("tests/fortran/drawn.py")).arg(built("prefix", "make")));
}
