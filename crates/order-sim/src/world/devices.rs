//! Does for each desk what a wallet does: it carries messages, keeps records, and makes calls.

use std::time::{Duration, Instant};

use rand::RngExt;
use veil_desk::{
    Call, CallId, Checked, Desk, Fill, Input, Output, Permit, Report, Setup, Stream, Wish,
    order_id, trader_key,
};
use veil_market::{Ask, FundingMove, GatewayRequest, OrderId, Time, ToExchange};
use veil_protocol::{Action, Asset, Receipt, RulesVersion, Seed};

use super::state::{Answered, Device, HOP, Happening, Host, Made, Trader, World};
use crate::disk::Disk;
use crate::testimony::{Asked, check_fill};
use crate::trace::{show_outcome, show_wish, trace};

impl World {
    /// The first device of a new trader, who has deposited one note with these base units.
    pub fn trader(&mut self, funds: &[(Asset, u64)]) -> Device {
        let seed = Seed::from_entropy(&self.rng.random::<[u8; 16]>());
        let key = trader_key(&seed, &self.log.memory.chain()).public();
        let (deposits, funds_in, actions) = Default::default();
        self.traders.push(Trader { seed, key, deposits, funds: funds_in, actions });
        let device = self.add_device(self.traders.len() - 1, None);
        self.deposit(device, funds);
        self.run(Duration::from_millis(20));
        device
    }

    /// A new folder with the phrase of `device`.
    pub fn restore_phrase(&mut self, device: Device) -> Device {
        self.add_device(self.devices[device.0].trader, None)
    }

    /// A copy of the synced part of the folder of `device`.
    pub fn copy_folder(&mut self, device: Device) -> Device {
        self.add_device(self.devices[device.0].trader, Some(device))
    }

    /// Kills the program. The disk keeps some of its unsynced records, and its calls get no outcomes.
    pub fn crash(&mut self, device: Device) {
        trace(self.now, || Some(format!("{device:?} crashes")));
        let start = self.next_number();
        let host = &mut self.devices[device.0];
        host.desk = None;
        host.poll_at = None;
        host.wakes = self.now;
        host.start = start;
        host.disk.crash(|unsynced| self.rng.random_range(0..=unsynced));
    }

    pub fn start(&mut self, device: Device) {
        self.start_with_clock(device, 0);
    }

    /// The machine's time of day is `ahead_ms` ahead of the log's.
    pub fn start_with_clock(&mut self, device: Device, ahead_ms: i64) {
        if self.devices[device.0].desk.is_some() {
            return;
        }
        let start = self.next_number();
        let entropy = self.rng.random();
        let time_of_day = Time(self.time().0.saturating_add_signed(ahead_ms * 1000));
        let host = &mut self.devices[device.0];
        let trader = &self.traders[host.trader];
        let history = Box::new(host.disk.facts.clone());
        let setup = Setup {
            seed: trader.seed.clone(),
            chain: self.chain.clone(),
            folder: host.folder,
            entropy,
            time_of_day,
            history,
        };
        host.desk = Some(Desk::start(setup, &host.disk.records(), self.now));
        host.start = start;
        // The wallet's scan finds every deposit again.
        for deposit in trader.deposits.clone() {
            self.input(device, deposit);
        }
        self.set_online(device, self.devices[device.0].is_online);
        self.poll_after(device, Duration::ZERO);
    }

    pub fn set_online(&mut self, device: Device, is_online: bool) {
        self.devices[device.0].is_online = is_online;
        for stream in self.streams() {
            if is_online {
                self.greet(stream, device)
            } else {
                self.tell_desk(device, Input::Closed(stream))
            }
        }
    }

    /// Stops the program for `span`, while its clock goes on.
    pub fn pause(&mut self, device: Device, span: Duration) {
        trace(self.now, || Some(format!("{device:?} pauses for {span:?}")));
        let host = &mut self.devices[device.0];
        if host.desk.is_none() || host.wakes > self.now {
            return;
        }
        (host.wakes, host.poll_at) = (self.now + span, None);
        let waiting = self.calls.values_mut().filter(|made| made.device == device);
        waiting.for_each(|made| made.deadline += span);
        self.poll_after(device, span);
    }

