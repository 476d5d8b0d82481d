//! The reference traffic's population: who deals in what, and how often.

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};

use super::{Token, Trader};

pub(super) const TOKENS: usize = 100;
pub(super) const MAKERS: u32 = 20;

/// Draws of a counterparty before concluding that nobody else deals in a pair.
const PEER_DRAWS: usize = 200;

/// The tokens that one trader deals in.
#[derive(Clone, Copy)]
pub(super) struct Portfolio(u128);

impl Portfolio {
    fn draw(rng: &mut impl Rng, popularity: &WeightedIndex<f64>, tokens: usize) -> Self {
        let size = match rng.random_range(0..100) {
            0..80 => rng.random_range(2..=3),
            80..99 => rng.random_range(4..=8),
            _ => rng.random_range(30..=TOKENS),
        };
        let mut portfolio = Self(0);
        while portfolio.len() < size.min(tokens) {
            portfolio.0 |= 1 << rng.sample(popularity);
        }
        portfolio
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    fn holds(self, token: Token) -> bool {
        self.0 >> token & 1 == 1
    }

    fn without(self, token: Token) -> Self {
        Self(self.0 & !(1 << token))
    }

    /// How many of its tokens come before `token`.
    pub fn position(self, token: Token) -> usize {
        Self(self.0 & ((1 << token) - 1)).len()
    }

    pub fn tokens(mut self) -> impl Iterator<Item = Token> + Clone {
        std::iter::from_fn(move || {
            let token = (self.0 != 0).then(|| self.0.trailing_zeros() as Token)?;
            self = self.without(token);
            Some(token)
        })
    }
}

/// Some of the traders, to be drawn by their activity.
struct Crowd {
    members: Vec<Trader>,
    activity: WeightedIndex<f64>,
}

impl Crowd {
    fn new(members: Vec<Trader>, makers: u32) -> Option<Self> {
        let activity =
            WeightedIndex::new(members.iter().map(|trader| zipf((trader - makers) as usize)))
                .ok()?;
        Some(Self { members, activity })
    }

    fn draw(&self, rng: &mut impl Rng) -> Trader {
        self.members[rng.sample(&self.activity)]
    }
}

/// Makers come first, then the other traders from the busiest down.
pub(super) struct Market {
    pub makers: u32,
    pub portfolios: Vec<Portfolio>,
    takers: Crowd,
    holders: Vec<Option<Crowd>>,
    /// By portfolio size, the weight of each token among the others held.
    preferences: Vec<[f64; TOKENS]>,
}

impl Market {
    /// `None` for fewer than two traders.
    pub fn draw(traders: u32, tokens: usize, rng: &mut impl Rng) -> Option<Self> {
        let makers = MAKERS.min(traders.div_ceil(2));
        let popularity = WeightedIndex::new((0..tokens).map(zipf)).ok()?;
        let portfolios: Vec<_> = (0..traders)
            .map(|trader| {
                if trader < makers {
                    Portfolio((1 << tokens) - 1)
                } else {
                    Portfolio::draw(rng, &popularity, tokens)
                }
            })
            .collect();
        let mut holders = vec![Vec::new(); TOKENS];
        for trader in makers..traders {
            portfolios[trader as usize]
                .tokens()
                .for_each(|token| holders[usize::from(token)].push(trader));
        }
        Some(Self {
            makers,
            portfolios,
            takers: Crowd::new((makers..traders).collect(), makers)?,
            holders: holders.into_iter().map(|members| Crowd::new(members, makers)).collect(),
            preferences: (0..=TOKENS).map(preferences).collect(),
        })
    }

    pub fn draw_taker(&self, rng: &mut impl Rng) -> Trader {
        self.takers.draw(rng)
    }

    pub fn draw_maker(&self, rng: &mut impl Rng) -> Trader {
        rng.random_range(0..self.makers)
    }

    /// Two of the trader's tokens, in either order.
    pub fn draw_pair(&self, trader: Trader, rng: &mut impl Rng) -> [Token; 2] {
        let portfolio = self.portfolios[trader as usize];
        let weights = &self.preferences[portfolio.len()];
        let first = draw_token(portfolio, weights, rng);
        let second = draw_token(portfolio.without(first), weights, rng);
        if rng.random() { [first, second] } else { [second, first] }
    }

    /// Another trader who is no maker and deals in both tokens.
    pub fn draw_peer(
        &self,
        trader: Trader,
        [a, b]: [Token; 2],
        rng: &mut impl Rng,
    ) -> Option<Trader> {
        let (common, rare) = (a.min(b), a.max(b));
        let holders = self.holders[usize::from(rare)].as_ref()?;
        (0..PEER_DRAWS)
            .map(|_| holders.draw(rng))
            .find(|&peer| peer != trader && self.portfolios[peer as usize].holds(common))
    }
}

/// The Zipf(1.0) weight of a rank, counted from 0.
pub(crate) fn zipf(rank: usize) -> f64 {
    1.0 / (rank + 1) as f64
}

/// Popularity has already decided who holds a token, and applying it again would square it. So a
/// holder weighs a token by its popularity over the chance of holding it, which leaves the trades
/// of all traders together at Zipf(1.0).
fn preferences(portfolio_size: usize) -> [f64; TOKENS] {
    let held = |token, draws: f64| 1.0 - (-draws * zipf(token)).exp();
    let mut draws = 0.1;
    while (0..TOKENS).map(|token| held(token, draws)).sum::<f64>() < portfolio_size as f64 - 0.1 {
        draws *= 1.02;
    }
    std::array::from_fn(|token| zipf(token) / held(token, draws))
}

fn draw_token(portfolio: Portfolio, weights: &[f64; TOKENS], rng: &mut impl Rng) -> Token {
    let weight = |token| weights[usize::from(token)];
    let mut left = rng.random::<f64>() * portfolio.tokens().map(weight).sum::<f64>();
    let mut drawn = 0;
    for token in portfolio.tokens() {
        drawn = token;
        left -= weight(token);
        if left < 0.0 {
            break;
        }
    }
    drawn
}
