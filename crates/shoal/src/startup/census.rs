//! What a host makes of all nodes' records, as a file in memory that it hands to its guests.
//!
//! The file starts with a listing for each process, which everybody maps. So a node has one copy of all that grows with
//! the ranks, and a guest decodes only the summary that follows, which grows with the nodes.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;

use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};
use shoal_os::Region;
use zerocopy::IntoBytes;

use super::StartupError::{self, Damaged};
use super::cores;
use super::records::{Record, Resident, encode};
use crate::directory::{Directory, Listing, Node};

/// The job, as all its processes see it.
pub struct Census {
    pub directory: Directory,
    pub crowding: usize,
    pub may_fetch: bool,
}

#[derive(Serialize, Deserialize)]
struct Summary {
    nodes: Vec<Node>,
    crowding: usize,
    may_fetch: bool,
}

/// Writes the file for a job of `size` processes, of which the last are `spares`.
pub fn write(records: Vec<Record>, size: usize, spares: usize) -> Result<File, StartupError> {
    let mut file = File::from(memfd_create("shoal-census", MemfdFlags::CLOEXEC)?);
    file.write_all(listings(&records, size).ok_or(Damaged)?.as_bytes())?;
    let workers = |record: &Record| record.residents.iter().filter(|it| it.process < size - spares).count();
    file.write_all(&encode(&Summary {
        crowding: cores::crowding(records.iter().map(|record| (record.cores, workers(record)))),
        may_fetch: records.iter().all(|record| record.may_fetch),
        nodes: records.into_iter().map(|Record { name, ip, .. }| Node { name, ip }).collect(),
    }))?;
    Ok(file)
}

/// Reads the file of a job of `size` processes.
pub fn read(file: &File, size: usize) -> Result<Census, StartupError> {
    let listings_bytes = size * size_of::<Listing>();
    let mut summary = vec![0; (file.metadata()?.len() as usize).checked_sub(listings_bytes).ok_or(Damaged)?];
    // All guests share the file's position, so none may use it.
    file.read_exact_at(&mut summary, listings_bytes as u64)?;
    let Summary { nodes, crowding, may_fetch } = postcard::from_bytes(&summary).map_err(|_| Damaged)?;
    Ok(Census {
        directory: Directory::over(nodes, Region::map(file, 0, listings_bytes)?),
        crowding,
        may_fetch,
    })
}

/// `None` unless the records list each of `size` processes once.
fn listings(records: &[Record], size: usize) -> Option<Vec<Listing>> {
    let mut listings = vec![None; size];
    for (node, record) in records.iter().enumerate() {
        for &Resident { process, port, pid, .. } in &record.residents {
            let vacancy = listings.get_mut(process).filter(|listing| listing.is_none())?;
            *vacancy = Some(Listing { pid, node: node.try_into().ok()?, port });
        }
    }
    listings.into_iter().collect()
}
