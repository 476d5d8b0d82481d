//! Prints lines of JSON without ever waiting for their reader.

use std::collections::VecDeque;

use serde_json::Value;
use tokio::sync::{mpsc, oneshot};

use crate::Output;

/// A reader may be this many lines behind, and miss none.
const LINES_MAX: usize = 1024;

/// Each line has a subject. A reader that is far behind gets only the latest line of each.
pub struct LinePrinter<Subject> {
    lines: mpsc::Sender<Value>,
    /// The lines that have not fitted, each with how many it has displaced.
    overflow: VecDeque<(Subject, Value, u64)>,
    ended: oneshot::Receiver<anyhow::Result<()>>,
}

impl<Subject: PartialEq> LinePrinter<Subject> {
    pub fn start() -> Self {
        let (lines, mut to_print) = mpsc::channel(LINES_MAX);
        let (end, ended) = oneshot::channel();
        // The runtime would wait for a write of its own when it stops, so this has a plain thread.
        std::thread::spawn(move || {
            let mut lines = std::iter::from_fn(|| to_print.blocking_recv());
            end.send(lines.try_for_each(|line: Value| Output { json: true }.print(&line, "")))
        });
        Self { lines, overflow: VecDeque::new(), ended }
    }

    /// The `line` must be an object.
    pub fn print(&mut self, subject: Subject, mut line: Value) {
        let earlier = self.overflow.iter().position(|(its, ..)| *its == subject);
        let skipped = earlier.and_then(|at| self.overflow.remove(at)).map_or(0, |(.., n)| n + 1);
        if skipped > 0 {
            line["skipped"] = skipped.into();
        }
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
