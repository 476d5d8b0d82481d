//! The log's clock, as far as signed answers have shown it.

use std::time::Duration;

use veil_market::{Era, Moment, Time};

/// An order is decided only as of a moment that was heard this lately.
const FRESH_FOR: Duration = Duration::from_secs(5);
/// The log's clock can run slow or fast by one part in this many.
const SLEW_PARTS: u32 = 100;
const LEAD_TRUSTED: Duration = Duration::from_secs(1);

pub(crate) struct Clock {
    /// The machine's time of day at the local time zero.
    origin: Time,
    /// The latest moment, and when it was first heard.
    latest: Option<(Moment, Duration)>,
    /// How old that moment was then, as far as earlier ones show. It may have lain unread in a pause.
    lead: Duration,
    first_heard: Option<Duration>,
    /// A time that the log's clock had not passed at a local one, by a request that was made since it
    /// was first heard. An earlier request may have waited long for a link.
    ceiling: Option<(Time, Duration)>,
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
            lead: Duration::ZERO,
            first_heard: None,
            ceiling: None,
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

    /// Takes the `time` of the reply to a request that was `made` at that local time.
    pub fn bound(&mut self, made: Duration, time: Time, now: Duration) {
        let took = now.saturating_sub(made);
        let excess = span(time + took + took / SLEW_PARTS, self.at(now));
        self.lead = self.lead.saturating_sub(excess);
        if self.was_known_at(made) {
            self.ceiling.get_or_insert((time, made));
        }
    }

    fn follow(&mut self, moment: Moment, now: Duration) {
        let before = self.latest.filter(|(last, _)| last.era == moment.era);
        self.lead = before.map_or(Duration::ZERO, |(_, heard)| {
            span(moment.time, self.at(now) - now.saturating_sub(heard) / SLEW_PARTS)
        });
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

    /// Whether the latest moment is much older than expected. Only a reply tells if the desk's own clock
    /// has jumped.
    pub fn is_behind(&self) -> bool {
        self.lead > LEAD_TRUSTED
    }

    /// The most that the log's clock can have shown at a `local` time before it was first heard.
    pub fn most_at(&self, local: Duration) -> Option<Time> {
        self.ceiling.map(|(time, made)| time + local - made)
    }

    /// What the log's clock shows at the `local` time. An answer takes time to come, so this errs
    /// towards the past, and a deadline that is made from it is never late.
    pub fn at(&self, local: Duration) -> Time {
        self.latest.map_or(Time(0), |(moment, heard)| moment.time + self.lead + local - heard)
    }

    /// The same, but by the machine's time of day until the log has been heard. That may err either way.
    pub fn guess_at(&self, local: Duration) -> Time {
        if self.latest.is_some() { self.at(local) } else { self.origin + local }
    }
}

/// It is zero if `to` is the earlier.
fn span(from: Time, to: Time) -> Duration {
    Duration::from_micros(to.0.saturating_sub(from.0))
}
