//! Bundles: the datagrams that a node's processes have for another node in one neighbourhood call share a packet.
//!
//! A process with three neighbours on other nodes would make three sends in a row, and each costs more than all else in the
//! call. So it *offers* its datagrams to its [crew](desks). Whoever is free takes all offers for one node, and sends them to
//! one of their addressees. That one, the *porter*, leaves the others as mail on their desks.
//!
//! ```text
//! node {a b c}, between {x y} and {m n}
//! offers     a>x a>m     b>y b>n     c>y c>m
//! a sends    a>x b>y c>y   to x, which hands y its two
//! b sends    a>m b>n c>m   to m, which hands n its one
//! c sends    nothing
//! ```
//!
//! A process returns only when its offers have been taken, by itself if nobody else is there. So no send depends on another
//! process's coming.
//!
//! Nor does any arrival. The call is a blocking one, and the porter is a process whose block the carrier waits for. So the
//! carrier cannot leave before the porter has entered, and the porter cannot leave before it has read the bundle. A carrier that
//! waits long *recalls* its bundles: it sends each datagram straight to its addressee.
//!
//! The datagrams are sealed and kept as ever: if a bundle is lost, the connections bring their copies. A miss or a recall stops
//! bundles for a while. journal/bundles.md has the measurements.

mod desks;

use std::time::Duration;
use std::{hint, mem};

use shoal_os::Region;
use shoal_wire::Process;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use self::desks::DESK_BYTES;
use self::desks::{CREW, Desks, SLOTS, ones};
use super::datagram::Cipher;
use super::limits::{BUNDLED_CALL_GAP, CREW_LOOKS, CREW_PATIENCE, PORTER_PATIENCE, UNBUNDLED_CALLS};
use super::{Channels, Context};
use crate::link::{Clock, DATAGRAM_BYTES, Link, ORDINARY_DATAGRAM_BYTES};

/// What comes before each datagram of a bundle. The datagram's own MAC shows whether this was true.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct Label {
    to: u32,
    bytes: u16,
}

/// Whether what a link has carried is a bundle of datagrams.
pub fn is_bundle(packet: &[u8]) -> bool {
    Cipher::in_bundle(packet).is_some()
}

/// The addressees and the datagrams that follow a bundle's head, as far as they are whole.
fn pieces(mut rest: &[u8]) -> impl Iterator<Item = (Process, &[u8])> {
    std::iter::from_fn(move || {
        let (Label { to, bytes }, behind) = Label::read_from_prefix(rest).ok()?;
        let datagram;
        (datagram, rest) = behind.split_at_checked(bytes.into())?;
        (datagram.len() <= ORDINARY_DATAGRAM_BYTES).then_some((to as Process, datagram))
    })
}

/// One process's part in its node's bundles.
pub(super) struct Bundles {
    desks: Desks,
    /// The node's processes, in the order of their desks.
    residents: Vec<Process>,
    /// The call that is being started, and when the latest began.
    call: u32,
    began_at: Duration,
    /// The latest call in which this process has published offers.
    published_call: u32,
    /// While a call's datagrams are being offered: how many have been.
    offers: Option<usize>,
    /// The labels and datagrams that this process has entrusted to porters in `call`, until that ends.
    entrusted: Vec<u8>,
    is_open: bool,
    /// Whether the last datagram that this process tried to send has left. One that has no socket must not take offers.
    pub can_send: bool,
    /// The largest bundle that the link is not known to refuse.
    most_bytes: usize,
    /// The least time that sending a bundle has lately taken.
    send_time: Duration,
    /// How many calls are still to go without bundles, and how many the last miss has cost, less one for each call since.
    idle_calls: u32,
    penalty_calls: u32,
}

impl Bundles {
    /// Returns false if the caller must send the datagram itself.
    #[inline]
    pub fn offer(&mut self, to: Process, datagram: &[u8]) -> bool {
        let fits = |count: &&mut usize| **count < SLOTS && datagram.len() <= ORDINARY_DATAGRAM_BYTES;
        let Some(count) = self.offers.as_mut().filter(fits) else { return false };
        self.desks.write_offer(mem::replace(count, *count + 1), to, datagram);
        true
    }

    /// A datagram that was offered has had to be sent again.
    #[cold]
    pub fn note_miss(&mut self) {
        if self.idle_calls == 0 {
            let [least, most] = UNBUNDLED_CALLS;
            self.penalty_calls = (4 * self.penalty_calls).clamp(least, most);
            self.idle_calls = self.penalty_calls;
        }
    }

    #[inline]
    pub fn take_mail(&self, room: &mut [u8]) -> Option<usize> {
        self.desks.take_mail(room)
    }
}

