//! What a command that moves money has done, as the command line and the API both show it.

use serde::Serialize;
use serde_json::Value;
use utoipa::ToSchema;
use veil_protocol::{Address, Receipt};
use veil_wallet::{
    Command, Cost, Effect, Exited, Offer, Request, RevokeRequest, Rollup, Totals, Withdrawn,
};

use super::balance::OpenOffer;
use super::order_rows::{self, OrderDetails, OrderRow};
use super::session::Funds;
use super::shown::Shown;

#[derive(Serialize)]
#[serde(untagged)]
pub enum EffectRow {
    Funded(Funded),
    Withdrew(Withdrew),
    Offered(Offered),
    Accepted(Accepted),
    Revoked(Revoked),
    Placed(OrderDetails),
    Cancelled(Cancelled),
    Left(Left),
}

#[derive(Serialize, ToSchema)]
pub struct Funded {
    funds: Vec<Funds>,
    /// Whether the command has waited until they can be used.
    usable: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Withdrew {
    funds: Vec<Funds>,
    payee: String,
    receipts: Vec<String>,
    /// Whether the command has waited until the payment is final.
    usable: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Offered {
    #[serde(flatten)]
    terms: OpenOffer,
    /// Those of the moves.
    receipts: Vec<String>,
    /// The offer, which whoever has it can accept.
    #[schema(value_type = Object)]
    file: Value,
}

#[derive(Serialize, ToSchema)]
pub struct Accepted {
    gave: Funds,
    got: Funds,
    receipt: String,
}

#[derive(Serialize, ToSchema)]
pub struct Revoked {
    revoked: Vec<OpenOffer>,
    /// Those of the moves.
    receipts: Vec<String>,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum Cancelled {
    One {
        #[serde(flatten)]
        order: OrderDetails,
        /// Whether its note was spent too.
        hard: bool,
    },
    All {
        orders: Vec<OrderRow>,
        /// Whether notes were spent too.
        hard: bool,
    },
}

#[derive(Serialize)]
pub struct Left {
    finished: bool,
    frozen: bool,
    withdrawn: Vec<Funds>,
    demanded: Vec<Funds>,
    balances: Vec<Funds>,
    ledger_balances: Vec<Funds>,
}

pub fn show(
    rollup: &Rollup,
    command: &Command,
    effect: &Effect,
    cost: &Cost,
) -> anyhow::Result<Shown<EffectRow>> {
    let (request, usable) = (&command.request, command.wait);
    Ok(match (effect, request) {
        (Effect::Minted(funds), _) => {
            let (funds, when) =
                (Funds::list(rollup, funds), if usable { "now" } else { "with the next block" });
            let text = format!("{} in the ledger account {when}.", Funds::sentence(&funds));
            Shown { value: EffectRow::Funded(Funded { funds, usable }), text }
        }
        (Effect::Deposited(funds), _) => {
            let funds = Funds::list(rollup, funds);
            let when = if usable { "now" } else { "once three more blocks make it final" };
            let text = format!("Deposited {}. It can be traded {when}.", Funds::sentence(&funds));
            Shown { value: EffectRow::Funded(Funded { funds, usable }), text }
        }
        (Effect::Transferred(funds), Request::Transfer(request)) => {
            let funds = Funds::list(rollup, funds);
            let text = format!("Paid {} to {}.", Funds::sentence(&funds), Address(request.payee));
            Shown { value: EffectRow::Funded(Funded { funds, usable }), text }
        }
        (Effect::Withdrew(withdrawn), Request::Withdraw(request)) => {
            withdrew(rollup, request, withdrawn, usable).map(EffectRow::Withdrew)
        }
        (Effect::Offered(offer), _) => {
            let (terms, file) =
                (OpenOffer::of(rollup, offer), serde_json::from_str(&offer.to_text(rollup))?);
            let (text, receipts) = (format!("Offered {terms}."), in_hex(&cost.moves));
            Shown { value: EffectRow::Offered(Offered { terms, receipts, file }), text }
        }
        (Effect::Accepted(receipt), Request::Accept(offer)) => {
            let [gave, got] = [offer.swap.get, offer.swap.give].map(|it| Funds::of(rollup, it));
            let text = format!("Gave {gave} and got {got}. The wallet has the receipt.");
            Shown {
                value: EffectRow::Accepted(Accepted { gave, got, receipt: receipt.to_string() }),
                text,
            }
        }
        (Effect::Revoked(offers), Request::Revoke(request)) => {
            revoked(rollup, request, offers, cost).map(EffectRow::Revoked)
        }
        (Effect::Placed(order), _) => order_rows::with_fills(rollup, order).map(EffectRow::Placed),
        (&Effect::Cancelled { ref orders, hard }, request) => {
            let (order, was_asked) = match *request {
                Request::Cancel { order, hard } => (order, hard),
                _ => (None, false),
            };
            let mut shown = match orders.first().filter(|_| order.is_some()) {
                Some(order) => order_rows::with_fills(rollup, order)
                    .map(|order| Cancelled::One { order, hard }),
                None => {
                    order_rows::listed(rollup, orders).map(|orders| Cancelled::All { orders, hard })
                }
            };
            if hard && !was_asked {
                shown.text += "\nAn exchange did not answer, so its orders were ended by spending their notes.";
            }
            shown.map(EffectRow::Cancelled)
        }
        (Effect::Exited(exited), _) => left(rollup, exited).map(EffectRow::Left),
        _ => anyhow::bail!("the wallet has saved another kind of outcome for this request"),
    })
}

pub fn in_hex(receipts: &[Receipt]) -> Vec<String> {
    receipts.iter().map(ToString::to_string).collect()
}

fn withdrew(
    rollup: &Rollup,
    request: &veil_wallet::WithdrawRequest,
    withdrawn: &Withdrawn,
    usable: bool,
) -> Shown<Withdrew> {
    let (funds, receipts) =
        (Funds::new(rollup, request.asset, withdrawn.units), in_hex(&withdrawn.receipts));
    let (payee, when) = (
        Address(*withdrawn.payees.first().unwrap_or(&request.payee)).to_string(),
        if usable { "now" } else { "once its batch settles" },
    );
    let is_fresh = request.payee == veil_wallet::WithdrawRequest::FRESH_ACCOUNT;
    let whose = if is_fresh { "this wallet's account " } else { "" };
    let mut text = format!("Withdrew {funds} to {whose}{payee}. It is on the ledger {when}.");
    if withdrawn.left_behind > 0 {
        let left = rollup.show(request.asset, withdrawn.left_behind);
        text += &format!(
            "\n{left} stays, in open offers or orders, or in deposits that cannot be used yet."
        );
    }
    Shown { value: Withdrew { funds: vec![funds], payee, receipts, usable }, text }
}

fn revoked(
    rollup: &Rollup,
    request: &RevokeRequest,
    offers: &[Offer],
    cost: &Cost,
) -> Shown<Revoked> {
    let revoked: Vec<_> = offers.iter().map(|offer| OpenOffer::of(rollup, offer)).collect();
    let last = match request {
        RevokeRequest::Everything => {
            Some("Nothing that this phrase has signed can trade any more.")
        }
        RevokeRequest::Offer(_) => None,
        RevokeRequest::Offers if cost.moves.is_empty() => Some("No offer is open."),
        RevokeRequest::Offers => Some("No offer is open now, from this device or another."),
    };
    let lines = revoked.iter().map(|it| format!("Revoked {} for {}.", it.give, it.get));
    let text = Vec::from_iter(lines.chain(last.map(String::from))).join("\n");
    Shown { value: Revoked { revoked, receipts: in_hex(&cost.moves) }, text }
}

fn left(rollup: &Rollup, exited: &Exited) -> Shown<Left> {
    let list = |totals: &Totals| Funds::list(rollup, totals);
    let or_nothing =
        |list: &[Funds]| if list.is_empty() { "nothing".into() } else { Funds::sentence(list) };
    let value = Left {
        finished: exited.finished,
        frozen: exited.frozen,
        withdrawn: list(&exited.withdrawn),
        demanded: list(&exited.demanded),
        balances: list(&exited.left),
        ledger_balances: list(&exited.account),
    };
    let text = match value.finished {
        true => format!(
            "Nothing is left in the rollup. On the ledger: {}",
            or_nothing(&value.ledger_balances)
        ),
        false => format!(
            "Withdrew {}, and demanded {}. Still in the rollup: {}.\nIf the operator does not pay, the \
             funds can be taken by force.",
            or_nothing(&value.withdrawn),
            or_nothing(&value.demanded),
            or_nothing(&value.balances),
        ),
    };
    Shown { value, text }
}
