use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::*;

const QUIET_NAN: u64 = 0x7ff8_0000_0000_0000;

/// Folds one element a row, repeated so that the scalar and the vector loops both run and must agree.
fn fold<T>(operation: Operation, element: Element, values: &[T]) -> T
where
    T: Copy + FromBytes + IntoBytes + Immutable,
{
    let operator = Operator::new(operation, element).unwrap();
    assert_eq!(operator.element_bytes(), size_of::<T>());
    let [narrow, wide] = [1, 128].map(|width| {
        let rows: Vec<T> = values.iter().flat_map(|&value| vec![value; width]).collect();
        let (region, bytes) = (Region::zeroed(size_of_val(&rows[..])), width * size_of::<T>());
        region.write(0, rows.as_bytes());
        operator.fold((&region, 0), bytes, values.len(), (&region, 0), bytes);
        region.to_vec(0, size_of::<T>())
    });
    assert_eq!(narrow, wide);
    T::read_from_bytes(&narrow).unwrap()
}

fn reference(operator: Operator, rows: &[Region]) -> Region {
    if let [row] = rows {
        return row.clone();
    }
    let (left, right) = rows.split_at(rows.len().next_power_of_two() / 2);
    let (left, right, to) =
        (reference(operator, left), reference(operator, right), Region::zeroed(rows[0].len()));
    for at in (0..to.len()).step_by(operator.element_bytes()) {
        operator.combine((&left, at), (&right, at), (&to, at), operator.element_bytes());
    }
    to
}

fn noise(bytes: usize) -> Region {
    let region = Region::zeroed(bytes);
    let mut state = bytes as u64;
    for at in 0..bytes {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        region.write(at, &[(state >> 56) as u8]);
    }
    region
}

fn operators() -> impl Iterator<Item = Operator> {
    let on = |&operation| Element::ALL.iter().filter_map(move |&element| Operator::new(operation, element));
    Operation::ALL.iter().flat_map(on)
}

#[test]
fn an_unaligned_fold_into_any_of_its_rows_is_the_reference_tree() {
    for operator in operators() {
        for (count, bytes) in [(2, 32), (3, 4320), (7, 32), (7, 2080), (13, 160), (24, 64)] {
            let bytes = usize::next_multiple_of(bytes, operator.element_bytes());
            let stride = bytes + 3;
            let region = noise(1 + count * stride);
            let rows: Vec<_> = (0..count).map(|row| region.slice(1 + row * stride, bytes)).collect();
            let expected = reference(operator, &rows).to_vec(0, bytes);
            for row in [0, count / 2, count - 1] {
                let region = noise(region.len());
                let to = 1 + row * stride;
                operator.fold((&region, 1), stride, count, (&region, to), bytes);
                assert!(region.to_vec(to, bytes) == expected, "{operator:?}, {count} rows");
            }
        }
    }
}

#[test]
fn seven_values_are_summed_in_the_promised_order() {
    let x = [1e16, 1.0, -1e16, 3.0, 1e-3, 7e15, -7e15];
    let promised = ((x[0] + x[1]) + (x[2] + x[3])) + ((x[4] + x[5]) + x[6]);
    assert_ne!(promised, x.iter().sum::<f64>());
    assert_eq!(fold(Operation::Sum, Element::F64, &x), promised);
}

#[test]
fn every_nan_result_is_canonical() {
    let odd = f64::from_bits(0xfff0_0000_0000_0123);
    for operation in [Operation::Sum, Operation::Product, Operation::Min, Operation::Max] {
        for values in [&[odd][..], &[odd, 1.0], &[1.0, odd], &[1.0, odd, -2.0]] {
            assert_eq!(fold(operation, Element::F64, values).to_bits(), QUIET_NAN);
        }
    }
    assert_eq!(fold(Operation::Sum, Element::F64, &[f64::INFINITY, f64::NEG_INFINITY]).to_bits(), QUIET_NAN);
    assert_eq!(fold(Operation::Product, Element::F32, &[f32::INFINITY, 0.0]).to_bits(), 0x7fc0_0000);
}

#[test]
fn minus_zero_is_below_plus_zero() {
    for zeros in [[0.0_f64, -0.0], [-0.0, 0.0]] {
        assert!(fold(Operation::Min, Element::F64, &zeros).is_sign_negative());
        assert!(fold(Operation::Max, Element::F64, &zeros).is_sign_positive());
    }
}

#[test]
fn min_and_max_follow_the_total_order() {
    let ascending = [f64::NEG_INFINITY, -3.5, -5e-324, -0.0, 0.0, 5e-324, 1.25, f64::MAX, f64::INFINITY];
    for (i, &left) in ascending.iter().enumerate() {
        for (j, &right) in ascending.iter().enumerate() {
            let bits = |operation| fold(operation, Element::F64, &[left, right]).to_bits();
            assert_eq!(bits(Operation::Min), ascending[i.min(j)].to_bits());
            assert_eq!(bits(Operation::Max), ascending[i.max(j)].to_bits());
        }
    }
}

