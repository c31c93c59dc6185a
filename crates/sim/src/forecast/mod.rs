//! How fast the main job would run on a cluster that is not to hand: the production plans and engine in every rank,
//! on virtual time.
//!
//! Where the [`fabric`](crate::fabric) carries real bytes through faults, this carries no bytes through none, and so
//! reaches 32,768 ranks. Every rank has a core. Its work costs what the [`Hardware`] says, links are limited both ways,
//! and the switch may have priorities. Cores are interrupted at random.
//!
//! Nothing that a node does can affect another in less than a packet's flight. So all nodes run that far by themselves,
//! on several threads, and then trade packets (Nicol, JACM 1993). The result does not depend on the number of threads.

mod hardware;
mod link;
mod node;
mod port;
mod rank;
mod record;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Barrier, Mutex};
use std::time::Duration;

use shoal_engine::{Engine, Group, JobConfig};
use shoal_plan::{Call, Layout};

pub use self::hardware::{Hardware, Network, Noise};
use self::link::Packet;
use self::node::{Happening, Node};
use self::port::Port;
pub use self::rank::Model;
use self::rank::{Rank, TICK};
pub use self::record::Record;
use crate::Setup;

/// One run, in which all ranks start at once.
#[derive(Clone, Debug)]
pub struct Trial {
    /// Where the ranks are.
    pub layout: Arc<Layout>,
    /// What they run on.
    pub hardware: Hardware,
    /// The algorithm to prefer.
    pub algorithm: Option<String>,
    /// A large call that is made once. The trial ends with it.
    pub transpose: Option<Call>,
    /// A small call that is made again and again meanwhile.
    pub step: Option<Call>,
    /// What each step does before that call.
    pub model: Model,
    /// When the trial ends at the latest.
    pub limit: Duration,
}

/// A packet, when it reaches the switch, and the node that sent it.
type Letter = (Duration, usize, Box<Packet>);

/// All that the threads share.
struct Switch {
    /// By receiving node.
    mail: Vec<Mutex<Vec<Letter>>>,
    barrier: Barrier,
    transposed_ranks: AtomicUsize,
}

impl Trial {
    /// Runs it on at most `threads`.
    pub fn run(&self, threads: usize) -> Record {
        let nodes = self.layout.nodes();
        let threads = threads.clamp(1, nodes);
        let mail = (0..nodes).map(|_| Mutex::default()).collect();
        let switch = &Switch { mail, barrier: Barrier::new(threads), transposed_ranks: AtomicUsize::new(0) };
        std::thread::scope(|scope| {
            let spawn = |first| scope.spawn(move || self.run_nodes((first..nodes).step_by(threads), switch));
            let workers: Vec<_> = (0..threads).map(spawn).collect();
            let records =
                workers.into_iter().map(|worker| worker.join().expect("a thread of the trial ends"));
            records.fold(Record::default(), Record::merge)
        })
    }

    fn run_nodes(&self, numbers: impl Iterator<Item = usize>, switch: &Switch) -> Record {
        let setup = Setup {
            machine: self.hardware.machine(),
            algorithm: self.algorithm.clone(),
            ..Setup::new(&self.layout, 0)
        };
        let job = setup.job(0, &vec![String::new(); self.layout.nodes()]);
        let everybody = Arc::new(Group::new(0..job.nodes.len(), &job.nodes));
        let mut crews: Vec<_> = numbers.map(|number| Crew::new(self, number, &job, &everybody)).collect();
        let (mut record, mut now) =
            (Record::new(crews.iter().map(|crew| crew.ranks.len()).sum()), Duration::ZERO);
        let bulk_bytes = |crews: &[Crew]| crews.iter().map(|crew| crew.node.borrow().bulk_bytes).sum();
        let (mut is_over, mut early_bytes) = (false, 0);
        while now < self.limit && !is_over {
            now = self.limit.min(now + self.hardware.latency);
            let before = record.transposed_ranks;
            crews.iter_mut().for_each(|crew| crew.run(now, &mut record, switch));
            if now <= self.limit / 2 {
                early_bytes = bulk_bytes(&crews);
            }
            // The barriers order this, and the reading below.
            switch.transposed_ranks.fetch_add(record.transposed_ranks - before, Ordering::Relaxed);
            switch.barrier.wait();
            crews.iter().for_each(|crew| crew.take_mail(switch));
            is_over = switch.transposed_ranks.load(Ordering::Relaxed) == self.layout.size();
            switch.barrier.wait();
        }
        record.stopped_at = now;
        record.bulk_bytes = bulk_bytes(&crews);
        record.late_bulk_bytes = record.bulk_bytes - early_bytes;
        record
    }
}

/// A node and its ranks.
struct Crew {
    number: usize,
    node: Rc<RefCell<Node>>,
    ranks: Vec<Rank>,
    tick_due: Duration,
}

impl Crew {
    fn new(trial: &Trial, number: usize, job: &JobConfig, everybody: &Arc<Group>) -> Self {
        let node = Node::new(trial.layout.clone(), trial.hardware, trial.layout.locals(number));
        let node = Rc::new(RefCell::new(node));
        let start = |(local, me)| {
            let port = Port::new(me, local, node.clone());
            Rank::new(Engine::among(everybody.clone(), port, JobConfig { me, ..job.clone() }), trial)
        };
        let ranks = trial.layout.ranks_on(number).enumerate().map(start).collect();
        Self { number, node, ranks, tick_due: TICK }
    }

    fn run(&mut self, until: Duration, record: &mut Record, switch: &Switch) {
        if self.node.borrow().agenda.now() >= self.tick_due {
            (0..self.ranks.len()).for_each(|local| self.node.borrow_mut().wake(local, self.tick_due));
            self.tick_due += TICK;
        }
        let next_turn = || self.node.borrow_mut().next_turn(until);
        std::iter::from_fn(next_turn).for_each(|local| self.ranks[local].turn(record));
        let Node { departed, layout, .. } = &mut *self.node.borrow_mut();
        for (at, packet) in departed.drain(..) {
            let mail = &switch.mail[layout.node_of(packet.to)];
            mail.lock().expect("no thread has panicked").push((at, self.number, packet));
        }
    }

    fn take_mail(&self, switch: &Switch) {
        let mut mail = switch.mail[self.number].lock().expect("no thread has panicked");
        mail.sort_by_key(|&(at, sender, _)| (at, sender));
        let agenda = &mut self.node.borrow_mut().agenda;
        mail.drain(..).for_each(|(at, _, packet)| agenda.add(at, Happening::Switched(packet)));
    }
}
