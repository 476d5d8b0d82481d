//! The numbered fills that a daemon of release 0.4.0 or earlier kept in a log.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use veil_api::ledger::ScanLeg;
use veil_disk::files;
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
    for file in
        put_away.take_while(|name| files::exists(&vault.dir().join(name))).chain([newest.clone()])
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

#[cfg(test)]
mod tests {
    use veil_protocol::{Asset, Nullifier};

    use super::*;

    #[tokio::test]
    async fn entries_of_version_3_are_read_across_files_and_a_lost_file_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let vault = Vault::create(dir.path(), "pass", "phrase").unwrap();
        let market = Market { base: Asset(1), quote: Asset(2) };
        for (file, sequence) in ["fills-x-0", "fills-x-1", "fills-x"].into_iter().zip(1u64..) {
            let fill = OrderFill { size: sequence, value: 1, receipt: None, spent: Nullifier::MIN };
            let entry = (sequence, 0u64, NO_ORDER, None::<String>, market, Side::Buy, 0i64, fill);
            let (mut log, _) = vault.log::<RecordedFill>(file).unwrap();
            log.append(&entry).unwrap();
            log.sync().await.unwrap();
        }
        let fills = read(&vault, "x").unwrap();
        assert_eq!(Vec::from_iter(fills.iter().map(|old| old.fill.size)), [1, 2, 3]);
        assert!(fills.iter().all(|old| old.order().is_none() && old.voids.is_none()));

        std::fs::remove_file(dir.path().join("fills-x-1")).unwrap();
        assert!(matches!(read(&vault, "x"), Err(VaultError::Damaged(_))));
    }
}
