//! Starting a job under each launcher, and the status that it ends with.

#[path = ""]
mod long {
    mod batch;
    mod closed_descriptors;
    mod containers_and_limits;
    mod exit_status;
    mod nested_launches;
    mod other_launchers;
    mod pmix;
    mod shoal_run;
    mod slurm;
    mod startup;
    mod status_rule;
    mod witnesses;
    mod wrappers;
}
