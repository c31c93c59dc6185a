//! The modex: every node's record, gathered into a file in memory that each node leader hands to its
//! followers.
//!
//! The file starts with the memory of the [`Directory`], which everybody maps. So a node has one copy of all
//! that grows with the ranks, and a follower decodes only the summary that follows, which grows with the
//! nodes. The last word is the number of processes. Each process keeps the file open, which is how the job's
//! owner finds the job.

use std::fs::File;
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use shoal_os::Region;
use shoal_os::descriptor::Checked;
use shoal_wire::Process;
use zerocopy::{FromZeros, IntoBytes};

use super::StartupError::{self, Damaged};
use super::records::{Record, Resident, encode};
use super::sample::Fetching;
use super::settings::Settings;
use super::{TransportChoice, cores, program, ticket};
use crate::directory::{Arrival, Directory, Listing, Node, SECRET_BYTES, Secret, Vacancies};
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
    /// The node's leader. On a node that has joined the running job, its first process.
    pub leader: Process,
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
    join_directory: Option<PathBuf>,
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
    vacancies: Vacancies,
    /// This node, if it has joined the running job.
    arrival: Option<Arrival>,
    join_directory: Option<std::ffi::OsString>,
}

/// Whose file is being written.
pub enum Writer<'a> {
    /// The node of this leader, which the job begins with.
    Founder(Process),
    /// A node that has been admitted under this number.
    Newcomer(usize, &'a Record),
}

/// Writes a node's file, for a job that begins with the `size` processes in `records`.
pub fn write(
    records: &[Record],
    size: usize,
    settings: &Settings,
    writer: Writer,
    secret: &Secret,
) -> Result<File, StartupError> {
    let mut listings = listings(records, size).ok_or(Damaged)?;
    let mut nodes: Vec<_> = records.iter().map(Record::node).collect();
    let room = records.iter().map(|record| record.residents.len()).max().ok_or(Damaged)?;
    let vacancies = Vacancies { nodes: settings.open_vacancies(room), room };
    add_vacancies(vacancies, &mut nodes, &mut listings).ok_or(Damaged)?;
    let (leader, arrival) = match writer {
        Writer::Founder(leader) => (leader, None),
        Writer::Newcomer(node, own) => {
            let first =
                listings.iter().position(|listing| usize::from(listing.node) == node).ok_or(Damaged)?;
            for (listing, resident) in listings[first..].iter_mut().zip(&own.residents) {
                listing.pid = resident.pid;
            }
            nodes[node] = own.node();
            (first, Some(own.arrival()))
        }
    };
    let mut bytes = Directory::image(&nodes, &listings);
    let workers =
        |record: &Record| record.residents.iter().filter(|it| it.process < size - settings.spares).count();
    bytes.extend(encode(&Summary {
        crowding: cores::crowding(records.iter().map(|record| (record.cores, workers(record)))),
        may_fetch: Fetching::is_planned(records),
        other_programs: program::unlike_last(records),
        transport: TransportChoice::new(records, &settings.transport),
        nodes,
        leader,
        owners_key: *secret.owners_key().expose(),
        vacancies,
        arrival,
        join_directory: settings.join_directory.clone().map(PathBuf::into_os_string),
    }));
    bytes.extend((listings.len() as u64).as_bytes());
    // Passing the limit on file sizes would raise SIGXFSZ.
    if getrlimit(Resource::Fsize).current.is_some_and(|most| most < bytes.len() as u64) {
        return Err(file_size_limit().into());
    }
    let mut file = File::from(memfd_create(MODEX_NAME, MemfdFlags::CLOEXEC)?);
    file.write_all(&bytes)?;
    Ok(file)
}

/// Appends a stand-in for each vacancy. `None` if that makes too many nodes.
fn add_vacancies(vacancies: Vacancies, nodes: &mut Vec<Node>, listings: &mut Vec<Listing>) -> Option<()> {
    let interfaces = vec![IpAddr::from(Ipv4Addr::UNSPECIFIED).into(); nodes[0].interfaces.len()];
    for number in 0..vacancies.nodes {
        let listing = Listing { node: nodes.len().try_into().ok()?, ..Listing::new_zeroed() };
        listings.resize(listings.len() + vacancies.room, listing);
        nodes.push(Node { name: format!("newcomer{number}"), interfaces: interfaces.clone(), agent_port: 0 });
    }
    Some(())
}

/// Reads a node's file. It stays open as long as the directory lasts.
pub fn read(file: File) -> Result<Modex, StartupError> {
    let (
        size,
        Summary { nodes, crowding, may_fetch, other_programs, transport, leader, vacancies, arrival, .. },
    ) = summary(&file)?;
    let memory = Region::map(&file, 0, size * Directory::PROCESS_BYTES)?.guarded(Checked::new(file));
    let directory = Directory::over(nodes, memory).with_vacancies(vacancies);
    if let Some(arrival) = arrival {
        directory.introduce(directory.node_of(leader), &arrival.encode());
    }
    Ok(Modex { directory, crowding, may_fetch, other_programs, transport, leader })
}

impl JobOverview {
    /// Copies a process's file, which may be open for reading only. `None` if it is unfinished, or another version's.
    pub fn read(file: File) -> Option<Self> {
        let (size, Summary { nodes, leader, owners_key, transport, vacancies, arrival, join_directory, .. }) =
            summary(&file).ok()?;
        let mut listings = vec![Listing::new_zeroed(); size];
        file.read_exact_at(listings.as_mut_bytes(), 0).ok()?;
        let node = listings.get(leader)?.node.into();
        if vacancies.nodes >= nodes.len()
            || listings.iter().any(|listing| usize::from(listing.node) >= nodes.len())
        {
            return None;
        }
        let directory = Directory::new(nodes, listings).with_vacancies(vacancies);
        if let Some(arrival) = arrival {
            directory.introduce(node, &arrival.encode());
        }
        let (key, join_directory) = (Secret::from_bytes(owners_key), join_directory.map(PathBuf::from));
        Some(Self { directory, node, key, transport, join_directory })
    }

    /// Adds the nodes that have joined the running job to the directory.
    pub fn meet_newcomers(&self) {
        for (node, arrival) in self.join_directory.iter().flat_map(|folder| ticket::arrivals(folder)) {
            self.directory.introduce(node, &arrival.encode());
        }
    }
}

/// The number of processes, and the summary.
fn summary(file: &File) -> Result<(usize, Summary), StartupError> {
    let mut size = 0u64;
    file.read_exact_at(size.as_mut_bytes(), file.metadata()?.len().checked_sub(8).ok_or(Damaged)?)?;
    let size = u32::try_from(size).map_err(|_| Damaged)? as usize;
    let directory_bytes = size * Directory::PROCESS_BYTES;
    let mut summary = vec![0; (file.metadata()?.len() as usize).checked_sub(directory_bytes).ok_or(Damaged)?];
    // All followers share the file's position, so none may use it.
    file.read_exact_at(&mut summary, directory_bytes as u64)?;
    Ok((size, postcard::from_bytes(&summary).map_err(|_| Damaged)?))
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
