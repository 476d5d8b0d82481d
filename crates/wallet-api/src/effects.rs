//! What a command that moves money has done, as the command line and the API both show it.

use serde::Serialize;
use serde_json::Value;
use utoipa::ToSchema;
use veil_protocol::{Address, Receipt};
use veil_wallet::{
    Amount, Command, Cost, Effect, Exited, Offer, Request, RevokeRequest, Rollup, Totals, Withdrawn,
};

use super::balance::{InvoiceTerms, OpenOffer};
use super::funds::Funds;
use super::shown::Shown;

#[derive(Serialize)]
#[serde(untagged)]
pub enum EffectRow {
    Funded(Funded),
    Withdrew(Withdrew),
    Offered(Offered),
    Accepted(Accepted),
    Invoiced(Invoiced),
    Paid(Paid),
    Revoked(Revoked),
    Left(Left),
}

#[derive(Serialize, ToSchema)]
pub struct Funded {
    funds: Vec<Funds>,
    /// What was asked for and will never move, as one of several accounts' parts came to nothing.
    missing: Vec<Funds>,
    /// Whether the command has waited until they can be used.
    usable: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Withdrew {
    funds: Vec<Funds>,
    /// The first of `payees`.
    payee: String,
    /// One for each payment, as all of an asset may take several.
    payees: Vec<String>,
    /// What open offers, orders and deposits kept out of "all".
    left_behind: Vec<Funds>,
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
    /// `null` if the swap is final, and the operator cannot be asked for its receipt.
    receipt: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Invoiced {
    #[serde(flatten)]
    terms: InvoiceTerms,
    /// The invoice, which whoever has it can pay.
    #[schema(value_type = Object)]
    file: Value,
}

#[derive(Serialize, ToSchema)]
pub struct Paid {
    /// The invoice's.
    id: String,
    funds: Funds,
    /// The FEE that the payee got beside the funds.
    allowance: Funds,
    /// `null` if the payment is final, and the operator cannot be asked for its receipt.
    receipt: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Revoked {
    revoked: Vec<OpenOffer>,
    /// Those of the moves.
    receipts: Vec<String>,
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
    usable: bool,
) -> anyhow::Result<Shown<EffectRow>> {
    let request = &command.request;
    Ok(match (effect, request) {
        (Effect::Minted(funds), _) => {
            let when = if usable { "now" } else { "with the next block" };
            funded(rollup, request, funds, usable, |funds| {
                format!("{funds} in the ledger account {when}.")
            })
        }
        (Effect::Deposited(funds), _) => {
            let when = match (usable, command.wait) {
                (true, _) => "now",
                (false, true) => "once the operator has taken it in, which was not asked",
                (false, false) => "once three more blocks make it final",
            };
            funded(rollup, request, funds, usable, |it| {
                format!("Deposited {it}. It can be traded {when}.")
            })
        }
        (Effect::Transferred(funds), Request::Transfer(terms)) => {
            funded(rollup, request, funds, usable, |it| {
                format!("Paid {it} to {}.", Address(terms.payee))
            })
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
        (Effect::Accepted(_) | Effect::Settled(_), Request::Accept(offer)) => {
            let [gave, got] = [offer.swap.get, offer.swap.give].map(|it| Funds::of(rollup, it));
            let (receipt, proof) = proof_of(effect);
            let text = format!("Gave {gave} and got {got}. {proof}.");
            Shown { value: EffectRow::Accepted(Accepted { gave, got, receipt }), text }
        }
        (Effect::Invoiced(invoice), _) => {
            let terms = InvoiceTerms::of(rollup, invoice);
            let file = serde_json::from_str(&invoice.to_text(rollup))?;
            let text = format!("Issued {terms}.");
            Shown { value: EffectRow::Invoiced(Invoiced { terms, file }), text }
        }
        (Effect::Accepted(_) | Effect::Settled(_), Request::Pay(invoice)) => {
            let InvoiceTerms { id, funds, allowance, .. } = InvoiceTerms::of(rollup, invoice);
            let (receipt, proof) = proof_of(effect);
            let text =
                format!("Paid {funds} for {id}, and {allowance} for the payee's fees. {proof}.");
            Shown { value: EffectRow::Paid(Paid { id, funds, allowance, receipt }), text }
        }
        (Effect::Revoked(offers), Request::Revoke(request)) => {
            revoked(rollup, request, offers, cost).map(EffectRow::Revoked)
        }
        (Effect::Revoked(_), Request::RevokeInvoice(invoice)) => {
            let value = Revoked { revoked: Vec::new(), receipts: in_hex(&cost.moves) };
            Shown { value: EffectRow::Revoked(value), text: format!("Revoked {}.", invoice.id()) }
        }
        (Effect::Exited(exited), _) => left(rollup, exited).map(EffectRow::Left),
        _ => anyhow::bail!("the wallet has saved another kind of outcome for this request"),
    })
}

/// The receipt of a swap, and what shows that it was made.
fn proof_of(effect: &Effect) -> (Option<String>, &'static str) {
    match effect {
        Effect::Accepted(receipt) => (Some(receipt.to_string()), "The wallet has the receipt"),
        _ => (None, "It is final"),
    }
}

fn funded(
    rollup: &Rollup,
    request: &Request,
    moved: &Totals,
    usable: bool,
    sentence: impl FnOnce(String) -> String,
) -> Shown<EffectRow> {
    let asked = match request {
        Request::Transfer(request) => [(request.asset, request.amount)].into(),
        Request::Deposit(Some(funds)) => funds.clone(),
        _ => Default::default(),
    };
    let short = asked.into_iter().filter_map(|(asset, amount)| {
        let Amount::Units(units) = amount else { return None };
        let short = u128::from(units).checked_sub(moved.get(&asset).map_or(0, |moved| *moved))?;
        (short > 0).then(|| Funds::new(rollup, asset, short))
    });
    let (funds, missing) = (Funds::list(rollup, moved), Vec::from_iter(short));
    let mut text = sentence(Funds::sentence(&funds));
    if !missing.is_empty() {
        text += &format!("\nThat is {} less than was asked for.", Funds::sentence(&missing));
    }
    Shown { value: EffectRow::Funded(Funded { funds, missing, usable }), text }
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
    let payees = Vec::from_iter(withdrawn.payees.iter().map(|it| Address(*it).to_string()));
    let payee = payees.first().cloned().unwrap_or_else(|| Address(request.payee).to_string());
    let when = if usable { "now" } else { "once its batch settles" };
    let to = match request.payee == veil_wallet::WithdrawRequest::FRESH_ACCOUNT {
        true if payees.len() > 1 => format!("this wallet's accounts {}", payees.join(", ")),
        true => format!("this wallet's account {payee}"),
        false => payee.clone(),
    };
    let mut text = format!("Withdrew {funds} to {to}. It is on the ledger {when}.");
    let left = Some(withdrawn.left_behind).filter(|units| *units > 0);
    let left_behind = Vec::from_iter(left.map(|units| Funds::new(rollup, request.asset, units)));
    for left in &left_behind {
        text += &format!(
            "\n{left} stays, in open offers or orders, or in deposits that cannot be used yet."
        );
    }
    let value = Withdrew { funds: vec![funds], payee, payees, left_behind, receipts, usable };
    Shown { value, text }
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
