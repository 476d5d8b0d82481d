//! The reference traffic, generated as it is sent.
//!
//! There are 100 tokens with Zipf(1.0) popularity. Twenty makers hold all of them and are on one side
//! of 80% of trades. Other traders are drawn by Zipf(1.0); 80% of them deal in 2 or 3 tokens, 19% in
//! 4 to 8 and 1% in 30 or more. Trade sizes span three orders of magnitude, and so do prices.

use std::ops::Range;
use std::time::Duration;

use foldhash::HashSet;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

use super::arrivals::{Arrivals, Burst};
use super::market::{Market, TOKENS, zipf};
use super::{Funding, Making, Share, Side, Token, Trade, Trader, Workload, fee_tokens_for};

const MAKER_SHARE: f64 = 0.8;

// Values are in a common unit of account. Each range is drawn from log-uniformly.
const UNITS_PER_VALUE: Range<f64> = 1.0..1e3;
pub(super) const TRADE_VALUE: Range<f64> = 1e2..1e5;
const MAKER_HOLDING_VALUE: Range<f64> = 1e7..1e8;
const QUIET_HOLDING_VALUE: Range<f64> = 1e5..1e6;

/// Traders busier than this rank hold more, by the square root of how much busier they are, because
/// that is how far a balance wanders.
const QUIET_RANK: f64 = 10_000.0;

/// Pairs that a trader proposes to others before turning to a maker. Only tiny markets run out.
const PAIR_DRAWS: usize = 4;

/// The parameters of the reference traffic. Equal parameters give equal trades.
#[derive(Clone, Copy, Debug)]
pub struct Reference {
    /// Trades a second, outside spikes and the burst.
    pub rate: f64,
    /// Makers included. With fewer than 40, half are makers.
    pub traders: u32,
    pub length: Duration,
    pub seed: u64,
    pub burst: Option<Burst>,
}

/// Parameters that describe no traffic.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ReferenceError {
    #[error("a rate of {0} trades a second is out of range; give one above 0 and up to 1000000")]
    Rate(f64),
    #[error("a trade takes two traders; give at least 2")]
    TooFewTraders,
    #[error("the burst starts after the run ends; start it earlier or run for longer")]
    LateBurst,
}

impl Reference {
    /// Draws the traders and their funds. The trades never overdraw if taken in order.
    pub fn workload(&self) -> Result<Workload, ReferenceError> {
        self.workload_over(TOKENS)
    }

    /// [`Self::workload`] for a chain that may have fewer `tokens` than the traffic.
    pub fn workload_over(&self, tokens: usize) -> Result<Workload, ReferenceError> {
        self.share_over(tokens, Share::WHOLE)
    }

    /// The same for only the trades in the markets of `share`.
    ///
    /// Most traders could deal in several shares, and a block takes only so many deposits. So a share
    /// draws its trades beforehand, and leaves out the traders and holdings that those never touch.
    pub fn share_over(&self, tokens: usize, share: Share) -> Result<Workload, ReferenceError> {
        let workload = self.fund_all(tokens, share)?;
        if share == Share::WHOLE {
            return Ok(workload);
        }
        let used = self.fund_all(tokens, share)?.trades.flat_map(holdings_of).collect();
        Ok(narrow(workload, &used))
    }

    /// The trades of `share`, with the traders and funds of the whole traffic.
    fn fund_all(&self, tokens: usize, share: Share) -> Result<Workload, ReferenceError> {
        let tokens = tokens.clamp(2, TOKENS);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let arrivals = self.arrivals(&mut rng)?;
        let market =
            Market::draw(self.traders, tokens, &mut rng).ok_or(ReferenceError::TooFewTraders)?;
        let (mut dealer, funding) = Dealer::new(market, rng);
        let trades = arrivals.zip(1..).filter_map(move |(due, row)| {
            let [maker, taker] = dealer.deal(share)?;
            Some(Trade { row, due, maker, taker })
        });
        Ok(Workload {
            traders: (0..self.traders.into()).collect(),
            tokens,
            funding,
            fee_tokens: self.fee_tokens(),
            making: Making::Requoting,
            trades: Box::new(trades),
        })
    }

