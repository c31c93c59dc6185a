# A process that was respawned after an upgrade ran another model

Case: `respawn_after_a_library_upgrade_mixes_two_models`. Found by a model that wrote none of the code, testing upgrades.

**How it showed.** A shared library of the model was replaced while the job ran. A respawned process loaded the new one, and the job had a wrong total with status 0.

**Cause.** A program's fingerprint covered only its executable. The name of Shoal's own build also left out three crates, `checkpoint` among them.

**Fix.** The fingerprint covers the program's [own libraries](../../crates/program/src/own_libraries.rs), and any Python script that the command names. The build's name covers every crate of the library.
The system's libraries are left out on purpose: machines of one job differ in them, and a security update would cost a job its spares. What is loaded after `MPI_Init` is not seen.

**Test.** `a_respawned_process_must_have_the_same_libraries`, in `tests/suite/recovery/spares.rs`. It fails without the fix. The build's name and the script have no test.

**Cost.** Spares must have the same builds of the program's libraries as the ranks, as they must of its executable.
