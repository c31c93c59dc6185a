//! What is proved at full size: a cell for each layout, collective and algorithm that selection offers.

use std::sync::Arc;

use fastrand::Rng;
use rayon::prelude::*;
use shoal_plan::{ALGORITHMS, Call, Candidate, Collective, Flow, Layout, Machine, Plan, Rank, candidates};
use shoal_sim::cases::{Case, SINGLE_COPY_RANKS, partial, rooted_at, rootless, with_single_copy};
use shoal_sim::checker::{Flaw, Proof};
use shoal_sim::traffic;

/// On no layout is it the first of its node, or on the first node.
const ROOT: usize = 20_011;

/// What each rank has in the main job's transpose.
const TRANSPOSE_BYTES: usize = 48 << 20;

/// On this layout only the main job's collectives are proved. The others would take days.
const LARGEST: &str = "1024x192";

/// Ranks this far apart have the same counts in an alltoallv, or the counts alone would take 17 GB.
const KINDS_OF_RANK: usize = 61;

/// A collective on a layout.
pub struct Subject {
    /// How the lines of its cells start.
    pub heading: String,
    layout: Arc<Layout>,
    collective: Collective,
}

/// One proof.
pub struct Cell {
    pub line: String,
    case: Case,
    /// An uneven call has no choice.
    candidate: Option<Candidate>,
}

pub fn subjects() -> impl Iterator<Item = Subject> {
    let uneven = [Flow::AllToAll, Flow::To(ROOT), Flow::From(ROOT)].map(Collective::VectorColl);
    layouts().into_iter().flat_map(move |(name, layout)| {
        let layout = Arc::new(layout);
        let collectives = rootless().into_iter().chain(rooted_at(ROOT)).chain(partial(ROOT)).chain(uneven);
        let is_wanted = move |collective: &Collective| {
            use Collective::*;
            name != LARGEST
                || matches!(collective, Barrier | Broadcast { .. } | Allreduce(_) | Allgather | Alltoall)
        };
        collectives.filter(is_wanted).map(move |collective| Subject {
            heading: format!("{name} {} ", title(collective)),
            layout: layout.clone(),
            collective,
        })
    })
}