impl<L: Link, C: Clock> Channels<L, C> {
    /// Lets this process make bundles and hand them out. All processes of its node must give the same memory, which began
    /// as zeroes and has [`DESK_BYTES`] for each.
    pub fn share_desks(&mut self, memory: Region) {
        let Context { directory, me, .. } = &self.cx;
        let residents: Vec<_> = directory.residents(directory.node_of(*me)).collect();
        self.cx.bundles = residents.binary_search(me).ok().map(|local| {
            Box::new(Bundles {
                desks: Desks::new(memory, local),
                residents,
                call: 0,
                began_at: Duration::ZERO,
                published_call: 0,
                offers: None,
                entrusted: Vec::new(),
                is_open: false,
                can_send: false,
                most_bytes: DATAGRAM_BYTES,
                send_time: Duration::ZERO,
                idle_calls: 0,
                penalty_calls: 0,
            })
        });
    }

    /// Has porters send this process's datagrams on to its socket, which can wake it. A `gather` must follow before it sleeps.
    pub fn close_desk(&mut self) {
        if let Some(bundles) = &mut self.cx.bundles
            && mem::take(&mut bundles.is_open)
        {
            bundles.desks.set_open(false);
        }
    }

    /// See [`Transport::begin_bundle`](shoal_wire::Transport::begin_bundle).
    pub fn begin_bundle(&mut self, call: u32) {
        let Context { bundles: Some(bundles), clock, link, directory, loss_clock, .. } = &mut self.cx else {
            return;
        };
        let now = clock.now();
        // A porter that shares its core is seldom there, and another rail may not lead where this process's does.
        if now > mem::replace(&mut bundles.began_at, now) + BUNDLED_CALL_GAP
            || loss_clock.is_crowded()
            || directory.rails() > 1
            || !link.polls_in_kernel()
        {
            return;
        }
        if !mem::replace(&mut bundles.is_open, true) {
            bundles.desks.set_open(true);
        }
        if bundles.idle_calls > 0 {
            bundles.idle_calls -= 1;
        } else if bundles.can_send && bundles.entrusted.is_empty() {
            (bundles.call, bundles.offers) = (call, Some(0));
            bundles.penalty_calls = bundles.penalty_calls.saturating_sub(1);
        }
    }

    /// Returns once every datagram since [`begin_bundle`](Self::begin_bundle) has been sent, or taken by a process that is sending it.
    pub fn end_bundle(&mut self, is_awaited: &dyn Fn(Process) -> bool) {
        let Context { bundles: Some(bundles), clock, link, datagram_room, .. } = &mut self.cx else { return };
        let Some(count @ 1..) = bundles.offers.take() else { return };
        let own = bundles.desks.own(count);
        if count == 1 {
            // Nobody else could send it sooner.
            let offer = own.trailing_zeros() as usize;
            let (to, bytes) = bundles.desks.label(offer);
            bundles.desks.read_offer(offer, &mut datagram_room[..bytes]);
            bundles.can_send = link.send_datagram_to(to, &datagram_room[..bytes]);
            return;
        }
        let earlier_call = mem::replace(&mut bundles.published_call, bundles.call);
        bundles.desks.publish(own, bundles.call);
        // The call ends no sooner than its last member's send. One that comes later than this finds the others free again.
        let deadline = clock.now() + CREW_PATIENCE.min(bundles.send_time);
        for _ in 0..CREW_LOOKS {
            if bundles.desks.members_in(earlier_call) == 0 || clock.now() >= deadline {
                break;
            }
            hint::spin_loop();
        }
        while self.carry(own, is_awaited) {}
    }

    /// See [`Transport::forget_bundle`](shoal_wire::Transport::forget_bundle).
    #[inline]
    pub fn forget_bundle(&mut self, call: u32) {
        if let Some(bundles) = self.cx.bundles.as_mut().filter(|bundles| bundles.call == call) {
            bundles.entrusted.clear();
            self.cx.loss_clock.cancel_recall();
        }
    }

    /// Sends what has been entrusted to porters straight to its addressees.
    #[cold]
    pub(super) fn recall_bundles(&mut self) {
        let Context { bundles: Some(bundles), link, .. } = &mut self.cx else { return };
        for (to, datagram) in pieces(&bundles.entrusted) {
            link.send_datagram_to(to, datagram);
        }
        bundles.entrusted.clear();
        bundles.note_miss();
    }

    /// Sends a datagram for a member of the crew that has come to the same call later, while this process waits.
    #[inline]
    pub(super) fn help_crew(&mut self) {
        if let Some(bundles) = &self.cx.bundles
            && bundles.is_open
            && bundles.can_send
            && bundles.desks.waiting() != 0
        {
            self.carry(bundles.desks.members_in(bundles.published_call), &|_| false);
        }
    }

