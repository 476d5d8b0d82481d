//! The log's clock, as far as signed answers have shown it.

use std::time::Duration;

use veil_market::{Era, Moment, Time};

/// An order is decided only as of a moment that was heard this lately.
const FRESH_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Clock {
    /// The machine's time of day at the local time zero.
    origin: Time,
    /// The latest moment, and when it was first heard.
    latest: Option<(Moment, Duration)>,
    first_heard: Option<Duration>,
    /// The era before the latest break, and until when the desk took it for the current one.
    before_break: Option<(Era, Duration)>,
    /// The eras that were lost with their times still ahead. Their answers would pass for new ones.
    lost: Vec<Era>,
    /// A reply to this start's own request has shown that no answer is later than `latest`.
    is_confirmed: bool,
}

impl Clock {
    pub fn new(time_of_day: Time, now: Duration) -> Self {
        Self {
            origin: time_of_day - now,
            latest: None,
            first_heard: None,
            before_break: None,
            lost: Vec::new(),
            is_confirmed: false,
        }
    }

    pub fn hear(&mut self, moment: Moment, now: Duration) {
        if self.moment().is_none_or(|latest| latest.time < moment.time) {
            self.follow(moment, now);
        }
    }

    /// Takes the `moment` of the reply to a request that named the era `asked_in`. A reply comes after
    /// its request, so that order holds whatever the times say. Returns whether a time that the desk has
    /// kept may now lie in the log's future.
    pub fn confirm(&mut self, asked_in: Era, moment: Moment, now: Duration) -> bool {
        let has_gone_back =
            asked_in != moment.era && self.moment().is_some_and(|latest| latest.era == asked_in);
        if has_gone_back {
            self.lost.push(asked_in);
            self.follow(moment, now);
        }
        !std::mem::replace(&mut self.is_confirmed, true) || has_gone_back
    }

    fn follow(&mut self, moment: Moment, now: Duration) {
        if let Some((last, heard)) = self.latest.filter(|(last, _)| last.era != moment.era) {
            self.before_break = Some((last.era, now.min(heard + FRESH_FOR)));
        }
        self.latest = Some((moment, now));
        self.first_heard.get_or_insert(now);
    }

    pub fn has_lost(&self, era: Era) -> bool {
        self.lost.contains(&era)
    }

    /// Whether the log has yet to reach `time`, so that only a lost one can have stated it.
    pub fn is_in_future(&self, time: Time) -> bool {
        self.is_confirmed && self.moment().is_some_and(|latest| latest.time < time)
    }

    pub fn moment(&self) -> Option<Moment> {
        self.latest.map(|(moment, _)| moment)
    }

    pub fn fresh_moment(&self, now: Duration) -> Option<Moment> {
        self.latest.filter(|(_, heard)| now < *heard + FRESH_FOR).map(|(moment, _)| moment)
    }

    /// An era that is over, if the desk still took that or an earlier one for current at `local`.
    pub fn past_era_at(&self, local: Duration) -> Option<Era> {
        self.before_break.filter(|(_, until)| local < *until).map(|(era, _)| era)
    }

    pub fn was_known_at(&self, local: Duration) -> bool {
        self.first_heard.is_some_and(|heard| heard <= local)
    }

    /// What the log's clock shows at the `local` time. An answer takes time to come, so this errs
    /// towards the past, and a deadline that is made from it is never late.
    pub fn at(&self, local: Duration) -> Time {
        self.latest.map_or(Time(0), |(moment, heard)| moment.time + local - heard)
    }

    /// The same, but by the machine's time of day until the log has been heard. That may err either way.
    pub fn guess_at(&self, local: Duration) -> Time {
        if self.latest.is_some() { self.at(local) } else { self.origin + local }
    }
}
