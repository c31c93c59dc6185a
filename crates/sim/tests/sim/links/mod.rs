//! Links that are slow, lossy or broken.

pub mod detours;
mod faults_in_a_row;
mod idle_links;
mod poor_networks;

#[path = ""]
mod long {
    mod broken_while_computing;
    mod damage;
    mod stalled_machines;
}
