//! When to ask again.

use std::time::Duration;

const GAP_MAX: Duration = Duration::from_secs(1);

/// No exchange can make a desk wait longer before it sends a cancel another way.
const LATENESS_MAX: Duration = Duration::from_millis(500);
/// How long an exchange's last answer says anything about its next.
const LATENESS_LASTS: Duration = Duration::from_secs(2);

/// How long an exchange took over its latest order. To ask again sooner would add the more to its
/// load, the slower it is.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lateness {
    took: Duration,
    answered: Duration,
}

impl Lateness {
    pub fn new(sent: Duration, answered: Duration) -> Self {
        Self { took: answered.saturating_sub(sent), answered }
    }

    /// `None` before the exchange's first answer.
    pub fn took(self) -> Option<Duration> {
        (!self.answered.is_zero()).then_some(self.took)
    }

    pub fn least_gap(self, now: Duration) -> Duration {
        let is_recent = now < self.answered + LATENESS_LASTS;
        if is_recent { (2 * self.took).min(LATENESS_MAX) } else { Duration::ZERO }
    }
}

/// Spaces the tries of one question, at gaps that double up to a second.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    pub tries: u32,
    pub due: Duration,
}

impl Pace {
    /// The number of the try that is due, from 0, if one is.
    pub fn take(&mut self, now: Duration, first_gap: Duration) -> Option<u32> {
        let tries = Some(self.tries).filter(|_| now >= self.due)?;
        let gap = (first_gap * (1 << tries.min(8))).min(GAP_MAX);
        *self = Self { tries: tries.saturating_add(1), due: now + gap };
        Some(tries)
    }
}

/// What the desk keeps asking about an order.
#[derive(Clone, Copy)]
pub(crate) enum Chase {
    Open,
    Cancel,
    Read,
    Fills,
    Set,
}

/// The pace of each question about one order. One that is left out of a pass starts afresh.
#[derive(Clone, Default)]
pub(crate) struct Chases {
    paces: [Pace; 5],
    is_in_pass: [bool; 5],
}

impl Chases {
    /// The number of the try that is due, from 0, if one is.
    pub fn take(&mut self, chase: Chase, now: Duration) -> Option<u32> {
        self.take_allowing(Lateness::default(), chase, now)
    }

    /// The same for what an exchange answers, which has shown this `lateness`.
    pub fn take_allowing(
        &mut self,
        lateness: Lateness,
        chase: Chase,
        now: Duration,
    ) -> Option<u32> {
        let first_gap = Duration::from_millis(match chase {
            Chase::Fills => 50,
            Chase::Cancel => 100,
            Chase::Set => 250,
            // An order may wait this long at a busy exchange, and asking sooner only adds to the load.
            // A stream loses nothing unless it breaks, and a new one hears everything again at once.
            Chase::Open | Chase::Read => 1000,
        });
        self.is_in_pass[chase as usize] = true;
        self.paces[chase as usize].take(now, first_gap.max(lateness.least_gap(now)))
    }

    /// Has the second try come by `due`. Later ones keep their pace.
    pub fn hasten(&mut self, chase: Chase, due: Duration) {
        let pace = &mut self.paces[chase as usize];
        if pace.tries == 1 {
            pace.due = pace.due.min(due);
        }
    }

    pub fn restart(&mut self, chase: Chase) {
        self.paces[chase as usize] = Pace::default();
    }

    /// Returns when the next try is due.
    pub fn end_pass(&mut self) -> Option<Duration> {
        let asked = self.paces.iter_mut().zip(std::mem::take(&mut self.is_in_pass));
        let due = |(pace, is_asked): (&mut Pace, bool)| {
            *pace = if is_asked { *pace } else { Pace::default() };
            is_asked.then_some(pace.due)
        };
        asked.filter_map(due).min()
    }
}
