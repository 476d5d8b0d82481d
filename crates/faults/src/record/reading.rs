//! The whole record of a run, put together from its files.

use std::path::Path;

use anyhow::Result;
use veil_chain::{Block, Verifier, export};
use veil_protocol::{Genesis, Seed};

use super::clients::{PhraseRow, Signer};
use super::commands::Command;
use super::leaks::Secrets;
use super::makers::Making;
use super::orders::{Order, Vigil};
use super::{
    Answer, Chain, Fault, NodeReport, Owner, RATE_MIN, Receipt, Request, Sighting, chain, clients,
    commands, orders,
};
use crate::files::{Sources, open, read_csv, read_lines};

/// All that the checks go by.
#[derive(Clone, Debug, Default)]
pub struct Record {
    pub block_ms: u64,
    /// The flat fee of an action.
    pub fee: u64,
    /// The trades a second below which the run shows too little.
    pub rate_min: u64,
    pub requests: Vec<Request>,
    pub making: Vec<Making>,
    pub orders: Vec<Order>,
    pub vigil: Option<Vigil>,
    pub commands: Vec<Command>,
    pub chain: Chain,
    pub sightings: Vec<Sighting>,
    pub faults: Vec<Fault>,
    pub nodes: Vec<NodeReport>,
    /// Each place where a secret was readable.
    pub leaks: Vec<String>,
}

impl Record {
    /// Verifies every proof in the export on the way.
    pub fn read(sources: Sources) -> Result<Self> {
        let Sources { workload, load, export, faults, node_files, harness } = sources;
        let (genesis, blocks) = export::Reader::new(open(&export)?)?;
        let keys = harness.as_ref().map(|run| read_lines(&run.receipt_keys())).transpose()?;
        let signer = Signer::of(&genesis).with(keys.unwrap_or_default());
        let mut requests = clients::read_history((&genesis, &signer), workload, &load)?;
        let mut phrases: Vec<PhraseRow> = read_csv(&load.join("phrases.csv"))?;
        let (mut sightings, mut nodes, mut orders, mut commands, mut making) = Default::default();
        let mut vigil = None;
        if let Some(run) = harness {
            vigil = read_lines(&run.vigil())?.pop();
            requests.extend(clients::read_probes(&signer, &run)?);
            making = read_lines(&run.making())?;
            orders = orders::read(&genesis, &run)?;
            requests.extend(orders::matches(&orders));
            commands = commands::read(&genesis, &run)?;
            requests.extend(commands::reported(&genesis, &commands)?);
            phrases.extend(read_csv(&run.probe_phrases())?);
            (sightings, nodes) = (read_lines(&run.sightings())?, read_lines(&run.nodes())?);
        }
        let owners = phrases.iter().map(PhraseRow::owner).collect::<Result<Vec<_>>>()?;
        let faults = faults.map_or(Ok(Vec::new()), |path| read_csv(&path))?;
        let seen = Self {
            rate_min: RATE_MIN,
            requests,
            making,
            orders,
            vigil,
            commands,
            sightings,
            faults,
            nodes,
            ..Self::default()
        };
        let verifier = Verifier::new(veil_proof::verify_posted)?;
        seen.with_ledger(&genesis, blocks, &verifier, &owners, node_files.as_deref())
    }

    /// Adds to what clients saw: the final `blocks`, what `owners` recover from them, and any secret
    /// in them or in the nodes' files.
    pub fn with_ledger(
        self,
        genesis: &Genesis,
        blocks: impl Iterator<Item = Result<Block, export::Error>>,
        verifier: &Verifier,
        owners: &[(Owner, Seed)],
        node_files: Option<&Path>,
    ) -> Result<Self> {
        let mut secrets = Secrets::new(&self.requests, &self.commands, owners);
        let chain = chain::read(genesis, blocks, verifier, owners, &mut secrets)?;
        node_files.map_or(Ok(()), |dir| secrets.search_files(dir))?;
        let (block_ms, fee) =
            (genesis.ledger.block_time_ms.into(), genesis.fee.units().unsigned_abs());
        Ok(Self { block_ms, fee, chain, leaks: secrets.leaks, ..self })
    }

    /// Every request that got a receipt.
    pub fn receipts(&self) -> impl Iterator<Item = (&Request, &Receipt)> {
        self.requests.iter().filter_map(|request| match &request.answer {
            Answer::Receipt(receipt) => Some((request, receipt)),
            _ => None,
        })
    }
}
