use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::{Header, Limits, Refusal, encode};
use veil_protocol::{Asset, Charter, Height, PublicKey, Rules};
use veil_rpc::Trust;

use crate::generated::ledger::StatusReply;

/// Where the ledger stands.
#[derive(Clone, Debug, PartialEq)]
pub struct LedgerStatus {
    /// Grows with every block, reorg and change of settings.
    pub revision: u64,
    /// The latest block. A reorg can replace it, but never lowers its height.
    pub head: Header,
    /// The latest block that no reorg can touch.
    pub finalized: Header,
    pub settings: Settings,
    /// Reorgs since genesis.
    pub reorgs: u64,
    /// Admin orders since genesis, and so the number of the next.
    pub admin_orders: u64,
    /// The key that must sign posts, at the head.
    pub operator: PublicKey,
    /// The operator's fee tokens at the head, which pay for its posts.
    pub operator_funds: u128,
    /// As of the final block.
    pub charter: Arc<Charter>,
    /// The fees that the governor can collect, at the head.
    pub fees_earned: u128,
    /// The final batches with actions that settled after their deadline.
    pub late_batches: u64,
    /// Its disks are nearly full, so the operator must take no more trades.
    pub short_of_room: bool,
    /// One more than the greatest batch of which a piece waits in the pool or is staged, or else zero.
    pub offered_batches: u64,
    /// As of the final block, an inbox entry has waited for over half of the exit delay.
    pub is_freeze_near: bool,
    /// The latest mark of its clock, from which the times of coming blocks follow.
    pub pace: Option<ClockMark>,
}

impl LedgerStatus {
    /// The rules of a batch that opens now.
    pub fn rules(&self) -> Rules {
        self.charter.rules_at(self.finalized.height)
    }

    pub fn to_reply(&self) -> StatusReply {
        let Self { revision, head, finalized, settings, reorgs, admin_orders, .. } = self;
        let status =
            (revision, head, finalized, settings, reorgs, admin_orders, self.operator_funds);
        StatusReply {
            status: encode(&status).into(),
            charter: encode(&self.charter).into(),
            fees_earned: encode(&self.fees_earned).into(),
            late_batches: self.late_batches,
            short_of_room: self.short_of_room,
            offered_batches: self.offered_batches,
            is_freeze_near: self.is_freeze_near,
            operator: encode(&self.operator).into(),
            pace: encode(&self.pace).into(),
        }
    }

    pub(super) fn from_reply(reply: &StatusReply) -> io::Result<Self> {
        let (revision, head, finalized, settings, reorgs, admin_orders, operator_funds) =
            borsh::from_slice(&reply.status)?;
        Ok(Self {
            revision,
            head,
            finalized,
            settings,
            reorgs,
            admin_orders,
            operator_funds,
            charter: borsh::from_slice(&reply.charter)?,
            fees_earned: borsh::from_slice(&reply.fees_earned)?,
            late_batches: reply.late_batches,
            short_of_room: reply.short_of_room,
            offered_batches: reply.offered_batches,
            is_freeze_near: reply.is_freeze_near,
            operator: borsh::from_slice(&reply.operator)?,
            pace: borsh::from_slice(&reply.pace)?,
        })
    }
}

/// What the ledger's admin can change while it runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Settings {
    pub limits: Limits,
    /// The chance of a reorg before each block.
    pub reorg_rate: f64,
    /// With the height, decides which blocks those reorgs hit, how deep, and what they drop.
    pub reorg_seed: u64,
    /// A stalled ledger takes transactions and answers questions, but makes no blocks.
    pub stalled: bool,
}

/// An account at the ledger's head. One that was never used is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountStatus {
    /// The nonce to sign next. It counts transactions that are still waiting for a block.
    pub next_nonce: u64,
    /// The balances that are not zero, by asset.
    pub balances: Vec<(Asset, u128)>,
}

impl AccountStatus {
    pub fn balance(&self, asset: Asset) -> u128 {
        self.balances.iter().find(|(held, _)| *held == asset).map_or(0, |&(_, amount)| amount)
    }
}

/// What has become of a note outside the rollup's batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum NoteFate {
    /// Nothing, or there is no such note.
    InRollup,
    /// Its key's revocation is final, so it can only be claimed.
    Parked,
    Claimed {
        is_final: bool,
    },
}

/// How far a transaction has come.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Progress {
    /// It never arrived, a reorg dropped it, or it is too old to be remembered. Send it again.
    Unknown,
    /// It is waiting for a block.
    Pending,
    /// It took effect in a block that a reorg can still undo.
    Included {
        height: Height,
    },
    Final {
        height: Height,
    },
    /// It changed nothing and cost nothing.
    Refused(Refusal),
}

/// What `charter` says about certificates.
pub fn trust_in(charter: &Charter) -> Trust {
    Trust {
        revision: charter.revision,
        authority: charter.authorities.first().copied(),
        replaced: charter.authorities.iter().skip(1).copied().collect(),
        kept: charter.kept_certificates.clone(),
        revoked: charter.revoked_certificates.clone(),
    }
}

/// A block that is off its pace by less than this gets no mark.
pub(crate) const DRIFT_MAX: Duration = Duration::from_secs(2);

/// A block, and when it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockMark {
    pub height: Height,
    pub unix_ms: u64,
}

impl ClockMark {
    /// When the block at `height` is due, at the pace of this one.
    pub fn time_of(self, height: Height, block_time: Duration) -> SystemTime {
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(self.unix_ms);
        let between = block_time * height.abs_diff(self.height);
        if height >= self.height { time + between } else { time - between }
    }
}
