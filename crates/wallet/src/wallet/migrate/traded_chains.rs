//! Finds in the history the chains that traded under release 0.4.0, by the tags of their first links.

use std::collections::HashMap;

use veil_protocol::{Seed, hash_of};

use super::traded_orders::{ChainFills, ChainTag, TradedOrders};
use crate::wallet::history::entries::{Entry, Link, Status};
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};
use crate::{Activity, Mark};

impl Wallet {
    /// It has nothing more to do once a `view` has had every trade, as no exchange matches a chain any more.
    pub(crate) fn list_traded_orders(&self, view: &View) -> Result<(), Error> {
        if TradedOrders::read(&self.vault, self.rollup()).is_ok_and(|listed| listed.is_whole) {
            return Ok(());
        }
        let is_of_chain =
            |entry: &Entry| entry.link.is_some_and(|link| chain_mark(&self.seed, link).is_some());
        let settled = self.find_closed(|_| false, is_of_chain)?;
        let standing = self.state.sync.standing();
        let receipted = standing.map(|held| Entry {
            link: held.own_leg().map(Link::of),
            ..Entry::promised(held, Status::Receipted)
        });
        let mut fills = ChainFills::new();
        let mut next_links = HashMap::new();
        for entry in settled.into_iter().chain(receipted.filter(is_of_chain)) {
            let (Some(link), Activity::Trade(swap)) = (entry.link, entry.event.activity) else {
                continue;
            };
            let Some(tag) = tag_in(&self.seed, link).or(next_links.remove(&link.key)) else {
                continue;
            };
            let successors =
                self.seed.possible_successors(self.rollup().chain(), &link.key, &link.salt);
            next_links.extend(successors.map(|keys| (keys.key(), tag)));
            fills.entry(tag).or_default().push((entry.event.id, swap, entry.receipt));
        }
        let is_whole = (view.is_followed || self.desk_link.backlog.is_left_out) && !view.is_behind;
        Ok(TradedOrders::save(&self.vault, self.rollup(), &fills, is_whole)?)
    }
}

fn chain_mark(seed: &Seed, Link { key, salt }: Link) -> Option<Mark> {
    [Mark::Order, Mark::Immediate].into_iter().find(|mark| mark.is_on(seed, &key, &salt))
}

/// The tag that `link` posts, if it is the first of a chain.
fn tag_in(seed: &Seed, link: Link) -> Option<ChainTag> {
    let is_first = link.salt != chain_mark(seed, link)?.link_salt(seed, &link.key);
    let mask = hash_of("veil/chain-mask", &(seed, link.key));
    is_first.then(|| std::array::from_fn(|at| link.salt.0[at] ^ mask[at]))
}
