//! Reads what clients sent and got back.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use veil_load::workload::{self, Workload};
use veil_protocol::{ChainId, Genesis, PublicKey, Seed};
use veil_wallet::Phrase;

use super::{Action, Answer, Intent, Leg, Owner, Receipt, Request, Side};
use crate::RunDir;
use crate::files::read_lines;

#[derive(Serialize, Deserialize)]
pub(crate) struct PhraseRow {
    pub trader: Owner,
    pub phrase: String,
}

#[derive(Deserialize)]
struct HistoryRow {
    due_ms: f64,
    row: u64,
    answered_ms: Option<f64>,
    reason: Option<String>,
    kind: Option<String>,
    receipt: Option<String>,
    final_ms: Option<f64>,
}

/// Checks receipts' signatures.
pub struct Signer(ChainId, Vec<PublicKey>);

impl PhraseRow {
    pub fn owner(&self) -> Result<(Owner, Seed)> {
        Ok((self.trader, self.phrase.parse::<Phrase>()?.seed()))
    }
}

/// A row of the workload that the history lacks counts as unanswered.
pub(super) fn read_history(
    (genesis, signer): (&Genesis, &Signer),
    workload: Workload,
    out: &Path,
) -> Result<Vec<Request>> {
    let started = fs::read_to_string(out.join("started"));
    let started: u64 = started.context("the load never started")?.trim().parse()?;
    let unix_ms = |ms: f64| started + ms as u64;
    let history: Vec<HistoryRow> = read_lines(&out.join("history.jsonl"))?;
    let mut history: HashMap<_, _> = history.into_iter().map(|line| (line.row, line)).collect();
    let assets = (0..workload.tokens).map(|token| genesis.asset(&format!("T{token}")));
    let assets: Vec<_> = assets.collect::<Option<_>>().context("the chain lacks a token")?;
    let side = |side: workload::Side| Side {
        owner: workload.traders[side.trader as usize],
        asset: assets[usize::from(side.token)].0,
        amount: side.amount,
    };
    let summary = fs::read(out.join("summary.json")).unwrap_or_default();
    let summary: serde_json::Value = serde_json::from_slice(&summary).unwrap_or_default();
    let intent = if summary["quoting"].is_null() { Intent::Swap } else { Intent::Fill };
    let mut requests = Vec::new();
    for trade in workload.trades {
        let (due_ms, line) = (trade.due.as_secs_f64() * 1e3, history.remove(&trade.row));
        let agrees = line.as_ref().is_none_or(|line| (line.due_ms - due_ms).abs() < 1.0);
        anyhow::ensure!(agrees, "row {} of the history is from another workload", trade.row);
        let (answered_ms, reason, receipt, final_ms) = line
            .map(|line| (line.answered_ms, line.kind.or(line.reason), line.receipt, line.final_ms))
            .unwrap_or_default();
        requests.push(Request {
            action: Action::Row(trade.row),
            intent: intent([side(trade.maker), side(trade.taker)]),
            sent_ms: unix_ms(due_ms),
            answered_ms: unix_ms(answered_ms.unwrap_or(due_ms)),
            answer: signer.answer(receipt, reason)?,
            final_ms: final_ms.map(unix_ms),
        });
    }
    anyhow::ensure!(history.is_empty(), "the history has more rows than the workload");
    Ok(requests)
}

pub(super) fn read_probes(signer: &Signer, run: &RunDir) -> Result<Vec<Request>> {
    read_lines(&run.probes())?.iter().map(|row| signer.probe(row)).collect()
}

impl Signer {
    pub fn of(genesis: &Genesis) -> Self {
        Self(genesis.rules().chain, vec![genesis.receipt_key])
    }

    /// Also takes the keys that the ledger has named since.
    pub(super) fn with(mut self, keys: Vec<[u8; 32]>) -> Self {
        self.1.extend(keys.into_iter().map(PublicKey));
        self
    }

    pub(crate) fn probe(&self, row: &ProbeRow) -> Result<Request> {
        let ProbeRow { action, intent, sent_ms, answered_ms, .. } = *row;
        let (action, answer) =
            (Action::Probe(action), self.answer(row.receipt.clone(), row.reason.clone())?);
        Ok(Request { action, intent, sent_ms, answered_ms, answer, final_ms: None })
    }

    fn answer(&self, receipt: Option<String>, reason: Option<String>) -> Result<Answer> {
        match receipt {
            Some(text) => self.receipt(&text).map(Answer::Receipt),
            None => Ok(reason.map_or(Answer::Unknown, Answer::Refused)),
        }
    }

    pub fn receipt(&self, text: &str) -> Result<Receipt> {
        Ok(self.check(text.parse()?))
    }

    pub fn check(&self, receipt: veil_protocol::Receipt) -> Receipt {
        let (signed, promise) =
            (self.1.iter().any(|key| receipt.is_signed(&self.0, key)), receipt.promise);
        let legs = promise.legs.iter().map(|leg| Leg {
            nullifier: leg.nullifier.0,
            commitment: leg.commitment.words(),
            position: leg.position,
        });
        let veil_protocol::Promise { batch, index, deadline, .. } = promise;
        Receipt { batch, index, deadline, legs: legs.collect(), signed }
    }
}

/// One copy of an action, and its answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProbeRow {
    pub action: u64,
    pub intent: Intent,
    pub sent_ms: u64,
    pub answered_ms: u64,
    pub receipt: Option<String>,
    pub reason: Option<String>,
}
