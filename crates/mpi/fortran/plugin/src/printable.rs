//! Rewrites a source without what gfortran dies of as it prints a parse tree.

/// The texts to try, in order. The second is a last resort, since it can take a comment or a continued string for code.
pub fn of(source: &str) -> [String; 2] {
    let parted: String = source.lines().map(part_labelled_ends).collect();
    [source, &parted].map(|text| text.lines().map(printable).collect())
}

/// The label with its blanks, and the rest.
fn split_label(text: &str) -> (&str, &str) {
    let is_in_label = |letter: char| letter.is_ascii_digit() || letter.is_ascii_whitespace();
    text.split_at(text.len() - text.trim_start_matches(is_in_label).len())
}

fn is_labelled_end(text: &str) -> bool {
    let (label, statement) = split_label(text);
    let letters = statement.to_ascii_lowercase().replace([' ', '\t'], "");
    !label.trim().is_empty() && ["endif", "endselect"].iter().any(|it| letters.starts_with(it))
}

/// Starts a new line for each labelled end that follows a semicolon, outside strings and comments.
fn part_labelled_ends(line: &str) -> String {
    let mut closing = None;
    let part = |(at, letter): (usize, char)| {
        match (closing, letter) {
            (None, ';') if is_labelled_end(&line[at + 1..]) => return '\n',
            (None, '!') => closing = Some('\n'),
            (None, '\'' | '"') => closing = Some(letter),
            _ => closing = closing.filter(|&it| it != letter),
        }
        letter
    };
    line.char_indices().map(part).chain(['\n']).collect()
}

/// Drops a directive, and gives the label of an `end if` or `end select` to a `continue`.
fn printable(line: &str) -> String {
    let (label, statement) = split_label(line);
    if ["$acc", "$omp"]
        .iter()
        .any(|it| statement.get(1..5).is_some_and(|start| start.eq_ignore_ascii_case(it)))
    {
        "\n".to_owned()
    } else if is_labelled_end(line) {
        format!("{label}continue\n      {statement}\n")
    } else {
        format!("{line}\n")
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_first_text_keeps_comments_of_fixed_form_and_continued_strings() {
        for source in ["C     old: goto 10; 10 end if\n", "s = 'abc&\n&; 30 endif'\n"] {
            assert_eq!(super::of(source)[0], source);
        }
    }
}
