//! Follows every trade from due to final, and writes it down.
//!
//! A trade is kept in memory only until it and all before it are final, so a run may be of any length.

mod matches;
mod pause;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use veil_protocol::{Promise, Receipt};

use self::matches::Matches;
use self::pause::Pause;
use crate::checks::{Model, Settled, Verdict};
use crate::events::{Departure, Event, Quoted, Reason, Received, Turn};
use crate::report::milliseconds;
use crate::report::{FilledAs, OutDir, Row, RowWriter, Summary, Waits};
use crate::workload::Trade;
use crate::{Phase, Progress};

const TICK: Duration = Duration::from_millis(100);
/// The waits that a run shows while it trades are those of this long a time.
const RECENT: Duration = Duration::from_secs(5);

const LATE: &str = "a receipt was final only after its deadline";
const CONTRADICTED: &str = "the ledger settled something other than what a receipt promised";
const NEVER_FINAL: &str = "a receipt was still not final when the run gave up";
const NEVER_ANSWERED: &str = "a trade still had no answer when the run gave up";

pub(crate) struct Recorder {
    out: OutDir,
    writer: RowWriter,
    /// The number by which reports name each trader.
    names: Vec<u64>,
    model: Model,
    settled: Settled,
    /// The trades that are not written yet, the first of which has the turn `written`.
    open: VecDeque<(Trade, Row)>,
    written: Turn,
    /// How many trades have receipts for each batch that is not final yet.
    unsettled: BTreeMap<u64, u64>,
    /// The receipts of moves, and of fills that were not their orders' last, and when they came.
    unlisted: VecDeque<(Promise, Duration)>,
    /// Whether the book decides the trades, so that the model takes fills and not rows.
    counts_fills: bool,
    matches: Matches,
    pause: Pause,
    requotes: Waits,
    recent: Waits,
    recent_finality: Waits,
    recent_since: Duration,
    /// When a trade was last answered or written, or none was open.
    last_advance: Instant,
    progress: Progress,
    summary: Summary,
}

impl Recorder {
    pub fn new(out: OutDir, names: Vec<u64>, model: Model, settled: Settled) -> io::Result<Self> {
        Ok(Self {
            writer: RowWriter::create(&out)?,
            out,
            names,
            model,
            settled,
            open: VecDeque::new(),
            written: 0,
            unsettled: BTreeMap::new(),
            unlisted: VecDeque::new(),
            counts_fills: false,
            matches: Matches::default(),
            pause: Pause::default(),
            requotes: Waits::new(),
            recent: Waits::new(),
            recent_finality: Waits::new(),
            recent_since: Duration::ZERO,
            last_advance: Instant::now(),
            progress: Progress { phase: Phase::Trading, ..Progress::default() },
            summary: Summary::default(),
        })
    }

    pub fn count_fills(&mut self) {
        self.counts_fills = true;
    }

