//! Keeps one claim's messages in order from stream to stream. It has no I/O.
//!
//! A term is in the log, so it outlasts the sequencers' leader. The matcher sees only a short silence.

use std::collections::VecDeque;

use tokio::sync::mpsc;
use veil_api::orders::{FromLog, ToLog};
use veil_market::{Event, Fault, Moment, Parcel, Term};

pub struct Tenure {
    to_log: mpsc::UnboundedSender<ToLog>,
    /// The term and its latest entry, once the claim has been granted.
    granted: Option<(Term, Moment)>,
    /// The leader's credit bounds them.
    unjudged: VecDeque<Parcel>,
    /// How many were sent again on this stream. The log may have any of those already.
    copies: usize,
}

impl Tenure {
    /// The claim has been sent `to_log`.
    pub fn new(to_log: mpsc::UnboundedSender<ToLog>) -> Self {
        Self { to_log, granted: None, unjudged: VecDeque::new(), copies: 0 }
    }

    pub fn term(&self) -> Option<Term> {
        self.granted.map(|(term, _)| term)
    }

    pub fn send(&mut self, message: ToLog) {
        if let ToLog::Parcel(parcel) = &message {
            self.unjudged.push_back(parcel.clone());
        }
        let _ = self.to_log.send(message);
    }

    /// Returns whether the matcher is to hear it.
    pub fn hear(&mut self, message: &FromLog) -> bool {
        match message {
            FromLog::Entry(signed) => {
                let moment = signed.entry.moment;
                if self.granted.is_some_and(|(_, reached)| moment.time <= reached.time) {
                    return false;
                }
                let term = self.term().unwrap_or(Term { began: moment.time, era: moment.era });
                self.granted = Some((term, moment));
                for event in &signed.entry.events {
                    if let Event::Judged { term: its, next } = *event
                        && its == term
                    {
                        while self.unjudged.pop_front_if(|parcel| parcel.first < next).is_some() {}
                    }
                }
                true
            }
            FromLog::Fault(Fault::OutOfOrder { .. }) if self.copies > 0 => {
                self.copies -= 1;
                false
            }
            FromLog::Credit(_) | FromLog::Fault(_) | FromLog::Shown(_) | FromLog::Crowded => true,
        }
    }

    /// Goes on with the term on a new stream. The log takes each parcel once (rule M5).
    pub fn resume(&mut self, to_log: mpsc::UnboundedSender<ToLog>) {
        let resumption = self.granted.map(|(term, reached)| ToLog::Resume { term, reached });
        let copies = self.unjudged.iter().cloned().map(ToLog::Parcel);
        resumption.into_iter().chain(copies).for_each(|message| drop(to_log.send(message)));
        self.copies = self.unjudged.len();
        self.to_log = to_log;
    }
}

#[cfg(test)]
mod tests {
    use veil_api::orders::SignedEntry;
    use veil_market::{Claim, Command, ExchangeId, MemberId, RowId};
    use veil_orders::Input;
    use veil_orders::testing::{Committed, MemoryLog};

    use super::*;

    const EXCHANGE: ExchangeId = ExchangeId(0);

    fn led(committed: &Committed) -> FromLog {
        let (entry, stamp) = (committed.entry_for(EXCHANGE), committed.stamp);
        FromLog::Entry(Box::new(SignedEntry { entry, stamp, paths: vec![], receipts: vec![] }))
    }

    #[test]
    fn a_new_stream_gets_what_is_unjudged_and_the_matcher_hears_nothing_twice() {
        let mut log = MemoryLog::default();
        let mut tenure = Tenure::new(mpsc::unbounded_channel().0);
        let grant = log.commit([Input::Claim(Claim { exchange: EXCHANGE, member: MemberId(1) })]);
        assert!(tenure.hear(&led(&grant)));
        let term = log.table.lead(EXCHANGE).unwrap().term;
        let commands = vec![Command::Trigger(RowId([0; 16])); 2];
        let parcel = |first| Parcel { exchange: EXCHANGE, term, first, commands: commands.clone() };
        [0, 2, 4].into_iter().for_each(|first| tenure.send(ToLog::Parcel(parcel(first))));
        let [heard, missed] = [0, 2].map(|first| log.send(parcel(first)).unwrap());
        assert!(tenure.hear(&led(&heard)));

        let (to_log, mut sent) = mpsc::unbounded_channel();
        tenure.resume(to_log);
        let Ok(ToLog::Resume { term: named, reached }) = sent.try_recv() else { panic!() };
        assert_eq!((named, reached), (term, heard.stamp.moment));
        let firsts = std::iter::from_fn(|| match sent.try_recv() {
            Ok(ToLog::Parcel(parcel)) => Some(parcel.first),
            _ => None,
        });
        assert_eq!(Vec::from_iter(firsts), [2, 4]);
        assert_eq!([(); 2].map(|()| tenure.hear(&led(&missed))), [true, false]);
        // Only a copy may be out of order, or the log would never take another parcel.
        let fault = FromLog::Fault(Fault::OutOfOrder { next: 4 });
        assert_eq!([(); 3].map(|()| tenure.hear(&fault)), [false, false, true]);
    }
}
