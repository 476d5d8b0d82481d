//! What is fixed for the life of a chain.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{invalid, tagged};
use crate::rules::{ChainId, Rules, RulesVersion, ensure};
use crate::tree::LEAVES_MAX;
use crate::{Asset, Encoded, Fee, Format, Governor, Height, PublicKey, RollupState, SealingKey};

const BLOCK_TIME_MIN: Duration = Duration::from_millis(10);
/// An entry takes 6 blocks to be final, sealed and posted, and a reorg adds 3. Its batch must also be
/// proven, which takes seconds however short the blocks are.
const EXIT_DELAY_MIN: (Height, Duration) = (20, Duration::from_secs(20));
/// The least exit delay of a chain that began before the fourth rules.
const EARLIER_EXIT_DELAY_MIN: (Height, Duration) = (10, Duration::ZERO);
/// One whole token must fit in a slot.
const DECIMALS_MAX: u8 = 19;
const SYMBOL_BYTES_MAX: usize = 32;
/// The first version of a genesis that has every field.
const FULL_LENGTH_VERSION: u8 = 3;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token {
    pub symbol: String,
    pub decimals: u8,
}

impl Token {
    /// The asset with this symbol, in any case, among a chain's `tokens`.
    pub fn find(tokens: &[Self], symbol: &str) -> Option<Asset> {
        let index = tokens.iter().position(|token| token.symbol.eq_ignore_ascii_case(symbol))?;
        index.try_into().ok().map(Asset)
    }

    /// Whether its symbol is of letters and digits, and one whole token fits in a slot.
    pub fn is_well_formed(&self) -> bool {
        let Self { symbol, decimals } = self;
        (1..=SYMBOL_BYTES_MAX).contains(&symbol.len())
            && symbol.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && *decimals <= DECIMALS_MAX
    }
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
#[borsh(init = tell_first_rules_from_second)]
pub struct Genesis {
    /// The flat fee of an action.
    pub fee: Fee,
    /// Signs posts, and names the ledger account that pays for them.
    pub operator: PublicKey,
    pub receipt_key: PublicKey,
    pub sealing_key: SealingKey,
    /// Indexed by [`Asset`]. The first is the fee token.
    pub tokens: Vec<Token>,
    pub aged: Aged,
    pub state: RollupState,
    pub ledger: LedgerParams,
    /// `None` for a chain that began under the first rules.
    pub governor: Option<Governor>,
    /// All rules but the first need a governor.
    #[borsh(serialize_with = "write_starting_rules", deserialize_with = "read_starting_rules")]
    pub starts_under: RulesVersion,
}

/// The first two versions share a zero, and the governor tells them apart.
fn write_starting_rules(version: &RulesVersion, writer: &mut impl Write) -> io::Result<()> {
    (*version as u8).saturating_sub(1).serialize(writer)
}

fn read_starting_rules(reader: &mut impl Read) -> io::Result<RulesVersion> {
    let version = RulesVersion::ALL[1..].get(usize::from(u8::deserialize_reader(reader)?));
    version.copied().ok_or_else(|| invalid("the genesis has later rules than this release knows"))
}

impl RulesVersion {
    /// Refuses a delay so short that a healthy operator could freeze its chain.
    pub fn check_exit_delay(self, blocks: Height, block_time: Duration) -> Result<(), BadGenesis> {
        let least = if self >= Self::Fourth { EXIT_DELAY_MIN } else { EARLIER_EXIT_DELAY_MIN };
        ensure(blocks >= least.0 && block_time * blocks >= least.1, BadGenesis::ExitDelay)
    }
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
        "token {0} needs a symbol of up to {SYMBOL_BYTES_MAX} letters and digits that no other \
         has, and at most {DECIMALS_MAX} decimals"
    )]
    Token(usize),
    #[error("its block time is under {BLOCK_TIME_MIN:?}")]
    BlockTime,
    #[error("its exit delay must be at least {} blocks and {:?}", EXIT_DELAY_MIN.0, EXIT_DELAY_MIN.1)]
    ExitDelay,
    #[error("it has no bond, so it could take no deposit")]
    NoBond,
    #[error(
        "its state does not follow from its aged seed, so it could hide notes that nobody paid for"
    )]
    State,
    #[error("it begins under rules that need a governor, and has none")]
    NoGovernor,
}

impl Encoded for Genesis {
    const FORMAT: Format = Format { name: "genesis", version: 7, bytes_max: 1 << 20 };

    /// Version 1 ends before the governor, and version 2 after it.
    fn own_version(&self) -> Option<u8> {
        Some(self.starts_under as u8 + 1)
    }

