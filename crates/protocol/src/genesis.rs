//! What is fixed for the life of a chain.

use std::collections::HashSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::leg::ensure;
use crate::tree::LEAVES_MAX;
use crate::{
    Asset, Encoded, Fee, Format, Height, PublicKey, RollupState, SealingKey, hash_of, hex_display,
};

const BLOCK_TIME_MIN: Duration = Duration::from_millis(10);
/// An entry takes 4 blocks to be final and consumed at best, so much less would freeze any chain.
const EXIT_DELAY_MIN: Height = 10;
/// One whole token must fit in a slot.
const DECIMALS_MAX: u8 = 19;

/// The hash of a chain's genesis. Every signature covers it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ChainId(pub [u8; 32]);

hex_display!(ChainId);

/// The part of genesis that actions and batches are checked against.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rules {
    pub chain: ChainId,
    pub fee: Fee,
    pub operator: PublicKey,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token {
    pub symbol: String,
    pub decimals: u8,
}

/// A history that a chain starts with: `seed` expands into `count` nullifiers and spent notes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Aged {
    pub seed: [u8; 32],
    pub count: u64,
}

/// The base ledger's own settings.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerParams {
    pub block_time_ms: u32,
    /// Signs reorganizations and changes of limits.
    pub admin: PublicKey,
    /// Fee tokens that the operator stands to lose.
    pub bond: u64,
    /// Fee tokens in the operator's account, to pay for its first posts.
    pub operator_funds: u64,
    /// The blocks that an inbox entry may wait before the rollup freezes.
    pub exit_delay: Height,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Genesis {
    /// The flat fee of an action.
    pub fee: Fee,
    /// Signs batches, and names the ledger account that pays for posts and collects fees.
    pub operator: PublicKey,
    pub receipt_key: PublicKey,
    pub sealing_key: SealingKey,
    /// Indexed by [`Asset`]. The first is the fee token.
    pub tokens: Vec<Token>,
    pub aged: Aged,
    pub state: RollupState,
    pub ledger: LedgerParams,
}

/// Why no chain can start from a genesis.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadGenesis {
    #[error("its flat fee is negative, which would mint fee tokens")]
    NegativeFee,
    #[error("its {0} key is weak or is not a key")]
    WeakKey(&'static str),
    #[error("it must list 1 to 65,536 tokens")]
    TokenCount,
    #[error(
        "token {0} needs a symbol of letters and digits that no other has, and at most \
         {DECIMALS_MAX} decimals"
    )]
    Token(usize),
    #[error("its block time is under {BLOCK_TIME_MIN:?}")]
    BlockTime,
    #[error("its exit delay is under {EXIT_DELAY_MIN} blocks")]
    ExitDelay,
    #[error("it has no bond, so it could take no deposit")]
    NoBond,
    #[error(
        "its state does not follow from its aged seed, so it could hide notes that nobody paid for"
    )]
    State,
}

impl Encoded for Genesis {
    const FORMAT: Format = Format { name: "genesis", version: 1, bytes_max: 1 << 20 };
}

impl Genesis {
    /// Hashes the whole of genesis, so keep the result.
    pub fn rules(&self) -> Rules {
        Rules {
            chain: ChainId(hash_of("veil/genesis", self)),
            fee: self.fee,
            operator: self.operator,
        }
    }

    /// Checks all but the roots of an aged history, which take minutes. The auditor rebuilds those.
    pub fn check(&self) -> Result<(), BadGenesis> {
        ensure(self.fee.units() >= 0, BadGenesis::NegativeFee)?;
        self.check_keys()?;
        self.check_tokens()?;
        ensure(self.block_time() >= BLOCK_TIME_MIN, BadGenesis::BlockTime)?;
        ensure(self.ledger.exit_delay >= EXIT_DELAY_MIN, BadGenesis::ExitDelay)?;
        ensure(self.ledger.bond > 0, BadGenesis::NoBond)?;
        self.check_state()
    }

    fn check_keys(&self) -> Result<(), BadGenesis> {
        let Self { operator, receipt_key, ledger, .. } = self;
        for (name, key) in
            [("operator", operator), ("receipt", receipt_key), ("admin", &ledger.admin)]
        {
            ensure(key.is_strong() && key.is_on_curve(), BadGenesis::WeakKey(name))?;
        }
        ensure(self.sealing_key.is_strong(), BadGenesis::WeakKey("sealing"))
    }

