//! What a wallet must know about the chain that it is on.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arc_swap::ArcSwap;
use veil_api::ledger::{Clock, ClockMark, LedgerClient, LedgerError, LedgerStatus};
use veil_chain::FINALITY_DEPTH;
use veil_market::Time;
use veil_protocol::{
    Asset, ChainId, Charter, Commitment, Fee, Genesis, HEIGHT_LIMIT, Height, KeyKind, Nullifier,
    Receipt, RollupState, RulesVersion, SealingKey, Seed, Slot, Token,
};

use crate::amount::{AmountError, format_amount, parse_amount};

/// A chain's genesis, and its fee, tokens and keys as of some final block. Any number of purses can
/// share one.
#[derive(Clone, Debug)]
pub struct Rollup {
    genesis: Arc<Genesis>,
    chain: ChainId,
    tokens: Arc<[Token]>,
    clock: Arc<Clock>,
    /// Clones share it.
    terms: Arc<ArcSwap<Terms>>,
}

#[derive(Clone, Debug)]
struct Terms {
    charter: Arc<Charter>,
    fee: Fee,
    key_kind: KeyKind,
    pace: Option<ClockMark>,
    /// Of the final block.
    height: Height,
    settled: RollupState,
    is_frozen: bool,
}

/// A receipt that the operator signed. Both sides of a trade can share one check.
#[derive(Clone, Debug)]
pub struct GenuineReceipt(Receipt);

/// Why an answer from the operator cannot be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadAnswer {
    /// The signature is not by a receipt key that the bond answers for.
    #[error("the gateway sent a receipt that the operator did not sign with a key in force")]
    Unsigned,
    /// The receipt promises a place or a height that the ledger has passed or not reached.
    #[error(
        "the operator signed a receipt that cannot come true, so the action may or may not settle"
    )]
    False,
    /// The receipt names other notes.
    #[error("the gateway sent a receipt for a different action")]
    WrongAction,
    /// The receipt spends the right notes, and makes others than were expected.
    #[error("the action was filled on other terms than the wallet expected")]
    OtherFill,
    /// An action was receipted although it, or one that it builds on, was refused.
    #[error("the gateway both refused an action and gave a receipt that depends on it")]
    Contradiction,
    /// It is not under the root that the ledger gave.
    #[error("the gateway sent a part of history that the ledger does not have")]
    Unproven,
    /// Its nullifier set is not the ledger's, or has a note that it called unspent.
    #[error("the gateway called a note unspent, and could not show it")]
    HiddenSpend,
}

/// Why some text does not name an amount of an asset.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FundsError {
    /// No token has the symbol.
    #[error("this chain has no such asset; with any amount first, write one of {known}")]
    UnknownAsset {
        /// The first few symbols.
        known: String,
    },
    /// The number is wrong.
    #[error(transparent)]
    Amount(#[from] AmountError),
}

impl Rollup {
    /// The chain as it began. Its governor may have changed it since, so prefer [`Self::fetch`].
    pub fn new(genesis: Genesis) -> Self {
        let charter = Arc::new(Charter::at_genesis(&genesis));
        let (chain, tokens) = (*charter.chain(), genesis.tokens[..].into());
        let terms = Arc::new(ArcSwap::from_pointee(Terms::at(charter, 0, &genesis.state)));
        Self { genesis: genesis.into(), chain, tokens, clock: Arc::default(), terms }
    }

    /// The chain as it is now.
    pub async fn fetch(ledger: &LedgerClient) -> Result<Self, LedgerError> {
        let (genesis, clock) = tokio::try_join!(ledger.genesis(), ledger.clock())?;
        Ok(Self { clock: clock.into(), ..Self::new(genesis) }.at(&ledger.status().await?))
    }

