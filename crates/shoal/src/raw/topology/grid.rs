//! Cartesian grids. Ranks count through the cells in row-major order, so everything is arithmetic on the axes.

use shoal_plan::Rank;

/// One dimension of a grid.
#[derive(Clone, Copy, Hash)]
pub struct Axis {
    /// Its number of cells, which is at least 1.
    pub length: usize,
    /// Whether its ends are joined.
    pub is_periodic: bool,
}

impl Axis {
    /// The cell that a coordinate means, unless it is off the grid.
    fn wrap(self, coordinate: i64) -> Option<usize> {
        let wrapped = coordinate.rem_euclid(self.length as i64);
        (self.is_periodic || wrapped == coordinate).then_some(wrapped as usize)
    }
}

/// A grid with a rank in each cell. With no axes it has one cell.
#[derive(Hash)]
pub struct Grid(Vec<Axis>);

impl Grid {
    /// `None` if it would have more cells than there are `ranks`.
    pub fn new(axes: Vec<Axis>, ranks: usize) -> Option<Self> {
        let cells = axes.iter().try_fold(1, |cells, axis| axis.length.checked_mul(cells))?;
        (cells <= ranks).then_some(Self(axes))
    }

    /// The axes, the slowest first.
    pub fn axes(&self) -> &[Axis] {
        &self.0
    }

    /// The number of cells.
    pub fn size(&self) -> usize {
        cells(&self.0)
    }

    /// Where a rank is along one axis.
    pub fn coordinate(&self, rank: Rank, axis: usize) -> usize {
        rank / self.stride(axis) % self.0[axis].length
    }

    /// The rank at a place, unless that is off the grid.
    pub fn rank(&self, coordinates: impl Iterator<Item = i64>) -> Option<Rank> {
        self.0
            .iter()
            .zip(coordinates)
            .try_fold(0, |rank, (axis, at)| Some(rank * axis.length + axis.wrap(at)?))
    }

    /// The rank that is `steps` further along an axis, unless that is off the grid.
    pub fn shift(&self, rank: Rank, axis: usize, steps: i64) -> Option<Rank> {
        let (from, stride) = (self.coordinate(rank, axis), self.stride(axis));
        Some(rank - from * stride + self.0[axis].wrap(from as i64 + steps)? * stride)
    }

    /// The part that lies along the `kept` axes through a rank, and its ranks in ascending order.
    pub fn section(
        &self,
        rank: Rank,
        kept: impl Iterator<Item = bool>,
    ) -> (Self, impl Iterator<Item = Rank>) {
        let kept: Vec<usize> =
            kept.enumerate().filter_map(|(axis, is_kept)| is_kept.then_some(axis)).collect();
        let offset: usize = kept.iter().map(|&axis| self.coordinate(rank, axis) * self.stride(axis)).sum();
        let axes: Vec<_> = kept.iter().map(|&axis| self.0[axis]).collect();
        let (section, corner) = (Self(axes.clone()), rank - offset);
        let rank_of = move |cell| {
            let offsets =
                kept.iter().enumerate().map(|(own, &axis)| section.coordinate(cell, own) * self.stride(axis));
            corner + offsets.sum::<usize>()
        };
        let ranks = (0..cells(&axes)).map(rank_of);
        (Self(axes), ranks)
    }

    fn stride(&self, axis: usize) -> usize {
        cells(&self.0[axis + 1..])
    }
}

fn cells(axes: &[Axis]) -> usize {
    axes.iter().map(|axis| axis.length).product()
}
