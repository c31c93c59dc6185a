"""The ways in which a program writes a buffer, or names the size of its reals."""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Buffer:
    """The argument `text` means the elements `meant`, among the elements `store`. Each of those has four bytes."""

    text: str
    store: list[str]
    meant: list[str]
    # Where it may be refused: traits of a cell (see Cell.traits), joined by +. Blanks part the alternatives.
    limits: str = ""
    declare: str = ""
    prepare: str = ""
    # The lines round the call.
    inside: tuple[str, str] = ("", "")
    # What is passed for a dummy `d`.
    actual: str = ""
    is_variable: bool = True
    # The dummy is a copy of `store`, so that a right blocking call would look wrong.
    is_copy: bool = False


def each(pattern: str, *indices: int) -> list[str]:
    return [pattern.replace("#", str(index)) for index in indices or (1, 2, 3, 4)]


def grid(name: str) -> list[str]:
    return [element for row in (1, 2, 3) for element in each(f"{name}({row}, #)")]


def parts(name: str, *indices: int) -> list[str]:
    return [f"{cell}%{part}" for cell in each(f"{name}(#)", *indices) for part in ("depth", "salt")]


U, ROW, COLUMN, CELLS, SALTS = grid("u"), each("u(2, #)"), each("u(#, 2)", 1, 2, 3), parts("cells"), each("cells(#)%salt")
WORDS, NAMES, HALVES = each("words(#)"), each("names(#)"), each("phrases(#)(1:4)") + each("phrases(#)(5:8)")
GAPS, COPY, PARTS = "bare+kept", "kept", "bare+kept native+kept"
POINTER, DOMAIN = "integer, pointer :: p(:)", "type(domain), target :: h"
DEFERRED = ("character(:), allocatable, target :: names(:)", "allocate (character(4) :: names(4))")
LIST = ("type(list), target :: l", "allocate (character(4) :: l%owned(4))")
CLASS = ("class(cell), allocatable, target :: c(:)", "allocate (c(4))")
EXTENDED = (CLASS[0], "allocate (wet_cell :: c(4))")
OWNED = (DOMAIN, "allocate (h%owned(3, 4), h%cells(4), h%mixed(4))")
SELF = ("class(domain), allocatable, target :: h", "allocate (h)\n" + OWNED[1])
TOPS, BOTTOMS = each("t(#)%top%salt"), each("t(#)%bottom%salt")
PAIRS = ("type(pair), target :: t(4)\ntype(cell), pointer :: q(:)", "q => t%bottom")


def transposed(text: str, limits: str, declare: str = "", prepare: str = "") -> Buffer:
    """Of the salt of a matrix `m`."""
    cells = parts("m", 1, 2)
    store = [cell.replace(")", f", {column})") for cell in cells for column in (1, 2)]
    meant = [element for element in store if "salt" in element]
    return Buffer(
        f"transpose({text})", store, meant, limits, f"type(cell), target :: m(2, 2)\n{declare}", prepare, is_variable=False
    )


