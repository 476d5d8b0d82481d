//! Reorgs and changes of settings, which the admin key in genesis must sign.

use borsh::{BorshDeserialize, BorshSerialize};
use tonic::{Code, Response};
use veil_chain::encode;
use veil_protocol::{ChainId, Height, PublicKey, Signature, SigningKey};

use super::{LedgerClient, LedgerError, LedgerStatus, decode, proto};

const ORDER_DOMAIN: &str = "veil/ledger/admin";

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum AdminOrder {
    Reorg(Reorg),
    Set(SettingsChange),
    /// See [`veil_rpc::release`].
    RaiseFormatLevel(u32),
}

/// Orders are numbered, so that one sent twice takes effect once.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SignedAdminOrder {
    pub number: u64,
    pub order: AdminOrder,
    signature: Signature,
}

impl SignedAdminOrder {
    pub fn is_signed(&self, chain: &ChainId, admin: &PublicKey) -> bool {
        admin.has_signed(ORDER_DOMAIN, &(chain, self.number, self.order), &self.signature)
    }
}

/// A change to [`Settings`](super::Settings). `None` keeps a setting as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SettingsChange {
    pub max_post_bytes: Option<u32>,
    pub max_block_bytes: Option<u32>,
    pub reorg_rate: Option<f64>,
    pub reorg_seed: Option<u64>,
    pub stalled: Option<bool>,
}

/// An order to replace the latest blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reorg {
    pub depth: u8,
    pub fate: Fate,
    /// Drives the random choices.
    pub seed: u64,
}

/// What a reorg does with the transactions of the blocks that it undoes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    Drop,
    Keep,
    /// Keeps all, but in another order and perhaps in a later block.
    Reorder,
    /// Drops some and reorders the rest.
    Mixed,
}

/// What a reorg did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReorgReport {
    /// Less than was asked for only just after genesis, when there are fewer blocks to undo.
    pub blocks: u8,
    /// The height of the head, before and after.
    pub height: Height,
    /// Transactions in the blocks that were undone.
    pub undone: u64,
    /// Those of them that are in the new blocks.
    pub included_again: u64,
}

impl LedgerClient {
    /// Replaces the latest `depth` blocks, 1 to 3, with as many others.
    pub async fn reorg(
        &self,
        admin: &SigningKey,
        depth: u8,
        fate: Fate,
    ) -> Result<ReorgReport, LedgerError> {
        self.administer(admin, AdminOrder::Reorg(Reorg { depth, fate, seed: rand::random() })).await
    }

    /// Changes the settings from the next block on.
    pub async fn set(
        &self,
        admin: &SigningKey,
        change: SettingsChange,
    ) -> Result<LedgerStatus, LedgerError> {
        // NaN has no encoding, so the ledger would never get to refuse it.
        if change.reorg_rate.is_some_and(f64::is_nan) {
            return Err(LedgerError::Rejected("the reorg rate must be from 0 to 1".into()));
        }
        self.administer(admin, AdminOrder::Set(change)).await?;
        self.status().await
    }

    /// Has every node write the formats of `level` from now on. It is rejected while one could not.
    pub async fn raise_format_level(
        &self,
        admin: &SigningKey,
        level: u32,
    ) -> Result<(), LedgerError> {
        self.administer(admin, AdminOrder::RaiseFormatLevel(level)).await.map(drop)
    }

    /// Tells the leader of the highest level that the calling node knows, and returns the cluster's.
    pub async fn exchange_format_levels(&self, newest_level: u32) -> Result<u32, LedgerError> {
        let request = proto::FormatLevelRequest { newest_level, is_passed_on: false };
        let reply = self.call(|mut stub| async move { stub.exchange_format_levels(request).await });
        Ok(reply.await?.level)
    }

    async fn administer(
        &self,
        admin: &SigningKey,
        order: AdminOrder,
    ) -> Result<ReorgReport, LedgerError> {
        let chain = self.genesis().await?.rules().chain;
        loop {
            let number = self.status().await?.admin_orders;
            let signature = admin.sign(ORDER_DOMAIN, &(chain, number, order));
            let signed = SignedAdminOrder { number, order, signature };
            let request = &proto::AdminRequest { order: encode(&signed).into() };
            let send =
                |mut stub: super::Stub| async move { stub.administer(request.clone()).await };
            match self.replicas.call(self.patience, send).await.map(Response::into_inner) {
                Err(status) if status.code() == Code::Aborted => continue,
                reply => return decode(&reply?.report),
            }
        }
    }
}