    /// Records until every trade is refused or final, or none has advanced for `patience`.
    pub fn run(
        mut self,
        events: &Received,
        patience: Duration,
        progress: &watch::Sender<Progress>,
    ) -> io::Result<(Summary, Model)> {
        let mut published = Instant::now();
        loop {
            let idle = self.open.is_empty() && self.unlisted.is_empty();
            if idle && self.progress.phase == Phase::Settling {
                break;
            }
            match events.recv_timeout(TICK) {
                Ok((at, event)) => self.record(at, event)?,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            let now = Instant::now();
            if idle {
                self.last_advance = now;
            } else if now - self.last_advance > patience {
                break;
            }
            if now - published >= TICK {
                progress.send_replace(self.progress.clone());
                published = now;
            }
        }
        progress.send_replace(self.progress.clone());
        self.finish()
    }

    fn record(&mut self, at: Duration, event: Event) -> io::Result<()> {
        match event {
            Event::Due(trades) => {
                self.mark_started(at)?;
                self.progress.offered += trades.len() as u64;
                for trade in trades {
                    let row = Row {
                        row: trade.row,
                        due: trade.due,
                        departure: Departure::default(),
                        answer: None,
                        filled_as: None,
                        finalized: None,
                    };
                    self.open.push_back((trade, row));
                }
            }
            Event::Answered { turn, departure, answer } => {
                self.answered(turn, departure, at, answer)
            }
            Event::Strayed { turn, made } => self.strayed(turn, made),
            Event::Replanned => self.summary.replans += 1,
            Event::Moved { trader, receipt } => {
                self.model.own_action(trader, &receipt);
                self.progress.moves += 1;
                self.unlisted.push_back((receipt.promise, at));
            }
            Event::Signed(counts) => {
                for (cause, count) in counts {
                    let cause: &str = cause.into();
                    *self.summary.moves_by_cause.entry(cause.into()).or_default() += count;
                }
            }
            Event::Filled { trade, receipt, is_last } => {
                self.model.trade(&trade, &receipt);
                self.matches.filled();
                if !is_last {
                    self.unlisted.push_back((receipt.promise, at));
                }
            }
            Event::Changed(changed) => self.matches.changed(changed),
            Event::Reconnected(wait) => self.matches.reconnected(wait),
            Event::Quoted(quoted) => self.quoted(quoted),
            Event::Broken(promise) => self.broken(&promise),
            Event::Finished => {
                self.mark_started(at)?;
                self.progress.phase = Phase::Settling;
            }
            Event::Final(batch) => self.settled.add(batch),
        }
        if at >= self.recent_since + RECENT {
            self.progress.recent_waits = take_p50_and_p99(&mut self.recent);
            // Blocks can be further apart than these reports.
            self.progress.recent_finality =
                take_p50_and_p99(&mut self.recent_finality).or(self.progress.recent_finality);
            self.recent_since = at;
        }
        // Rows are written in order, so this count must not wait for an open one.
        while let Some(batch) =
            self.unsettled.first_entry().filter(|it| *it.key() < self.settled.end())
        {
            self.progress.finalized += batch.remove();
        }
        self.close(false)
    }

    fn mark_started(&self, at: Duration) -> io::Result<()> {
        if self.progress.offered == 0 { self.out.write_started(at) } else { Ok(()) }
    }

    fn quoted(&mut self, Quoted { signed, repriced, filled, wait }: Quoted) {
        let quoting = self.summary.quoting.get_or_insert_default();
        quoting.signed += signed;
        quoting.repriced += repriced;
        quoting.fills += u64::from(filled.is_some());
        quoting.later_fills += u64::from(filled == Some(true));
        wait.into_iter().for_each(|wait| self.requotes.add(wait));
    }

    fn strayed(&mut self, turn: Turn, made: Trade) {
        let (trade, row) = &mut self.open[(turn - self.written) as usize];
        *trade = made;
        let maker = self.names[made.maker.trader as usize];
        row.filled_as = Some(FilledAs { maker, taker_amount: made.taker.amount });
        self.summary.quoting.get_or_insert_default().strayed += 1;
    }

    fn answered(
        &mut self,
        turn: Turn,
        departure: Departure,
        at: Duration,
        answer: Result<Receipt, Reason>,
    ) {
        let (trade, row) = &mut self.open[(turn - self.written) as usize];
        match &answer {
            Ok(receipt) => {
                if !self.counts_fills {
                    self.model.trade(trade, receipt);
                }
                self.progress.receipted += 1;
                *self.unsettled.entry(receipt.promise.batch).or_default() += 1;
                self.pause.receipted(trade.due, at);
                self.recent.add(at.saturating_sub(trade.due));
            }
            Err(reason) => {
                self.progress.refused += 1;
                *self.summary.refusal_reasons.entry(reason.to_string()).or_default() += 1;
                self.progress.last_refusal = Some(reason.to_string());
                if matches!(reason, Reason::Operator(_) | Reason::Exchange(_)) {
                    self.pause.refused(trade.due, at);
                }
            }
        }
        row.departure = departure;
        row.answer = Some((at, answer));
        self.last_advance = Instant::now();
    }

    /// Judges and writes the oldest trades and moves, as far as their fate is known. When
    /// `giving_up`, an unknown fate is a broken promise.
    fn close(&mut self, giving_up: bool) -> io::Result<()> {
        while let Some((promise, receipted)) = self.unlisted.front() {
            let verdict = self.settled.judge(promise, *receipted);
            if verdict.is_none() && !giving_up {
                break;
            }
            self.unlisted.pop_front();
            self.note_verdict(verdict);
        }
        while let Some((_, row)) = self.open.front() {
            let verdict = match &row.answer {
                Some((at, Ok(receipt))) => self.settled.judge(&receipt.promise, *at),
                _ => None,
            };
            if verdict.is_none() && !matches!(row.answer, Some((_, Err(_)))) && !giving_up {
                break;
            }
            self.write_oldest(verdict)?;
        }
        Ok(())
    }

    fn write_oldest(&mut self, verdict: Option<Verdict>) -> io::Result<()> {
        let Some((_, mut row)) = self.open.pop_front() else { return Ok(()) };
        match row.answer {
            None => self.broken(NEVER_ANSWERED),
            Some((_, Ok(_))) => self.note_verdict(verdict),
            Some((_, Err(_))) => {}
        }
        if let Some(Verdict::Final { at, late }) = verdict {
            if let Some((receipted, _)) = row.answer {
                self.recent_finality.add(at.saturating_sub(receipted));
            }
            row.finalized = Some(at);
            self.summary.late += u64::from(late);
        }
        self.written += 1;
        self.last_advance = Instant::now();
        self.writer.write(&row)
    }

    fn note_verdict(&mut self, verdict: Option<Verdict>) {
        match verdict {
            Some(Verdict::Final { late: false, .. }) => {}
            Some(Verdict::Final { late: true, .. }) => self.broken(LATE),
            Some(Verdict::Contradicted) => self.broken(CONTRADICTED),
            None => self.broken(NEVER_FINAL),
        }
    }

    fn broken(&mut self, promise: &str) {
        *self.progress.broken.entry(promise.into()).or_default() += 1;
    }

    fn finish(mut self) -> io::Result<(Summary, Model)> {
        self.close(true)?;
        let mut summary = Summary { broken: self.progress.broken, ..self.summary };
        self.writer.finish(&mut summary)?;
        summary.extra_actions = self.progress.moves;
        summary.book = self.counts_fills.then(|| self.matches.summary());
        let trades = summary.trades();
        let costs = self.settled.costs();
        let each = |total: u64, count: u64| total as f64 / count.max(1) as f64;
        summary.posted_bytes_per_trade = each(costs.posted_bytes, trades);
        summary.posted_bytes_per_action = each(costs.posted_bytes, costs.actions);
        summary.gas_per_trade = each(costs.gas, trades);
        summary.longest_pause_ms = milliseconds(self.pause.longest);
        if let Some(quoting) = &mut summary.quoting {
            quoting.requote_ms = self.requotes.percentiles(Duration::from_millis(1));
        }
        Ok((summary, self.model))
    }
}

fn take_p50_and_p99(waits: &mut Waits) -> Option<[Duration; 2]> {
    let seconds = std::mem::take(waits).percentiles(Duration::from_secs(1));
    Some([seconds.p50?, seconds.p99?].map(Duration::from_secs_f64))
}
