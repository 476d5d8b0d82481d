//! Does for each book what an exchange's node does: it carries messages, and claims terms.

use std::time::Duration;

use rand::RngExt;
use veil_book::Book;
use veil_desk::{Input, Stream};
use veil_market::{
    Ask, Claim, Entry, Event, ExchangeId, FromExchange, Market, MemberId, SignedAnswer,
    SignedMoment, ToExchange,
};
use veil_protocol::PublicKey;

use super::state::{Device, HOP, Happening, World};
use crate::member::Member;

/// A claim that has had no effect after this long is made again.
const CLAIM_TIME: Duration = Duration::from_millis(250);

impl World {
    pub fn home(&self, market: Market) -> ExchangeId {
        self.chain.directory.home(market.pair()).expect("there is an exchange")
    }

    /// The member that last claimed a term.
    pub fn leader(&self, exchange: ExchangeId) -> Stream {
        Stream {
            exchange,
            member: self.exchanges[&exchange].claimant.map_or(0, |(member, _)| member),
        }
    }

    /// The member loses all that it knew. A standby takes over at the next tick.
    pub fn stop_member(&mut self, stream: Stream) {
        self.exchanges.get_mut(&stream.exchange).expect("it exists").members[stream.member] = None;
        for device in self.devices_of(None) {
            self.tell_desk(device, Input::Closed(stream));
        }
    }

    pub fn start_member(&mut self, stream: Stream) {
        if self.member(stream).is_none() {
            let id = MemberId(self.rng.random());
            let image = self.log.memory.table.freeze().image(stream.exchange);
            let book = Book::new(stream.exchange, id, &image, !self.log.is_up);
            self.exchanges.get_mut(&stream.exchange).expect("it exists").members[stream.member] =
                Some(Member::new(id, book));
        }
    }

    pub fn set_exchange_up(&mut self, exchange: ExchangeId, is_up: bool) {
        for stream in self.streams().into_iter().filter(|stream| stream.exchange == exchange) {
            if is_up { self.start_member(stream) } else { self.stop_member(stream) }
        }
    }

    /// The member claims a term, though the old leader may still be running.
    pub fn claim(&mut self, stream: Stream) {
        let Some(member) = self.member(stream).map(|member| member.id) else { return };
        self.exchanges.get_mut(&stream.exchange).expect("it exists").claimant =
            Some((stream.member, self.now));
        self.propose(veil_orders::Input::Claim(Claim { exchange: stream.exchange, member }));
    }

    pub(super) fn reset_member(&mut self, stream: Stream) {
        if self.member(stream).is_some() {
            self.stop_member(stream);
            self.start_member(stream);
        }
    }

    pub(super) fn tend_exchanges(&mut self) {
        let time = self.time();
        let signed_in =
            Vec::from_iter(self.devices_of(None).iter().map(|it| self.trader_of(*it).key));
        for stream in self.streams() {
            if let Some(Member { book, .. }) = self.member(stream) {
                book.advance(time);
                book.call_roll(|trader| signed_in.contains(trader));
            }
            self.flush(stream);
        }
        for id in self.chain.exchanges.clone() {
            let exchange = &self.exchanges[&id];
            let term = self.log.memory.table.lead(id).map(|lead| lead.term);
            let is_led = exchange.claimant.is_some_and(|(member, claimed)| {
                let leads = |member: &Member| term.is_some() && member.book.term() == term;
                exchange.members[member]
                    .as_ref()
                    .is_some_and(|member| leads(member) || self.now < claimed + CLAIM_TIME)
            });
            let standby = exchange.members.iter().position(Option::is_some);
            if let Some(member) = standby.filter(|_| !is_led && self.log.is_up) {
                self.claim(Stream { exchange: id, member });
            }
        }
    }

    pub(super) fn at_member(&mut self, stream: Stream, device: Device, message: ToExchange) {
        let trader = self.trader_of(device).key;
        let time = self.time();
        let is_list = matches!(&message, ToExchange::Request(signed) if matches!(signed.request.ask, Ask::List { .. }));
        assert!(!is_list, "an exchange was given a request for all of a trader's rows");
        if self.keep_for_lies(stream.exchange, &message) {
            return;
        }
        self.member(stream).into_iter().for_each(|member| member.book.advance(time));
        self.flush(stream);
        self.member(stream).into_iter().for_each(|member| member.receive(trader, message.clone()));
        self.flush(stream);
    }

