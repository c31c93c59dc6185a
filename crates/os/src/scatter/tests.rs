//! Scattered regions against a list of every byte's place.

use std::sync::OnceLock;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::{Element, Operation, Operator, Peer, Token};

#[derive(Clone, Debug)]
enum Model {
    Run(usize),
    /// For each member: the gap before it, its count, the gap between its units, and whether they go backwards.
    List(Vec<(usize, usize, usize, bool, Model)>),
}

impl Model {
    /// The shape, each byte's place, and the bytes that it spans. No two bytes share a place.
    fn build(&self) -> (Shape, Vec<usize>, usize) {
        let members = match self {
            &Self::Run(bytes) => return (Shape::dense(bytes), (0..bytes).collect(), bytes),
            Self::List(members) => members,
        };
        let (mut builder, mut places, mut end) = (ShapeBuilder::default(), Vec::new(), 0);
        for &(lead, count, gap, backwards, ref unit) in members {
            let (shape, inner, span) = unit.build();
            let (start, pitch) = (end + lead, span + gap);
            let at = |index: usize| {
                start + pitch * if backwards { count.saturating_sub(index + 1) } else { index }
            };
            builder.push(
                at(0) as isize,
                count,
                if backwards { -(pitch as isize) } else { pitch as isize },
                &shape,
            );
            (0..count).for_each(|index| places.extend(inner.iter().map(|place| at(index) + place)));
            end = start + count * pitch;
        }
        (builder.finish(), places, end)
    }
}

fn models() -> impl Strategy<Value = Model> {
    let gaps = || prop_oneof![4 => Just(0), 4 => 0..9_usize, 1 => 1500..2600_usize];
    let runs = prop_oneof![4 => Just(8), 4 => 0..70_usize, 1 => 1000..3000_usize].prop_map(Model::Run);
    runs.prop_recursive(3, 8, 3, move |unit| {
        let counts = prop_oneof![3 => Just(1), 3 => 0..4_usize, 1 => 0..20_usize];
        vec((gaps(), counts, gaps(), proptest::bool::weighted(0.2), unit), 0..4).prop_map(Model::List)
    })
}

/// A region in memory of its own, which is full of noise.
struct Specimen {
    memory: Region,
    region: Region,
    places: Vec<usize>,
}

impl Specimen {
    fn new(model: &Model) -> Self {
        let (shape, places, span) = model.build();
        let memory = Region::zeroed(span);
        let noise = |index: usize| ((index + memory.address()).wrapping_mul(0x9e37_79b9) >> 13) as u8;
        memory.write(0, &(0..span).map(noise).collect::<Vec<_>>());
        // SAFETY: every place is within the memory, which lives as long.
        let region = unsafe { Region::from_shape(memory.target(0, span), 1, 0, &shape, true) };
        Self { region: region.guarded(memory.clone()), memory, places }
    }

    fn bytes(&self) -> Vec<u8> {
        self.memory.to_vec(0, self.memory.len())
    }

    fn packed(&self) -> Vec<u8> {
        let bytes = self.bytes();
        self.places.iter().map(|&place| bytes[place]).collect()
    }

    /// Holds that `write` puts `data` at `offset`, and touches nothing else.
    fn expect(&self, offset: usize, data: &[u8], write: impl FnOnce(&Region)) {
        let mut expected = self.bytes();
        self.places[offset..].iter().zip(data).for_each(|(&place, &byte)| expected[place] = byte);
        write(&self.region);
        assert!(self.bytes() == expected);
    }
}

/// An offset in each of two regions, and a length that fits both. A third of the offsets are zero.
fn ranges(lengths: [usize; 2], [first, second, spare]: [usize; 3]) -> (usize, usize, usize) {
    let pick = |dice: usize, length: usize| if dice.is_multiple_of(3) { 0 } else { dice / 3 % (length + 1) };
    let (from, to) = (pick(first, lengths[0]), pick(second, lengths[1]));
    let most = (lengths[0] - from).min(lengths[1] - to);
    (from, to, most - pick(spare, most))
}

