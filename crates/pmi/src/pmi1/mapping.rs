//! The map of ranks to nodes that MPICH expects from its launcher. Shoal itself never reads it.

use crate::limits::VALUE_BYTES;

/// The key under which a launcher offers the [`process_mapping`].
pub const MAPPING_KEY: &str = "PMI_process_mapping";

/// Describes each rank's node as blocks of `(first node, nodes, ranks on each)`. None if that does not fit
/// in a value, and MPICH then compares host names instead.
pub fn process_mapping(nodes: &[usize]) -> Option<String> {
    let mut blocks: Vec<(usize, usize, usize)> = Vec::new();
    for run in nodes.chunk_by(|one, next| one == next) {
        match blocks.last_mut() {
            Some((first, count, ranks)) if *first + *count == run[0] && *ranks == run.len() => *count += 1,
            _ => blocks.push((run[0], 1, run.len())),
        }
    }
    let blocks: String =
        blocks.iter().map(|(first, count, ranks)| format!(",({first},{count},{ranks})")).collect();
    Some(format!("(vector{blocks})")).filter(|text| text.len() < VALUE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_neighbours_share_a_block() {
        assert_eq!(process_mapping(&[0, 0, 1, 1, 2]).unwrap(), "(vector,(0,2,2),(2,1,1))");
        assert_eq!(process_mapping(&[0, 1, 2, 0, 2]).unwrap(), "(vector,(0,3,1),(0,1,1),(2,1,1))");
    }

    #[test]
    fn a_mapping_too_long_for_a_value_is_withheld() {
        let scattered: Vec<usize> = (0..1000).map(|rank| rank * 7 % 10).collect();
        assert_eq!(process_mapping(&scattered), None);
    }
}
