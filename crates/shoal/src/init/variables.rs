//! Which of a process's variables belong to its rank, and so must be a spare's too.

use std::ffi::OsString;
use std::sync::LazyLock;

use super::settings::Settings;

/// The variables that describe a launcher, a host or a login, or lead to the code that a spare was admitted with. It keeps its own.
/// A name that ends in `*` stands for all that begin so.
const LOCAL: &str = "PMI_* PMIX_* OMPI_* PRTE_* OPAL_* HYDRA_* MPI_LOCAL* MPIR_CVAR_CH3_* SLURM* SRUN_* FLUX_* PBS_* LSB_* SHOAL_* \
    SSH_* XDG_* DBUS_* DISPLAY KRB5CCNAME TMPDIR PWD OLDPWD \
    _ SHLVL TERM TERM_* COLORTERM COLUMNS LINES LS_COLORS WINDOW WINDOWID TMUX* STY \
    HOST HOSTNAME HOST_NAME NODE NODENAME NODE_NAME \
    CUDA_VISIBLE_DEVICES ROCR_VISIBLE_DEVICES HIP_VISIBLE_DEVICES GPU_DEVICE_ORDINAL ZE_AFFINITY_MASK OMP_PLACES GOMP_CPU_AFFINITY \
    PATH LD_LIBRARY_PATH LD_PRELOAD PYTHONPATH PYTHONHOME";

/// Those of `SHOAL_HOST_VARIABLES`.
static SITES_OWN: LazyLock<Vec<String>> =
    LazyLock::new(|| Settings::from_env().map(|it| it.host_variables).unwrap_or_default());

/// Whether the variable stays with its process.
pub fn is_local(name: &OsString) -> bool {
    LOCAL.split(' ').chain(SITES_OWN.iter().map(String::as_str)).any(|local| match local.strip_suffix('*') {
        Some(start) => name.as_encoded_bytes().starts_with(start.as_bytes()),
        None => name == local,
    })
}

/// A hash of all the others, as the process has started with them.
pub(super) fn hash() -> u64 {
    let mut own = shoal_program::beginning::environment().unwrap_or_default();
    own.retain(|(name, _)| !is_local(name));
    own.sort();
    shoal_wire::hash(own)
}