/// Checks every way of moving bytes between the two.
fn transfer(models: [&Model; 2], dice: [usize; 3]) {
    let source = Specimen::new(models[0]);
    let (from, to, bytes) = ranges([source.places.len(), models[1].build().1.len()], dice);
    let (data, region) = (&source.packed()[from..][..bytes], &source.region);
    let check = |write: &dyn Fn(&Region)| Specimen::new(models[1]).expect(to, data, write);
    assert!(region.to_vec(from, bytes) == data);
    check(&|target| target.write(to, data));
    assert_eq!(region.checksum(from, bytes), crc_fast::crc32_iscsi(data));
    check(&|target| region.copy_to(from, target, to, bytes));
    check(&|target| region.stream_to(from, target, to, bytes));
    check(&|target| region.slice(from, bytes).copy_to(0, &target.slice(to, bytes), 0, bytes));
    let lent = (myself(), region.name(from / 2));
    check(&|target| target.fetch(to, bytes, lent, from - from / 2).expect("a process can read itself"));
    let other = Peer { token: Token { value: !lent.0.token.value, ..lent.0.token }, ..lent.0 };
    let target = Specimen::new(models[1]).region;
    assert!(bytes == 0 || target.fetch(to, bytes, (other, lent.1), from - from / 2).is_err());
}

fn myself() -> Peer {
    static TOKEN: OnceLock<Token> = OnceLock::new();
    Peer { pid: std::process::id(), token: *TOKEN.get_or_init(|| Token::new().unwrap()) }
}

fn strided(count: usize, bytes: usize, gap: usize) -> Model {
    Model::List(vec![(0, count, gap, false, Model::Run(bytes))])
}

proptest! {
    #[test]
    fn any_range_moves_between_any_two_shapes(from in models(), to in models(), dice: [usize; 3]) {
        transfer([&from, &to], dice);
    }

    #[test]
    fn joined_parts_lie_end_to_end(models in vec((models(), any::<[usize; 3]>()), 0..5)) {
        let (mut parts, mut expected) = (Vec::new(), Vec::new());
        for (model, dice) in models {
            let specimen = Specimen::new(&model);
            let (from, _, bytes) = ranges([specimen.places.len(), usize::MAX / 2], dice);
            parts.push(specimen.region.slice(from, bytes));
            expected.extend(&specimen.packed()[from..][..bytes]);
        }
        let whole = Region::joined(parts);
        assert!(whole.to_vec(0, whole.len()) == expected);
    }

    #[test]
    fn a_description_of_rubbish_writes_only_where_it_was_asked_to(words in vec(0..6_usize, 64), model in models()) {
        let mut rubbish = words.clone();
        let here = rubbish.as_ptr().expose_provenance();
        for (word, choice) in rubbish.iter_mut().zip(words) {
            *word = [0, 1, 8, here, here + 56, usize::MAX][choice];
        }
        let target = Specimen::new(&model);
        let (before, bytes) = (target.packed(), target.places.len() / 2);
        let _ = target.region.fetch(0, bytes, (myself(), here as u64 | 1 << 63), 0);
        assert!(target.packed()[bytes..] == before[bytes..]);
    }
}

#[test]
fn shapes_larger_than_every_stage_and_batch_move_whole() {
    let irregular =
        |gap| Model::List((0..5000).map(|at| (gap + at % 7, 1, 0, false, Model::Run(1 + at % 99))).collect());
    let models = [
        strided(40_000, 8, 24),
        strided(3000, 100, 2100),
        strided(100, 3000, 5),
        irregular(1),
        irregular(2044),
    ];
    for (from, to) in models.iter().flat_map(|from| models.iter().map(move |to| (from, to))) {
        transfer([from, to], [40, 100, 0]);
    }
}

#[test]
fn a_shape_nested_thousands_deep_is_walked_without_deep_recursion() {
    let mut shape = Shape::dense(1);
    for level in 1..3000 {
        let mut builder = ShapeBuilder::default();
        builder.push(0, 1, 0, &shape);
        builder.push_run(4 * level, 1 + level as usize % 2);
        shape = builder.finish();
    }
    let memory = Region::zeroed(12_000);
    // SAFETY: every run is within the memory.
    let region = unsafe { Region::from_shape(memory.target(0, 12_000), 1, 0, &shape, true) };
    region.write(0, &vec![1; region.len()]);
    assert_eq!(memory.to_vec(0, 12_000).iter().filter(|&&byte| byte == 1).count(), 4500);
}

#[test]
fn a_shape_that_grows_at_either_end_stays_short_and_in_order() {
    let (mut shape, mut runs) = (Shape::dense(1), std::collections::VecDeque::from([(0, 1)]));
    for level in 1..3000 {
        let (mut builder, run) = (ShapeBuilder::default(), (8 * level, 1 + level as usize % 5));
        let is_first = level % 3 == 0;
        if is_first {
            builder.push_run(run.0, run.1);
            runs.push_front(run);
        }
        builder.push(0, 1, 0, &shape);
        if !is_first {
            builder.push_run(run.0, run.1);
            runs.push_back(run);
        }
        shape = builder.finish();
        assert!(shape.list().length < 64 && shape.list().depth < 40, "at level {level}");
    }
    assert_eq!(runs, shape.runs());
}