    /// Two tokens that read alike would let a wallet trade one for the other.
    fn check_tokens(&self) -> Result<(), BadGenesis> {
        ensure((1..=1 << u16::BITS).contains(&self.tokens.len()), BadGenesis::TokenCount)?;
        let mut symbols = HashSet::new();
        for (asset, Token { symbol, decimals }) in self.tokens.iter().enumerate() {
            let plain = !symbol.is_empty() && symbol.bytes().all(|it| it.is_ascii_alphanumeric());
            let new = symbols.insert(symbol.to_ascii_lowercase());
            ensure(plain && new && *decimals <= DECIMALS_MAX, BadGenesis::Token(asset))?;
        }
        Ok(())
    }

    fn check_state(&self) -> Result<(), BadGenesis> {
        let count = self.aged.count;
        let mut expected = RollupState { nullifiers: count, ..RollupState::empty() };
        if count > 0 {
            expected.notes = self.state.notes.clone();
            expected.nullifier_root = self.state.nullifier_root;
        }
        let sized = count < LEAVES_MAX && self.state.notes.leaves() == count;
        ensure(sized && self.state == expected, BadGenesis::State)
    }

    pub fn block_time(&self) -> Duration {
        Duration::from_millis(self.ledger.block_time_ms.into())
    }

    pub fn token(&self, asset: Asset) -> Option<&Token> {
        self.tokens.get(usize::from(asset.0))
    }

    /// The asset with this symbol, in any case.
    pub fn asset(&self, symbol: &str) -> Option<Asset> {
        let index =
            self.tokens.iter().position(|token| token.symbol.eq_ignore_ascii_case(symbol))?;
        index.try_into().ok().map(Asset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Digest, SigningKey, UnsealingKey};

    fn genesis() -> Genesis {
        let key = SigningKey::from_bytes(&[1; 32]).public();
        Genesis {
            fee: Fee::new(0).unwrap(),
            operator: key,
            receipt_key: key,
            sealing_key: UnsealingKey::from_bytes(&[2; 32]).public(),
            tokens: ["FEE", "T0"].map(|it| Token { symbol: it.into(), decimals: 19 }).into(),
            aged: Aged::default(),
            state: RollupState::empty(),
            ledger: LedgerParams {
                block_time_ms: 10,
                admin: key,
                bond: 1,
                operator_funds: 0,
                exit_delay: 10,
            },
        }
    }

    #[test]
    fn each_fault_in_a_genesis_is_named() {
        use BadGenesis::*;
        type Change = fn(&mut Genesis);
        let cases: [(Change, BadGenesis); 17] = [
            (|it| it.fee = Fee::new(-1).unwrap(), NegativeFee),
            (|it| it.operator = PublicKey([0; 32]), WeakKey("operator")),
            (|it| it.receipt_key = PublicKey([2; 32]), WeakKey("receipt")),
            (|it| it.ledger.admin = PublicKey([0xff; 32]), WeakKey("admin")),
            (|it| it.sealing_key = SealingKey([0; 32]), WeakKey("sealing")),
            (|it| it.tokens.clear(), TokenCount),
            (|it| it.tokens = vec![it.tokens[0].clone(); 65_537], TokenCount),
            (|it| it.tokens[1].symbol = "fee".into(), Token(1)),
            (|it| it.tokens[1].symbol = "FEE ".into(), Token(1)),
            (|it| it.tokens[0].decimals = 20, Token(0)),
            (|it| it.ledger.block_time_ms = 9, BlockTime),
            (|it| it.ledger.exit_delay = 9, ExitDelay),
            (|it| it.ledger.bond = 0, NoBond),
            (|it| it.state.notes.push(Digest::ZERO), State),
            (|it| it.state.nullifier_root = Digest::ZERO, State),
            (|it| it.state.batches = 1, State),
            (|it| (it.aged.count, it.state.nullifiers) = (1, 1), State),
        ];
        assert_eq!(genesis().check(), Ok(()));
        for (change, fault) in cases {
            let mut genesis = genesis();
            change(&mut genesis);
            assert_eq!(genesis.check(), Err(fault));
        }
    }
}
