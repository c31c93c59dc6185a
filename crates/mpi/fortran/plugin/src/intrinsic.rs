//! The ranks of the intrinsic functions that are not elemental.

/// These give a scalar even for an array.
const SCALAR: &str = "allocated associated c_associated c_loc c_sizeof dot_product extends_type_of image_index \
                      is_contiguous is_extension_of len loc present rank same_type_as size sizeof storage_size";

/// With `dim`, these take one dimension away. gfortran puts `m` or `s` before the name if there is a mask.
const REDUCING: &str = "all any count iall iany iparity maxval minval norm2 parity product sum";
const LOCATING: &str = "findloc maxloc minloc";

/// None for an elemental one. The `name` is gfortran's, such as `_gfortran_maxloc1_4_i4`, and `ranks` are those of the `arguments`.
pub fn rank(name: &str, arguments: &[&str], ranks: &[usize]) -> Option<usize> {
    let name = name.trim_start_matches("_gfortran").trim_start_matches('_');
    let is = |list| is_among(name, list);
    let is_masked_or_not =
        |list| is(list) || name.strip_prefix(['m', 's']).is_some_and(|it| is_among(it, list));
    let has = |at: usize| arguments.get(at).is_some_and(|it| *it != "(arg not-present)");
    let has_dim = has(1 + usize::from(is_masked_or_not("findloc")));
    let [first, second] = [0, 1].map(|at| ranks.get(at).copied().unwrap_or(0));
    Some(match () {
        () if is(SCALAR) => 0,
        () if has_dim && (is_masked_or_not(REDUCING) || is_masked_or_not(LOCATING)) => {
            first.saturating_sub(1)
        }
        () if is_masked_or_not(REDUCING) => 0,
        () if is_masked_or_not(LOCATING) || is("pack shape") => 1,
        () if is("lbound ubound lcobound ucobound") => usize::from(!has_dim),
        () if is("transfer") => usize::from(second > 0 || has(2)),
        () if is("matmul") => (first + second).saturating_sub(2),
        () if is("spread") => first + 1,
        () if is("reshape") && arguments.get(1).is_some_and(|shape| !shape.contains([',', '#'])) => 1,
        () => return None,
    })
}

/// Whether it is one of the names in the list, followed only by the codes of types.
fn is_among(name: &str, list: &str) -> bool {
    let is_code = |part: &str| {
        let letters = part.trim_end_matches(|letter: char| letter.is_ascii_digit());
        letters.len() < 2 || ["char", "scalar"].contains(&letters)
    };
    let mut rests = list.split(' ').filter_map(|it| name.strip_prefix(it));
    rests.any(|rest| !rest.starts_with(char::is_alphabetic) && rest.split('_').all(is_code))
}
