//! Three real replicas over loopback, driven only through the public client.

mod cold;
mod faults;
mod import;
mod index;
mod reorgs;
mod requests;
mod settlement;
mod traces;
mod writes;

use futures::TryStreamExt;
use tempfile::TempDir;
use veil_api::ledger::{LedgerClient, LedgerStatus, SettingsChange, Until};
use veil_chain::{Block, Call, ChainState, Transaction, Verifier};
use veil_protocol::{Asset, ChainId, Genesis, Height, InboxEntry};
use veil_sample::Held;
use veil_testkit::TestAuthority;
use veil_testkit::TestLedger;
use veil_testkit::chain::{self as testing, TestRollup, key};

const USDC: Asset = Asset(1);

struct Cluster {
    ledger: TestLedger,
    client: LedgerClient,
    genesis: Genesis,
    chain: ChainId,
    rollup: TestRollup,
    authority: TestAuthority,
    dir: TempDir,
}

impl Cluster {
    fn start() -> Self {
        Self::start_from(testing::genesis())
    }

    /// Snapshots are frequent, so that every test crosses some.
    fn start_from(genesis: Genesis) -> Self {
        let filter = tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or("off".into());
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let dir = tempfile::tempdir().unwrap();
        let authority = TestAuthority::new(dir.path());
        let mut ledger = TestLedger::stopped(dir.path(), &authority, &genesis, 3);
        for replica in 0..3 {
            let tuning = &mut ledger.configs[replica].replication.tuning;
            (tuning.snapshot_every_bytes, tuning.log_bytes_max) = (20_000, 40_000);
            ledger.start_replica(replica);
        }
        let rollup = TestRollup::new(&dir.path().join("rollup"), &genesis);
        Self {
            client: ledger.client(),
            chain: genesis.rules().chain,
            ledger,
            genesis,
            rollup,
            authority,
            dir,
        }
    }

    /// A client of one replica alone.
    fn replica(&self, replica: usize) -> LedgerClient {
        LedgerClient::new(&self.ledger.urls()[replica..=replica], None).unwrap()
    }

    /// For `who`: a faucet, and then `count` transfers of 1 USDC to "sink".
    fn payments(&self, who: &str, count: u64) -> Vec<Transaction> {
        self.payments_from(0, who, count)
    }

    fn payments_from(&self, first_nonce: u64, who: &str, count: u64) -> Vec<Transaction> {
        let transfer = Call::Transfer { to: key("sink").public(), asset: USDC, amount: 1 };
        let calls =
            [Call::Faucet(vec![(USDC, count)])].into_iter().chain(vec![transfer; count as usize]);
        calls
            .zip(first_nonce..)
            .map(|(call, nonce)| Transaction::sign(&key(who), &self.chain, nonce, call))
            .collect()
    }

    async fn usdc(&self, who: &str) -> u128 {
        self.client.account(&key(who).public()).await.unwrap().balance(USDC)
    }

    /// Returns the height of each, once all are final.
    async fn commit(&self, transactions: &[Transaction]) -> Vec<Height> {
        let outcomes = self.client.commit(transactions, Until::Final).await.unwrap();
        outcomes.into_iter().map(Result::unwrap).collect()
    }

    async fn set(&self, change: SettingsChange) -> LedgerStatus {
        self.client.set(&key("admin"), change).await.unwrap()
    }

    async fn stall(&self, stalled: bool) -> LedgerStatus {
        self.set(SettingsChange { stalled: Some(stalled), ..Default::default() }).await
    }

    async fn wait_for(&self, reached: impl Fn(&LedgerStatus) -> bool) -> LedgerStatus {
        let mut status = self.client.status().await.unwrap();
        while !reached(&status) {
            status = self.client.next_status(&status).await.unwrap();
        }
        status
    }

    /// Makes final deposits, and returns their notes and inbox entries.
    async fn deposit<const N: usize>(&mut self) -> ([Held; N], Vec<InboxEntry>) {
        let (held, transactions) = self.rollup.deposit(N);
        self.commit(&transactions).await;
        let inbox =
            self.client.inbox(0).await.unwrap().iter().map(|arrival| arrival.entry).collect();
        (held.try_into().unwrap(), inbox)
    }

    /// Stalls the ledger, and returns its final blocks after checking that every replica serves
    /// the same ones, and that they replay to the state that it reports.
    async fn audit(&self) -> Vec<Block> {
        let status = self.stall(true).await;
        let blocks: Vec<_> = self.client.blocks(1).try_collect().await.unwrap();
        for replica in 0..3 {
            let client = self.replica(replica);
            assert_eq!(client.status().await.unwrap(), status);
            assert!(client.blocks(1).try_collect::<Vec<_>>().await.unwrap() == blocks);
        }
        let (mut state, verifier) =
            (ChainState::genesis(&self.genesis), Verifier::new(veil_proof::verify_posted).unwrap());
        blocks.iter().for_each(|block| drop(state.replay(block, &verifier).unwrap()));
        assert_eq!(*state.header(), status.finalized);
        blocks
    }
}