PLAIN = {
    "whole": Buffer("cells", CELLS, CELLS),
    "element": Buffer("u(1, 2)", U, COLUMN),
    "column": Buffer("u(:, two)", U, COLUMN),
    "computed_column": Buffer("u(1:size(u, 1), max(two, 1) * 2 - 2)", U, COLUMN),
    "row": Buffer("u(two, :)", U, ROW, GAPS),
    "reversed": Buffer("u(3:1:-1, 2)", U, COLUMN[::-1], GAPS),
    "row_by_component": Buffer("u(h%nx - 1, :)", U, ROW, GAPS, DOMAIN),
    "row_by_keyword": Buffer("u(ubound(h%picks, dim=1), :)", U, ROW, GAPS, DOMAIN),
    "vector": Buffer("u(2, picks)", U, ROW[1::2], "kept written"),
    "computed_vector": Buffer("u(2, abs(h%picks) + 0)", U, ROW[1::2], "kept written", DOMAIN),
    "component": Buffer("cells%salt", CELLS, SALTS, PARTS),
    "component_of_section": Buffer("cells(2:3)%salt", CELLS, SALTS[1:3], PARTS),
    "component_of_element": Buffer("cells(2)%salt", CELLS, SALTS[1:2]),
    "imaginary": Buffer("z%im", each("z(#)%re") + each("z(#)%im"), each("z(#)%im"), "any"),
    "substring": Buffer("phrases(2)(5:8)", HALVES, HALVES[5:6]),
    "substrings": Buffer("phrases(:)(5:8)", HALVES, HALVES[4:], "kept associated"),
    "fixed_component": Buffer("h%fixed(2, :)", grid("h%fixed"), each("h%fixed(2, #)"), GAPS, DOMAIN),
    "owned_row": Buffer("h%owned(2, 2:3)", grid("h%owned"), each("h%owned(2, #)", 2, 3), GAPS, *OWNED),
    "owned_parts": Buffer("h%cells%salt", parts("h%cells"), each("h%cells(#)%salt"), COPY, *OWNED),
    "objects_row": Buffer("h%owned(2, :)", grid("h%owned"), each("h%owned(2, #)"), GAPS, *SELF),
    "objects_column": Buffer("h%owned(:, 2)", grid("h%owned"), each("h%owned(#, 2)", 1, 2, 3), "", *SELF),
    "pointer": Buffer("p", U, COLUMN, "associated+bare", POINTER, "p(0:) => u(:, 2)"),
    "pointer_row": Buffer("p(2:3)", U, ROW[1:3], GAPS, POINTER, "p => u(2, :)"),
    "pointer_parts": Buffer("p", CELLS, SALTS, PARTS, POINTER, "p => cells%salt"),
    "pointer_parts_section": Buffer("p(2:3)", CELLS, SALTS[1:3], "kept associated", POINTER, "p => cells%salt"),
    "pointer_parts_element": Buffer("p(2)", CELLS, SALTS[1:2], "", POINTER, "p => cells%salt"),
    "borrowed_row": Buffer("h%borrowed", U, ROW, GAPS, DOMAIN, "h%borrowed => u(2, :)"),
    "borrowed_parts": Buffer("h%borrowed(2:3)", CELLS, SALTS[1:3], "any", DOMAIN, "h%borrowed => cells%salt"),
    "dummy_column": Buffer("d", U, COLUMN, "associated+bare", "integer, target :: d(:)", actual="u(:, 2)"),
    "dummy_row": Buffer("d", U, ROW, GAPS, "integer, target :: d(0:)", actual="u(2, :)"),
    "dummy_optional": Buffer("d", U, ROW, GAPS, "integer, target, optional :: d(:)", actual="u(2, :)"),
    "dummy_read_only": Buffer("d", U, ROW, GAPS, "integer, target, intent(in) :: d(:)", actual="u(2, :)"),
    "dummy_assumed_size": Buffer("d(1:3)", U, COLUMN, "", "integer, target :: d(*)", actual="u(:, 2)"),
    "dummy_parts": Buffer("d", CELLS, SALTS, "bare native", "integer, pointer :: d(:)", actual="salts()"),
    "dummy_parts_section": Buffer("d(2:3)", CELLS, SALTS[1:3], "any", "integer, pointer :: d(:)", actual="salts()"),
    "words": Buffer("words(2:3)", WORDS, WORDS[1:3]),
    "deferred": Buffer("names", NAMES, NAMES, "", *DEFERRED),
    "deferred_element": Buffer("names(2)", NAMES, NAMES[1:2], "", *DEFERRED),
    "deferred_head": Buffer("names(:two)", NAMES, NAMES[:2], "", *DEFERRED),
    "deferred_stride": Buffer("names(::2)", NAMES, NAMES[::2], GAPS, *DEFERRED),
    "deferred_section": Buffer("names(2:3)", NAMES, NAMES[1:3], "any", *DEFERRED),
    "deferred_of_module": Buffer(
        "shared(2:3)", each("shared(#)"), each("shared(#)", 2, 3), "", "", "allocate (character(4) :: shared(4))"
    ),
    "deferred_component": Buffer("l%owned", each("l%owned(#)"), each("l%owned(#)"), "", *LIST),
    "deferred_component_section": Buffer("l%owned(2:3)", each("l%owned(#)"), each("l%owned(#)", 2, 3), "any", *LIST),
    "class": Buffer("c", parts("c"), parts("c"), "bare", *CLASS),
    "class_section": Buffer("c(2:4:2)", parts("c"), parts("c", 2, 4), "bare associated", *CLASS),
    "class_element": Buffer("c(2)", parts("c"), parts("c", 2), "bare", *CLASS),
    "class_parts": Buffer("c%salt", parts("c"), each("c(#)%salt"), COPY, *CLASS),
    "class_component": Buffer("h%mixed(2:3)", parts("h%mixed"), parts("h%mixed", 2, 3), "bare", *OWNED),
    "extended": Buffer("c(2:3)", parts("c"), parts("c", 2, 3), "any", *EXTENDED),
    "extended_parts": Buffer("c(2:3)%salt", parts("c"), each("c(#)%salt", 2, 3), COPY, *EXTENDED),
    "unlimited": Buffer("d", U, ROW, "bare associated", "class(*), target :: d(:)", actual="u(2, :)"),
    "unlimited_words": Buffer("d(3:4)", WORDS, WORDS[2:], "any", "class(*), target :: d(:)", actual="words"),
    "address": Buffer("a", [], ["5", "6"], "native", "type(c_ptr) :: a", "a = transfer([5, 6], a)", is_variable=False),
    "function_scalar": Buffer("one()", U, ROW[1:2], "native"),
    "function_word": Buffer("word()", WORDS, WORDS[1:2], "native"),
    "function_class": Buffer("any_cell()", CELLS, parts("cells", 2), "bare"),
    "function_row": Buffer("row()", U, ROW, GAPS),
    "function_from_zero": Buffer("from_zero()", U, COLUMN, "associated+bare native+kept"),
    "function_parts": Buffer("salts()", CELLS, SALTS, "bare native"),
    "method_scalar": Buffer("h%bound_one()", U, ROW[1:2], "kept written", *SELF),
    "method_row": Buffer("h%bound_row()", U, ROW, GAPS, *SELF),
    "method_word": Buffer("h%bound_word()", WORDS, WORDS[1:2], "associated+kept associated+written", *SELF),
    "method_cell": Buffer("h%bound_cell()", CELLS, parts("cells", 2), "kept written", *SELF),
    "method_class": Buffer("h%bound_any_cell()", CELLS, parts("cells", 2), "bare", *SELF),
    "method_result": Buffer("h%bound_numbers()", U, ROW, "", *SELF, is_variable=False),
    "pointed_function": Buffer("f()", U, ROW[1:2], "native", "procedure(one), pointer :: f", "f => one"),
    "pointer_scalar": Buffer("s", U, ROW[1:2], "", "integer, pointer :: s", "s => one()"),
    "parts_of_pointer": Buffer(
        "q%salt",
        parts("q", 1, 2),
        each("q(#)%salt", 1, 2),
        "kept associated+bare",
        "type(cell), pointer :: q(:)",
        "q => cells(2::2)",
    ),
    "parts_of_dummy": Buffer(
        "d%salt", parts("d", 1, 2), each("d(#)%salt", 1, 2), PARTS, "type(cell), target :: d(:)", actual="cells(2::2)"
    ),
    "parts_of_parts": Buffer("q%salt", TOPS + BOTTOMS, BOTTOMS, "kept associated+bare", *PAIRS),
    "nested_parts": Buffer("t%bottom%salt", TOPS + BOTTOMS, BOTTOMS, PARTS, *PAIRS),
    "elements_as_parts": Buffer(
        "g%picks(2)", each("g(#)%picks(2)"), each("g(#)%picks(2)"), PARTS, "type(domain), target :: g(4)"
    ),
    "row_by_reduction": Buffer("u(minval(picks) * maxloc(-picks, 1) + count(picks < 0), :)", U, ROW, GAPS),
    "deferred_component_element": Buffer("l%owned(2)", each("l%owned(#)"), ["l%owned(2)"], "", *LIST),
    "dummy_words": Buffer("d(2:3)", WORDS, WORDS[1:3], "associated", "character(*), target :: d(:)", actual="words"),
    "dummy_all_words": Buffer("d", WORDS, WORDS, "associated", "character(*), target :: d(:)", actual="words"),
    "unlimited_section": Buffer("d(2:3)", U, ROW[1:3], "any", "class(*), target :: d(:)", actual="u(2, :)"),
    "next_to_borrowed_parts": Buffer(
        "h%fixed(:, 1)", grid("h%fixed"), grid("h%fixed")[::4], COPY, DOMAIN, "h%borrowed => cells%salt"
    ),
    "dummy_class": Buffer(
        "d", CELLS, parts("cells", 2, 4), "bare associated", "class(cell), target :: d(:)", actual="cells(2::2)"
    ),
    "by_value": Buffer("%val(a)", U, COLUMN, "mpi_f08 f2008 by-hand", "integer(8) :: a", "a = loc(u(1, 2))"),
    "by_reference": Buffer("%ref(u(1, 2))", U, COLUMN, "mpi_f08 f2008 by-hand"),
    "row_by_reference": Buffer("%ref(u(2, :))", U, ROW, "any"),
    "dummy_untyped": Buffer("d", U, COLUMN, "mpi_f08 mpif.h only f2008 by-hand", "type(*), target :: d(*)", actual="u(:, 2)"),
    "object": Buffer("h", ["h%nx", "h%picks(1)"], ["h%nx"], "mpi_f08 mpi", DOMAIN),
    "inherited": Buffer("w(2)%salt", parts("w"), ["w(2)%salt"], "", "type(wet_cell), target :: w(4)"),
    "inherited_parts": Buffer("w%salt", parts("w"), each("w(#)%salt"), PARTS, "type(wet_cell), target :: w(4)"),
    "pointer_inherited": Buffer(
        "p(2:3)",
        parts("w"),
        each("w(#)%salt", 2, 3),
        "kept associated",
        f"type(wet_cell), target :: w(4)\n{POINTER}",
        "p => w%salt",
    ),
    "pointer_remapped": Buffer("p", U, ROW, "bare", "integer, pointer :: p(:, :)", "p(0:1, 0:1) => u(2, :)"),
    "dummy_whole_assumed_size": Buffer("d", U, COLUMN, "associated", "integer, target :: d(1, 0:*)", actual="u(:, 2)"),
    "dummy_of_parts": Buffer("d", each("d(#)"), each("d(#)"), "bare", "integer, target :: d(:)", actual="salts()"),
    "reshaped_parts": Buffer("reshape(cells%salt, [2, 2])", CELLS, SALTS, is_variable=False),
    "spread_parts": Buffer("spread(cells%salt, 2, 1)", CELLS, SALTS, "associated+bare", is_variable=False),
    "packed_parts": Buffer("pack(cells%salt, .true.)", CELLS, SALTS, is_variable=False),
    "bracketed_parts": Buffer("(cells%salt)", CELLS, SALTS, "associated+recent", is_variable=False),
    "converted_parts": Buffer("int(cells%salt)", CELLS, SALTS, is_variable=False),
    "constants": Buffer("[5, 6]", [], ["5", "6"], is_variable=False),
    "result": Buffer("number()", U, ROW[1:2], is_variable=False),
    "result_allocated": Buffer("allocated_number()", U, ROW[1:2], is_variable=False),
    "result_array": Buffer("numbers()", U, ROW, is_variable=False),
    "sum": Buffer("u(2, :) + 0 * two", U, ROW, is_variable=False),
    "constructor": Buffer("[u(2, 1), u(2, 2)]", U, ROW[:2], is_variable=False),
    "transposed": Buffer("transpose(u(2:3, :))", U, ROW + each("u(3, #)"), "associated+bare", is_variable=False),
    "transposed_parts": transposed("m%salt", "any"),
    "transposed_pointer": transposed("p", "any", "integer, pointer :: p(:, :)", "p => m%salt"),
    "transposed_borrowed": transposed(
        "h%p", "any", "type view\ninteger, pointer :: p(:, :)\nend type\ntype(view) h", "h%p => m%salt"
    ),
    "transposed_class": transposed("c%salt", "any", "class(cell), pointer :: c(:, :)", "c => m"),
    "piece_of_a_literal": Buffer("'seasalt'(two + 2:)", [], ["'salt'"], is_variable=False),
    "literal": Buffer("'a)''('", [], ["'a)''('"], is_variable=False),
}


