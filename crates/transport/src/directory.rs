//! Who is in the job, where each of them listens, and how they know one another from strangers.

use std::net::{IpAddr, SocketAddr};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::{fmt, io};

use hmac::{Hmac, KeyInit, Mac};
use rustix::net::sockopt;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use shoal_os::Region;
use shoal_wire::Process;
use socket2::{Domain, Socket, Type};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

pub use crate::interface::Interface;

/// A set of processes that share memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// What errors call it.
    pub name: String,
    /// One for each rail, so every node has as many. Its processes take them in turn, and its agent uses all.
    pub interfaces: Vec<Interface>,
    /// The UDP port of its agent.
    pub agent_port: u16,
}

impl Node {
    /// A node with one interface.
    pub fn new(name: String, ip: IpAddr, agent_port: u16) -> Self {
        Self { name, interfaces: vec![ip.into()], agent_port }
    }

    /// The address of its agent.
    pub fn ip(&self) -> IpAddr {
        self.interfaces[0].ip
    }
}

/// What is known of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Listing {
    /// Its identifier on its own machine.
    pub pid: u32,
    /// An index into the directory's nodes.
    pub node: u16,
    /// Its TCP port.
    pub port: u16,
}

/// The last nodes of a directory, which are kept for those that join the running job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vacancies {
    /// How many there are.
    pub nodes: usize,
    /// How many processes each has room for.
    pub room: usize,
}

impl Vacancies {
    /// How many processes they have room for in all.
    pub fn processes(self) -> usize {
        self.nodes * self.room
    }
}

/// Where a node listens that has joined the running job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// The node.
    pub node: Node,
    /// The port of each of its processes.
    pub ports: Vec<u16>,
}

impl Arrival {
    /// What [`Directory::introduce`] takes.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_allocvec(self).expect("plain data can be encoded")
    }
}

/// Every process of the job, spares and vacancies included.
#[derive(Clone, Debug)]
pub struct Directory {
    nodes: Vec<Node>,
    /// A listing for each process; connect limits, one for each process and one for each node; two words on
    /// the traffic to each node, and one each on the path to it, its tests and its silence; the processes sorted by node; and for each process its rail, and
    /// whether it is overflowing. A node's processes share them.
    memory: Region,
    vacancies: Vacancies,
    /// Who has taken each vacancy, as far as this process has been told.
    arrivals: Vec<OnceLock<Arrival>>,
}

impl Directory {
    /// The memory that it takes for each process.
    pub const PROCESS_BYTES: usize = Self::BYTES_BEFORE_OVERFLOWING + size_of::<u8>();
    const BYTES_BEFORE_SORTED: usize = size_of::<Listing>() + 7 * size_of::<AtomicU64>();
    const BYTES_BEFORE_RAIL: usize = Self::BYTES_BEFORE_SORTED + size_of::<u32>();
    const BYTES_BEFORE_OVERFLOWING: usize = Self::BYTES_BEFORE_RAIL + size_of::<u8>();

    /// The most interfaces that a node may use.
    pub const MOST_RAILS: usize = 16;

    /// A directory with one listing for each process, in order.
    ///
    /// # Panics
    /// If a listing names a node that is not there.
    pub fn new(nodes: Vec<Node>, listings: Vec<Listing>) -> Self {
        let memory = Region::zeroed(listings.len() * Self::PROCESS_BYTES);
        memory.write(0, &Self::image(&nodes, &listings));
        Self::over(nodes, memory)
    }

    /// What the memory of that directory holds at first.
    pub fn image(nodes: &[Node], listings: &[Listing]) -> Vec<u8> {
        let mut bytes = listings.as_bytes().to_vec();
        bytes.resize(listings.len() * Self::BYTES_BEFORE_SORTED, 0);
        let mut sorted: Vec<_> = (0..listings.len() as u32).collect();
        sorted.sort_by_key(|&process| listings[process as usize].node);
        bytes.extend(sorted.as_bytes());
        let mut rails: Vec<_> = nodes.iter().map(|node| (0..node.interfaces.len() as u8).cycle()).collect();
        bytes.extend(listings.iter().map(|listing| rails[usize::from(listing.node)].next().unwrap_or(0)));
        bytes.resize(listings.len() * Self::PROCESS_BYTES, 0);
        bytes
    }

    /// A directory whose [image](Self::image) is in `memory` already.
    pub fn over(nodes: Vec<Node>, memory: Region) -> Self {
        Self { nodes, memory, vacancies: Vacancies::default(), arrivals: Vec::new() }
    }