    /// The same, and its links break, as a laptop's do.
    pub fn sleep(&mut self, device: Device, span: Duration) {
        self.pause(device, span);
        if self.devices[device.0].is_online {
            self.set_online(device, false);
            self.after(span, Happening::Wake(device));
        }
    }

    /// How long its disk takes over a sync.
    pub fn set_sync_time(&mut self, device: Device, time: Duration) {
        self.devices[device.0].sync_time = time;
    }

    pub fn set_distance(&mut self, device: Device, one_way: Duration) {
        self.devices[device.0].distance = one_way;
    }

    pub fn is_running(&self, device: Device) -> bool {
        self.devices[device.0].desk.is_some()
    }

    pub fn desk(&self, device: Device) -> &Desk {
        self.devices[device.0].desk.as_ref().expect("the device is running")
    }

    /// The fills on its disk.
    pub fn fills(&self, device: Device) -> &[Fill] {
        &self.devices[device.0].disk.fills
    }

    /// How many actions its disk has for the rest of the wallet.
    pub fn filed_spends(&self, device: Device) -> usize {
        self.devices[device.0].disk.spends
    }

    pub fn bytes_to_start(&self, device: Device) -> usize {
        self.devices[device.0].disk.bytes_to_start()
    }

    /// The processor time that its desk has taken.
    pub fn busy(&self, device: Device) -> Duration {
        self.devices[device.0].busy
    }

    /// How many messages it has sent to exchanges' leaders.
    pub fn messages(&self, device: Device) -> usize {
        self.devices[device.0].messages
    }

    pub fn gateway_requests(&self, device: Device) -> usize {
        self.devices[device.0].gateway_requests
    }

    pub fn order_id(&self, device: Device, request_id: &str) -> OrderId {
        order_id(&self.trader_of(device).seed, &self.log.memory.chain(), request_id)
    }

    /// A request id whose date is so many milliseconds ahead of the log's clock.
    pub fn dated_id(&self, name: &str, ahead_ms: i64) -> String {
        format!("{name}@{}", self.time().0.saturating_add_signed(1000 * ahead_ms))
    }

    /// Makes a call and waits for its outcome.
    pub fn ask(&mut self, device: Device, request_id: &str, wish: Wish) -> Answered {
        let call = self.call(device, request_id, wish);
        self.wait(call)
    }

    pub fn call(&mut self, device: Device, request_id: &str, wish: Wish) -> CallId {
        self.call_under(None, device, request_id, wish)
    }

    pub fn call_under(
        &mut self,
        permit: Option<Permit>,
        device: Device,
        request_id: &str,
        wish: Wish,
    ) -> CallId {
        self.make_call(self.now, permit, device, request_id, wish)
    }

    /// Gives the desk a call that has lain unread since it `arrived`.
    pub fn call_as_of(
        &mut self,
        arrived: Duration,
        device: Device,
        request_id: &str,
        wish: Wish,
    ) -> CallId {
        self.make_call(arrived, None, device, request_id, wish)
    }

    fn make_call(
        &mut self,
        arrived: Duration,
        permit: Option<Permit>,
        device: Device,
        request_id: &str,
        wish: Wish,
    ) -> CallId {
        let id = CallId(self.next_number());
        let order = (self.trader_of(device).key, self.order_id(device, request_id));
        let is_immediate = matches!(wish, Wish::Place(place) if place.is_immediate());
        if let Wish::Place(place) = wish {
            self.testimony.see_size(order, place.side, place.size);
        }
        let asked = Asked {
            order,
            start: self.devices[device.0].start,
            places: matches!(wish, Wish::Place(_) | Wish::Replace { .. }),
            cancels: matches!(wish, Wish::Cancel { .. } | Wish::Sweep { .. }),
        };
        let patience = Duration::from_secs(if is_immediate { 2 } else { 10 });
        let deadline = (arrived + patience).max(self.devices[device.0].wakes + HOP);
        trace(self.now, || Some(format!("{device:?} {id:?} {}: {}", order.1, show_wish(&wish))));
        self.testimony.see_call(&asked, self.log.began + arrived);
        self.calls.insert(id, Made { device, asked, arrived, deadline, answered: None });
        let call = Call {
            id,
            request_id: request_id.into(),
            first_sent: request_id
                .split_once('@')
                .and_then(|(_, date)| date.parse().ok())
                .map(Time),
            is_new: self.request_ids.insert(order),
            arrived,
            patience: None,
            origin: veil_desk::Origin::Here,
            wish,
        };
        let input = match permit {
            Some(permit) => Input::LimitedCall(call, permit.into()),
            None => Input::Call(call),
        };
        self.input(device, input);
        id
    }

