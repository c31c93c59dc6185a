# A respawn hid a death in MPI_Finalize

Cases: `respawn_hides_death_in_finalize`, `launcher_overlooks_settings_of_genv`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** A rank was killed in `MPI_Finalize`, and the status was 0. With `-genv SHOAL_JOIN_DIR`, a recovered job failed.

**Cause.** A job that was open to newcomers named nobody. Its launcher excused all who had not finished, if it knew the job to be open.

**Fix.** Each process tells its launcher its number in the job, so all jobs use the list. The launcher reads `-genv` too.

**Test.** `a_respawn_is_no_excuse_unless_the_job_recovers` in [exit_status.rs](../../tests/suite/launch/exit_status.rs).

**Cost.** One descriptor in each rank.