    /// Says that the last nodes are vacancies, and have the last processes in order.
    pub fn with_vacancies(self, vacancies: Vacancies) -> Self {
        Self { vacancies, arrivals: vec![OnceLock::new(); vacancies.nodes], ..self }
    }

    /// The vacancies that the job began with.
    pub fn vacancies(&self) -> Vacancies {
        self.vacancies
    }

    /// The nodes that the job began with.
    pub fn founders(&self) -> &[Node] {
        &self.nodes[..self.nodes.len() - self.vacancies.nodes]
    }

    /// Fills a vacancy with an [encoded](Arrival::encode) arrival, unless it is filled already.
    pub fn introduce(&self, node: usize, address: &[u8]) {
        if let Some(vacancy) = self.vacancy(node).filter(|vacancy| vacancy.get().is_none())
            && let Ok(arrival) = postcard::from_bytes::<Arrival>(address)
            && arrival.node.interfaces.len() == self.rails()
        {
            vacancy.get_or_init(|| arrival);
        }
    }

    /// A node, or whoever has taken that vacancy. `None` if nobody is known to have.
    pub fn occupant(&self, node: usize) -> Option<&Node> {
        self.vacancy(node).map_or(self.nodes.get(node), |vacancy| Some(&vacancy.get()?.node))
    }