    /// Enough for one taker to pay for every trade, as the busiest has millions in a long run.
    pub(super) fn fee_tokens(&self) -> u64 {
        let rate = self.burst.map_or(self.rate, |burst| burst.rate.max(self.rate));
        fee_tokens_for(rate * self.length.as_secs_f64())
    }

    pub(super) fn arrivals(
        &self,
        rng: &mut Xoshiro256PlusPlus,
    ) -> Result<Arrivals, ReferenceError> {
        let rates = [Some(self.rate), self.burst.map(|burst| burst.rate)];
        if let Some(rate) = rates.into_iter().flatten().find(|&rate| !(rate > 0.0 && rate <= 1e6)) {
            return Err(ReferenceError::Rate(rate));
        }
        if self.burst.is_some_and(|burst| burst.start >= self.length) {
            return Err(ReferenceError::LateBurst);
        }
        Ok(Arrivals::new(self.rate, self.length, self.burst, Xoshiro256PlusPlus::from_rng(rng)))
    }
}

/// The holdings that a trade changes.
fn holdings_of(Trade { maker, taker, .. }: Trade) -> [(Trader, Token); 4] {
    [
        (maker.trader, maker.token),
        (maker.trader, taker.token),
        (taker.trader, maker.token),
        (taker.trader, taker.token),
    ]
}

/// Keeps only the holdings that are `used`, and their traders.
fn narrow(workload: Workload, used: &HashSet<(Trader, Token)>) -> Workload {
    let mut places = vec![0; workload.traders.len()];
    let mut funding = workload.funding;
    funding.retain(|funds| used.contains(&(funds.trader, funds.token)));
    let mut traders = Vec::new();
    for holdings in funding.chunk_by_mut(|one, other| one.trader == other.trader) {
        let former = holdings[0].trader as usize;
        places[former] = traders.len() as Trader;
        traders.push(workload.traders[former]);
        holdings.iter_mut().for_each(|funds| funds.trader = places[former]);
    }
    let trades = workload.trades.map(move |trade| {
        let own = |side: Side| Side { trader: places[side.trader as usize], ..side };
        Trade { maker: own(trade.maker), taker: own(trade.taker), ..trade }
    });
    Workload { traders, funding, trades: Box::new(trades), ..workload }
}

/// Draws trades that both sides can pay for.
struct Dealer {
    rng: Xoshiro256PlusPlus,
    market: Market,
    units_per_value: [f64; TOKENS],
    /// Every trader's balances, end to end.
    balances: Vec<u64>,
    first_balance: Vec<usize>,
}

impl Dealer {
    fn new(market: Market, mut rng: Xoshiro256PlusPlus) -> (Self, Vec<Funding>) {
        let units_per_value: [f64; TOKENS] =
            std::array::from_fn(|_| log_uniform(UNITS_PER_VALUE, &mut rng));
        let (mut funding, mut first_balance) = (Vec::new(), Vec::new());
        for (trader, portfolio) in (0u32..).zip(&market.portfolios) {
            first_balance.push(funding.len());
            let (values, scale) = match trader.checked_sub(market.makers) {
                None => (MAKER_HOLDING_VALUE, 1.0),
                Some(rank) => {
                    (QUIET_HOLDING_VALUE, (QUIET_RANK * zipf(rank as usize)).sqrt().max(1.0))
                }
            };
            funding.extend(portfolio.tokens().map(|token| {
                let value = scale * log_uniform(values.clone(), &mut rng);
                Funding {
                    trader,
                    token,
                    amount: (value * units_per_value[usize::from(token)]) as u64,
                }
            }));
        }
        let balances = funding.iter().map(|funds| funds.amount).collect();
        (Self { rng, market, units_per_value, balances, first_balance }, funding)
    }

