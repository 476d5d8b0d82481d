//! The matcher between a log in memory and one trader, with its two streams in every order.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use veil_api::orders::{FromLog, SignedEntry, ToLog};
use veil_api::trading::Rejection;
use veil_market::{
    Ask, Claim, Command, Decline, ExchangeId, Kind, LimitOrder, Market, MemberId, Open, OrderId,
    Parcel, Rate, Side, ToExchange,
};
use veil_orders::testing::{Committed, MemoryLog, Trader};
use veil_orders::{Input, Sender};
use veil_protocol::{Asset, Balances, HEIGHT_LIMIT};
use veil_rpc::Client;

use super::chunk::Verdict;
use super::state::Matcher;
use crate::log::{Candidacy, Followed, News};
use crate::shared::Shared;

const EXCHANGE: ExchangeId = ExchangeId(0);

struct Scene {
    log: MemoryLog,
    matcher: Matcher,
    trader: Trader,
    to_log: mpsc::UnboundedReceiver<ToLog>,
    withdrawn: CancellationToken,
    began: Instant,
}

impl Scene {
    fn standing_by() -> Self {
        let log = MemoryLog::default();
        let mut scene = Self {
            matcher: Matcher::new(Arc::new(Shared::new(log.chain(), EXCHANGE))),
            trader: Trader::new(1, log.chain()),
            log,
            to_log: mpsc::unbounded_channel().1,
            withdrawn: CancellationToken::new(),
            began: Instant::now(),
        };
        scene.hear_image();
        scene
    }

    fn leading() -> Self {
        let mut scene = Self::standing_by();
        let grant = scene.claim();
        scene.hear_followed(&grant);
        scene.hear_led(&grant);
        scene
    }

    /// Returns the entry that grants it.
    fn claim(&mut self) -> Committed {
        let member = MemberId(self.log.now.0);
        let to_log;
        (to_log, self.to_log) = mpsc::unbounded_channel();
        self.withdrawn = CancellationToken::new();
        let _withdrawal = self.withdrawn.clone().drop_guard();
        self.hear(News::Claimed(Candidacy { member, to_log, _withdrawal }));
        self.log.commit([Input::Claim(Claim { exchange: EXCHANGE, member })])
    }

    fn hear(&mut self, news: News) {
        self.matcher.hear(news);
        self.matcher.flush();
    }

    fn hear_image(&mut self) {
        self.hear(News::Followed(Followed::Image(Box::new(
            self.log.table.freeze().image(EXCHANGE),
        ))));
    }

    fn hear_followed(&mut self, committed: &Committed) {
        self.hear(News::Followed(Followed::Entry(committed.entry_for(EXCHANGE))));
    }

    fn hear_led(&mut self, committed: &Committed) {
        let answers = committed.answers_for(Sender::Exchange(EXCHANGE));
        self.hear(News::Led(FromLog::Entry(Box::new(SignedEntry {
            entry: committed.entry_for(EXCHANGE),
            stamp: committed.stamp,
            paths: answers.into_iter().map(Into::into).collect(),
            receipts: Vec::new(),
        }))));
    }

    fn send(&mut self, message: ToExchange, is_over_limit: bool) -> Result<(), Rejection> {
        self.judge(Verdict::Sound { message, is_over_limit })
    }

    fn judge(&mut self, verdict: Verdict) -> Result<(), Rejection> {
        let result = self.matcher.take_item(self.trader.key, verdict);
        self.matcher.flush();
        result
    }

    fn ask(&mut self, ask: Ask, is_over_limit: bool) -> Result<(), Rejection> {
        let request = self.trader.request(ask, self.log.table.moment());
        self.send(ToExchange::Request(request), is_over_limit)
    }

    fn sale(&mut self) -> Open {
        let market = Market { base: Asset(2), quote: Asset(1) };
        let size = 1_000_000_000;
        let price = Rate::new(2, 1).unwrap();
        let order = LimitOrder {
            market,
            side: Side::Sell,
            size,
            price,
            kind: Kind::PostOnly,
            expiry: HEIGHT_LIMIT - 1,
        };
        let held = self.trader.note(Balances::of(0, &[(market.base, size)]).unwrap());
        self.log.deposit(&held.note);
        let ticket = self.trader.ticket(EXCHANGE, order, self.log.table.moment());
        self.trader.sign(ticket, &held)
    }

