//! How a command prints its result.

use std::io::Write;

use serde::Serialize;

/// Results go to standard output, and progress to standard error.
#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print the result as one JSON value.
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    /// Prints `value` as JSON, or else `text`.
    pub fn print(self, value: &impl Serialize, text: impl std::fmt::Display) -> anyhow::Result<()> {
        self.print_with(value, text, |line| std::io::stdout().write_all(line.as_bytes()))
    }

    /// [`Self::print`], with `write` to put the line on standard output.
    pub fn print_with(
        self,
        value: &impl Serialize,
        text: impl std::fmt::Display,
        write: impl FnOnce(&str) -> std::io::Result<()>,
    ) -> anyhow::Result<()> {
        let line = if self.json { serde_json::to_string(value)? } else { text.to_string() };
        // On a terminal, the notices that led to it come first.
        crate::stderr::flush();
        Ok(write(&(line + "\n"))?)
    }
}