    /// The same chain as of `status`.
    pub fn at(&self, status: &LedgerStatus) -> Self {
        let (first, listed) = (&self.genesis.tokens, &status.charter.listed);
        let tokens = match first.len() + listed.len() > self.tokens.len() {
            true => first.iter().chain(listed).cloned().collect(),
            false => self.tokens.clone(),
        };
        let terms = Arc::new(ArcSwap::from_pointee(Terms::of(status)));
        let mut clock = self.clock.clone();
        if let Some(mark) = status.pace.filter(|mark| clock.latest() != Some(*mark)) {
            Arc::make_mut(&mut clock).note(mark, self.genesis.block_time());
        }
        Self { tokens, clock, terms, ..self.clone() }
    }

    /// The same chain as of the final block `height`, which has this `charter`.
    pub(crate) fn with_charter(
        self,
        charter: Arc<Charter>,
        height: Height,
        settled: &RollupState,
    ) -> Self {
        let tokens = self.genesis.tokens.iter().chain(&charter.listed).cloned().collect();
        let terms = Arc::new(ArcSwap::from_pointee(Terms::at(charter, height, settled)));
        Self { tokens, terms, ..self }
    }

    /// The same chain, but with the fee that it had at `height`.
    pub(crate) fn with_fee_at(&self, height: Height) -> Self {
        let terms =
            Terms { fee: self.charter().fee_at(height), ..Terms::clone(&self.terms.load()) };
        Self { terms: Arc::new(ArcSwap::from_pointee(terms)), ..self.clone() }
    }

    /// The highest flat fee that the chain has had or announced.
    pub(crate) fn highest_fee(&self) -> Fee {
        let charter = self.charter();
        let higher = |one, other| std::cmp::max_by_key(one, other, |fee: &Fee| fee.units());
        charter.fee_changes.iter().map(|&(_, fee)| fee).fold(charter.genesis_rules.fee, higher)
    }

    /// Takes up the fee and the keys in `status`. A program that runs for long calls this for each block.
    pub fn follow(&self, status: &LedgerStatus) {
        self.terms.store(Terms::of(status).into());
    }

    #[cfg(test)]
    pub(crate) fn assume(&self, charter: Charter) {
        self.terms.store(Terms::at(charter.into(), 0, &self.genesis.state).into());
    }

    /// All that is fixed for the life of the chain.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The id that every signature covers.
    pub fn chain(&self) -> &ChainId {
        &self.chain
    }

    /// The final height that its fee and keys are from.
    pub(crate) fn final_height(&self) -> Height {
        self.terms.load().height
    }

    /// When a batch with this `height` opened. None of its actions is older.
    pub(crate) fn batch_opened(&self, height: Height) -> Option<Time> {
        let head = height.saturating_add(FINALITY_DEPTH);
        let opened = self.clock.time_of(head, self.genesis.block_time())?;
        Some(Time(0) + opened.duration_since(SystemTime::UNIX_EPOCH).ok()?)
    }

    /// Whether its terms come from the folder, and so may be of any age.
    pub(crate) fn is_recalled(&self) -> bool {
        self.terms.load().pace.is_none()
    }

    /// Whether the rollup froze before the batch of `receipt`. The sequencers may still show its action.
    pub(crate) fn froze_before(&self, receipt: &Receipt) -> bool {
        let terms = self.terms.load();
        terms.is_frozen && !receipt.promise.is_passed_by(&terms.settled)
    }

    /// What had settled by then.
    pub(crate) fn settled(&self) -> RollupState {
        self.terms.load().settled.clone()
    }

    /// The flat fee of an action, in base units of the fee token.
    pub fn fee(&self) -> u64 {
        self.flat_fee().units().unsigned_abs()
    }

    /// The flat fee of an action.
    pub fn flat_fee(&self) -> Fee {
        self.terms.load().fee
    }

    /// The kind of key that a new note gets.
    pub fn key_kind(&self) -> KeyKind {
        self.terms.load().key_kind
    }