    /// Has the log open a row, of which the matcher has not heard yet.
    fn place(&mut self) -> (OrderId, Committed) {
        let open = self.sale();
        let id = open.ticket.id;
        self.send(ToExchange::Open(open.into()), false).unwrap();
        let parcel = self.parcels().remove(0);
        (id, self.log.send(parcel).unwrap())
    }

    /// Sends so many orders at one moment, each under a new key. Returns how many the log opened.
    fn flood(&mut self, quota: &Arc<Client>, orders: usize) -> usize {
        let (now, before) = (self.began, self.state().1);
        for _ in 0..orders {
            self.trader = Trader::new(self.log.now.0, self.log.chain());
            let message = ToExchange::Open(self.sale().into());
            let verdict = Verdict::Sound { message, is_over_limit: false };
            self.matcher.take_within(quota, self.trader.key, verdict, now).unwrap();
            self.matcher.flush();
            for parcel in self.parcels() {
                let committed = self.log.send(parcel).unwrap();
                self.hear_led(&committed);
            }
        }
        self.state().1 - before
    }

    fn parcels(&mut self) -> Vec<Parcel> {
        let sent = std::iter::from_fn(|| self.to_log.try_recv().ok());
        sent.filter_map(|sent| if let ToLog::Parcel(parcel) = sent { Some(parcel) } else { None })
            .collect()
    }

    /// Whether it tells traders that it leads, and how many orders it has.
    fn state(&self) -> (bool, usize) {
        (self.matcher.shared.is_leading(), self.matcher.book.order_count())
    }
}

pub fn parcel_of_one_order() -> Parcel {
    let mut scene = Scene::leading();
    let open = scene.sale();
    scene.send(ToExchange::Open(open.into()), false).unwrap();
    scene.parcels().remove(0)
}

#[test]
fn a_log_that_falls_behind_gets_larger_parcels_and_no_more_orders_but_each_cancel_at_once() {
    let mut scene = Scene::leading();
    let mut ids = Vec::new();
    while scene.matcher.shared.credit.available_permits() > 0 {
        let open = scene.sale();
        ids.push(open.ticket.id);
        scene.send(ToExchange::Open(open.into()), false).unwrap();
        assert!(ids.len() < 100, "the streams still have credit");
    }
    assert!(scene.parcels().len() < ids.len() / 2);
    for id in ids {
        scene.ask(Ask::Cancel(vec![id]), false).unwrap();
        assert_eq!(scene.parcels().len(), 1);
    }
}

fn two_quotas() -> [Arc<Client>; 2] {
    let quotas = veil_api::quotas::quotas();
    [1, 2].map(|host| quotas.get([10, 0, 0, host].into(), Instant::now()).unwrap())
}

#[test]
fn one_client_leaves_rows_to_others_whatever_its_keys_and_gets_its_own_back_as_they_end() {
    let ([flooder, other], mut scene) = (two_quotas(), Scene::leading());
    scene.matcher.shared.row_share.store(160, Relaxed);
    assert_eq!(scene.flood(&flooder, 200), 122);
    assert_eq!(scene.flood(&other, 10), 10);
    let held = Arc::strong_count(&other);
    scene.ask(Ask::Sweep(None), false).unwrap();
    let parcel = scene.parcels().remove(0);
    let swept = scene.log.send(parcel).unwrap();
    scene.hear_led(&swept);
    assert_eq!(Arc::strong_count(&other), held - 1);
}

#[test]
fn only_while_the_sequencers_are_crowded_is_a_client_held_to_its_quota() {
    let ([flooder, other], mut scene) = (two_quotas(), Scene::leading());
    assert_eq!(scene.flood(&flooder, 30), 30);
    scene.hear(News::Led(FromLog::Crowded));
    assert_eq!(scene.flood(&flooder, 30), 20);
    assert_eq!(scene.flood(&other, 5), 5);
}

#[test]
fn a_member_leads_once_both_streams_have_brought_its_grant() {
    for [first, second] in
        [[Scene::hear_led, Scene::hear_followed], [Scene::hear_followed, Scene::hear_led]]
    {
        let mut scene = Scene::leading();
        let (_, opened) = scene.place();
        let grant = scene.claim();
        assert_eq!(scene.state(), (false, 0));
        scene.hear_followed(&opened);
        first(&mut scene, &grant);
        assert_eq!(scene.state(), (false, 1));
        second(&mut scene, &grant);
        assert_eq!(scene.state(), (true, 1));
    }
}