#[test]
fn integers_wrap_and_logic_gives_zero_or_one() {
    assert_eq!(fold(Operation::Sum, Element::I8, &[127_i8, 1]), -128);
    assert_eq!(fold(Operation::Product, Element::U16, &[256_u16, 257]), 256);
    assert_eq!(fold(Operation::Max, Element::U32, &[1, u32::MAX]), u32::MAX);
    assert_eq!(fold(Operation::LogicalAnd, Element::I32, &[2, 4]), 1);
    assert_eq!(fold(Operation::LogicalXor, Element::I32, &[2, 4]), 0);
    assert_eq!(fold(Operation::LogicalOr, Element::I32, &[5]), 5);
}

#[test]
fn a_tie_goes_to_the_lower_location() {
    let pairs = [[5, 3], [9, 8], [5, 1], [9, 2]];
    assert_eq!(fold(Operation::MinLoc, Element::IntInt, &pairs), [5, 1]);
    assert_eq!(fold(Operation::MaxLoc, Element::IntInt, &pairs), [9, 2]);
}

#[test]
fn zeroes_of_both_signs_are_a_tie_in_any_order() {
    let bits = |pair: [f64; 2]| pair.map(f64::to_bits);
    for (operation, zero) in [(Operation::MinLoc, 0.0), (Operation::MaxLoc, -0.0)] {
        let mut pairs = [[-zero, 2.0], [zero, 3.0], [zero, 1.0]];
        let mut twins = [[zero, 1.0], [-zero, 1.0]];
        for _ in 0..pairs.len() {
            assert_eq!(bits(fold(operation, Element::DoubleDouble, &pairs)), bits([zero, 1.0]));
            assert_eq!(bits(fold(operation, Element::DoubleDouble, &twins)), bits([-zero, 1.0]));
            pairs.rotate_left(1);
            twins.rotate_left(1);
        }
    }
}

#[test]
fn complex_numbers_multiply() {
    assert_eq!(fold(Operation::Product, Element::ComplexF64, &[[1.0, 2.0], [3.0, 4.0]]), [-5.0, 10.0]);
}

#[test]
fn codes_are_distinct_and_can_be_described() {
    let codes: Vec<u16> = operators().map(|operator| operator.code()).collect();
    assert!(codes.is_sorted_by(|a, b| a < b) && codes[0] > 0 && codes[codes.len() - 1] < 1023);
    assert_eq!(Operator::describe(Operator::new(Operation::Min, Element::F64).unwrap().code()), "Min of F64");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn long_doubles_keep_64_bits_and_lose_their_padding() {
    let power = |exponent: i32| ((16383 + exponent) as u128) << 64 | 1 << 63;
    let (padding, sign) = (0xabcd << 100, 1 << 79);
    assert_eq!(fold(Operation::Sum, Element::LongDouble, &[power(0) | padding, power(-63)]), power(0) + 1);
    assert_eq!(fold(Operation::Product, Element::LongDouble, &[power(3), power(4)]), power(7));
    let negative = [power(1) | sign, power(2) | sign | padding, power(0)];
    assert_eq!(fold(Operation::Min, Element::LongDouble, &negative), power(2) | sign);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn the_callers_mode_is_ignored_and_kept() {
    use std::hint::black_box;

    // Flush to zero, round up, subnormal inputs as zero, and a trap on invalid operations.
    const HOSTILE: u32 = 0x8000 | 0x4000 | 0x40 | 0x1f00;
    let sum = |values: [f64; 2]| fold(Operation::Sum, Element::F64, black_box(&values)).to_bits();
    mode::write(HOSTILE);
    let sums = [[5e-324, 5e-324], [1.0, 1e-30], [f64::INFINITY, f64::NEG_INFINITY]].map(sum);
    let after = mode::read();
    mode::write(mode::STANDARD);
    assert_eq!(sums, [2, 1.0_f64.to_bits(), QUIET_NAN]);
    assert_eq!(after, HOSTILE);
}

#[test]
#[cfg(target_arch = "aarch64")]
fn the_callers_mode_is_ignored_and_kept() {
    use std::hint::black_box;

    // Flush to zero, and round up.
    const HOSTILE: u64 = 1 << 24 | 1 << 22;
    let sum = |values: [f64; 2]| fold(Operation::Sum, Element::F64, black_box(&values)).to_bits();
    mode::write(HOSTILE);
    let sums = [[5e-324, 5e-324], [1.0, 1e-30], [f64::INFINITY, f64::NEG_INFINITY]].map(sum);
    let after = mode::read();
    mode::write(mode::STANDARD);
    assert_eq!(sums, [2, 1.0_f64.to_bits(), QUIET_NAN]);
    assert_eq!(after, HOSTILE);
}