    /// The nodes that have an [occupant](Self::occupant).
    pub fn occupied(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&node| self.occupant(node).is_some())
    }

    /// A node's [occupant](Self::occupant), or else its stand-in.
    pub fn node(&self, node: usize) -> &Node {
        self.occupant(node).unwrap_or(&self.nodes[node])
    }

    /// Whether two nodes share their links. A process that is respawned, or joins, is a node of its own on an old host.
    pub(crate) fn share_links(&self, first: usize, second: usize) -> bool {
        let host = |node| (&self.node(node).name, self.node(node).ip());
        first == second || first.max(second) >= self.founders().len() && host(first) == host(second)
    }

    /// Whether a process is known to have this number.
    pub fn exists(&self, process: Process) -> bool {
        self.port(process).is_some()
    }

    /// The processes that [exist](Self::exists).
    pub fn processes(&self) -> impl Iterator<Item = Process> {
        (0..self.size()).filter(|&process| self.exists(process))
    }

    fn vacancy(&self, node: usize) -> Option<&OnceLock<Arrival>> {
        self.arrivals.get(node.checked_sub(self.founders().len())?)
    }

    fn port(&self, process: Process) -> Option<u16> {
        let listing = self.listing(process);
        let Some(vacancy) = self.vacancy(listing.node.into()) else { return Some(listing.port) };
        let local = (process + self.vacancies.processes() - self.size()) % self.vacancies.room;
        vacancy.get()?.ports.get(local).copied()
    }

    /// The number of processes.
    pub fn size(&self) -> usize {
        self.memory.len() / Self::PROCESS_BYTES
    }

    /// Every node. A vacancy has a stand-in here, even once it has an [occupant](Self::occupant).
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// The node of a process, as an index into [`nodes`](Self::nodes).
    pub fn node_of(&self, process: Process) -> usize {
        self.listing(process).node.into()
    }

    /// The processes of a node, in ascending order.
    pub fn residents(
        &self,
        node: usize,
    ) -> impl DoubleEndedIterator<Item = Process> + ExactSizeIterator + Clone {
        let arrived =
            self.vacancy(node).map(|vacancy| vacancy.get().map_or(0, |arrival| arrival.ports.len()));
        (self.processes_before(node)..self.processes_before(node + 1))
            .take(arrived.unwrap_or(usize::MAX))
            .map(|index| self.sorted(index))
    }

    /// How many processes are on the nodes before `node`.
    fn processes_before(&self, node: usize) -> usize {
        let (mut low, mut high) = (0, self.size());
        while low < high {
            let middle = low.midpoint(high);
            if self.node_of(self.sorted(middle)) < node { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// The process at `index`, when all are sorted by node.
    fn sorted(&self, index: usize) -> Process {
        let mut process = 0u32;
        let start = self.size() * Self::BYTES_BEFORE_SORTED;
        self.memory.read(start + index * size_of::<u32>(), process.as_mut_bytes());
        process as Process
    }

    /// Whether this node has heard that `process` has had more peers than it may have connections.
    pub(crate) fn is_overflowing(&self, process: Process) -> bool {
        let mut flag = [0];
        self.memory.read(self.size() * Self::BYTES_BEFORE_OVERFLOWING + process, &mut flag);
        flag != [0]
    }

    pub(crate) fn note_overflowing(&self, process: Process) {
        if !self.is_overflowing(process) {
            self.memory.write(self.size() * Self::BYTES_BEFORE_OVERFLOWING + process, &[1]);
        }
    }

    /// How many interfaces each node has.
    pub fn rails(&self) -> usize {
        self.nodes[0].interfaces.len()
    }

    /// Which of its node's interfaces a process listens on.
    pub fn rail(&self, process: Process) -> usize {
        let mut rail = [0];
        self.memory.read(self.size() * Self::BYTES_BEFORE_RAIL + process, &mut rail);
        rail[0].into()
    }

    /// Where a process listens.
    pub fn address(&self, process: Process) -> SocketAddr {
        SocketAddr::new(
            self.interface(self.node_of(process), self.rail(process)).ip,
            self.port(process).unwrap_or(0),
        )
    }

    /// The interface by which `from` connects to `to`: its own if `to` is in that subnet, and otherwise the
    /// one on the rail of `to`, since rails need not be joined. `None` leaves it to the routes, where nodes
    /// have only one.
    pub(crate) fn source(&self, from: Process, to: Process) -> Option<&Interface> {
        let (node, target) = (self.node_of(from), self.address(to).ip());
        let [own, theirs] = [from, to].map(|process| self.interface(node, self.rail(process)));
        // Two nodes on one machine have the same addresses, and one device does not reach another's.
        (self.rails() > 1).then(|| if own.is_neighbour(target) && theirs.ip != target { own } else { theirs })
    }

    pub(crate) fn interface(&self, node: usize, rail: usize) -> &Interface {
        &self.node(node).interfaces[rail]
    }

    /// The largest packet that `process` sends to the next node by its own rail, if the routes tell. Nothing is sent.
    pub fn mtu(&self, process: Process) -> Option<usize> {
        let (node, rail) = (self.node_of(process), self.rail(process));
        let next = (node + 1) % self.founders().len();
        let target = self.interface(next, rail).at(self.nodes[next].agent_port);
        let open = || Socket::new(Domain::for_address(target), Type::DGRAM, None);
        let socket = shoal_os::descriptor::above_standard(open).ok()?;
        socket.connect(&target.into()).ok()?;
        let mtu = if target.is_ipv4() { sockopt::ip_mtu(&socket) } else { sockopt::ipv6_mtu(&socket) };
        mtu.ok().map(|bytes| bytes as usize)
    }

    /// Where a node's agent listens on the first rail.
    pub fn agent_address(&self, node: usize) -> SocketAddr {
        let node = self.node(node);
        SocketAddr::new(node.ip(), node.agent_port)
    }

    /// The identifier of a process on its own machine.
    pub fn pid(&self, process: Process) -> u32 {
        self.listing(process).pid
    }

    /// The words that limit this node's connects to `process`, and to anyone on its node.
    pub(crate) fn connect_limits(&self, process: Process) -> [&AtomicU64; 2] {
        let start = self.size() * size_of::<Listing>();
        [process, self.size() + self.node_of(process) % self.size()]
            .map(|index| self.memory.word(start + index * size_of::<AtomicU64>()))
    }

    /// The words in which this node's processes note how busy the interface of `process` is, and their repairs towards it.
    pub(crate) fn traffic(&self, process: Process) -> [&AtomicU64; 2] {
        let interface = self.rail(process) * self.nodes.len() + self.node_of(process);
        let index = 2 * (self.size() + interface % self.size());
        let start = self.size() * size_of::<Listing>();
        [index, index + 1].map(|index| self.memory.word(start + index * size_of::<AtomicU64>()))
    }

    /// The word in which this node's processes note the path to `node`.
    pub(crate) fn path_word(&self, node: usize) -> &AtomicU64 {
        self.node_word(4, node)
    }

    /// The word in which this node's processes note their tests of the link to `node`.
    pub(crate) fn tests_word(&self, node: usize) -> &AtomicU64 {
        self.node_word(5, node)
    }

    /// The word in which this node's agent notes for how long `node` has been silent.
    pub(crate) fn silence_word(&self, node: usize) -> &AtomicU64 {
        self.node_word(6, node)
    }

    fn node_word(&self, table: usize, node: usize) -> &AtomicU64 {
        let index = table * self.size() + node % self.size();
        self.memory.word(self.size() * size_of::<Listing>() + index * size_of::<AtomicU64>())
    }

    /// The word in which the processes of `node` note whom they have last reached. A node limits no connects to
    /// itself, so that word is free.
    pub(crate) fn reached_word(&self, node: usize) -> Option<&AtomicU64> {
        Some(self.connect_limits(self.residents(node).next()?)[0])
    }

    /// The word in which the processes of `node` share their sweeps. It is free for the same reason.
    pub(crate) fn sweep_word(&self, node: usize) -> Option<&AtomicU64> {
        Some(self.connect_limits(self.residents(node).next()?)[1])
    }

    fn listing(&self, process: Process) -> Listing {
        let mut listing = Listing::new_zeroed();
        self.memory.read(process * size_of::<Listing>(), listing.as_mut_bytes());
        listing
    }
}

/// The size of a [`Secret`].
pub const SECRET_BYTES: usize = 32;

/// HMAC-SHA-256, cut to its first 128 bits.
pub type MacTag = [u8; 16];

/// The random key that all processes of one job share, and nobody else.
#[derive(Clone)]
pub struct Secret([u8; SECRET_BYTES]);

impl Secret {
    /// A new secret.
    pub fn random() -> io::Result<Self> {
        let mut bytes = [0; SECRET_BYTES];
        getrandom::fill(&mut bytes)?;
        Ok(Self(bytes))
    }

    /// The secret that another process has [exposed](Self::expose).
    pub fn from_bytes(bytes: [u8; SECRET_BYTES]) -> Self {
        Self(bytes)
    }

    /// The key itself, to be passed to the rest of the job and never printed.
    pub fn expose(&self) -> &[u8; SECRET_BYTES] {
        &self.0
    }

    /// The key with which the job's owner asks after it. The secret cannot be worked out from it.
    pub fn owners_key(&self) -> Self {
        Self(self.digest("owner's key", &[]).finalize().into_bytes().into())
    }

    /// Vouches for `parts`. Each use has its own `purpose`, so that no MAC is good for another.
    pub fn mac(&self, purpose: &str, parts: &[&[u8]]) -> MacTag {
        let digest = self.digest(purpose, parts).finalize().into_bytes();
        std::array::from_fn(|index| digest[index])
    }

    /// Checks a MAC, in constant time.
    pub fn verifies(&self, mac: &MacTag, purpose: &str, parts: &[&[u8]]) -> bool {
        self.digest(purpose, parts).verify_truncated_left(mac).is_ok()
    }

    fn digest(&self, purpose: &str, parts: &[&[u8]]) -> Hmac<Sha256> {
        let mut digest = Hmac::new_from_slice(&self.0).expect("HMAC takes a key of any size");
        for part in [purpose.as_bytes()].iter().chain(parts) {
            digest.update(&(part.len() as u64).to_le_bytes());
            digest.update(part);
        }
        digest
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seal_is_good_only_for_its_secret_purpose_and_parts() {
        let secret = Secret::from_bytes([1; SECRET_BYTES]);
        let mac = secret.mac("test", &[b"ab", b"c"]);
        assert!(secret.verifies(&mac, "test", &[b"ab", b"c"]));
        assert!(!secret.verifies(&mac, "test", &[b"a", b"bc"]));
        assert!(!secret.verifies(&mac, "other", &[b"ab", b"c"]));
        assert!(!Secret::from_bytes([2; SECRET_BYTES]).verifies(&mac, "test", &[b"ab", b"c"]));
    }

    /// Six processes, dealt in turn to two nodes whose addresses are 10.0.RAIL.NODE.
    fn on_two_rails(prefix_bits: u8) -> Directory {
        let interface = |node, rail| Interface { ip: [10, 0, rail, node].into(), prefix_bits, device: None };
        let node = |node| Node {
            name: String::new(),
            interfaces: vec![interface(node, 0), interface(node, 1)],
            agent_port: 0,
        };
        let listings = (0..6).map(|process| Listing { pid: 0, node: process % 2, port: 0 });
        Directory::new(vec![node(1), node(2)], listings.collect())
    }

    #[test]
    fn the_processes_of_a_node_take_its_interfaces_in_turn() {
        let directory = on_two_rails(24);
        let ips: Vec<_> = (0..6).map(|process| directory.address(process).ip().to_string()).collect();
        assert_eq!(ips, ["10.0.0.1", "10.0.0.2", "10.0.1.1", "10.0.1.2", "10.0.0.1", "10.0.0.2"]);
    }

    #[test]
    fn a_process_dials_from_its_own_interface_unless_the_peer_is_in_another_subnet() {
        let source = |prefix_bits| on_two_rails(prefix_bits).source(0, 3).unwrap().ip.to_string();
        assert_eq!([source(16), source(24)], ["10.0.0.1", "10.0.1.1"]);
    }

    #[test]
    fn a_secret_does_not_print_itself() {
        assert_eq!(format!("{:?}", Secret::from_bytes([7; SECRET_BYTES])), "Secret(..)");
    }
}
