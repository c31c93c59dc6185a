//! Sets up the production channels in a simulated process.

use std::cell::RefCell;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::sync::Arc;

use shoal_os::Region;
use shoal_transport::channel::DESK_BYTES;
use shoal_transport::channel::deframer::Pool;
use shoal_transport::channel::limits::Caps;
use shoal_transport::directory::{Directory, Listing, Node, SECRET_BYTES, Secret, Vacancies};
use shoal_wire::Process;

use super::link::Kernel;
use super::world::World;

/// How many receive buffers a thread keeps for its next simulation.
const KEPT_BUFFERS: usize = 128;

thread_local! {
    static IDLE_BUFFERS: RefCell<Vec<Region>> = const { RefCell::new(Vec::new()) };
}

pub type Channels = shoal_transport::channel::Channels<Kernel, Kernel>;

pub fn open(me: Process, world: &Rc<RefCell<World>>) -> Channels {
    let (directory, desks) = {
        let world = world.borrow();
        let node = world.hosts[me].node;
        (world.directories[node].clone(), world.desks[node].clone())
    };
    let caps = Caps::within(None, directory.size(), directory.nodes().len());
    let (kernel, secret) = (Kernel { me, world: world.clone() }, Secret::from_bytes([1; SECRET_BYTES]));
    let mut channels = Channels::with_pool(
        kernel.clone(),
        kernel,
        me,
        directory,
        secret,
        caps,
        Pool::drawing_on(receive_buffer),
    )
    .expect("a simulated process can listen");
    channels.share_desks(desks);
    channels.set_crowding(world.borrow().hardware.crowding);
    channels
}

/// Each node's memory for bundles.
pub fn desks(node_of: &[u32], nodes: usize) -> Vec<Region> {
    let mut locals = vec![0; nodes];
    for &node in node_of {
        locals[node as usize] += 1;
    }
    locals.into_iter().map(|locals| Region::zeroed(locals * DESK_BYTES)).collect()
}

/// A directory for each node. Its processes share it, and with it their limits on connects and what they know of links.
pub fn directories(node_of: &[u32], nodes: usize, vacancies: Vacancies) -> Vec<Arc<Directory>> {
    let nodes: Vec<_> =
        (0..nodes as u32).map(|node| Node::new(String::new(), Ipv4Addr::from_bits(node).into(), 0)).collect();
    let listings: Vec<_> =
        node_of.iter().map(|&node| Listing { pid: 0, node: node as u16, port: 0 }).collect();
    nodes
        .iter()
        .map(|_| Arc::new(Directory::new(nodes.clone(), listings.clone()).with_vacancies(vacancies)))
        .collect()
}

/// Buffers outlive their simulation, since mapping new ones would take longer than most seeds do.
fn receive_buffer(bytes: usize) -> Region {
    let buffer = IDLE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_else(|| Region::sparse(bytes));
    buffer.clone().guarded(Recycled(buffer))
}

struct Recycled(Region);

impl Drop for Recycled {
    fn drop(&mut self) {
        IDLE_BUFFERS.with_borrow_mut(|idle| idle.extend((idle.len() < KEPT_BUFFERS).then(|| self.0.clone())));
    }
}