def associated(form: Buffer) -> Buffer:
    inside = (f"associate (x => {form.text})", "end associate")
    limits = " ".join({GAPS: "bare", "native": "any"}.get(limit, limit) for limit in form.limits.split())
    return replace(form, text="x", inside=inside, limits=limits)


def selected(form: Buffer, declare: str, opening: str) -> Buffer:
    return replace(form, declare=declare, inside=(opening, "end select"), limits="bare")


def beside_an_address(form: Buffer) -> Buffer:
    """In a file that is given C descriptors, if the form suits them too."""
    return replace(form, inside=("call MPI_Send(c_null_ptr, 0, MPI_BYTE, MPI_PROC_NULL, 0, MPI_COMM_SELF, e)", ""))


def addressed(form: Buffer) -> Buffer:
    """In a file whose buffers are passed as addresses."""
    return replace(form, inside=("call MPI_Send(%val(0_8), 0, MPI_BYTE, MPI_PROC_NULL, 0, MPI_COMM_SELF, e)", ""))


NO_SELECTORS = ("by_value", "by_reference", "row_by_reference", "dummy_untyped", "dummy_whole_assumed_size")
NESTED = ("associate (y => u(2, :))\nassociate (x => y)", "end associate\nend associate")
LABELLED = "if (two == 2) then\nif (e == 0) goto 10\n10 end if"
BUFFERS = {
    **PLAIN,
    **{f"associated_{name}": associated(form) for name, form in PLAIN.items() if name not in NO_SELECTORS},
    **{f"addressed_{name}": addressed(form) for name, form in PLAIN.items()},
    **{f"beside_{name}": beside_an_address(form) for name, form in PLAIN.items()},
    "section_of_a_name": Buffer("x(2, :)", U, ROW, GAPS, inside=("associate (x => u)", "end associate")),
    "section_of_a_row": Buffer("x(2:3)", U, ROW[1:3], "bare", inside=("associate (x => u(2, :))", "end associate")),
    "section_of_parts": Buffer("x(2:3)", CELLS, SALTS[1:3], "bare kept", inside=("associate (x => cells%salt)", "end associate")),
    "section_of_deferred": Buffer("x(2:3)", NAMES, NAMES[1:3], "any", *DEFERRED, ("associate (x => names)", "end associate")),
    "in_a_named_block": Buffer("p", U, ROW, GAPS, inside=(f"halo: block\n{POINTER}\np => u(2, :)", "end block halo")),
    "in_a_named_associate": Buffer("x", U, ROW, "bare", inside=("halo: associate (x => u(2, :))", "end associate halo")),
    "name_of_a_name": replace(associated(PLAIN["row"]), inside=NESTED),
    "after_a_labelled_end_if": replace(PLAIN["row"], inside=(LABELLED, "")),
    "wrong_after_a_labelled_end_if": replace(PLAIN["deferred_section"], inside=(LABELLED, "")),
    "class_default_section": Buffer(
        "x", parts("c"), parts("c", 2, 4), "any", *CLASS, ("select type (x => c(2:4:2))\nclass default", "end select")
    ),
    "assumed_rank": Buffer("d", U, COLUMN, "bare native+kept", "integer, pointer :: d(..)", actual="from_zero()"),
    "assumed_rank_parts": Buffer("d", CELLS, SALTS, "kept", "integer, target :: d(..)", actual="cells%salt", is_copy=True),
    "select_rank": selected(PLAIN["dummy_row"], "integer, target :: d(..)", "select rank (d)\nrank (1)"),
    "select_type": selected(PLAIN["dummy_row"], "class(*), target :: d(:)", "select type (d)\ntype is (integer)"),
    "select_type_named": Buffer(
        "x", parts("c"), parts("c"), "bare", *CLASS, ("select type (x => c)\ntype is (cell)", "end select")
    ),
    "select_type_section": Buffer(
        "x", parts("c"), parts("c", 2, 4), "any", *CLASS, ("select type (x => c(2:4:2))\ntype is (cell)", "end select")
    ),
}


