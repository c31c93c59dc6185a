//! The modex: every node's record, gathered into a file in memory that each node leader hands to its
//! followers.
//!
//! The file starts with the memory of the [`Directory`], which everybody maps. So a node has one copy of all
//! that grows with the ranks, and a follower decodes only the summary that follows, which grows with the
//! nodes. The last word is the number of processes. Each process keeps the file open, which is how the job's
//! owner finds the job.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use shoal_engine::Process;
use shoal_os::Region;
use shoal_os::descriptor::Checked;
use zerocopy::{FromZeros, IntoBytes};

use super::StartupError::{self, Damaged};
use super::records::{Record, Resident, encode};
use super::settings::Settings;
use super::{TransportChoice, cores, program};
use crate::directory::{Directory, Listing, Node, SECRET_BYTES, Secret};
use crate::shm::file_size_limit;

/// What the file is called among a process's descriptors.
pub const MODEX_NAME: &str = "shoal-census";

/// The job, as all its processes see it.
pub struct Modex {
    pub directory: Directory,
    pub crowding: usize,
    pub may_fetch: bool,
    pub other_programs: Vec<Range<Process>>,
    pub transport: TransportChoice,
}

/// The job, as its owner sees it.
pub struct JobOverview {
    /// Every process.
    pub directory: Directory,
    /// The node whose file this was.
    pub node: usize,
    /// The [owner's key](Secret::owners_key).
    pub key: Secret,
    /// What carries its data between nodes.
    pub transport: TransportChoice,
}

#[derive(Serialize, Deserialize)]
struct Summary {
    nodes: Vec<Node>,
    crowding: usize,
    may_fetch: bool,
    other_programs: Vec<Range<Process>>,
    transport: TransportChoice,
    leader: Process,
    owners_key: [u8; SECRET_BYTES],
}

/// Writes the file of `leader`'s node, for a job of `size` processes.
pub fn write(
    records: Vec<Record>,
    size: usize,
    settings: &Settings,
    leader: Process,
    secret: &Secret,
) -> Result<File, StartupError> {
    let listings = listings(&records, size).ok_or(Damaged)?;
    let node = |Record { name, interfaces, agent_port, .. }: &Record| Node {
        name: name.clone(),
        interfaces: interfaces.clone(),
        agent_port: *agent_port,
    };
    let nodes: Vec<_> = records.iter().map(node).collect();
    let mut bytes = Directory::image(&nodes, &listings);
    let workers =
        |record: &Record| record.residents.iter().filter(|it| it.process < size - settings.spares).count();
    bytes.extend(encode(&Summary {
        crowding: cores::crowding(records.iter().map(|record| (record.cores, workers(record)))),
        may_fetch: records.iter().all(|record| record.may_fetch),
        other_programs: program::unlike_last(&records),
        transport: TransportChoice::new(&records, &settings.transport),
        nodes,
        leader,
        owners_key: *secret.owners_key().expose(),
    }));
    bytes.extend((size as u64).as_bytes());
    // Passing the limit on file sizes would raise SIGXFSZ.
    if getrlimit(Resource::Fsize).current.is_some_and(|most| most < bytes.len() as u64) {
        return Err(file_size_limit().into());
    }
    let mut file = File::from(memfd_create(MODEX_NAME, MemfdFlags::CLOEXEC)?);
    file.write_all(&bytes)?;
    Ok(file)
}

/// Reads the file of a job of `size` processes. It stays open as long as the directory lasts.
pub fn read(file: File, size: usize) -> Result<Modex, StartupError> {
    let Summary { nodes, crowding, may_fetch, other_programs, transport, .. } = summary(&file, size)?;
    let memory = Region::map(&file, 0, size * Directory::PROCESS_BYTES)?.guarded(Checked::new(file));
    Ok(Modex { directory: Directory::over(nodes, memory), crowding, may_fetch, other_programs, transport })
}

impl JobOverview {
    /// Copies a process's file, which may be open for reading only. `None` if it is unfinished, or another version's.
    pub fn read(file: File) -> Option<Self> {
        let mut size = 0u64;
        file.read_exact_at(size.as_mut_bytes(), file.metadata().ok()?.len().checked_sub(8)?).ok()?;
        let size = u32::try_from(size).ok()? as usize;
        let Summary { nodes, leader, owners_key, transport, .. } = summary(&file, size).ok()?;
        let mut listings = vec![Listing::new_zeroed(); size];
        file.read_exact_at(listings.as_mut_bytes(), 0).ok()?;
        let node = listings.get(leader)?.node.into();
        let is_whole = listings.iter().all(|listing| usize::from(listing.node) < nodes.len());
        is_whole.then(|| Self {
            directory: Directory::new(nodes, listings),
            node,
            key: Secret::from_bytes(owners_key),
            transport,
        })
    }
}

fn summary(file: &File, size: usize) -> Result<Summary, StartupError> {
    let directory_bytes = size * Directory::PROCESS_BYTES;
    let mut summary = vec![0; (file.metadata()?.len() as usize).checked_sub(directory_bytes).ok_or(Damaged)?];
    // All followers share the file's position, so none may use it.
    file.read_exact_at(&mut summary, directory_bytes as u64)?;
    postcard::from_bytes(&summary).map_err(|_| Damaged)
}

/// `None` unless the records list each of `size` processes once, and each has interfaces.
fn listings(records: &[Record], size: usize) -> Option<Vec<Listing>> {
    let mut listings = vec![None; size];
    for (node, record) in records.iter().enumerate() {
        if !(1..=Directory::MOST_RAILS).contains(&record.interfaces.len()) {
            return None;
        }
        for &Resident { process, port, pid, .. } in &record.residents {
            let vacancy = listings.get_mut(process).filter(|listing| listing.is_none())?;
            *vacancy = Some(Listing { pid, node: node.try_into().ok()?, port });
        }
    }
    listings.into_iter().collect()
}
