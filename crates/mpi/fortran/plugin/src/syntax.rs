//! The notation of gfortran's parse tree.
//!
//! A variable is `scope:name`, a whole array is `name(FULL)`, an operation is `(+ a b)` and a call is `name[[((a) (b))]]`.

pub fn is_in_name(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || "_@$.".contains(letter)
}

/// The name at the start, and the rest.
pub fn name(text: &str) -> (&str, &str) {
    text.split_at(text.find(|letter| !is_in_name(letter)).unwrap_or(text.len()))
}

/// Empties the strings, and writes a variable as `scope#name%part`. Blanks then part only operands, and colons only bounds.
pub fn simplify(line: &str) -> String {
    let line = line.split('\'').step_by(2).collect::<Vec<_>>().join("''");
    let changes = [
        (" % ", "%"),
        (" , ", ","),
        (" = ", "="),
        (" INQUIRY_RE ", "%RE"),
        (" INQUIRY_IM ", "%IM"),
        ("<intrinsic>", "_"),
        ("()[", "["),
    ];
    let line = changes.iter().fold(line, |line, (from, to)| line.replace(from, to));
    let (mut simple, mut rest) = (String::new(), &*line);
    while !rest.is_empty() {
        let (word, after) = name(rest);
        let is_scope =
            word.starts_with(|first: char| !first.is_ascii_digit()) && !simple.ends_with(['%', '#']);
        let mut letters = after.chars();
        simple += word;
        simple.extend(letters.next().map(|next| if next == ':' && is_scope { '#' } else { next }));
        rest = letters.as_str();
    }
    simple
}

/// Each letter that no bracket is open after, with its place.
fn outermost(text: &str) -> impl Iterator<Item = (usize, char)> {
    let mut depth = 0;
    text.char_indices().filter(move |&(_, letter)| {
        depth += i32::from("([".contains(letter)) - i32::from(")]".contains(letter));
        depth == 0
    })
}

/// Splits outside brackets.
pub fn split(text: &str, separator: char) -> Vec<&str> {
    let ends = outermost(text).filter(|&(_, letter)| letter == separator).map(|(at, _)| at);
    let mut start = 0;
    ends.chain([text.len()]).map(|end| &text[std::mem::replace(&mut start, end + 1)..end]).collect()
}

/// What is inside the parentheses at the start, and the rest.
pub fn group(text: &str) -> Option<(&str, &str)> {
    let (end, _) = outermost(text).next().filter(|_| text.starts_with('('))?;
    Some((&text[1..end], &text[end + 1..]))
}

/// The values in a list such as `((a) (dim=b))`.
pub fn arguments(text: &str) -> Option<Vec<&str>> {
    let value =
        |argument| group(argument).map(|(inside, _)| name(inside).1.strip_prefix('=').unwrap_or(inside));
    split(group(text)?.0, ' ').into_iter().filter(|it| !it.is_empty()).map(value).collect()
}
