//! Prints lines of JSON without ever waiting for their reader.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use serde::Serialize;
use tokio::sync::{mpsc, oneshot};

use crate::Output;

/// A reader may be this many lines behind, and miss none.
const LINES_MAX: usize = 1024;

/// Each line has a subject. A reader that is far behind gets only the latest line of each.
pub struct LinePrinter<Subject> {
    lines: mpsc::Sender<String>,
    /// The lines that have not fitted, each with how many it has displaced.
    overflow: VecDeque<(Subject, String, u64)>,
    ended: oneshot::Receiver<anyhow::Result<()>>,
}

#[derive(Serialize)]
struct Counted<T> {
    #[serde(flatten)]
    line: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    skipped: Option<NonZeroU64>,
}

impl<Subject: PartialEq> LinePrinter<Subject> {
    pub fn start() -> Self {
        let (lines, mut to_print) = mpsc::channel(LINES_MAX);
        let (end, ended) = oneshot::channel();
        // The runtime would wait for a write of its own when it stops, so this has a plain thread.
        std::thread::spawn(move || {
            let mut lines = std::iter::from_fn(|| to_print.blocking_recv());
            end.send(lines.try_for_each(|line: String| Output { json: false }.print(&(), line)))
        });
        Self { lines, overflow: VecDeque::new(), ended }
    }

    /// The `line` must be an object.
    pub fn print(&mut self, subject: Subject, line: impl Serialize) {
        let earlier = self.overflow.iter().position(|(its, ..)| *its == subject);
        let skipped = earlier.and_then(|at| self.overflow.remove(at)).map_or(0, |(.., n)| n + 1);
        let line = Counted { line, skipped: NonZeroU64::new(skipped) };
        let line = serde_json::to_string(&line).expect("it is an object");
        self.overflow.push_back((subject, line, skipped));
        while let Ok(room) = self.lines.try_reserve()
            && let Some((_, line, _)) = self.overflow.pop_front()
        {
            room.send(line);
        }
    }

    /// Passes lines on as the reader makes room, and returns if a write fails. It is safe to drop the future.
    pub async fn failed(&mut self) {
        self.flush().await;
        self.lines.closed().await
    }

    /// Waits until every line is printed.
    pub async fn finish(mut self) -> anyhow::Result<()> {
        self.flush().await;
        drop(self.lines);
        self.ended.await?
    }

    async fn flush(&mut self) {
        while !self.overflow.is_empty()
            && let Ok(room) = self.lines.reserve().await
            && let Some((_, line, _)) = self.overflow.pop_front()
        {
            room.send(line);
        }
    }
}
