//! Noticing that the process was frozen. The calls that it reads on waking may have been sent at any
//! time since, so they count as older than the sweeps that it missed.

use std::time::{Duration, Instant};

use veil_api::exchange::Sweep;

pub(super) const TICK: Duration = Duration::from_millis(50);
/// Longer than a busy machine keeps a task waiting.
const FROZEN: Duration = Duration::from_millis(500);
/// The calls that were sent meanwhile are read within this time.
const BACKLOG: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Waking {
    /// When the process was last seen to run, and the latest sweep then.
    last: Option<(Instant, Option<Sweep>)>,
    /// When it last woke, and the latest sweep before it froze.
    woke: Option<(Instant, Option<Sweep>)>,
}

impl Waking {
    /// The sweep that a call which is read now is known to come after. Call it at least every [`TICK`].
    pub fn known(&mut self, latest: Option<Sweep>) -> Option<Sweep> {
        let now = Instant::now();
        if let Some((_, before)) = self.last.replace((now, latest)).filter(|it| now - it.0 > FROZEN)
        {
            self.woke = Some((now, before));
        }
        self.woke.filter(|(at, _)| now - *at < BACKLOG).map_or(latest, |(_, before)| before)
    }
}