#[test]
fn blocks_that_touch_make_a_dense_region() {
    let memory = Region::zeroed(100);
    assert!(!Region::joined([memory.slice(10, 5), Region::default(), memory.slice(15, 30)]).is_scattered());
    assert!(!Specimen::new(&strided(9, 8, 0)).region.is_scattered());
}

#[test]
fn kernels_reduce_scattered_operands_as_they_do_dense_ones() {
    const BYTES: usize = 48_000;
    let sum = Operator::new(Operation::Sum, Element::U32).expect("integers add");
    let models = [Model::Run(3 * BYTES), strided(BYTES / 2, 6, 3)];
    for (from, to) in models.iter().flat_map(|from| models.iter().map(move |to| (from, to))) {
        let (rows, target, dense) = (Specimen::new(from), Specimen::new(to), Region::zeroed(3 * BYTES));
        let first_row = || dense.to_vec(0, BYTES);
        dense.write(0, &rows.packed());
        sum.fold((&dense, 0), BYTES, 3, (&dense, 0), BYTES);
        target.expect(4, &first_row(), |to| sum.fold((&rows.region, 0), BYTES, 3, (to, 4), BYTES));
        sum.combine((&dense, 0), (&dense, BYTES), (&dense, 0), BYTES);
        target.expect(4, &first_row(), |to| sum.combine((to, 4), (&rows.region, BYTES), (to, 4), BYTES));
    }
}

proptest! {
    #[test]
    fn a_merge_finds_exactly_the_regions_that_share_a_byte(one in models(), other in models(), shift in 0..40_usize) {
        let ((one, own, own_span), (other, others, other_span)) = (one.build(), other.build());
        let memory = Region::zeroed(own_span.max(shift + other_span));
        // SAFETY: every place is within the memory, which lives as long.
        let place = |shift, shape| unsafe { Region::from_shape(memory.target(shift, 0), 1, 0, shape, true) };
        let (one, other) = (place(0, &one), place(shift, &other));
        let mut is_own = vec![false; memory.len()];
        own.iter().for_each(|&place| is_own[place] = true);
        let is_shared = others.iter().any(|place| is_own[shift + place]);
        assert!(!is_shared || one.may_overlap(&other) && other.may_overlap(&one));
        assert_ne!(overlap::share_a_byte(&one, &other), Some(!is_shared));
        assert_eq!(overlap::share_a_mark(&one, &other, usize::MAX), Some(is_shared));
        assert_ne!(overlap::share_a_mark(&one, &other, 1 + shift % 3), Some(!is_shared));
    }
}

#[test]
fn a_merge_is_exact_for_every_pair_of_small_strided_rows() {
    let memory = Region::zeroed(64);
    let rows: Vec<_> = (0..7 * 3 * 4 * 11)
        .map(|dice: usize| {
            let (start, bytes, count) = (20 + dice % 7, 1 + dice / 7 % 3, 1 + dice / 21 % 4);
            let stride = dice as isize / 84 - 5;
            let place = |index: usize| start.wrapping_add_signed(index as isize * stride);
            let mask = (0..count).fold(0_u64, |mask, index| mask | ((1 << bytes) - 1) << place(index));
            // SAFETY: every place is within the memory, which lives as long.
            (
                unsafe {
                    Region::from_shape(memory.target(start, 0), count, stride, &Shape::dense(bytes), true)
                },
                mask,
            )
        })
        .collect();
    for (one, own) in &rows {
        for (other, others) in &rows {
            assert_eq!(overlap::share_a_byte(one, other), Some(own & others != 0), "{own:b} and {others:b}");
            assert_eq!(
                overlap::share_a_mark(one, other, 1),
                Some(own & others != 0),
                "{own:b} and {others:b}"
            );
        }
    }
}