    pub(super) fn follow(
        &mut self,
        stream: Stream,
        id: MemberId,
        news: &(Entry, Vec<SignedAnswer>, SignedMoment),
    ) {
        let ((entry, answers, stamp), time) = (news, self.time());
        let Some(member) = self.member(stream).filter(|member| member.id == id) else { return };
        let was_leading = member.book.term().is_some();
        member.book.note_time(time);
        member.book.follow(entry);
        if was_leading {
            let mut answers = answers.iter().cloned();
            for event in &entry.events {
                for (trader, message) in self.messages_of(event, &mut answers) {
                    self.push(stream, Some(&trader), &message);
                }
            }
            if entry.events.is_empty() {
                self.push(stream, None, &FromExchange::Clock(*stamp));
            }
        }
        self.flush(stream);
    }

    fn messages_of(
        &self,
        event: &Event,
        answers: &mut impl Iterator<Item = SignedAnswer>,
    ) -> Vec<(PublicKey, FromExchange)> {
        match event {
            Event::Answer(answer) => {
                let signed = answers.next().expect("each answer is signed");
                vec![(*answer.trader(), FromExchange::Answer(Box::new(signed)))]
            }
            Event::Moved { trader, action, promise } => {
                vec![(
                    *trader,
                    FromExchange::Moved(action.clone(), self.log.memory.receipt(promise)),
                )]
            }
            Event::Traded(trade) => {
                let receipt = self.log.memory.receipt(&trade.promise);
                let fills = [&trade.maker, &trade.taker].into_iter();
                fills
                    .map(|fill| {
                        (fill.trader, FromExchange::Fill(Box::new(fill.clone()), receipt.clone()))
                    })
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    /// Sends what the member's book has for the log and for traders.
    fn flush(&mut self, stream: Stream) {
        let Some(member) = self.member(stream) else { return };
        let output = member.book.take_output();
        let term = member.book.term();
        if std::mem::replace(&mut member.announced, term) != term {
            self.devices_of(None).into_iter().for_each(|device| self.greet(stream, device));
        }
        for mut parcel in output.parcels {
            if self.log.memory.table.level() < 3 {
                parcel.undate_sweeps();
            }
            let exchange = &self.exchanges[&stream.exchange];
            let row = |id: &_| self.referee.rows.get(id).map(|row| (row.ticket, row.end.is_some()));
            exchange.members[stream.member].iter().for_each(|member| member.check(&parcel, row));
            self.after(HOP, Happening::Parcel(parcel));
        }
        for (trader, notice) in output.notices {
            self.push(stream, Some(&trader), &notice);
        }
        for (pair, prices) in output.prices {
            self.push(stream, None, &FromExchange::Prices(pair, prices));
        }
    }

    /// Tells a stream that has opened, or whose member has a new role, how things stand.
    pub(super) fn greet(&mut self, stream: Stream, device: Device) {
        let Some(Member { book, .. }) = self.member(stream) else { return };
        let markets = book.markets().filter(|_| book.term().is_some());
        let prices = markets.map(|pair| FromExchange::Prices(pair, book.prices(pair)));
        for message in
            Vec::from_iter([FromExchange::Leading(book.term())].into_iter().chain(prices))
        {
            self.tell_desk(device, Input::Exchange(stream, message));
        }
    }

    fn push(&mut self, stream: Stream, trader: Option<&PublicKey>, message: &FromExchange) {
        for device in self.devices_of(trader) {
            if matches!(message, FromExchange::Leading(_) | FromExchange::Prices(..)) {
                self.tell_desk(device, Input::Exchange(stream, message.clone()));
            } else if let Some(message) = self.distort(stream.exchange, device, message.clone()) {
                self.send_to_desk(device, Input::Exchange(stream, message));
            }
        }
    }
}