    /// Whether the chain has started the fifth rules, without which it has no orders and no lines.
    pub fn takes_orders(&self) -> bool {
        self.charter().version() >= RulesVersion::Fifth
    }

    /// What masks the moment and an acceptance's mark in the salts of `seed` at this `height`.
    pub(crate) fn dating_seed(&self, seed: &Seed, height: Height) -> Seed {
        seed.for_dating(&self.chain, self.charter().version_at(height))
    }

    /// The flat fee that the action behind `receipt` paid.
    pub fn fee_of(&self, receipt: &Receipt) -> Fee {
        self.terms.load().charter.fee_at(receipt.promise.height())
    }

    /// The ledger's record of the chain's terms.
    pub fn charter(&self) -> Arc<Charter> {
        self.terms.load().charter.clone()
    }

    /// What offers are sealed to.
    pub fn sealing_key(&self) -> SealingKey {
        self.terms.load().charter.sealing_key
    }

    /// What the maker of a direct swap pays.
    pub fn maker_fee(&self) -> Fee {
        self.flat_fee().halves()[0]
    }

    /// What the taker pays. The two add up to the flat fee, so the operator cannot shift either.
    pub fn taker_fee(&self) -> Fee {
        self.flat_fee().halves()[1]
    }

    /// The expiry of an order that is to live for `lifetime` after the ledger's `final_height`.
    pub fn expiry(&self, final_height: Height, lifetime: Duration) -> Height {
        let blocks = lifetime.as_millis().div_ceil(self.genesis.block_time().as_millis().max(1));
        (u128::from(final_height) + blocks).min(u128::from(HEIGHT_LIMIT - 1)) as Height
    }

    /// When what has this `expiry` will have ended, if blocks keep their pace.
    pub fn expires_at(&self, expiry: Height) -> Option<SystemTime> {
        let pace = self.terms.load().pace?;
        Some(pace.time_of(expiry.min(HEIGHT_LIMIT) + 1 + FINALITY_DEPTH, self.genesis.block_time()))
    }

    /// Checks the operator's signature.
    pub fn verify(&self, receipt: Receipt) -> Result<GenuineReceipt, BadAnswer> {
        let Terms { charter, height, settled, .. } = &**self.terms.load();
        let is_believed = charter.believes(&receipt, *height, settled);
        is_believed.then_some(GenuineReceipt(receipt)).ok_or(BadAnswer::Unsigned)
    }

    /// [`Self::verify`] for each receipt, at about a third of the cost when all are good.
    pub fn verify_all(&self, receipts: Vec<Receipt>) -> Vec<Result<GenuineReceipt, BadAnswer>> {
        let charter = &self.terms.load().charter;
        let all_good = receipts.len() > 1
            && !charter.is_spent(&charter.receipt_key)
            && Receipt::are_signed(&receipts, &self.chain, &charter.receipt_key);
        let verify =
            |receipt| if all_good { Ok(GenuineReceipt(receipt)) } else { self.verify(receipt) };
        receipts.into_iter().map(verify).collect()
    }

    /// Every token, in the order of their assets' numbers.
    pub fn tokens(&self) -> &[veil_protocol::Token] {
        &self.tokens
    }

    /// The asset with this symbol, in any case.
    pub fn asset(&self, symbol: &str) -> Result<Asset, FundsError> {
        const SHOWN: usize = 12;
        let tokens = self.tokens();
        Token::find(tokens, symbol.trim()).ok_or_else(|| {
            let first: Vec<_> = tokens.iter().take(SHOWN).map(|t| t.symbol.as_str()).collect();
            let more = if tokens.len() > SHOWN { ", ..." } else { "" };
            FundsError::UnknownAsset { known: first.join(", ") + more }
        })
    }

    /// Reads a decimal `amount` of the asset `symbol`.
    pub fn funds(&self, amount: &str, symbol: &str) -> Result<Slot, FundsError> {
        let asset = self.asset(symbol)?;
        Ok(Slot { asset, amount: parse_amount(amount, self.decimals(asset))? })
    }