/// Random overlaps are nearly always many. Here the cells of an array are dealt to two sides, which then share one or none.
#[test]
fn one_shared_cell_is_found_among_shuffled_rows() {
    let mut seed = 1_u64;
    let mut below = |limit: usize| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (seed >> 33) as usize % limit
    };
    for round in 0..400 {
        let cell_bytes = [1, 3, 4, 8, 24, 200][below(6)];
        let (rows, columns) = (1 + below(40), 2 + below(300));
        let (memory, pitch) = (Region::zeroed(rows * columns * cell_bytes), (columns * cell_bytes) as isize);
        let mut order: Vec<_> = (0..columns).collect();
        (1..columns).for_each(|index| order.swap(index, below(index + 1)));
        let (first_received, is_shared) = (1 + below(columns - 1), round % 2 == 1);
        let mut builders = [ShapeBuilder::default(), ShapeBuilder::default()];
        for (index, column) in order.iter().enumerate() {
            let top = (column * cell_bytes) as isize;
            let (start, stride) = [(top, pitch), (top + (rows as isize - 1) * pitch, -pitch)][below(2)];
            builders[usize::from(index >= first_received)].push(
                start,
                rows,
                stride,
                &Shape::dense(cell_bytes),
            );
        }
        if is_shared {
            let cell = below(rows) * columns + order[below(first_received)];
            builders[1].push_run((cell * cell_bytes) as isize, cell_bytes);
        }
        // SAFETY: every place is within the memory, which lives as long.
        let place =
            |it: ShapeBuilder| unsafe { Region::from_shape(memory.target(0, 0), 1, 0, &it.finish(), true) };
        let [one, other] = builders.map(place);
        for (input, output) in [(&one, &other), (&other, &one)] {
            if is_shared || input.len() > crate::limits::UNMERGED_INPUT_BYTES {
                assert_eq!(input.may_overlap(output), is_shared, "round {round}");
            }
            assert_ne!(overlap::share_a_byte(input, output), Some(!is_shared), "round {round}");
            assert_ne!(
                overlap::share_a_mark(input, output, 1 + below(40)),
                Some(!is_shared),
                "round {round}"
            );
        }
    }
}

/// A known issue: the proof is given up, so all 4.6 MiB of the input are copied. Once it is mended, expect no panic.
#[test]
#[should_panic(expected = "a valid input would be copied")]
fn doubles_that_lie_at_random_in_a_vast_array_are_found_to_be_apart() {
    const PAIRS: u64 = 1 << 27;
    let memory = Region::zeroed(16 * PAIRS as usize);
    // The input has the first double of some pairs, and the output the second. No step here maps two pairs to one.
    let [input, output] = [0, 8].map(|offset| {
        let mut builder = ShapeBuilder::default();
        for index in 0..600_000_u64 {
            let mixed = index * 0x9e37_79b1 % PAIRS;
            let pair = (mixed ^ mixed >> 13) * 0x85eb_ca6b % PAIRS;
            builder.push_run(16 * pair as isize + offset, 8);
        }
        // SAFETY: every place is within the memory, which lives as long.
        unsafe { Region::from_shape(memory.target(0, 0), 1, 0, &builder.finish(), true) }
    });
    assert!(!input.may_overlap(&output), "a valid input would be copied");
}

#[test]
fn an_irregular_shape_of_short_runs_is_packed_and_unpacked_alike_at_every_use() {
    for (width, is_backwards) in [(8, false), (4, true), (6, false), (24, true)] {
        let member = |index: usize| (index * index % 23, 1 + index % 3, 8, is_backwards, Model::Run(width));
        let row = Model::List((0..60).map(member).collect());
        let (shape, places, span) = row.build();
        let places: Vec<_> = (0..3).flat_map(|unit| places.iter().map(move |at| unit * span + at)).collect();
        let (memory, mut expected) = (Region::zeroed(3 * span), vec![0; 3 * span]);
        // SAFETY: every place is within the memory, which lives as long.
        let region = unsafe { Region::from_shape(memory.target(0, 0), 3, span as isize, &shape, true) };
        for start in 0..50 {
            let (part, bytes) = (region.slice(start, places.len() - start), places.len() - 3 * start);
            let data: Vec<_> = (0..bytes).map(|index| (index % 251 + start) as u8).collect();
            part.write(start, &data);
            places[2 * start..].iter().zip(&data).for_each(|(&place, &byte)| expected[place] = byte);
            assert_eq!(memory.to_vec(0, memory.len()), expected);
            assert_eq!(part.to_vec(start, bytes), data);
        }
        // SAFETY: nothing is copied.
        let has_index = unsafe { region.scatter().unwrap().copy_indexed::<true>(0, ptr::null_mut(), 0) };
        assert_eq!(has_index, width != 6);
    }
}
