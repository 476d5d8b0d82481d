//! The numbered fills that a daemon of release 0.4.0 or earlier kept in a log.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use veil_api::ledger::ScanLeg;
use veil_market::{Market, OrderId, Side};

use super::orders::OrderFill;
use crate::{Vault, VaultError};

/// It was stored for a fill whose order was not known.
const NO_ORDER: OrderId = OrderId(u64::MAX);

#[derive(BorshDeserialize)]
pub struct RecordedFill {
    pub sequence: u64,
    pub unix_ms: u64,
    order: OrderId,
    pub quote: Option<String>,
    pub market: Market,
    pub side: Side,
    pub fee: i64,
    pub fill: OrderFill,
    /// `None` if the wallet had the trade before the daemon did.
    #[borsh(deserialize_with = "since_version_4")]
    pub leg: Option<ScanLeg>,
    #[borsh(deserialize_with = "since_version_4")]
    pub voids: Option<u64>,
}

impl RecordedFill {
    pub fn order(&self) -> Option<OrderId> {
        Some(self.order).filter(|order| *order != NO_ORDER)
    }
}

/// All the fills on the chain with this tag, in order.
pub fn read(vault: &Vault, chain_tag: &str) -> Result<Vec<RecordedFill>, VaultError> {
    let newest = format!("fills-{chain_tag}");
    let put_away = (0..).map(|number: u64| format!("{newest}-{number}"));
    let mut fills = Vec::new();
    for file in put_away.take_while(|name| vault.dir().join(name).exists()).chain([newest.clone()])
    {
        for fill in vault.read_log::<RecordedFill>(&file)? {
            if fill.sequence != fills.len() as u64 + 1 {
                return Err(VaultError::Damaged(vault.dir().join(file)));
            }
            fills.push(fill);
        }
    }
    Ok(fills)
}

/// An entry of version 3 ends before this field.
fn since_version_4<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Option<T>> {
    let mut tag = [0];
    match reader.read(&mut tag)? {
        0 => Ok(None),
        _ => Option::deserialize_reader(&mut tag.chain(reader)),
    }
}
