//! Reads a recovery phrase or a view key at a terminal, over any number of lines.
//!
//! A password prompt stops at the first line break. The other words would then go to the shell and
//! its history, and the first 12 alone are sometimes a valid phrase of another wallet.

use std::io::{self, stdin};

use anyhow::{Context, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::termios::{
    LocalModes, OptionalActions, SpecialCodeIndex, Termios, tcgetattr, tcsetattr,
};
use veil_protocol::ViewKey;
use veil_wallet::Phrase;
use zeroize::Zeroizing;

use crate::stderr;

use crate::pasted::TEXT_BYTES_MAX;

/// A paste has ended when nothing more has come for this long.
const QUIET: Timespec = Timespec { tv_sec: 0, tv_nsec: 300_000_000 };
const CTRL_C: u8 = 3;
/// The longest line that a terminal holds.
const LINE_BYTES_MAX: usize = 4096;

/// A terminal that shows nothing of what is typed, until this is dropped.
struct Hidden {
    before: Termios,
}

pub fn ask() -> anyhow::Result<Zeroizing<String>> {
    ask_for("Recovery phrase", |text| {
        let words = Phrase::count_words(text);
        (words < Phrase::WORDS).then(|| format!("{words} words so far"))
    })
}

pub fn ask_view_key() -> anyhow::Result<Zeroizing<String>> {
    ask_for("View key", |text| {
        text.parse::<ViewKey>().is_err().then(|| "No whole key so far".into())
    })
}

/// Ends once the text has no `shortfall`, or at an empty line that is typed by itself.
fn ask_for(
    secret: &str,
    shortfall: impl Fn(&str) -> Option<String>,
) -> anyhow::Result<Zeroizing<String>> {
    let terminal = Hidden::new().context("cannot hide what is typed; pipe it in")?;
    let mut typed = Zeroizing::new(Vec::with_capacity(TEXT_BYTES_MAX + LINE_BYTES_MAX));
    stderr::write(format!("{secret} (not shown): ").as_bytes());
    loop {
        let earlier = typed.len();
        terminal.read_until_quiet(&mut typed)?;
        let text = without_escapes(&String::from_utf8_lossy(&typed));
        let shortfall = shortfall(&text).filter(|_| !typed[earlier..].trim_ascii().is_empty());
        let Some(shortfall) = shortfall else { return Ok(text) };
        stderr::write(format!("\n{shortfall}. Go on, or press Enter if that is all: ").as_bytes());
    }
}

impl Hidden {
    fn new() -> io::Result<Self> {
        let before = tcgetattr(stdin())?;
        let mut hidden = before.clone();
        // Ctrl-C ends a line instead of the process, so that the terminal is always put back.
        hidden.local_modes -= LocalModes::ECHO | LocalModes::ECHONL | LocalModes::ISIG;
        hidden.local_modes |= LocalModes::ICANON;
        hidden.special_codes[SpecialCodeIndex::VEOL] = CTRL_C;
        tcsetattr(stdin(), OptionalActions::Now, &hidden)?;
        Ok(Self { before })
    }

    /// Waits for a line, and takes with it every line that follows without a pause.
    fn read_until_quiet(&self, typed: &mut Vec<u8>) -> anyhow::Result<()> {
        let mut line = Zeroizing::new([0; LINE_BYTES_MAX]);
        loop {
            let length = rustix::io::retry_on_intr(|| rustix::io::read(stdin(), &mut line[..]))?;
            ensure!(!line[..length].contains(&CTRL_C), "interrupted");
            typed.extend(&line[..length]);
            ensure!(typed.len() <= TEXT_BYTES_MAX, "that is far too long");
            let more = || poll(&mut [PollFd::new(&stdin(), PollFlags::IN)], Some(&QUIET));
            if length == 0 || rustix::io::retry_on_intr(more)? == 0 {
                return Ok(());
            }
        }
    }
}

impl Drop for Hidden {
    fn drop(&mut self) {
        // The flush discards a last line that was never ended. A terminal that is gone needs none.
        let _ = tcsetattr(stdin(), OptionalActions::Flush, &self.before);
        notice!("");
    }
}

/// Drops what arrow keys send, and the marks that some terminals put around a paste.
fn without_escapes(text: &str) -> Zeroizing<String> {
    let mut pieces = text.split("\x1b[");
    let mut kept = Zeroizing::new(String::with_capacity(text.len()));
    kept.extend(pieces.next());
    kept.extend(pieces.filter_map(|piece| Some(piece.split_once(|c| ('@'..='~').contains(&c))?.1)));
    kept
}
