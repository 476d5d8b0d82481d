//! What two customers do with each other, one thing at a time.

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use super::customer::{Customer, Token};
use crate::record::{Asked, Funds, Outcome, Side};

/// Wide enough that no two commands have the same terms, and that no two mistakes cancel.
const AMOUNTS: std::ops::Range<u64> = 10_000..100_000;

pub(super) struct Pair<'a> {
    pub maker: Customer<'a>,
    pub taker: Customer<'a>,
    base: Token,
    quote: Token,
    pub rng: StdRng,
}

impl<'a> Pair<'a> {
    pub fn new([maker, taker]: [Customer<'a>; 2], [base, quote]: [Token; 2], seed: u64) -> Self {
        Self { maker, taker, base, quote, rng: StdRng::seed_from_u64(seed) }
    }

    pub fn customers(&mut self) -> [&mut Customer<'a>; 2] {
        [&mut self.maker, &mut self.taker]
    }

    pub async fn trade(&mut self, end: Instant) -> Result<()> {
        while Instant::now() < end {
            match self.rng.random_range(0..6) {
                0 => self.use_the_ledger().await?,
                1 => self.withdraw().await?,
                2 => self.swap().await?,
                _ => self.meet_on_the_book().await?,
            }
            if self.rng.random() {
                std::mem::swap(&mut self.maker, &mut self.taker);
            }
        }
        Ok(())
    }

    /// From both devices at once, so that they race for the account's nonce.
    async fn use_the_ledger(&mut self) -> Result<()> {
        let [first, second] = [(); 2].map(|()| {
            let (funds, text) = self.some_funds();
            match self.rng.random_ratio(3, 4) {
                true => (format!("deposit {text}"), Asked::Deposit(vec![funds])),
                false => (format!("faucet {text}"), Asked::Faucet(vec![funds])),
            }
        });
        let [laptop, phone] = &mut self.maker.devices;
        tokio::try_join!(laptop.give(&first.0, first.1), phone.give(&second.0, second.1)).map(drop)
    }

    pub async fn withdraw(&mut self) -> Result<()> {
        let (funds, text) = self.some_funds();
        let device = self.maker.any_device(&mut self.rng);
        device.give(&format!("withdraw {text}"), Asked::Withdraw(funds)).await.map(drop)
    }

    /// The taker tries the file even if the offer was refused or revoked.
    pub async fn swap(&mut self) -> Result<()> {
        let (give, get) = (self.rng.random_range(AMOUNTS), self.rng.random_range(AMOUNTS));
        let (file, home) =
            (format!("{}-{give}.json", self.maker.owner), self.rng.random_range(0..2));
        let line = format!(
            "offer --give {give} {} --get {get} {} --out {file}",
            self.base.symbol, self.quote.symbol
        );
        let offered =
            self.maker.devices[home].give(&line, Asked::Offer).await?.outcome == Outcome::Done;
        let (revoke, revoked) = (format!("revoke {file}"), offered && self.rng.random_ratio(1, 3));
        if revoked && self.rng.random() {
            self.maker.devices[home].insist(&revoke, Asked::Revoke).await?;
        } else if revoked {
            self.revoke_all().await?;
        }
        let sides = [
            Side { owner: self.maker.owner, asset: self.base.asset, amount: give },
            Side { owner: self.taker.owner, asset: self.quote.asset, amount: get },
        ];
        let device = self.taker.any_device(&mut self.rng);
        let taken = device.give(&format!("accept {file}"), Asked::Accept(sides)).await?.outcome
            == Outcome::Done;
        if offered && !revoked && !taken {
            self.maker.devices[home].insist(&revoke, Asked::Revoke).await?;
        }
        Ok(())
    }

    /// An order rests, perhaps is replaced, fills in part and is ended. A last try then finds any
    /// order that should not be there.
    async fn meet_on_the_book(&mut self) -> Result<()> {
        let (sells, price) = (self.rng.random(), self.rng.random_range(2..20));
        let (size, home) = (self.resting_size(), self.rng.random_range(0..2));
        let line = self.order(sells, size, price);
        let placed = self.maker.devices[home].give(&line, Asked::Rest { size }).await?;
        if let Some(mut id) = placed.order {
            if self.rng.random_ratio(1, 3) {
                let size = self.resting_size();
                let line = format!("replace {id} --amount {size}");
                let replaced =
                    self.maker.devices[home].give(&line, Asked::Replace { size }).await?;
                id = replaced.order.unwrap_or(id);
            }
            // It must leave the order's note alone, from either device.
            if self.rng.random_ratio(1, 3) {
                self.withdraw().await?;
            }
            self.take(sells, price).await?;
            let device = self.maker.any_device(&mut self.rng);
            device.look(&format!("orders {id}"), Asked::ShowOrder).await?;
            let ways =
                [format!("cancel {id}"), format!("cancel {id} --hard"), "cancel --all".into()];
            match self.rng.random_ratio(4, 5) {
                true => {
                    device
                        .insist(ways.choose(&mut self.rng).expect("there are ways"), Asked::Cancel)
                        .await?
                }
                false => self.revoke_all().await?,
            }
        }
        self.take(sells, price).await
    }

    pub async fn take(&mut self, maker_sells: bool, price: u64) -> Result<()> {
        let (line, asked) = self.take_order(maker_sells, price, false);
        self.taker.any_device(&mut self.rng).give(&line, asked).await.map(drop)
    }

    pub fn take_order(&mut self, maker_sells: bool, price: u64, races: bool) -> (String, Asked) {
        let size = self.rng.random_range(AMOUNTS);
        let line = self.order(!maker_sells, size, price) + " --ioc";
        let (maker, base, quote) = (self.maker.owner, self.base.asset, self.quote.asset);
        (line, Asked::Take { maker, maker_sells, base, quote, size, price, races })
    }

    async fn revoke_all(&mut self) -> Result<()> {
        self.maker.any_device(&mut self.rng).insist("revoke --all", Asked::RevokeAll).await
    }

    /// Room for a taker's order to fill twice.
    pub fn resting_size(&mut self) -> u64 {
        2 * AMOUNTS.end + self.rng.random_range(AMOUNTS)
    }

    pub fn order(&self, sells: bool, size: u64, price: u64) -> String {
        let verb = if sells { "sell" } else { "buy" };
        format!("{verb} {size} {}/{} --price {price}", self.base.symbol, self.quote.symbol)
    }

    pub fn some_funds(&mut self) -> (Funds, String) {
        let token = if self.rng.random() { &self.base } else { &self.quote };
        let amount = self.rng.random_range(AMOUNTS);
        (Funds { asset: token.asset, amount }, format!("{amount} {}", token.symbol))
    }
}