    /// The asset's symbol.
    pub fn symbol(&self, asset: Asset) -> &str {
        self.tokens.get(usize::from(asset.0)).map_or("?", |token| &token.symbol)
    }

    /// Base units of `asset` as a decimal.
    pub fn decimal(&self, asset: Asset, units: impl Into<u128>) -> String {
        format_amount(units.into(), self.decimals(asset))
    }

    /// Base units of `asset` as a decimal and a symbol, as in `1.5 ETH`.
    pub fn show(&self, asset: Asset, units: impl Into<u128>) -> String {
        format!("{} {}", self.decimal(asset, units), self.symbol(asset))
    }

    pub fn decimals(&self, asset: Asset) -> u8 {
        self.tokens.get(usize::from(asset.0)).map_or(0, |token| token.decimals)
    }
}

impl Terms {
    fn of(status: &LedgerStatus) -> Self {
        let LedgerStatus { charter, finalized, pace, .. } = status;
        Self {
            pace: *pace,
            is_frozen: finalized.frozen,
            ..Self::at(charter.clone(), finalized.height, &finalized.rollup)
        }
    }

    fn at(charter: Arc<Charter>, height: Height, settled: &RollupState) -> Self {
        Self {
            fee: charter.fee_at(height),
            key_kind: charter.key_kind_at(height),
            charter,
            pace: None,
            height,
            settled: settled.clone(),
            is_frozen: false,
        }
    }
}

impl GenuineReceipt {
    /// Whether it promises that spending `nullifier` makes the note `commitment`.
    pub fn promises(&self, nullifier: &Nullifier, commitment: &Commitment) -> bool {
        let mut legs = self.promise.legs.iter();
        legs.any(|leg| leg.nullifier == *nullifier && leg.commitment == *commitment)
    }
}

impl std::ops::Deref for GenuineReceipt {
    type Target = Receipt;

    fn deref(&self) -> &Receipt {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use veil_protocol::{Promise, PublicKey, Signature};
    use veil_testkit::chain::{genesis, key};

    use super::*;

    fn receipts(rollup: &Rollup) -> Vec<Receipt> {
        let promise = |batch| Promise { batch, index: 0, deadline: 50, legs: Vec::new() };
        (0..5).map(|batch| promise(batch).sign(rollup.chain(), &key("receipts"))).collect()
    }

    fn verdicts(rollup: &Rollup, receipts: Vec<Receipt>) -> Vec<bool> {
        rollup.verify_all(receipts).iter().map(Result::is_ok).collect()
    }

    #[test]
    fn checking_receipts_together_refuses_just_the_forged_ones() {
        let rollup = Rollup::new(genesis());
        assert_eq!(verdicts(&rollup, receipts(&rollup)), [true; 5]);
        let mut altered = receipts(&rollup);
        altered[3].promise.deadline += 1;
        assert_eq!(verdicts(&rollup, altered), [true, true, true, false, true]);

        // A plain sum of the signatures would not change.
        let mut swapped = receipts(&rollup);
        let [first, .., last] = &mut swapped[..] else { unreachable!() };
        std::mem::swap(&mut first.signature.scalar, &mut last.signature.scalar);
        assert_eq!(verdicts(&rollup, swapped), [false, true, true, true, false]);
    }

    #[test]
    fn a_weak_receipt_key_signs_nothing_in_a_batch_either() {
        // Under ZIP 215 alone, this signature by the identity is good for any message.
        let identity = std::array::from_fn(|at| u8::from(at == 0));
        let rollup = Rollup::new(Genesis { receipt_key: PublicKey(identity), ..genesis() });
        let signature = Signature { point: identity, scalar: [0; 32] };
        let forged = receipts(&rollup).into_iter().map(|real| Receipt { signature, ..real });
        assert_eq!(verdicts(&rollup, forged.collect()), [false; 5]);
    }
}
