//! Reads the commands that customers gave their wallets, and what each printed.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use veil_protocol::Genesis;

use super::clients::Signer;
use super::{Action, Answer, Asset, Intent, Owner, Request, Side};
use crate::RunDir;
use crate::files::read_lines;

/// One command, however often it had to be run. On disk, `A` is an asset's symbol.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command<A: Ord = Asset> {
    pub owner: Owner,
    pub line: String,
    pub asked: Asked,
    pub sent_ms: u64,
    pub ended_ms: u64,
    pub kills: u32,
    pub printed: Printed<A>,
    /// What its request id gave at the end of the run.
    pub later: Option<Printed<A>>,
}

/// What a command was for. Fee tokens are left out, as gas makes them uneven.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Asked {
    Faucet(Vec<Funds>),
    Deposit(Vec<Funds>),
    Withdraw(Funds),
    Transfer {
        funds: Funds,
        to: Owner,
    },
    Exit,
    Offer,
    Revoke,
    RevokeAll,
    /// Of the maker's latest offer. The maker comes first.
    Accept([Side; 2]),
    /// An owner has at most one order at a time.
    Rest {
        size: u64,
    },
    Replace {
        size: u64,
    },
    /// It may meet a taker's order on its way.
    RacedReplace,
    Cancel,
    ShowOrder,
    /// An immediate order against the maker's.
    Take {
        maker: Owner,
        maker_sells: bool,
        base: Asset,
        quote: Asset,
        size: u64,
        price: u64,
        /// With a cancel or a replacement, so it may fill or not.
        races: bool,
    },
    /// While nothing that concerns the owner is under way, but not all is final.
    Glance(View),
    /// After every other command of every customer.
    LastBalance,
    Look,
}

/// What a wallet shows. Each is read as a sum for each token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum View {
    Balance,
    History,
    Fills,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Funds {
    pub asset: Asset,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Refused,
    Failed,
    Unknown,
}

/// The parts of a command's output that the checks go by.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Printed<A: Ord = Asset> {
    pub outcome: Outcome,
    pub message: Option<String>,
    /// Of the actions that it made or lists.
    pub receipts: Vec<String>,
    pub order: Option<String>,
    pub filled: u64,
    /// Whether it took an order off the book before it was refused.
    pub ended_orders: bool,
    /// A balance, or what the rows of a history or a record of fills add up to.
    pub balances: BTreeMap<A, i128>,
    pub up_to_date: bool,
    /// The fields of a balance that show funds set aside or on their way.
    pub pending: Vec<String>,
}

impl Printed<String> {
    pub(crate) fn of(outcome: Outcome, json: &Value) -> Self {
        fn items(list: &Value) -> &[Value] {
            list.as_array().map_or(&[], Vec::as_slice)
        }
        let text = |value: &Value| value.as_str().map(String::from);
        let holding =
            |funds: &Value| Some((text(&funds["asset"])?, text(&funds["units"])?.parse().ok()?));
        let receipts = [json].into_iter().chain(items(&json["fills"])).map(|each| &each["receipt"]);
        let receipts = receipts.chain(items(&json["receipts"]));
        let mut balances: BTreeMap<_, _> =
            items(&json["balances"]).iter().filter_map(holding).collect();
        let mut add = |asset: &Value, amount: &Value, sign: i128| {
            let amount = text(amount).and_then(|it| it.parse::<i128>().ok());
            if let (Some(asset), Some(amount)) = (text(asset), amount) {
                *balances.entry(asset).or_default() += sign * amount;
            }
        };
        for row in items(&json["history"]).iter().filter(|row| row["place"] == "rollup") {
            add(&row["gave_asset"], &row["gave_amount"], -1);
            add(&row["got_asset"], &row["got_amount"], 1);
        }
        for fill in items(&json["fills"]).iter().filter(|fill| fill["sequence"].is_number()) {
            let bought = if fill["side"] == "buy" { 1 } else { -1 };
            add(&fill["base"]["asset"], &fill["base"]["amount"], bought);
            add(&fill["quote"]["asset"], &fill["quote"]["amount"], -bought);
        }
        let pending = ["in_offers", "in_orders", "arriving", "exiting", "unfinished"];
        Self {
            outcome,
            message: text(&json["error"]["message"]),
            receipts: receipts.filter_map(text).collect(),
            order: text(&json["id"]),
            filled: text(&json["filled"]).and_then(|size| size.parse().ok()).unwrap_or(0),
            ended_orders: !items(&json["error"]["ended_orders"]).is_empty(),
            balances,
            up_to_date: json["up_to_date"] == true,
            pending: pending
                .into_iter()
                .filter(|field| !items(&json[field]).is_empty())
                .map(Into::into)
                .collect(),
        }
    }

    fn numbered(self, genesis: &Genesis) -> Result<Printed> {
        let Self { outcome, message, receipts, order, filled, ended_orders, .. } = self;
        let Self { balances, up_to_date, pending, .. } = self;
        let number = |(symbol, units): (String, _)| Some((genesis.asset(&symbol)?.0, units));
        let balances = balances
            .into_iter()
            .map(number)
            .collect::<Option<_>>()
            .context("a balance names no token")?;
        Ok(Printed {
            outcome,
            message,
            receipts,
            order,
            filled,
            ended_orders,
            balances,
            up_to_date,
            pending,
        })
    }
}

pub(super) fn read(genesis: &Genesis, run: &RunDir) -> Result<Vec<Command>> {
    let command =
        |Command::<String> { owner, line, asked, sent_ms, ended_ms, kills, printed, later }| {
            let later = later.map(|later| later.numbered(genesis)).transpose()?;
            Ok(Command {
                owner,
                line,
                asked,
                sent_ms,
                ended_ms,
                kills,
                printed: printed.numbered(genesis)?,
                later,
            })
        };
    read_lines(&run.commands())?.into_iter().map(command).collect()
}

/// A request for each trade and withdrawal that was reported, so that the checks on any receipt
/// cover it. One that settles without being reported then has no receipt, which is a breach too.
pub(super) fn reported(genesis: &Genesis, commands: &[Command]) -> Result<Vec<Request>> {
    let (signer, mut requests) = (Signer::of(genesis), Vec::new());
    for (command, number) in commands.iter().zip(0..) {
        let (Some(intent), Some(receipt)) = (command.intent(), command.printed.receipts.first())
        else {
            continue;
        };
        requests.push(Request {
            action: Action::Command(number),
            intent,
            sent_ms: command.sent_ms,
            answered_ms: command.ended_ms,
            answer: Answer::Receipt(signer.receipt(receipt)?),
            final_ms: None,
        });
    }
    Ok(requests)
}

impl Command {
    /// The one action that it makes in the rollup, apart from moves.
    pub(crate) fn intent(&self) -> Option<Intent> {
        match self.asked {
            Asked::Withdraw(Funds { asset, amount }) => {
                Some(Intent::Withdrawal(Side { owner: self.owner, asset, amount }))
            }
            Asked::Accept(sides) => Some(Intent::Swap(sides)),
            Asked::Take { maker, maker_sells, base, quote, size, price, .. } => {
                let mut given = [(base, size), (quote, size * price)];
                given.rotate_left(usize::from(!maker_sells));
                let side = |owner, (asset, amount)| Side { owner, asset, amount };
                Some(Intent::Fill([side(maker, given[0]), side(self.owner, given[1])]))
            }
            _ => None,
        }
    }
}