    fn encode_onto(&self, bytes: &mut Vec<u8>) {
        let version = self.own_version().expect("a genesis has one");
        bytes.push(version);
        self.serialize(bytes).expect("writing to memory cannot fail");
        bytes.truncate(bytes.len() - usize::from(FULL_LENGTH_VERSION.saturating_sub(version)));
    }

    fn migrate(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        let missing = &[0; 3][..FULL_LENGTH_VERSION.saturating_sub(version).into()];
        (1..Self::FORMAT.version).contains(&version).then(|| [body, missing].concat())
    }
}

impl Genesis {
    fn tell_first_rules_from_second(&mut self) {
        if self.starts_under == RulesVersion::Second && self.governor.is_none() {
            self.starts_under = RulesVersion::First;
        }
    }

    /// The rules of the first batches. Hashes the whole of genesis, so keep the result.
    pub fn rules(&self) -> Rules {
        let message = [&tagged("veil/genesis", &()), &self.encode()[1..]].concat();
        Rules {
            chain: ChainId(blake3::hash(&message).into()),
            fee: self.fee,
            operator: self.operator,
            version: self.starts_under.of_batches(),
        }
    }

    /// Checks all but the roots of an aged history, which take minutes. The auditor rebuilds those.
    pub fn check(&self) -> Result<(), BadGenesis> {
        ensure(self.fee.units() >= 0, BadGenesis::NegativeFee)?;
        ensure(
            self.governor.is_some() == self.starts_under.has_governor(),
            BadGenesis::NoGovernor,
        )?;
        self.check_keys()?;
        self.check_tokens()?;
        ensure(self.block_time() >= BLOCK_TIME_MIN, BadGenesis::BlockTime)?;
        self.starts_under.check_exit_delay(self.ledger.exit_delay, self.block_time())?;
        ensure(self.ledger.bond > 0, BadGenesis::NoBond)?;
        self.check_state()
    }

    fn check_keys(&self) -> Result<(), BadGenesis> {
        let Self { operator, receipt_key, ledger, .. } = self;
        for (name, key) in
            [("operator", operator), ("receipt", receipt_key), ("admin", &ledger.admin)]
        {
            ensure(key.can_sign(), BadGenesis::WeakKey(name))?;
        }
        ensure(self.governor.is_none_or(|it| it.is_strong()), BadGenesis::WeakKey("governor"))?;
        ensure(self.sealing_key.is_strong(), BadGenesis::WeakKey("sealing"))
    }

    /// Two tokens that read alike would let a wallet trade one for the other.
    fn check_tokens(&self) -> Result<(), BadGenesis> {
        ensure((1..=1 << u16::BITS).contains(&self.tokens.len()), BadGenesis::TokenCount)?;
        let mut symbols = HashSet::new();
        for (asset, token) in self.tokens.iter().enumerate() {
            let new = symbols.insert(token.symbol.to_ascii_lowercase());
            ensure(new && token.is_well_formed(), BadGenesis::Token(asset))?;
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
        Token::find(&self.tokens, symbol)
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
            governor: None,
            starts_under: RulesVersion::First,
        }
    }

    #[test]
    fn only_an_older_chain_may_have_an_exit_delay_that_leaves_no_time_for_a_proof() {
        for (blocks, block_ms, is_enough) in
            [(19, 12_000, false), (99, 200, false), (20, 1000, true)]
        {
            let passes = |rules: RulesVersion| {
                rules.check_exit_delay(blocks, Duration::from_millis(block_ms)).is_ok()
            };
            assert_eq!([RulesVersion::Third, RulesVersion::Fourth].map(passes), [true, is_enough]);
        }
    }

    #[test]
    fn each_fault_in_a_genesis_is_named() {
        use BadGenesis::*;
        type Change = fn(&mut Genesis);
        let cases: [(Change, BadGenesis); 19] = [
            (|it| it.fee = Fee::new(-1).unwrap(), NegativeFee),
            (|it| it.operator = PublicKey([0; 32]), WeakKey("operator")),
            (|it| it.receipt_key = PublicKey([2; 32]), WeakKey("receipt")),
            (|it| it.ledger.admin = PublicKey([0xff; 32]), WeakKey("admin")),
            (|it| it.sealing_key = SealingKey([0; 32]), WeakKey("sealing")),
            (
                |it| {
                    (it.starts_under, it.governor) =
                        (RulesVersion::Second, Some(Governor([it.operator; 3])))
                },
                WeakKey("governor"),
            ),
            (|it| it.starts_under = RulesVersion::Third, NoGovernor),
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