    /// `None` if the next trade is in another share.
    fn deal(&mut self, share: Share) -> Option<[Side; 2]> {
        loop {
            let ([maker, taker], [a, b]) = self.draw_parties();
            let value = log_uniform(TRADE_VALUE, &mut self.rng);
            if !share.has([a, b]) {
                return None;
            }
            // Whoever has run out of one token has the other, so the trade can usually be turned around.
            for [maker_token, taker_token] in [[a, b], [b, a]] {
                let sides =
                    [self.side(maker, maker_token, value), self.side(taker, taker_token, value)];
                if sides.iter().all(|side| *self.balance(side.trader, side.token) >= side.amount) {
                    for (side, other) in sides.into_iter().zip([taker, maker]) {
                        *self.balance(side.trader, side.token) -= side.amount;
                        *self.balance(other, side.token) += side.amount;
                    }
                    return Some(sides);
                }
            }
        }
    }

    fn draw_parties(&mut self) -> ([Trader; 2], [Token; 2]) {
        let Self { market, rng, .. } = self;
        let taker = market.draw_taker(rng);
        if !rng.random_bool(MAKER_SHARE) {
            for _ in 0..PAIR_DRAWS {
                let pair = market.draw_pair(taker, rng);
                if let Some(peer) = market.draw_peer(taker, pair, rng) {
                    return ([peer, taker], pair);
                }
            }
        }
        ([market.draw_maker(rng), taker], market.draw_pair(taker, rng))
    }

    fn side(&self, trader: Trader, token: Token, value: f64) -> Side {
        Side { trader, token, amount: (value * self.units_per_value[usize::from(token)]) as u64 }
    }

    fn balance(&mut self, trader: Trader, token: Token) -> &mut u64 {
        let trader = trader as usize;
        &mut self.balances
            [self.first_balance[trader] + self.market.portfolios[trader].position(token)]
    }
}

