//! Typemaps against the standard's definition: a list of every value and marker, with its displacement.

use proptest::collection::vec;
use proptest::prelude::*;
use shoal_os::Region;

use super::*;

#[derive(Clone, Debug)]
enum Recipe {
    Basic(usize),
    Vector(usize, usize, isize, Box<Recipe>),
    Struct(Vec<(usize, isize, Recipe)>),
    Resized(isize, isize, Box<Recipe>),
    /// For each dimension: its size, and the length, coordinate and processes of its cut.
    Dealt(Vec<[usize; 4]>, Box<Recipe>),
}

#[derive(Clone, Default)]
struct Model {
    /// Each value's displacement and size.
    values: Vec<(isize, usize)>,
    markers: Option<(isize, isize)>,
    /// The bounds of the members, with their padding.
    bounds: Option<(isize, isize)>,
}

impl Model {
    fn bounds(&self) -> (isize, isize) {
        self.markers.or(self.bounds).unwrap_or_default()
    }

    fn extent(&self) -> isize {
        self.bounds().1 - self.bounds().0
    }

    fn add(&mut self, at: isize, member: &Self) {
        self.values.extend(member.values.iter().map(|&(place, bytes)| (at + place, bytes)));
        for (own, other) in [(&mut self.markers, member.markers), (&mut self.bounds, member.bounds)] {
            let other = other.map(|(lower, upper)| (at + lower, at + upper));
            *own = own.iter().copied().chain(other).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        }
    }

    fn at(&self, places: impl Iterator<Item = isize>) -> Self {
        let mut whole = Self::default();
        places.for_each(|place| whole.add(place, self));
        whole
    }
}

fn scalar(word_bytes: usize, encoding: Encoding) -> Typemap {
    Typemap::basic(Scalar { words: 1, word_bytes, encoding }, None)
}

fn build(recipe: &Recipe) -> Option<(Typemap, Model)> {
    Some(match *recipe {
        Recipe::Basic(bytes) => {
            let model = Model { values: vec![(0, bytes)], markers: None, bounds: Some((0, bytes as isize)) };
            (scalar(bytes, Encoding::Same), model)
        }
        Recipe::Vector(count, length, stride, ref old) => {
            let (typemap, model) = build(old)?;
            let block = model.at((0..length as isize).map(|index| index * model.extent()));
            (
                typemap.contiguous(length)?.strided(count, stride)?,
                block.at((0..count as isize).map(|index| index * stride)),
            )
        }
        Recipe::Struct(ref members) => {
            let (mut builder, mut whole) = (Builder::default(), Model::default());
            for &(count, place, ref member) in members {
                let (typemap, model) = build(member)?;
                builder.push(place, count, &typemap)?;
                (0..count as isize).for_each(|index| whole.add(place + index * model.extent(), &model));
            }
            let alignment = whole.values.iter().map(|value| value.1).max().unwrap_or(1);
            let pad = |(lower, upper): (isize, isize)| {
                (lower, upper + (lower - upper).rem_euclid(alignment as isize))
            };
            (builder.finish_aligned()?, Model { bounds: whole.bounds.map(pad), ..whole })
        }
        Recipe::Resized(lower, extent, ref old) => {
            let (typemap, model) = build(old)?;
            (typemap.resized(lower, extent)?, Model { markers: Some((lower, lower + extent)), ..model })
        }
        Recipe::Dealt(ref dimensions, ref old) => {
            let (typemap, mut model) = build(old)?;
            for &[size, length, coordinate, processes] in dimensions {
                let own = (0..size).filter(|index| index / length % processes == coordinate % processes);
                let markers = Some((0, size as isize * model.extent()));
                model = Model { markers, ..model.at(own.map(|index| index as isize * model.extent())) };
            }
            let dimension = |&[size, length, at, of]: &[usize; 4]| Dimension {
                size,
                cut: Cut::dealt(length, at % of, of),
            };
            (typemap.array(dimensions.iter().map(dimension))?, model)
        }
    })
}

fn recipes() -> impl Strategy<Value = Recipe> {
    (0..4_usize).prop_map(|power| Recipe::Basic(1 << power)).prop_recursive(3, 12, 3, |old| {
        let (boxed, places) = (old.clone().prop_map(Box::new), -40..40_isize);
        prop_oneof![
            (0..5_usize, 0..4_usize, places.clone(), boxed.clone())
                .prop_map(|(a, b, c, d)| Recipe::Vector(a, b, c, d)),
            vec((0..4_usize, places.clone(), old), 0..4).prop_map(Recipe::Struct),
            (places.clone(), places, boxed.clone()).prop_map(|(a, b, c)| Recipe::Resized(a, b, c)),
            (vec([0..8_usize, 1..4, 0..3, 1..4], 1..3), boxed).prop_map(|(a, b)| Recipe::Dealt(a, b)),
        ]
    })
}

