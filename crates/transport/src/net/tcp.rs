//! Frames over [channels](crate::channel) whose connections are TCP. With RDMA, [libfabric](crate::ofi) carries their bytes.
//!
//! On TCP a small frame costs one system call to send and two to receive: `epoll_wait`, then `recv`. A datagram that is expected needs no `epoll_wait`.
//! Each may need a [check](shoal_os::descriptor::Checked) that the descriptor is still the library's. Nothing blocks but [`Network::close`].

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};
use shoal_os::Region;
use shoal_os::descriptor::{await_input, limit_with_room};
use shoal_plan::Lane;
use shoal_plan::limits::MESSAGE_BYTES;
use shoal_wire::{At, BrokenLink, Event, Header, LinkHealth, Process, Sources, Transfer, Transport};

use super::{Endpoint, Losses, Network, accept_queues};
use crate::channel::limits::{Caps, TICK};
use crate::channel::{Channels, Route};
use crate::directory::{Directory, Secret};
use crate::emulation::{Emulated, EmulatedNetwork, Port};
use crate::link::{Link, Span};
use crate::ofi::{Device, Ofi};
use crate::tcp::Tcp;
use crate::tcp::poller::{Poller, Timer};

/// How many callers the kernel lets wait at one listener. If it does not say, Linux's smallest default is assumed.
fn accept_queue_length() -> usize {
    let text = std::fs::read_to_string("/proc/sys/net/core/somaxconn");
    text.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(128)
}

/// All that a process's network is made from.
pub struct NetworkSetup {
    /// Where the process listens.
    pub endpoint: Endpoint,
    /// The process.
    pub me: Process,
    /// Its job.
    pub directory: Arc<Directory>,
    /// The job's secret.
    pub secret: Secret,
    /// The emulated links, if the launcher has asked for those.
    pub emulated_network: Option<EmulatedNetwork>,
    /// Called when a detour begins or ends, and if the program leaves the process no file for a connection.
    pub warn: fn(String),
}

/// What carries a job's data between nodes.
pub enum Carrier {
    /// TCP and UDP.
    Tcp,
    /// libfabric. A process that has joined the job without a device declines it for each of its own streams.
    Libfabric(Option<Box<Device>>),
}

impl NetworkSetup {
    /// A network with no connections yet. Its sockets will take at most half
    /// of the files that the process may open, or else what fits between its soft and hard limits.
    pub fn open(self, carrier: Carrier) -> io::Result<Box<dyn Network>> {
        let warn = self.warn;
        Ok(match carrier {
            Carrier::Libfabric(device) => {
                Box::new(ChannelNetwork::new(self, |tcp| Ofi::new(tcp, device.map(|it| *it), warn))?)
            }
            Carrier::Tcp => Box::new(TcpNetwork::new(self, |tcp| tcp)?),
        })
    }
}

/// Channels over a link that is the kernel's TCP, or wraps that.
pub(super) struct ChannelNetwork<L: Link> {
    poller: Poller,
    pub(super) channels: Channels<Emulated<L>, Timer>,
}

pub(super) type TcpNetwork = ChannelNetwork<Tcp>;

impl<L: Link> ChannelNetwork<L> {
    pub(super) fn new(setup: NetworkSetup, wrap: impl FnOnce(Tcp) -> L) -> io::Result<Self> {
        let NetworkSetup { endpoint, me, directory, secret, emulated_network, warn } = setup;
        let poller = Poller::new()?;
        let port =
            emulated_network.and_then(|network| Port::new(network, directory.clone(), me)).map(Arc::new);
        let (processes, nodes) = (directory.size(), directory.nodes().len());
        let queues = accept_queues(accept_queue_length(), processes, nodes).map_err(|least| {
            let remedy = format!("sysctl -w net.core.somaxconn={least}");
            io::Error::other(format!("this machine lets too few callers wait at a port; run `{remedy}`"))
        })?;
        let tcp = Tcp::new(endpoint, queues, poller.clone(), me, directory.clone(), secret.clone())?;
        let link = wrap(tcp);
        let extra_files = link.extra_files();
        let link = Emulated::new(link, port);
        let files = limit_with_room().or(getrlimit(Resource::Nofile).current);
        let caps = Self::caps(files.map(|files| files.saturating_sub(2 * extra_files)), queues, &directory);
        let mut channels = Channels::new(link, Timer::new(&poller)?, me, directory, secret, caps)?;
        channels.warn = Some(warn);
        Ok(Self { poller, channels })
    }

    /// The caps on streams. The listeners and the UDP socket also come out of the network's half of the files.
    pub(super) fn caps(file_limit: Option<u64>, listeners: usize, directory: &Directory) -> Caps {
        let taken = (listeners + directory.rails()) as u64;
        let rest = file_limit.map(|limit| limit.saturating_sub(2 * taken));
        Caps::within(rest, directory.size(), directory.nodes().len())
    }
}

impl<L: Link> Transport<Region> for ChannelNetwork<L> {
    fn frame_bytes(&self, _to: Process) -> usize {
        MESSAGE_BYTES
    }

    fn is_congested(&mut self, to: Process, lane: Lane) -> bool {
        self.channels.is_congested(Route { peer: to, lane })
    }

