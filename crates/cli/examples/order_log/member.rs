//! Leads an exchange with commands that are made already, and times the log's verdicts.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use veil_api::orders::{FromLog, LeadStream, OrdersClient, ToLog};
use veil_market::{Answer, Claim, Command, Event, ExchangeId, MemberId, Moment, Parcel, Term};

const PARCEL_STEPS_MAX: usize = 128;

pub struct Member {
    stream: LeadStream,
    exchange: ExchangeId,
    term: Term,
    next: u64,
    credit: usize,
    pub moment: Moment,
}

impl Member {
    pub async fn claim(sequencers: &OrdersClient, exchange: ExchangeId) -> Result<Self> {
        let mut stream =
            sequencers.lead(Claim { exchange, member: MemberId(rand::random()) }).await?;
        loop {
            if let FromLog::Entry(signed) = stream.from_log.receive().await? {
                let moment = signed.entry.moment;
                let term = Term { began: moment.time, era: moment.era };
                return Ok(Self { stream, exchange, term, next: 0, credit: 0, moment });
            }
        }
    }

    /// Sends `rate` steps a second, in a parcel each `turn` and within its credit.
    /// Returns each one's wait from when it was due.
    pub async fn play(
        &mut self,
        steps: Vec<Vec<Command>>,
        rate: u32,
        turn: Duration,
    ) -> Result<Vec<Duration>> {
        let (start, count) = (Instant::now(), steps.len());
        let due_times = (0..).map(|number| start + Duration::from_secs(number) / rate);
        let mut steps = due_times.zip(steps).peekable();
        let (mut unjudged, mut waits) = (VecDeque::new(), Vec::new());
        let mut turns = tokio::time::interval(turn);
        while waits.len() < count {
            tokio::select! {
                news = self.stream.from_log.receive() => {
                    let judged = self.take(news?)?;
                    while let Some((_, due)) = unjudged.pop_front_if(|(end, _)| *end <= judged) {
                        waits.push(Instant::now() - due);
                    }
                    continue;
                }
                _ = turns.tick() => {}
            }
            let (first, mut commands) = (self.next, Vec::new());
            for _ in 0..self.credit.saturating_sub(unjudged.len()).min(PARCEL_STEPS_MAX) {
                let Some((due, step)) = steps.next_if(|(due, _)| *due <= Instant::now()) else {
                    break;
                };
                self.next += step.len() as u64;
                commands.extend(step);
                unjudged.push_back((self.next, due));
            }
            if !commands.is_empty() {
                let parcel = Parcel { exchange: self.exchange, term: self.term, first, commands };
                let _ = self.stream.to_log.send(ToLog::Parcel(parcel));
            }
        }
        Ok(waits)
    }

    /// Returns how many commands it shows as judged. Later orders build on earlier ones, so a
    /// refusal ends the run.
    fn take(&mut self, news: FromLog) -> Result<u64> {
        let mut judged = 0;
        match news {
            FromLog::Credit(credit) => self.credit = credit.fills as usize,
            FromLog::Fault(fault) => bail!("a parcel was refused: {fault}"),
            FromLog::Entry(signed) => {
                self.moment = signed.entry.moment;
                for event in signed.entry.events {
                    match event {
                        Event::Judged { next, .. } => judged = next,
                        Event::FillRefused { fault, .. } => bail!("a fill was refused: {fault:?}"),
                        Event::Answer(Answer::Declined { reason, .. }) => {
                            bail!("an order was declined: {reason}")
                        }
                        Event::Answer(Answer::Undecided { .. }) => bail!("an order was undecided"),
                        _ => {}
                    }
                }
            }
            _ => {}
        }
        Ok(judged)
    }
}
