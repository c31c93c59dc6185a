//! A collective call on doubles, as the tools name it.

use clap::ValueEnum;
use serde::Serialize;
use shoal::Operation;
use shoal_plan::{Call, Collective, Rank, Reduction};

pub const ELEMENT_BYTES: usize = size_of::<f64>();

#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Barrier,
    #[value(alias = "bcast")]
    Broadcast,
    Reduce,
    Allreduce,
    Allgather,
    Alltoall,
    Gather,
    Scatter,
    /// On blocks that are all alike
    Allgatherv,
    /// On blocks that are all alike
    ReduceScatter,
    Scan,
    Exscan,
}

/// One operation of each sort that plans tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Op {
    /// Or any other whose result does not depend on the order: MAX, and all on integers
    Min,
    /// Or a product, of floating-point numbers: the order is fixed
    Sum,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Case {
    pub collective: Kind,
    /// Only reductions have an operation.
    pub op: Option<Op>,
    /// The size of one block where each rank has one, and otherwise of the whole buffer.
    pub bytes: usize,
    #[serde(skip)]
    pub root: Rank,
}

impl Case {
    /// Drops the arguments that the collective does not take.
    pub fn new(collective: Kind, op: Op, bytes: usize, root: Rank) -> Self {
        let op = matches!(
            collective,
            Kind::Reduce | Kind::Allreduce | Kind::ReduceScatter | Kind::Scan | Kind::Exscan
        )
        .then_some(op);
        Self { collective, op, bytes: if collective == Kind::Barrier { 0 } else { bytes }, root }
    }

    /// Such as `allreduce sum`.
    pub fn name(&self) -> String {
        let words = [self.collective.to_possible_value(), self.op.and_then(|op| op.to_possible_value())];
        words.iter().flatten().map(|word| word.get_name()).collect::<Vec<_>>().join(" ")
    }

    pub fn operation(&self) -> Operation {
        if self.op == Some(Op::Sum) { Operation::Sum } else { Operation::Min }
    }

    /// The call on a communicator of `size` ranks.
    pub fn call(&self, size: usize) -> Call {
        let reduction = Reduction { element_bytes: ELEMENT_BYTES, ordered: self.op == Some(Op::Sum) };
        let collective = match self.collective {
            Kind::Barrier => Collective::Barrier,
            Kind::Broadcast => Collective::Broadcast { root: self.root },
            Kind::Reduce => Collective::Reduce { root: self.root, reduction },
            Kind::Allreduce => Collective::Allreduce(reduction),
            Kind::Allgather => Collective::Allgather,
            Kind::Alltoall => Collective::Alltoall,
            Kind::Gather => Collective::Gather { root: self.root },
            Kind::Scatter => Collective::Scatter { root: self.root },
            Kind::Allgatherv => {
                return Call::with_counts(
                    Collective::Allgatherv,
                    std::iter::repeat_n(self.bytes, size).collect(),
                );
            }
            Kind::ReduceScatter => return Call::new(Collective::ReduceScatter(reduction), size * self.bytes),
            Kind::Scan => Collective::Scan { reduction, is_exclusive: false },
            Kind::Exscan => Collective::Scan { reduction, is_exclusive: true },
        };
        Call::new(collective, self.bytes)
    }
}
