# A resilient model's serial mode takes its rank (open)

Cases: `serial_mode_of_a_resilient_model_takes_its_rank`.

**Found by** a model that wrote none of the code, testing upgrades.

**How it shows.** A wrapper runs `./model --prepare` on one rank, which returns before `MPI_Init`, and the job fails. 534e97cc ran it.

**Cause.** The keeper joins the job before `main`.

**Left to try.** Start the first model at once, and join only when that calls `MPI_Init`. The keepers now set a resumed job's files aside before any model starts, so that needs a new place too.

**Test.** [A known issue](../../tests/known/serial_mode_of_a_resilient_model_takes_its_rank).