    /// Tries to take one of `wanted` and send it, with the other offers for its node if its addressee may be their porter.
    /// False if none of `wanted` waits.
    #[inline(never)]
    fn carry(&mut self, wanted: u64, may_be_porter: &dyn Fn(Process) -> bool) -> bool {
        let Context {
            bundles: Some(bundles),
            cipher,
            clock,
            link,
            directory,
            datagram_room,
            me,
            loss_clock,
            ..
        } = &mut self.cx
        else {
            return false;
        };
        let Bundles { desks, .. } = &**bundles;
        let waiting = desks.waiting();
        let choices = (waiting & wanted).count_ones() as usize;
        // Members that begin together begin with different nodes.
        let Some(first) = ones(waiting & wanted).nth(*me % CREW % choices.max(1)) else { return false };
        let porter = desks.label(first).0;
        let head = cipher.bundle_head();
        datagram_room[..head.len()].copy_from_slice(&head);
        let (mut taken, mut end) = (0u64, head.len());
        let others = if may_be_porter(porter) { waiting & !(1 << first) } else { 0 };
        for offer in [first].into_iter().chain(ones(others)) {
            let (to, bytes) = desks.label(offer);
            let start = end + size_of::<Label>();
            if taken == 0
                || directory.node_of(to) == directory.node_of(porter) && start + bytes <= bundles.most_bytes
            {
                datagram_room[end..start]
                    .copy_from_slice(Label { to: to as u32, bytes: bytes as u16 }.as_bytes());
                desks.read_offer(offer, &mut datagram_room[start..start + bytes]);
                (taken, end) = (taken | 1 << offer, start + bytes);
            }
        }
        if !desks.take(taken) {
            return true;
        }
        let (began_at, is_lone) = (clock.now(), taken.is_power_of_two());
        if is_lone || !link.send_datagram_to(porter, &datagram_room[..end]) {
            if !is_lone {
                bundles.most_bytes = ORDINARY_DATAGRAM_BYTES;
            }
            for (to, datagram) in pieces(&datagram_room[head.len()..end]) {
                bundles.can_send = link.send_datagram_to(to, datagram);
            }
        } else {
            for (to, datagram) in pieces(&datagram_room[head.len()..end]).filter(|&(to, _)| to != porter) {
                bundles
                    .entrusted
                    .extend_from_slice(Label { to: to as u32, bytes: datagram.len() as u16 }.as_bytes());
                bundles.entrusted.extend_from_slice(datagram);
                loss_clock.plan_recall(PORTER_PATIENCE);
            }
        }
        bundles.send_time = clock.now().saturating_sub(began_at).min(bundles.send_time + CREW_PATIENCE / 8);
        true
    }

    #[inline]
    pub(super) fn has_mail(&self) -> bool {
        self.cx.bundles.as_ref().is_some_and(|bundles| bundles.desks.filled() != 0)
    }

    /// Passes on the datagrams of a bundle that has come, and then takes in this process's own.
    #[inline(never)]
    pub(super) fn hand_out(&mut self, bundle: &[u8]) {
        let Context { bundles, link, me, .. } = &mut self.cx;
        let me = *me;
        for (to, datagram) in pieces(bundle).filter(|&(to, it)| to != me && !is_bundle(it)) {
            if let Some(bundles) = bundles
                && let Ok(local) = bundles.residents.binary_search(&to)
                && !bundles.desks.leave_mail(local, datagram)
            {
                link.send_datagram_to(to, datagram);
            }
        }
        let mut room = [0; ORDINARY_DATAGRAM_BYTES];
        for (_, datagram) in pieces(bundle).filter(|&(to, _)| to == me) {
            room[..datagram.len()].copy_from_slice(datagram);
            self.open_datagram(&mut room[..datagram.len()]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_that_is_cut_short_or_lies_gives_only_whole_pieces() {
        let piece =
            |to, bytes: usize| [Label { to, bytes: bytes as u16 }.as_bytes(), &vec![7; bytes]].concat();
        let bundle = [piece(4, 100), piece(9, 30)].concat();
        let lengths = |bundle: &[u8]| pieces(bundle).map(|(to, it)| (to, it.len())).collect::<Vec<_>>();
        assert_eq!(lengths(&bundle), [(4, 100), (9, 30)]);
        assert!((0..bundle.len()).all(|end| [(4, 100)].starts_with(&lengths(&bundle[..end]))));
        assert_eq!(lengths(&piece(4, ORDINARY_DATAGRAM_BYTES + 1)), []);
    }
}