    pub fn answer(&self, call: CallId) -> Option<&Answered> {
        self.calls[&call].answered.as_ref()
    }

    pub fn wait(&mut self, call: CallId) -> Answered {
        while self.answer(call).is_none() {
            assert!(
                self.now < self.calls[&call].deadline + Duration::from_secs(60),
                "a call has no outcome"
            );
            self.step();
        }
        self.answer(call).cloned().expect("it has one now")
    }

    /// Gives the desk an input now, if it is running.
    pub fn input(&mut self, device: Device, input: Input) {
        let host = &mut self.devices[device.0];
        if host.wakes > self.now {
            let (pause, start) = (host.wakes - self.now, host.start);
            return self.after(pause, Happening::AtDesk(device, start, Box::new(input)));
        }
        let began = Instant::now();
        if let Some(desk) = &mut host.desk {
            // Every second device checks signatures ahead of its desk, so that lies meet both ways.
            let input = match input {
                Input::Exchange(stream, message) if device.0 % 2 == 1 => Input::Checked(
                    stream,
                    Checked::all(&self.chain.charter, vec![message]).remove(0),
                ),
                other => other,
            };
            desk.handle(input, self.now);
            host.busy += began.elapsed();
            self.poll_after(device, Duration::ZERO);
        }
    }

    pub(super) fn at_desk(&mut self, device: Device, start: u64, input: Input) {
        if self.devices[device.0].start == start {
            self.input(device, input);
        }
    }

    pub(super) fn finish_sync(&mut self, device: Device, start: u64, number: u64) {
        if self.devices[device.0].start == start {
            self.devices[device.0].disk.sync(number);
            self.input(device, Input::Synced(number));
        }
    }

    pub(super) fn poll(&mut self, device: Device) {
        let host = &mut self.devices[device.0];
        let began = Instant::now();
        let Some(desk) = host.desk.as_mut().filter(|_| host.poll_at == Some(self.now)) else {
            return;
        };
        let outputs = desk.poll(self.now);
        let wake = desk.wake_at();
        host.busy += began.elapsed();
        host.poll_at = None;
        assert!(wake > self.now, "a desk wants to be polled without end");
        self.poll_after(device, wake - self.now);
        outputs.into_iter().for_each(|output| self.perform(device, output));
    }

    fn poll_after(&mut self, device: Device, delay: Duration) {
        let at = self.now + delay;
        let host = &mut self.devices[device.0];
        if host.poll_at.is_none_or(|planned| at < planned) {
            host.poll_at = Some(at);
            self.after(delay, Happening::Poll(device));
        }
    }

    fn add_device(&mut self, trader: usize, original: Option<Device>) -> Device {
        let original = original.map(|original| &self.devices[original.0]);
        self.devices.push(Host {
            trader,
            folder: original.map_or_else(|| self.rng.random(), |host| host.folder),
            disk: original.map_or_else(Disk::default, |host| host.disk.copy()),
            desk: None,
            start: 0,
            poll_at: None,
            is_online: true,
            wakes: Duration::ZERO,
            last_told_fill: 0,
            sync_time: 2 * HOP,
            distance: HOP,
            busy: Duration::ZERO,
            messages: 0,
            gateway_requests: 0,
        });
        let device = Device(self.devices.len() - 1);
        self.start(device);
        device
    }