@dataclass(frozen=True)
class Kind:
    """Statements that use default reals, and set `is_right`."""

    statements: str
    limits: str


def copied(source: str, target: str, count: int, datatype: str) -> str:
    return f"call MPI_Allgather({source}, {count}, {datatype}, {target}, {count}, {datatype}, MPI_COMM_SELF, e)\n"


SAME, SAME_POINTS = "is_right = all(got == own)", "is_right = all(got_points%x == 1.1 .and. got_points%y == 1.1)"
PAIR = "call MPI_Type_contiguous(2, MPI_REAL, made, e)\ncall MPI_Type_commit(made, e)\n"
KINDS = {
    "reals": Kind(copied("own", "got", 4, "MPI_REAL") + SAME, "wide+bare"),
    "reals_beyond_their_section": Kind(copied("own(1:2)", "got(1:2)", 4, "MPI_REAL") + SAME, "wide+bare"),
    "floats": Kind(copied("own", "got", 4, "MPI_FLOAT") + SAME, "wide"),
    "f90_reals": Kind("call MPI_Type_create_f90_real(6, 37, made, e)\n" + copied("own", "got", 4, "made") + SAME, "wide"),
    "narrow_reals": Kind(copied("narrow(1)", "narrow(5)", 2, "MPI_REAL") + "is_right = all(narrow(5:) == [1, 2, 7, 8])", "wide"),
    "pairs": Kind(PAIR + copied("own", "got", 2, "made") + SAME, "wide+bare"),
    "points": Kind(copied("points", "got_points", 4, "MPI_REAL") + SAME_POINTS, "wide"),
    "points_as_pairs": Kind(PAIR + copied("points", "got_points", 2, "made") + SAME_POINTS, "wide"),
    "type_size": Kind("call MPI_Type_size(MPI_REAL, n, e)\nis_right = 8 * n == storage_size(own)", ""),
    "sizeof": Kind("call MPI_Sizeof(own, n, e)\nis_right = 8 * n == storage_size(own)", "bare"),
    "probe": Kind(
        "call MPI_Isend(own, storage_size(own) / 2, MPI_BYTE, 0, 0, MPI_COMM_SELF, request, e)\n"
        "call MPI_Probe(0, 0, MPI_COMM_SELF, status, e)\ncall MPI_Get_count(status, MPI_REAL, n, e)\nis_right = n == 4\n"
        "call MPI_Recv(got, storage_size(own) / 2, MPI_BYTE, 0, 0, MPI_COMM_SELF, status, e)\n"
        "call MPI_Wait(request, status, e)",
        "",
    ),
}