/// The displacement of each byte of a shape, in order.
fn places(shape: &Shape) -> Vec<isize> {
    shape.runs().into_iter().flat_map(|(start, bytes)| start..start + bytes as isize).collect()
}

proptest! {
    #[test]
    fn a_type_has_the_bytes_and_bounds_of_its_typemap(recipe in recipes()) {
        let (typemap, model) = build(&recipe).expect("nothing overflows");
        let bytes: Vec<isize> = model.values.iter().flat_map(|&(at, bytes)| at..at + bytes as isize).collect();
        assert_eq!(places(typemap.shape()), bytes);
        assert_eq!((typemap.lower_bound(), typemap.extent_bytes()), (model.bounds().0, model.extent()));
        let (lowest, highest) = (bytes.iter().min().map_or(0, |&at| at), bytes.iter().max().map_or(0, |at| at + 1));
        assert_eq!((typemap.true_lower_bound(), typemap.true_extent_bytes()), (lowest, highest - lowest));
    }

    #[test]
    fn any_prefix_of_a_message_is_counted_in_whole_values(recipe in recipes()) {
        let (typemap, model) = build(&recipe).expect("nothing overflows");
        let (signature, mut bytes) = (typemap.signature(), 0);
        for (values, &(_, size)) in model.values.iter().chain(&model.values).enumerate() {
            assert_eq!((signature.values_in(bytes), signature.bytes_of(values)), (Some(values), Some(bytes)));
            assert!(size == 1 || signature.values_in(bytes + 1).is_none());
            bytes += size;
        }
    }

    #[test]
    fn external32_reverses_each_value(recipe in recipes()) {
        let (typemap, model) = build(&recipe).expect("nothing overflows");
        let sizes = || model.values.iter().chain(&model.values).map(|value| value.1 as u8);
        let native: Vec<u8> = sizes().flat_map(|bytes| 0..bytes).collect();
        let external: Vec<u8> = sizes().flat_map(|bytes| (0..bytes).rev()).collect();
        assert_converts(&typemap, 2, &native, &external);
    }
}

fn assert_converts(typemap: &Typemap, count: usize, native: &[u8], external: &[u8]) {
    let [first, second, third] = [native, external, native].map(|bytes| Region::zeroed(bytes.len()));
    first.write(0, native);
    typemap.signature().encode(count, &first, &second).expect("the values fit");
    typemap.signature().decode(count, &second, &third);
    assert_eq!(second.to_vec(0, second.len()), external);
    assert_eq!(third.to_vec(0, third.len()), native);
}

#[test]
fn longs_and_long_doubles_take_the_standards_sizes_and_formats() {
    assert_converts(&scalar(8, Encoding::SignedHalf), 1, &(-2_i64).to_le_bytes(), &(-2_i32).to_be_bytes());
    assert_converts(&scalar(8, Encoding::UnsignedHalf), 1, &(1_u64 << 31).to_le_bytes(), &[0x80, 0, 0, 0]);
    // Minus one and a half.
    let (x87, quadruple) = (0xbfff_c000_u128 << 48, 0xbfff_8000_u128 << 96);
    assert_converts(&scalar(16, Encoding::Extended), 1, &x87.to_le_bytes(), &quadruple.to_be_bytes());
}

#[test]
fn a_marker_fixes_one_bound_of_a_struct() {
    let mut builder = Builder::default();
    builder.push(8, 2, &scalar(8, Encoding::Same)).and(builder.push(11, 1, &Typemap::marker(true)));
    let typemap = builder.finish_aligned().expect("nothing overflows");
    assert_eq!((typemap.lower_bound(), typemap.extent_bytes(), typemap.true_extent_bytes()), (8, 3, 16));
}

#[test]
fn a_type_larger_than_an_address_space_is_refused_and_a_vast_one_costs_nothing() {
    let vast = scalar(8, Encoding::Same).strided(1 << 50, 24).expect("it fits");
    assert_eq!(vast.signature().values_in(1 << 52), Some(1 << 49));
    assert!(vast.contiguous(1 << 10).is_none() && vast.strided(1 << 10, 0).is_none());
}