    fn perform(&mut self, device: Device, output: Output) {
        let host = &mut self.devices[device.0];
        let start = host.start;
        if let Output::ToMember(_, ToExchange::Request(signed))
        | Output::ToAllMembers(_, ToExchange::Request(signed))
        | Output::ToGateway(GatewayRequest { signed, .. }) = &output
            && matches!(signed.request.ask, Ask::Sweep(_))
        {
            self.referee.sweepers.insert((signed.request.nonce, start));
        }
        match output {
            Output::ToMember(stream, message) => {
                host.messages += 1;
                if let ToExchange::Open(open) = &message {
                    let shown = open.plain().and_then(|open| open.funding_move.as_ref());
                    let is_plain = matches!(shown, Some(FundingMove::Plain(_)));
                    assert!(!is_plain, "an exchange was shown a move");
                    let is_hidden = open.plain().is_none() && open.ticket().masks_note();
                    let must_be = self.chain.charter.version() >= RulesVersion::Seventh;
                    assert_eq!(is_hidden, must_be, "orders are sealed under the seventh rules");
                    let open = open.unseal(&self.log.memory.move_key).expect("the seal is good");
                    self.referee.see_signed(&open);
                    self.testimony.see_signed(&open, start, &self.referee);
                    if let Some(FundingMove::Plain(action)) = &open.funding_move {
                        self.note_action(device, action);
                    }
                }
                self.send(device, Happening::AtMember(stream, device, message));
            }
            Output::ToAllMembers(exchange, message) => {
                for member in 0..self.exchanges[&exchange].members.len() {
                    self.send(
                        device,
                        Happening::AtMember(Stream { exchange, member }, device, message.clone()),
                    );
                }
            }
            Output::ToGateway(signed) => {
                host.gateway_requests += 1;
                self.send(device, Happening::Request(signed));
            }
            Output::Submit { action, .. } => {
                self.note_action(device, &action);
                self.send(device, Happening::Submit(device, action));
            }
            Output::LookUp(number, nullifiers) => {
                self.send(device, Happening::LookUp(device, number, nullifiers))
            }
            Output::Append(record) => host.disk.append(&record, false),
            Output::Checkpoint(record) => host.disk.append(&record, true),
            Output::Sync(number) => {
                host.disk.ask_sync(number);
                let time = host.sync_time;
                self.after(time, Happening::Sync(device, start, number));
            }
            Output::Report(Report::Fill(fill)) if fill.voids.is_some() => {
                host.last_told_fill = fill.sequence
            }
            Output::Report(Report::Fill(fill)) => {
                check_fill(
                    &fill,
                    &self.traders[host.trader].key,
                    &host.disk.fills,
                    host.last_told_fill,
                    &self.referee,
                );
                let is_genuine =
                    |receipt: &Receipt| self.chain.charter.signer_of(receipt).is_some();
                assert!(
                    fill.receipt.as_ref().is_none_or(is_genuine),
                    "a fill has a forged receipt"
                );
                host.last_told_fill = fill.sequence;
            }
            Output::Report(Report::Outcome {
                call,
                outcome,
                is_repeat,
                moves,
                may_lack_moves,
                ..
            }) => {
                let (moves, after) = (moves.len(), self.now - self.calls[&call].arrived);
                self.take_outcome(
                    call,
                    Answered { outcome, is_repeat, moves, may_lack_moves, after },
                )
            }
            Output::Report(Report::Order(summary, _)) => {
                let trader = self.traders[host.trader].key;
                self.testimony.see_shown(trader, &summary, &self.referee)
            }
        }
    }

    pub(super) fn note_action(&mut self, device: Device, action: &Action) {
        let legs = action.legs().iter().map(|leg| leg.signed.order.head.nullifier());
        self.traders[self.devices[device.0].trader].actions.extend(legs);
    }

    fn take_outcome(&mut self, call: CallId, answered: Answered) {
        let outcome = &answered.outcome;
        let made = self.calls.get_mut(&call).expect("the call was made");
        trace(self.now, || Some(format!("{:?} {call:?}: {}", made.device, show_outcome(outcome))));
        let latest = made.deadline + self.devices[made.device.0].sync_time;
        assert!(self.now <= latest, "a call was answered after its deadline");
        self.testimony.see_outcome(&made.asked, outcome, &self.referee);
        assert!(made.answered.replace(answered).is_none(), "a call was answered twice");
    }
}
