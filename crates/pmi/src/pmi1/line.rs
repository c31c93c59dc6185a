//! The syntax of a message: `name=value` words on one line.

/// One message, without its newline.
#[derive(Debug)]
pub(crate) struct Line(pub String);

impl Line {
    /// Takes the first line off `buffer`, if all of it is there.
    pub fn take(buffer: &mut Vec<u8>) -> Option<Self> {
        let end = buffer.iter().position(|&byte| byte == b'\n')?;
        let text = String::from_utf8_lossy(&buffer[..end]).into_owned();
        buffer.drain(..=end);
        Some(Self(text))
    }

    pub fn field(&self, name: &str) -> Option<&str> {
        self.0.split_ascii_whitespace().find_map(|word| word.strip_prefix(name)?.strip_prefix('='))
    }

    pub fn fields(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.split_ascii_whitespace().filter_map(|word| word.split_once('='))
    }

    pub fn command(&self) -> &str {
        self.field("cmd").unwrap_or_default()
    }

    /// Launchers leave `rc` out of replies that cannot fail.
    pub fn is_success(&self) -> bool {
        self.field("rc").is_none_or(|code| code == "0")
    }
}
