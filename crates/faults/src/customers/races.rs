//! What the devices of one phrase do at once, and what each shows while that is on its way.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::pair::Pair;
use crate::record::{Asked, Outcome, View};

/// About as long as a command takes, so that either side of a race can win.
const HEAD_START_MS: std::ops::Range<u64> = 0..300;

impl Pair<'_> {
    pub async fn race(&mut self, end: Instant) -> Result<()> {
        while Instant::now() < end {
            match self.rng.random_range(0..6) {
                0 => self.transfer_twice().await?,
                1 => self.withdraw().await?,
                2 => self.swap().await?,
                _ => self.race_on_the_book().await?,
            }
            self.glance().await?;
            if self.rng.random() {
                std::mem::swap(&mut self.maker, &mut self.taker);
            }
        }
        Ok(())
    }

    /// Both devices pay the same amount to the same account.
    async fn transfer_twice(&mut self) -> Result<()> {
        let (funds, text) = self.some_funds();
        let line = format!("transfer {text} --to {}", self.taker.account);
        let asked = Asked::Transfer { funds, to: self.taker.owner };
        let [laptop, phone] = &mut self.maker.devices;
        tokio::try_join!(laptop.give(&line, asked.clone()), phone.give(&line, asked)).map(drop)
    }

    /// A taker races a replacement and then a cancel. A take after each finds what really rests.
    async fn race_on_the_book(&mut self) -> Result<()> {
        // Room for all three takes that may fill.
        let mut sizes = [(); 2].map(|()| 2 * self.resting_size()).into_iter();
        let (sells, price) = (self.rng.random(), self.rng.random_range(2..20));
        let size = sizes.next().expect("there are two");
        let line = self.order(sells, size, price);
        let device = self.maker.any_device(&mut self.rng);
        let Some(mut id) = device.give(&line, Asked::Rest { size }).await?.order else {
            return Ok(());
        };
        for replacement in [sizes.next(), None] {
            let (line, take) = self.take_order(sells, price, true);
            let [taker_waits, maker_waits] =
                [(); 2].map(|()| Duration::from_millis(self.rng.random_range(HEAD_START_MS)));
            let (device, by_daemon) = (self.rng.random_range(0..2), self.rng.random_ratio(1, 3));
            let taking = async {
                sleep(taker_waits).await;
                self.taker.devices[device].give(&line, take).await
            };
            let changing = async {
                sleep(maker_waits).await;
                let (maker, old) = (&mut self.maker, id.clone());
                match (replacement, by_daemon) {
                    (Some(size), true) => {
                        let call = json!({ "id": old, "amount": size.to_string() });
                        maker.call("/replace", call, Asked::RacedReplace).await
                    }
                    (Some(size), false) => {
                        let line = format!("replace {old} --amount {size}");
                        maker.devices[device].give(&line, Asked::RacedReplace).await
                    }
                    (None, true) => {
                        maker.call("/cancel", json!({ "id": old }), Asked::Cancel).await
                    }
                    (None, false) => {
                        maker.devices[device].give(&format!("cancel {old}"), Asked::Cancel).await
                    }
                }
            };
            let (_, changed) = tokio::try_join!(taking, changing)?;
            if replacement.is_some() && changed.outcome == Outcome::Done {
                id = changed.order.unwrap_or(id);
            } else if replacement.is_none() && changed.outcome != Outcome::Done {
                self.maker.devices[device].insist("cancel --all", Asked::Cancel).await?;
            }
            self.take(sells, price).await?;
        }
        Ok(())
    }

    /// Nothing else is under way for these two, so each view has one right answer.
    async fn glance(&mut self) -> Result<()> {
        for customer in [&mut self.maker, &mut self.taker] {
            let views = [View::Balance, View::History, View::Fills];
            let view = *views.choose(&mut self.rng).expect("there are views");
            let device = customer.any_device(&mut self.rng);
            match view {
                View::Balance => device.look("balance", Asked::Glance(view)).await?,
                View::History => device.look("history", Asked::Glance(view)).await?,
                View::Fills => customer.look_at_fills().await?,
            }
        }
        Ok(())
    }
}
