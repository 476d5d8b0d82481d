//! Standard error, for logs and notices.
//!
//! It may be a full disk, a hung one, or a pipe that nobody reads. So one thread does all the
//! writing, and a line that finds no room is dropped.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

const QUEUED_BYTES_MAX: usize = 4 << 20;
/// A write that has taken this long is not waited for.
const PATIENCE: Duration = Duration::from_secs(2);

/// `eprintln!` that neither blocks nor panics.
#[macro_export]
macro_rules! notice {
    ($($text:tt)*) => {
        $crate::stderr::write(format!("{}\n", format_args!($($text)*)).as_bytes())
    };
}

/// It writes to a copy of the descriptor, so that a stuck write holds no lock of the standard library's.
static STDERR: LazyLock<Option<Arc<Queue>>> = LazyLock::new(|| {
    let copy = io::stderr().as_fd().try_clone_to_owned().ok()?;
    Queue::start(File::from(copy)).ok()
});

/// Call it first, as a process that is in trouble may be unable to start a thread.
pub fn start() {
    LazyLock::force(&STDERR);
}

/// Queues all of `text`, or none.
pub fn write(text: &[u8]) {
    STDERR.iter().for_each(|queue| queue.push(text));
}

/// Waits for what is queued, unless standard error is stuck.
pub fn flush() {
    STDERR.iter().for_each(|queue| queue.flush());
}

/// For a logger that writes each line with one call.
pub struct Lines;

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        write(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    text: Vec<u8>,
    dropped_lines: u64,
    writing_since: Option<Instant>,
}

impl Queue {
    fn start(sink: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let writer = queue.clone();
        std::thread::Builder::new().name("stderr".into()).spawn(move || writer.drain(sink))?;
        Ok(queue)
    }

    fn push(&self, text: &[u8]) {
        let mut state = self.state.lock();
        match state.text.len() < QUEUED_BYTES_MAX {
            true => state.text.extend_from_slice(text),
            false => state.dropped_lines += 1,
        }
        self.changed.notify_all();
    }

    fn flush(&self) {
        let (called_at, mut state) = (Instant::now(), self.state.lock());
        while !state.text.is_empty() || state.writing_since.is_some() {
            let since = state.writing_since.map_or(called_at, |it| it.min(called_at));
            if self.changed.wait_until(&mut state, since + PATIENCE).timed_out() {
                return;
            }
        }
    }

    fn drain(&self, mut sink: impl Write) {
        loop {
            let (text, dropped_lines) = {
                let mut state = self.state.lock();
                state.writing_since = None;
                self.changed.notify_all();
                self.changed.wait_while(&mut state, |state| state.text.is_empty());
                state.writing_since = Some(Instant::now());
                (std::mem::take(&mut state.text), std::mem::take(&mut state.dropped_lines))
            };
            // Line by line, so that those of processes that share a pipe do not mix.
            for line in text.split_inclusive(|byte| *byte == b'\n') {
                let _ = sink.write_all(line);
            }
            if dropped_lines > 0 {
                tracing::warn!(dropped_lines, "standard error was blocked");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn an_unread_pipe_holds_nobody_up_and_loses_only_whole_lines_past_the_limit() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer).unwrap();
        let line = |number: usize| format!("{number:01023}");
        let room = QUEUED_BYTES_MAX >> 10;
        (0..4 * room).for_each(|number| queue.push(format!("{}\n", line(number)).as_bytes()));
        queue.flush();
        assert!(queue.state.lock().text.len() <= QUEUED_BYTES_MAX);

        let read = BufReader::new(reader).lines().take(room).map(Result::unwrap);
        assert!(read.eq((0..room).map(line)));
    }

    #[test]
    fn writing_goes_on_after_a_failure() {
        struct FailsOnce(bool, io::PipeWriter);
        impl Write for FailsOnce {
            fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
                match std::mem::replace(&mut self.0, true) {
                    true => self.1.write(bytes),
                    false => Err(io::ErrorKind::StorageFull.into()),
                }
            }
            fn flush(&mut self) -> io::Result<()> {
                Ok(())
            }
        }
        let (reader, writer) = io::pipe().unwrap();
        Queue::start(FailsOnce(false, writer)).unwrap().push(b"lost\nkept\n");
        assert_eq!(BufReader::new(reader).lines().next().unwrap().unwrap(), "kept");
    }
}