pub(super) fn log_uniform(range: Range<f64>, rng: &mut impl Rng) -> f64 {
    rng.random_range(range.start.ln()..range.end.ln()).exp()
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    fn reference(traders: u32, seed: u64) -> Reference {
        Reference { rate: 2000.0, traders, length: Duration::from_secs(50), seed, burst: None }
    }

    fn trades(traders: u32, seed: u64) -> Vec<Trade> {
        reference(traders, seed).workload().unwrap().trades.collect()
    }

    fn share<T>(items: &[T], test: impl Fn(&T) -> bool) -> f64 {
        items.iter().filter(|item| test(item)).count() as f64 / items.len() as f64
    }

    #[test]
    fn the_seed_decides_the_trades() {
        assert!(trades(100, 1) == trades(100, 1));
        assert!(trades(100, 1) != trades(100, 2));
    }

    #[test]
    fn shares_have_no_market_in_common_and_add_up_to_the_whole() {
        let mut owners = HashMap::new();
        let mut count = 0;
        for name in ["1/3", "2/3", "3/3"] {
            let workload = reference(5000, 1).share_over(TOKENS, name.parse().unwrap()).unwrap();
            assert!(workload.traders.len() < 5000);
            let mut held = HashMap::new();
            held.extend(workload.funding.iter().map(|row| ((row.trader, row.token), row.amount)));
            for Trade { maker, taker, .. } in workload.trades {
                let market = (maker.token.min(taker.token), maker.token.max(taker.token));
                assert_eq!(*owners.entry(market).or_insert(name), name);
                for (side, other) in [(maker, taker), (taker, maker)] {
                    let balance = held.get_mut(&(side.trader, side.token)).unwrap();
                    *balance = balance.checked_sub(side.amount).unwrap();
                    *held.get_mut(&(other.trader, side.token)).unwrap() += side.amount;
                }
                count += 1;
            }
        }
        assert!(trades(5000, 1).len().abs_diff(count) < count / 100);
        assert!(["0/3", "4/3", "1/0", "3"].iter().all(|text| text.parse::<Share>().is_err()));
    }

    #[test]
    fn a_share_funds_only_what_its_trades_touch() {
        let workload = reference(5000, 1).share_over(TOKENS, "2/6".parse().unwrap()).unwrap();
        let used = HashSet::from_iter(workload.trades.flat_map(holdings_of));
        assert!(used == workload.funding.iter().map(|row| (row.trader, row.token)).collect());
    }

    #[test]
    fn portfolios_have_the_stated_sizes() {
        let mut sizes = vec![0; 50_000];
        reference(50_000, 1)
            .workload()
            .unwrap()
            .funding
            .iter()
            .for_each(|funds| sizes[funds.trader as usize] += 1);
        let (makers, others) = sizes.split_at(20);
        assert!(makers.iter().all(|&size| size == 100));
        for (range, expected) in [(2..=3, 0.80), (4..=8, 0.19), (30..=100, 0.01)] {
            assert!(
                (share(others, |size| range.contains(size)) / expected - 1.0).abs() < 0.1,
                "{range:?}"
            );
        }
    }

    #[test]
    fn makers_are_in_four_trades_of_five_and_takers_follow_zipf() {
        let trades = trades(10_000, 1);
        assert!((share(&trades, |trade| trade.maker.trader < 20) - 0.8).abs() < 0.01);
        let total: f64 = (0..9_980).map(zipf).sum();
        for rank in [0, 1, 9] {
            let seen = share(&trades, |trade| trade.taker.trader == 20 + rank);
            assert!((seen * total / zipf(rank as usize) - 1.0).abs() < 0.1, "rank {rank}");
        }
    }

    #[test]
    fn traded_tokens_follow_zipf() {
        // A few busy traders' portfolios sway any one seed.
        let tokens: Vec<Token> = (0..8)
            .flat_map(|seed| trades(10_000, seed))
            .flat_map(|t| [t.maker.token, t.taker.token])
            .collect();
        let total: f64 = (0..TOKENS).map(zipf).sum();
        for ranks in [0..1, 1..4, 4..20, 20..100] {
            let expected = ranks.clone().map(zipf).sum::<f64>() / total;
            let seen = share(&tokens, |&token| ranks.contains(&usize::from(token)));
            assert!((seen / expected - 1.0).abs() < 0.15, "{ranks:?}: {seen} against {expected}");
        }
    }

    #[test]
    fn traders_deal_only_in_their_own_tokens_and_never_overdraw() {
        for traders in [2, 3, 50, 5000] {
            let workload = reference(traders, 3).workload().unwrap();
            let mut held: HashMap<_, _> =
                workload.funding.iter().map(|f| ((f.trader, f.token), f.amount)).collect();
            for Trade { maker, taker, .. } in workload.trades {
                assert!(maker.trader != taker.trader && maker.token != taker.token);
                for (side, other) in [(maker, taker), (taker, maker)] {
                    let balance = held.get_mut(&(side.trader, side.token)).unwrap();
                    assert!((1..=*balance).contains(&side.amount));
                    *balance -= side.amount;
                    *held.get_mut(&(other.trader, side.token)).unwrap() += side.amount;
                }
            }
        }
    }

    #[test]
    fn impossible_parameters_are_refused() {
        let error = |reference: Reference| reference.workload().err();
        assert_eq!(error(reference(1, 0)), Some(ReferenceError::TooFewTraders));
        assert_eq!(
            error(Reference { rate: 0.0, ..reference(9, 0) }),
            Some(ReferenceError::Rate(0.0))
        );
        let burst = Some(Burst {
            rate: 9.0,
            start: Duration::from_secs(50),
            length: Duration::from_secs(1),
        });
        assert_eq!(error(Reference { burst, ..reference(9, 0) }), Some(ReferenceError::LateBurst));
    }
}
