"""The axes of the matrix, and the program of each cell."""

import itertools
import os
import subprocess
from dataclasses import dataclass, replace

from forms import BUFFERS, KINDS, Buffer

FC = os.environ.get("FC", "gfortran")
# Any other compiler gets the modules in standard Fortran, and no plug-in.
IS_GFORTRAN = b"GNU Fortran" in subprocess.check_output([FC, "--version"])
# Each of gfortran 13 to 16 leaves the name of `associate (x => (cells%salt))` unset.
IS_RECENT = IS_GFORTRAN and int(subprocess.check_output([FC, "-dumpversion"]).split(b".")[0]) > 12

BINDINGS = {
    "mpif.h": "implicit none\ninclude 'mpif.h'",
    "mpi": "use mpi\nimplicit none",
    "only": "use mpi, only: MPI_COMM_SELF, MPI_PROC_NULL, MPI_BYTE, MPI_REAL, MPI_FLOAT, MPI_STATUS_SIZE\nimplicit none",
    "mpi_f08": "use mpi_f08\nimplicit none",
}
# What stands in for a binding in a program without MPI.
NO_BINDING = "implicit none\ninteger, parameter :: MPI_COMM_SELF = 0, MPI_PROC_NULL = -3, MPI_BYTE = 0, MPI_STATUS_SIZE = 1"
FLAGS = {
    "none": "",
    "lto": "-O3 -flto",
    "wide": "-O2 -fdefault-real-8",
    "openmp": "-O2 -fopenmp",
    "checks": "-fcheck=all",
    "f2008": "-std=f2008",
}
BUILDS = ["mpifort", "lgfortran", "pkg-config", "cmake", "cmake-c-first", "cmake-mpifort", "by-hand"]
if not IS_GFORTRAN:
    FLAGS = {"none": "", "fast": "-O3", "wide": FLAGS["wide"]}
    BUILDS = ["mpifort", "cmake", "cmake-c-first", "cmake-mpifort"]

MESSAGE = "bytes, MPI_BYTE, 0, 0"
WAIT = "call MPI_Wait(request, status, e)"
# Each call's traits, and its statements. A send goes to `got`, and a receive comes from `fresh`.
CALLS = {
    "send": ("", f"call MPI_Sendrecv(BUFFER, &\n{MESSAGE}, got, {MESSAGE}, MPI_COMM_SELF, status, e)"),
    "recv": ("written", f"call MPI_Sendrecv(fresh, {MESSAGE}, &\nBUFFER, {MESSAGE}, MPI_COMM_SELF, status, e)"),
    "replace": (
        "written",
        f"call MPI_Isend(fresh, {MESSAGE}, MPI_COMM_SELF, request, e)\n"
        f"call MPI_Sendrecv_replace(BUFFER, &\nbytes, MPI_BYTE, MPI_PROC_NULL, 0, 0, 0, MPI_COMM_SELF, status, e)\n{WAIT}",
    ),
    "irecv": (
        "written kept",
        f"call MPI_Irecv(BUFFER, &\n{MESSAGE}, MPI_COMM_SELF, request, e)\n"
        f"call MPI_Send(fresh, {MESSAGE}, MPI_COMM_SELF, e)\n{WAIT}",
    ),
    "persistent": (
        "kept",
        f"call MPI_Send_init(BUFFER, &\n{MESSAGE}, MPI_COMM_SELF, request, e)\nFILL\ncall MPI_Start(request, e)\n"
        f"call MPI_Recv(got, {MESSAGE}, MPI_COMM_SELF, status, e)\n{WAIT}\ncall MPI_Request_free(request, e)",
    ),
    "address": (
        "kept",
        "call MPI_Get_address(BUFFER, place, e)\nFILL\ncall c_f_pointer(transfer(place, c_null_ptr), there)\ngot(1) = there",
    ),
}

NOT_STANDARD = ("by_value", "by_reference", "row_by_reference", "dummy_untyped")

# It is not in things.f90, since a file with such a pointer is judged more strictly.
SALTS = "function salts()\ninteger, pointer :: salts(:)\nsalts => cells%salt\nend function\n"
REALS = """type point
real :: x, y
end type
type(point) :: points(2) = point(1.1, 1.1), got_points(2) = point(0, 0)
real :: own(4) = 1.1, got(4) = 0
real(4) :: narrow(8) = [1, 2, 3, 4, 5, 6, 7, 8]
integer :: n
"""


