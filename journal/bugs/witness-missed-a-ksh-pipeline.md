# A pipeline of ksh93 hid a crash

Cases: `ksh_pipeline_hides_a_crash`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** With `./model | tee log` in ksh93, a crash gave status 0 under Hydra and plain `srun`.

**Cause.** That shell builds pipelines from sockets, and only pipes got a witness.

**Fix.** Sockets get one too.

**Test.** `a_pipeline_of_sockets_hides_no_crash` in [witnesses.rs](../../tests/suite/launch/witnesses.rs).