    fn send(&mut self, to: Process, lane: Lane, header: &Header, At(region, offset): At<Region>) {
        let route = Route { peer: to, lane };
        self.channels.send(route, header, Span { region, offset, bytes: header.length() });
    }

    fn send_in_place(
        &mut self,
        transfer: Transfer,
        header: &Header,
        payload: At<Region>,
        source: At<Region>,
    ) -> bool {
        self.channels.send_in_place(transfer, header, payload, source)
    }

    fn takes_zero_copy(&self, _to: Process) -> bool {
        true
    }

    fn release(&mut self, transfer: Transfer) {
        self.channels.release(transfer);
    }

    fn post(&mut self, transfer: Transfer, header: &Header, to: At<Region>) -> bool {
        self.channels.post(transfer, header, to)
    }

    fn cancel(&mut self, transfer: Transfer) {
        self.channels.cancel(transfer);
    }

    fn forget(&mut self, process: Process) {
        self.channels.forget(process);
    }

    fn gather(&mut self, sources: Sources) {
        if sources == Sources::All || !self.channels.resume_pass() {
            self.channels.gather_from(sources);
        }
    }

    /// Payloads are not aligned.
    fn next_event(&mut self) -> Option<Event<Region>> {
        self.channels.next_arrival().map(Event::from)
    }

    fn cut_pass_short(&mut self) {
        self.channels.cut_pass_short();
    }

    fn cut_burst_short(&mut self) {}

    fn limit_bulk(&mut self, bytes: usize) {
        self.channels.limit_bulk(bytes);
    }

    fn has_backlog(&self) -> bool {
        self.channels.has_backlog()
    }

    fn begin_bundle(&mut self, call: u32) {
        self.channels.begin_bundle(call);
    }

    fn end_bundle(&mut self, is_awaited: &dyn Fn(Process) -> bool) {
        self.channels.end_bundle(is_awaited);
    }

    fn forget_bundle(&mut self, call: u32) {
        self.channels.forget_bundle(call);
    }

    fn note_received(&mut self, peer: Process, lane: Lane, picks: &dyn Fn(&Header) -> bool) {
        self.channels.note_received(peer, lane, picks);
    }
}

impl<L: Link> LinkHealth for ChannelNetwork<L> {
    fn is_stuck(&self, peer: Process) -> bool {
        self.channels.is_stuck(peer)
    }

    fn check_reach(&mut self) {
        self.channels.check_reach();
    }

    fn test_links(&mut self, peers: &[Process]) -> Vec<BrokenLink> {
        self.channels.test_links(peers)
    }

    fn longest_stall(&self) -> Option<(BrokenLink, Duration)> {
        self.channels.longest_stall()
    }
}

impl<L: Link<Stream: Send> + Send> Network for ChannelNetwork<L> {
    fn send_soon(&mut self, to: Process, lane: Lane, header: &Header, At(region, offset): At<Region>) {
        let route = Route { peer: to, lane };
        self.channels.send_soon(route, header, Span { region, offset, bytes: header.length() });
    }

    fn send_held(&mut self) {
        self.channels.send_held();
    }

    fn share_desks(&mut self, memory: Region) {
        self.channels.share_desks(memory);
    }

    fn close_desk(&mut self) {
        self.channels.close_desk();
    }

    fn any_work(&self) -> BorrowedFd<'_> {
        self.poller.any()
    }

    fn control_work(&self) -> BorrowedFd<'_> {
        self.poller.control()
    }

    fn next_due(&self) -> Option<Duration> {
        self.channels.next_due()
    }

    fn needs_driving(&self) -> bool {
        self.channels.needs_driving()
    }

    fn has_rdma(&self) -> bool {
        self.channels.link().has_rdma()
    }

    fn rdma_bytes(&self) -> u64 {
        self.channels.link().rdma_bytes()
    }

    fn polls_in_kernel(&self) -> bool {
        self.channels.link().polls_in_kernel()
    }

    fn can_wake(&self) -> bool {
        self.channels.link().can_wake()
    }

    fn tick_early(&mut self, lead: Duration) {
        self.channels.tick_early(lead);
    }

    fn set_watched(&mut self, is_watched: bool) {
        self.channels.set_watched(is_watched);
    }

    fn set_crowding(&mut self, crowding: usize) {
        self.channels.set_crowding(crowding);
    }

    fn has_loss_timers(&self) -> bool {
        self.channels.has_loss_timers()
    }

    fn begin_sleep(&mut self) -> Option<Duration> {
        self.channels.begin_sleep()
    }

    fn losses(&self) -> Losses {
        self.channels.losses()
    }

    fn tidy(&mut self) {
        self.channels.tidy();
    }

    fn idles_over(&self, bytes: usize) -> bool {
        self.channels.idles_over(bytes)
    }

    fn tidy_receive_buffers(&mut self) {
        self.channels.tidy_receive_buffers();
    }

    fn close(&mut self, deadline: Instant, cutoff: Option<Instant>) -> bool {
        loop {
            self.gather(Sources::All);
            while self.next_event().is_some() {}
            let now = Instant::now();
            if self.channels.wind_down(now >= deadline) || cutoff.is_some_and(|cutoff| now >= cutoff) {
                return self.channels.close();
            }
            await_input([self.any_work()], 1, Some(self.next_due().unwrap_or(TICK)));
        }
    }
}