@dataclass(frozen=True)
class Cell:
    form: str
    binding: str
    call: str
    flags: str
    build: str

    def __str__(self) -> str:
        return f"{self.form}/{self.binding}/{self.call}/{self.flags}/{self.build}"

    def traits(self) -> set[str]:
        """A bare call has no interface, a described one has, and a native one has but cannot get C descriptors.

        The buffer may be written, and its address kept.
        """
        has_plain_header = self.binding == "mpif.h" and (self.flags == "f2008" or self.build == "by-hand" or not IS_GFORTRAN)
        traits = {
            "any",
            self.binding,
            self.flags,
            self.build,
            self.form.split("_")[0],
            "bare" if has_plain_header or self.binding == "only" or self.form.startswith("addressed_") else "described",
        }
        if IS_RECENT:
            traits.add("recent")
        if "described" in traits and (self.binding == "mpif.h" or self.build == "by-hand" or "associated" in traits):
            traits.add("native")
        return traits | set(CALLS[self.call][0].split() if self.form in BUFFERS else ())

    def may_be_refused(self) -> bool:
        limits = (BUFFERS.get(self.form) or KINDS[self.form]).limits.split()
        if not IS_GFORTRAN:
            limits += ["any"] if self.form in NOT_STANDARD else ["wide"] if self.hides_flags() else []
        if self.form in KINDS and self.build == "by-hand":
            limits.append("wide")
        return any(set(limit.split("+")) <= self.traits() for limit in limits)

    def hides_flags(self) -> bool:
        """Whether MPI_REAL matters, and the modules were picked without a look at the flags."""
        return self.form in KINDS and self.build in ("cmake", "cmake-c-first")

    def crashes_gfortran(self) -> bool:
        """Whether gfortran 12 may die of an internal error."""
        return self.form.endswith("imaginary") or self.form.startswith(
            ("associated_substrings", "associated_dummy_class", "associated_unlimited")
        )

    def is_unseen(self) -> bool:
        """Whether the library gets just what a right program would pass it. journal/fortran-buffers.md shows why."""
        names_a_wrong_size = self.form in ("floats", "f90_reals") and {"wide", "bare"} <= self.traits()
        if self.form in KINDS and "described" in self.traits() and self.form not in ("type_size", "probe"):
            return False
        if not IS_GFORTRAN:
            is_bare, is_copied = "bare" in self.traits(), self.form.endswith("vector")
            # A copy is seen as it is freed, but that of an associate name outlasts the request.
            if self.form in BUFFERS and self.call in ("irecv", "persistent"):
                return is_copied and "associated" in self.traits()
            return is_bare or (is_copied and self.call == "address") or (self.hides_flags() and self.flags == "wide")
        may_lose_stores = {"bare", "kept"} <= self.traits() and "-O" in FLAGS[self.flags]
        return names_a_wrong_size or (self.build == "by-hand" and (self.may_be_refused() or may_lose_stores))

    def is_fortran(self) -> bool:
        """False if the language itself forbids it, or it could show nothing."""
        form, traits = BUFFERS[self.form], self.traits()
        if "addressed" in traits and traits & {"mpi_f08", "f2008", "by-hand"}:
            return False
        # The cell means its elements without the part that their type has added. A C descriptor rightly has them whole.
        if self.form.endswith("extended") and not IS_GFORTRAN:
            return False
        if form.is_copy and "kept" not in traits:
            return False
        if "written" in traits and "intent(in)" in form.declare:
            return False
        return (form.is_variable or self.call == "send") and not (self.flags == "f2008" and "(..)" in form.declare)

    def source(self) -> str:
        form = BUFFERS.get(self.form)
        actual = form.actual if form else ""
        handles = "integer :: request, made, status(MPI_STATUS_SIZE)"
        if self.binding == "mpi_f08":
            handles = "type(MPI_Request) :: request\ntype(MPI_Datatype) :: made\ntype(MPI_Status) :: status"
        body = self.transfer(form) if form else REALS + KINDS[self.form].statements
        return (
            f"program main\nuse things\n{BINDINGS[self.binding]}\n{handles}\ninteger :: e\nlogical :: is_right = .true.\n"
            f"call MPI_Init(e)\ncall work({actual})\nprint '(a)', merge('right', 'wrong', is_right)\ncall MPI_Finalize(e)\n"
            f"contains\nsubroutine work({actual and 'd'})\n{body}\nend subroutine\n"
            f"{SALTS if 'salts' in body + actual else ''}end program\n"
        )

    def source_without_mpi(self) -> str:
        """The same program, which calls the routines of plain.c."""
        return replace(self, binding="mpi").source().replace(BINDINGS["mpi"], NO_BINDING).replace("call MPI_", "call plain_")

    def transfer(self, form: Buffer) -> str:
        """It sets and reads one element at a time, since gfortran's faults lie in its sections."""
        values = {element: str(1000 + index) for index, element in enumerate(form.store)}
        fill = "\n".join(f"{element} = transfer({value}, {element})" for element, value in values.items())
        clear = "\n".join(f"{element} = transfer(1, {element})" for element in values)
        if "written" in self.traits():
            values |= {element: f"fresh({index})" for index, element in enumerate(form.meant, 1)}
        else:
            sent = form.meant[:1] if self.call == "address" else form.meant
            values |= {f"got({index})": f"transfer({element}, 1)" for index, element in enumerate(sent, 1)}
        return "\n".join(
            [
                form.declare,
                f"integer :: k, bytes = {4 * len(form.meant)}, got(12) = 0, fresh(12) = [(2000 + k, k=1, 12)]",
                "integer(8) :: place\ninteger, pointer :: there",
                form.prepare,
                clear if "FILL" in CALLS[self.call][1] else fill,
                form.inside[0],
                CALLS[self.call][1].replace("BUFFER", form.text).replace("FILL", fill),
                form.inside[1],
                *(f"if (transfer({element}, 1) /= {value}) is_right = .false." for element, value in values.items()),
            ]
        )


def all_cells() -> list[Cell]:
    buffers = itertools.starmap(Cell, itertools.product(BUFFERS, BINDINGS, CALLS, FLAGS, BUILDS))
    kinds = itertools.starmap(Cell, itertools.product(KINDS, BINDINGS, ["kind"], FLAGS, BUILDS))
    return [*filter(Cell.is_fortran, buffers), *kinds]
