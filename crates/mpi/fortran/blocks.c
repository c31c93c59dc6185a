/* Linked into every program and library that uses -lmpi_fortran, so it sees the same common blocks as their Fortran does.
 * See src/sentinel.rs. Its global names are weak, so it may be linked twice. */

void mpi_shoal_note_block(const char *name, const void *address);
void mpi_shoal_note_flags(const void *address), mpi_shoal_note_matches_extended(void), mpi_shoal_note_single_reals(void);
void mpi_shoal_note_unknown_flags(void), mpi_shoal_note_unseen_packing(void), mpi_shoal_note_bare_sizeof(void);
void *mpi_shoal_pack(void *array), mpi_shoal_unpack(void *array, void *copy);

/* Only the modules that are found without the plug-in have this block. So have another compiler's, unless mpifort sees the flags. See src/kinds.rs. */
__attribute__((weak, visibility("hidden"))) extern char shoal_unknown_flags_[];

static void *pack(void *array) { return mpi_shoal_pack(array); }
static void unpack(void *array, void *copy) { mpi_shoal_unpack(array, copy); }

/* The linker prefers these to a shared libgfortran's, wherever that is named. See src/packing.rs. */
__attribute__((weak, visibility("protected"), alias("pack"))) void *_gfortran_internal_pack(void *);
__attribute__((weak, visibility("protected"), alias("unpack"))) void _gfortran_internal_unpack(void *, void *);

/* If this file is linked twice, these too are the first copy's. */
__attribute__((weak, visibility("hidden"), alias("pack"))) void *shoal_own_pack(void *);
__attribute__((weak, visibility("hidden"), alias("unpack"))) void shoal_own_unpack(void *, void *);

/* The plain mpif.h has this block, as does a file in which the plug-in has seen MPI_Sizeof without an interface. See src/intrinsic.rs. */
__attribute__((weak, visibility("hidden"))) extern char shoal_bare_sizeof_[];

/* The plug-in gives this one to a file that has real(10) and calls MPI_Type_match_size. See src/format.rs. */
__attribute__((weak, visibility("hidden"))) extern char shoal_matches_extended_[];

/* And this one to a file that has real(4) under -fdefault-real-8. See src/default_real.rs. */
__attribute__((weak, visibility("hidden"))) extern char shoal_single_reals_[];

/* The modules for another compiler than gfortran replace this. See src/dialect.rs.
 * It is defined, since in a library gold gives a hidden function that is missing an address. */
__attribute__((weak, visibility("hidden"))) void shoal_show_descriptors(void) {}

#define NOTE(block) \
    extern char block[]; \
    mpi_shoal_note_block(#block, block)

/* The priority puts it before other constructors, which may call MPI. */
__attribute__((constructor(101))) static void note_blocks(void) {
    NOTE(mpi_pointer_bottom_);
    NOTE(mpi_pointer_in_place_);
    NOTE(mpi_fortran_bottom_);
    NOTE(mpi_fortran_in_place_);
    NOTE(mpi_fortran_buffer_automatic_);
    NOTE(mpi_fortran_unweighted_);
    NOTE(mpi_fortran_weights_empty_);
    NOTE(mpi_fortran_status_ignore_);
    NOTE(mpi_fortran_statuses_ignore_);
    NOTE(mpi_f08_status_ignore_);
    NOTE(mpi_f08_statuses_ignore_);

    shoal_show_descriptors();

    static const char here;
    mpi_shoal_note_flags(&here);
    if (shoal_unknown_flags_)
        mpi_shoal_note_unknown_flags();
    if (shoal_unknown_flags_ || shoal_bare_sizeof_)
        mpi_shoal_note_bare_sizeof();
    if (shoal_matches_extended_)
        mpi_shoal_note_matches_extended();
    if (shoal_single_reals_)
        mpi_shoal_note_single_reals();

    /* Otherwise the compiler takes an alias for its target. */
    void *volatile linked[] = {_gfortran_internal_pack, _gfortran_internal_unpack, shoal_own_pack, shoal_own_unpack};
    if (linked[0] != linked[2] || linked[1] != linked[3])
        mpi_shoal_note_unseen_packing();
}

/* A program that uses mpi_ext or mpi_f08_ext has one of these blocks. As with mpi-ext.h, its error codes are then their classes. */
__attribute__((weak, visibility("hidden"))) extern char shoal_mpi_ext_[], shoal_mpi_f08_ext_[];
void pmpix_use_classes_as_codes_(int *ierror);

__attribute__((constructor)) static void follow_open_mpi(void) {
    if (shoal_mpi_ext_ || shoal_mpi_f08_ext_)
        pmpix_use_classes_as_codes_(&(int){0});
}

/* With -static-libgfortran, the code that follows this is the runtime's. See crates/program/src/exit/fortran.rs. */
__attribute__((weak)) void mpi_shoal_end_of_program(void) {}

__attribute__((weak)) void _gfortran_flush_i4(void), _gfortran_st_flush(void), _gfortran_st_write_done(void),
    _gfortran_transfer_array(void), _gfortran_st_open(void);

/* A commit flushes another compiler's units by these. See generate/units.f90. */
__attribute__((weak)) void shoal_unit_of_file(void), shoal_output_of_unit(void), shoal_flush_unit(void);

#define NAMED(function) {#function, function}

/* A note leads an abort or a commit to these, even if their symbols are hidden and stripped. See crates/os/src/elf.rs. */
__attribute__((used)) static const struct {
    const char *name;
    void (*address)(void);
} noted[] __asm__("shoal_noted") = {
    NAMED(_gfortran_flush_i4), NAMED(_gfortran_st_flush), NAMED(_gfortran_st_write_done), NAMED(_gfortran_transfer_array),
    NAMED(_gfortran_st_open), NAMED(mpi_shoal_end_of_program), NAMED(shoal_unit_of_file), NAMED(shoal_output_of_unit),
    NAMED(shoal_flush_unit), {0, 0}};

__asm__(".pushsection .note.shoal, \"a\", %note\n"
        ".balign 4\n.long 6, 4, 1\n.asciz \"Shoal\"\n"
        ".balign 4\n.long shoal_noted - .\n"
        ".popsection");
