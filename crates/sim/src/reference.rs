//! What each collective must give, worked out serially and as plainly as possible.

use shoal_plan::{Call, Collective, Rank, Reduction};

/// The one tree in which every reduction combines its ranks' values: the left part is the largest power of
/// two that leaves something on the right.
///
/// ```
/// let names: Vec<String> = (0..7).map(|rank| format!("x{rank}")).collect();
/// let tree = shoal_sim::reference::reduce(&names, &|left, right| format!("({left} {right})"));
/// assert_eq!(tree, "(((x0 x1) (x2 x3)) ((x4 x5) x6))");
/// ```
pub fn reduce<T: Clone>(values: &[T], operation: &impl Fn(T, T) -> T) -> T {
    if let [value] = values {
        return value.clone();
    }
    let (left, right) = values.split_at(values.len().next_power_of_two() / 2);
    operation(reduce(left, operation), reduce(right, operation))
}

/// `rank`'s output, given its call and what every rank brought.
pub fn output(call: &Call, inputs: &[Vec<u8>], rank: Rank) -> Vec<u8> {
    let collective = call.collective;
    let untouched = |from: usize| if call.in_place { &inputs[rank][from..] } else { &[] };
    match collective {
        Collective::Barrier => Vec::new(),
        Collective::VectorColl(_) => panic!("only its `Traffic` knows where the blocks are"),
        Collective::Broadcast { root } => inputs[root].clone(),
        Collective::Reduce { root, .. } | Collective::Gather { root } if root != rank => Vec::new(),
        Collective::Reduce { .. } | Collective::Allreduce(_) => Operator::of(collective).fold(inputs),
        Collective::Gather { .. } | Collective::Allgather | Collective::Allgatherv => inputs.concat(),
        Collective::Scatter { .. } if call.in_place => Vec::new(),
        Collective::Scatter { root } => inputs[root][rank * call.bytes..][..call.bytes].to_vec(),
        Collective::ReduceScatter(_) => {
            let block = call.block(rank, inputs.len());
            [&Operator::of(collective).fold(inputs)[block.clone()], untouched(block.len())].concat()
        }
        Collective::Scan { is_exclusive: true, .. } if rank == 0 => untouched(0).to_vec(),
        Collective::Scan { is_exclusive, .. } => {
            Operator::of(collective).fold(&inputs[..rank + usize::from(!is_exclusive)])
        }
        Collective::Alltoall => {
            let block_bytes = inputs[0].len() / inputs.len();
            inputs.iter().flat_map(|input| &input[rank * block_bytes..][..block_bytes]).copied().collect()
        }
    }
}

/// The simulator's operations, all on 64-bit words, chosen to expose mistakes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    /// A wrapping sum, which may take any route but shows an operand that is dropped or repeated.
    Sum = 1,
    /// A hash of both operands, neither commutative nor associative, so that no two trees agree.
    Mix = 2,
}

impl Operator {
    /// The size of an element.
    pub const ELEMENT_BYTES: usize = size_of::<u64>();

    /// What plans need to know of it.
    pub fn reduction(self) -> Reduction {
        Reduction { element_bytes: Self::ELEMENT_BYTES, ordered: self == Self::Mix }
    }

    /// The operator that goes with a collective. Those that do not reduce take any.
    pub fn of(collective: Collective) -> Self {
        if collective.reduction().is_some_and(|reduction| reduction.ordered) { Self::Mix } else { Self::Sum }
    }

    /// Reduces rows of equal length, element by element.
    pub fn fold(self, rows: &[Vec<u8>]) -> Vec<u8> {
        assert!(rows[0].len().is_multiple_of(Self::ELEMENT_BYTES), "an element was cut");
        reduce(rows, &|mut left, right| {
            for (left, right) in left.as_chunks_mut().0.iter_mut().zip(right.as_chunks().0) {
                *left = self.apply(u64::from_le_bytes(*left), u64::from_le_bytes(*right)).to_le_bytes();
            }
            left
        })
    }

    fn apply(self, left: u64, right: u64) -> u64 {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        match self {
            Self::Sum => left.wrapping_add(right),
            Self::Mix => (left.wrapping_mul(ODD).rotate_left(29) ^ right).wrapping_mul(ODD),
        }
    }
}