#[test]
fn the_late_grant_of_a_claim_that_was_given_up_starts_no_term() {
    let mut scene = Scene::standing_by();
    let given_up = scene.claim();
    let grant = scene.claim();
    scene.hear_led(&grant);
    scene.hear_followed(&given_up);
    assert_eq!(scene.state(), (false, 0));
    scene.hear_followed(&grant);
    assert_eq!(scene.matcher.book.term().unwrap().began, grant.stamp.moment.time);
}

#[test]
fn a_member_whose_new_image_has_passed_over_its_grant_claims_again() {
    let mut scene = Scene::standing_by();
    let grant = scene.claim();
    scene.hear_led(&grant);
    assert!(!scene.withdrawn.is_cancelled());
    scene.hear_image();
    assert!(scene.withdrawn.is_cancelled());
    assert_eq!(scene.state(), (false, 0));
}

#[test]
fn a_leader_outlasts_a_new_image_and_misses_no_entry_when_its_own_stream_ends() {
    let mut scene = Scene::leading();
    scene.hear_image();
    let (_, first) = scene.place();
    scene.hear_led(&first);
    assert_eq!(scene.state(), (true, 1));
    let (_, second) = scene.place();
    scene.hear_followed(&first);
    scene.hear_followed(&second);
    scene.hear(News::Lost);
    assert_eq!(scene.state(), (false, 2));
}

#[test]
fn declines_and_requests_in_flight_are_bounded_and_no_bound_stops_an_orders_first_cancel() {
    let mut scene = Scene::leading();
    let (id, opened) = scene.place();
    scene.hear_led(&opened);
    let ticket = Box::new(scene.sale().ticket);
    let mut decline = || scene.judge(Verdict::Declined(ticket.clone(), Decline::Late));
    assert_eq!((0..10_000).find_map(|_| decline().err()), Some(Rejection::Overloaded));
    let mut read = || scene.ask(Ask::Read(vec![id; 256]), false);
    assert_eq!(read(), Ok(()));
    assert_eq!((0..100).find_map(|_| read().err()), Some(Rejection::Overloaded));
    scene.parcels();

    assert_eq!(scene.ask(Ask::Cancel(vec![OrderId(0)]), true), Err(Rejection::RateLimited));
    assert_eq!(scene.ask(Ask::Cancel(vec![id]), true), Ok(()));
    assert_eq!(scene.ask(Ask::Sweep(None), true), Err(Rejection::RateLimited));
    let commands = Vec::from_iter(scene.parcels().into_iter().flat_map(|parcel| parcel.commands));
    assert!(matches!(commands[..], [Command::Request(_)]));
}

#[test]
fn a_sweep_counts_its_traders_orders_and_a_large_traders_useless_one_is_not_shown_to_the_book() {
    let mut scene = Scene::leading();
    let before = scene.log.table.moment();
    scene.log.commit([]);
    for _ in 0..300 {
        let (_, opened) = scene.place();
        scene.hear_led(&opened);
    }
    for (decided, parcels) in [(before, 0), (scene.log.table.moment(), 1)] {
        let sweep = scene.trader.request(Ask::Sweep(None), decided);
        let message = ToExchange::Request(sweep.clone());
        assert_eq!(scene.matcher.book.visits(&scene.trader.key, &message), 300);
        scene.hear(News::Led(FromLog::Shown(sweep)));
        assert_eq!(scene.parcels().len(), parcels);
    }
}

#[test]
fn in_an_overload_questions_share_the_declines_room_and_cancels_and_timers_do_not() {
    let mut scene = Scene::leading();
    let (start, mut sender) = (Instant::now(), crate::overload::Sender::default());
    let mut overload = scene.matcher.shared.overload.lock();
    for now in (0..10_000).map(|step| start + step * Duration::from_millis(10)) {
        if !overload.is_on() {
            (0..4).for_each(|_| _ = overload.admit(&mut sender, now));
            overload.serve(&mut sender, now);
        }
    }
    drop(overload);
    // The log has taken a hundred orders a second.
    let mut abandon = || scene.ask(Ask::Abandon(vec![OrderId(7)]), false);
    let passed = (0..1_000).take_while(|_| abandon().is_ok()).count();
    assert!((40..=60).contains(&passed), "{passed} passed");
    assert_eq!(scene.ask(Ask::Cancel(vec![OrderId(7)]), false), Ok(()));
    assert_eq!(scene.ask(Ask::Timer { name: 0, deadline: None }, false), Ok(()));
}