fn layouts() -> [(&'static str, Layout); 5] {
    let uneven = |nodes: usize| {
        let mut rng = Rng::with_seed(nodes as u64);
        let size = |node: usize| if node % 100 == 7 { 1 } else { rng.usize(48..=80) };
        Layout::block(&(0..nodes).map(size).collect::<Vec<_>>())
    };
    [
        ("512x64", Layout::block(&[64; 512])),
        ("511-uneven", uneven(511)),
        ("513-uneven", uneven(513)),
        ("32767-cyclic", Layout::new((0..32_767).map(|rank| rank % 512))),
        (LARGEST, Layout::block(&[192; 1024])),
    ]
}

fn machine(gbit: usize) -> Machine {
    with_single_copy(Machine { hop_ns: 50_000, link_bytes_per_ms: 125_000 * gbit, ..Machine::default() })
}

fn title(collective: Collective) -> String {
    let name = match collective {
        Collective::VectorColl(Flow::AllToAll) => "Alltoallv".to_owned(),
        Collective::VectorColl(Flow::To(_)) => "Gatherv".to_owned(),
        Collective::VectorColl(Flow::From(_)) => "Scatterv".to_owned(),
        Collective::Scan { is_exclusive: true, .. } => "Exscan".to_owned(),
        _ => format!("{collective:?}").chars().take_while(char::is_ascii_alphabetic).collect(),
    };
    name + collective.reduction().map_or("", |reduction| if reduction.ordered { "/ordered" } else { "/free" })
}

impl Subject {
    /// Unless `all` are wanted, an algorithm has the variants that selection chooses when it is forced, at one size,
    /// where loans are allowed and where they are not.
    pub fn cells(&self, all: bool) -> Vec<Cell> {
        if let Collective::VectorColl(flow) = self.collective {
            return vec![self.uneven_cell(flow)];
        }
        let mut offers: Vec<_> = self.calls().into_iter().map(|call| self.offers(call)).collect();
        if all {
            return offers.into_iter().flatten().collect();
        }
        let mut cells = Vec::new();
        if self.is_main_transpose() {
            cells.extend(offers.pop().and_then(|offered| offered.into_iter().next()));
        }
        for name in ALGORITHMS.iter().map(|algorithm| algorithm.name()) {
            let sizes = offers
                .iter_mut()
                .map(|offered| offered.extract_if(.., |cell| cell.is_of(name)).collect::<Vec<_>>());
            // If it is not offered at its best size, the nearest will do.
            let sizes = sizes.enumerate().filter(|(_, offered)| !offered.is_empty());
            let offered =
                sizes.min_by_key(|(size, _)| size.abs_diff(self.best_size(name))).map(|(_, offered)| offered);
            let (exposers, others): (Vec<_>, Vec<_>) = offered.into_iter().flatten().partition(Cell::exposes);
            cells.extend(others.into_iter().take(1).chain(exposers));
        }
        cells
    }

    /// The smallest first.
    fn calls(&self) -> Vec<Call> {
        let Self { ref layout, collective, .. } = *self;
        let even = |sizes: &[usize]| sizes.iter().map(|&bytes| Call::new(collective, bytes)).collect();
        // One block in `rarity` may have something, of up to `most` units.
        let ragged = |rarity: usize, most: usize| {
            let mut rng = Rng::with_seed(rarity as u64);
            let count = |_| if rng.usize(..rarity) == 0 { rng.usize(..=most) } else { 0 } * collective.element_bytes();
            Call::with_counts(collective, (0..layout.size()).map(count).collect())
        };
        // Where a node's blocks lie apart, each takes a step on every rank, and a node that is owed any holds a row
        // for every rank. There must then be fewer, to fit in memory.
        let is_dealt = self.is_dealt();
        match collective {
            Collective::Barrier => even(&[0]),
            Collective::Allgather => even(&[8, 1536]),
            // At 104 B, what one node has for another is three slabs, cut within blocks.
            Collective::Alltoall if self.is_main_transpose() => {
                even(&[8, 104, TRANSPOSE_BYTES / layout.size()])
            }
            Collective::Alltoall => even(&[8, 104]),
            // What the root has for a node is two slabs.
            Collective::Gather { .. } | Collective::Scatter { .. } => even(&[1, 4001]),
            Collective::Allgatherv => {
                vec![ragged(500, 8), if is_dealt { ragged(64, 6400) } else { ragged(2, 200) }]
            }
            Collective::ReduceScatter(_) => {
                vec![ragged(2000, 2), if is_dealt { ragged(256, 200) } else { ragged(2, 3) }]
            }
            Collective::Scan { .. } => even(&[8, 808, 100_008]),
            _ => even(&[8, 100_008]),
        }
    }

    fn is_largest(&self) -> bool {
        self.heading.starts_with(LARGEST)
    }

    fn is_dealt(&self) -> bool {
        self.layout.node_of(0) != self.layout.node_of(1)
    }

    fn is_main_transpose(&self) -> bool {
        ["512x64", LARGEST].iter().any(|name| self.heading == format!("{name} Alltoall "))
    }

    /// Which of the calls to prove.
    fn best_size(&self, algorithm: &str) -> usize {
        match (algorithm, self.collective) {
            ("exchange" | "tree" | "bruck" | "flat", _) => 0,
            // It cuts a larger one into four billion pieces.
            ("ring", Collective::Allgather) => 0,
            // Each node that owns an element holds a row for every rank, and 512 such nodes take over 20 GiB here.
            ("transposed", _) => 1,
            // So does each that is owed a block, where the order keeps ranks' values apart.
            ("owners", Collective::ReduceScatter(reduction)) if reduction.ordered && self.is_dealt() => 0,
            _ => usize::MAX,
        }
    }

    /// The cheapest first.
    fn offers(&self, call: Call) -> Vec<Cell> {
        let case = Case::of(self.layout.clone(), call.clone()).on(machine(if self.is_largest() {
            200
        } else {
            100
        }));
        let cell = |candidate: Candidate| Cell {
            line: format!("{}{}B {}", self.heading, call.bytes, candidate.name),
            case: case.clone(),
            candidate: Some(candidate),
        };
        candidates(&self.layout, &call, &case.machine).into_iter().map(cell).collect()
    }

    /// In the alltoallv one rank in eight has blocks, for about 540 others. What a node has for another is a head, and
    /// mostly a slab. The plans of a dense one would take 50 GB.
    fn uneven_cell(&self, flow: Flow) -> Cell {
        let bytes = |from: Rank, to: Rank| {
            let (from, to) = (from % KINDS_OF_RANK, to % KINDS_OF_RANK);
            match flow {
                Flow::AllToAll if from % 8 != 3 || (7 * from + 3) % KINDS_OF_RANK != to => 0,
                _ => (from + to) % KINDS_OF_RANK * 37,
            }
        };
        let (layout, size) = (self.layout.clone(), self.layout.size());
        let call = |rank| traffic::call(flow, size, rank, bytes);
        let calls = if flow == Flow::AllToAll {
            (0..KINDS_OF_RANK).map(call).collect::<Vec<_>>().into_iter().cycle().take(size).collect()
        } else {
            (0..size).into_par_iter().map(call).collect()
        };
        Cell {
            line: format!("{}ragged", self.heading),
            case: Case { layout, calls, machine: machine(100) },
            candidate: None,
        }
    }
}

impl Cell {
    /// Whether the cell is too large to hold at once, and is proved one node at a time.
    pub fn goes_by_nodes(&self) -> bool {
        self.line.starts_with(&format!("{LARGEST} Alltoall "))
    }

    /// A cell that goes by nodes has only one in every `stride` checked.
    pub fn check(&self, stride: usize) -> Result<Proof, Box<Flaw>> {
        match self.candidate.as_ref().filter(|_| self.goes_by_nodes()) {
            Some(candidate) => {
                let nodes: Vec<_> = (0..self.case.layout.nodes()).step_by(stride).collect();
                self.case.check_nodes(&nodes, |rank| candidate.plan(rank))
            }
            None => self.case.check(&self.plans()),
        }
    }

    /// Those of all ranks.
    fn plans(&self) -> Vec<Plan> {
        let Case { layout, calls, machine } = &self.case;
        match &self.candidate {
            Some(candidate) => (0..layout.size()).into_par_iter().map(|rank| candidate.plan(rank)).collect(),
            None => traffic::plans(layout, calls, machine).expect("the two ends of each pair agree"),
        }
    }

    fn is_of(&self, algorithm: &str) -> bool {
        self.candidate.as_ref().is_some_and(|candidate| candidate.answers_to(algorithm))
    }

    fn exposes(&self) -> bool {
        SINGLE_COPY_RANKS.iter().any(|name| self.is_of(name))
    }
}
