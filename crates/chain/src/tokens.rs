use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Asset, Token};

use crate::persistent::Map;
use crate::{Refusal, ensure};

/// Eight decimals for ETH, not its usual 18, because a note's slot holds only 64 bits.
const NAMED: [(&str, u8); 4] = [("FEE", 4), ("USDC", 6), ("ETH", 8), ("BTC", 8)];
const TRACE_TOKENS: u16 = 1000;

/// The token list of a new chain: `FEE`, `USDC`, `ETH`, `BTC`, and `T0` to `T999` with no decimals.
pub fn standard_tokens() -> Vec<Token> {
    let named = NAMED.map(|(symbol, decimals)| Token { symbol: symbol.into(), decimals });
    let numbered = (0..TRACE_TOKENS).map(|n| Token { symbol: format!("T{n}"), decimals: 0 });
    named.into_iter().chain(numbered).collect()
}

/// The symbol of every listed token, in lower case.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Symbols {
    taken: Map<String, ()>,
    tokens: u32,
}

impl Symbols {
    pub fn of(tokens: &[Token]) -> Self {
        let mut symbols = Self { taken: Map::default(), tokens: 0 };
        tokens.iter().for_each(|token| symbols.add(token));
        symbols
    }

    /// Rule T4.
    pub fn check_asset(&self, asset: Asset) -> Result<(), Refusal> {
        ensure(u32::from(asset.0) < self.tokens, Refusal::UnknownAsset)
    }

    /// Rule D2. Two tokens that read alike would let a wallet trade one for the other.
    pub fn check_new(&self, token: &Token) -> Result<(), Refusal> {
        let is_new = !self.taken.contains_key(&token.symbol.to_ascii_lowercase());
        let has_room = self.tokens <= u16::MAX.into();
        ensure(token.is_well_formed() && is_new && has_room, Refusal::BadToken)
    }

    pub fn add(&mut self, token: &Token) {
        self.taken.insert(token.symbol.to_ascii_lowercase(), ());
        self.tokens += 1;
    }
}
