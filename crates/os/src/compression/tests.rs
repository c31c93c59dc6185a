use proptest::collection::vec;
use proptest::prelude::*;

use super::coder::PATHS;
use super::*;

fn region_of(bytes: &[u8]) -> Region {
    let region = Region::zeroed(bytes.len());
    region.write(0, bytes);
    region
}

fn noise(index: u64) -> u64 {
    let mixed = (index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(23)
}

/// A wave with noise in its low bits, and land in three of ten stretches.
fn tide(words: u64) -> Vec<f64> {
    let water = |index| (index as f64 / 300.0).sin() + noise(index) as f64 / 2f64.powi(74);
    (0..words).map(|index| if index / 37 % 10 < 3 { 0.0 } else { water(index) }).collect()
}

/// Runs of zeroes, and of words whose differences have every width, cut off at any byte.
fn any_data() -> impl Strategy<Value = Vec<u8>> {
    let run = (any::<u64>(), 0..=65u32, prop_oneof![1..4u64, 1..700u64]).prop_map(|(first, bits, count)| {
        let word = |index| first ^ noise(index).unbounded_shr(64 - bits.min(64));
        Vec::from_iter((0..count).map(|index| if bits > 64 || first % 4 == 0 { 0 } else { word(index) }))
    });
    (vec(run, 0..16), 0..8usize).prop_map(|(runs, cut)| {
        let words = runs.concat();
        words.as_bytes()[..(8 * words.len()).saturating_sub(cut)].to_vec()
    })
}

fn code_of(coder: Coder, data: &[u8]) -> Vec<u8> {
    let room = Region::zeroed(2 * data.len() + 100);
    let (bytes, checksum) = Compressor::default()
        .compress_by(coder, (&region_of(data), 0, data.len()), &room, room.len())
        .unwrap();
    assert_eq!(checksum, crc_fast::crc32_iscsi(data));
    room.to_vec(0, bytes)
}

/// What each of this processor's paths makes of a code, which must be the same.
fn expand(code: &[u8], bytes: usize) -> Option<Vec<u8>> {
    let results = PATHS.iter().filter(|path| path(1).is_some()).map(|path| {
        let to = Region::zeroed(bytes);
        Compressor::default()
            .expand_by(path, (&region_of(code), 0, code.len()), &to, bytes)
            .map(|_| to.to_vec(0, bytes))
    });
    results.reduce(|first, next| if first == next { next } else { panic!("two paths disagree") })?
}

proptest! {
    #[test]
    fn every_path_makes_the_same_code_and_any_bytes_come_back(data in any_data(), order in 1..=MOST_ORDER as u8) {
        let code = code_of(Coder::best(order).unwrap(), &data);
        for coder in PATHS.iter().filter_map(|path| path(order)) {
            prop_assert!(code_of(coder, &data) == code);
        }
        prop_assert!(expand(&code, data.len()) == Some(data));
    }

    #[test]
    fn a_damaged_code_never_gives_other_bytes(data in any_data(), damage in vec(any::<(usize, u8)>(), 1..4)) {
        let mut code = code_of(Coder::best(2).unwrap(), &data);
        prop_assert_eq!(expand(&code[..damage[0].0 % code.len()], data.len()), None);
        // Most of what steers the decoder is at the start.
        for (place, byte) in damage {
            let reach = code.len().min(if place % 2 == 0 { 200 } else { usize::MAX });
            code[place / 2 % reach] = byte;
        }
        prop_assert!(expand(&code, data.len()).is_none_or(|expanded| expanded == data));
    }
}

#[test]
fn a_tide_with_land_shrinks_and_noise_is_left_alone() {
    let mut compressor = Compressor::default();
    let (field, to) = (region_of(tide(6000).as_bytes()), Region::zeroed(48_000));
    let (bytes, checksum) = compressor.compress((&field, 0, 48_000), &to, 45_000).unwrap();
    assert!(bytes < 48_000 * 10 / 17, "{bytes} bytes");
    assert_eq!(Compressor::expanded_bytes((&to, 0, bytes)), Some(48_000));
    assert_eq!(compressor.expand((&to, 0, bytes), &Region::zeroed(48_000), 48_000), Some(checksum));
    assert_eq!(compressor.expand((&to, 0, bytes + 1), &Region::zeroed(48_000), 48_000), None);
    assert_eq!(compressor.compress((&field, 0, 48_000), &to, bytes - 1), None);

    let noise = region_of(Vec::from_iter((0..6000).map(noise)).as_bytes());
    assert_eq!(compressor.compress((&noise, 0, 48_000), &Region::default(), 45_000), None);
}

#[test]
fn a_code_fails_unless_it_has_the_checksum_of_the_original() {
    let data = tide(100);
    let mut code = code_of(Coder::best(1).unwrap(), data.as_bytes());
    code[4] ^= 1;
    assert_eq!(expand(&code, 800), None);
}
