//! A whole rollup in one process: a ledger, three sequencers, two gateways and a prover.

use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;
use veil_api::gateway::GatewayClient;
use veil_api::ledger::Until;
use veil_api::sequencer::{SequencerClient, SequencerStatus};
use veil_chain::{Call, NewNote, Transaction};
use veil_protocol::{
    Aged, Deposit, Encoded, Genesis, Note, Promise, Receipt, Refusal, RulesVersion, SigningKey,
    Submission,
};
use veil_rpc::{NodeUrl, Role, keyfile};
use veil_sample::{self as sample, Held, Owner};
use veil_testkit::TestLedger;
use veil_testkit::{TestAuthority, free_address};

const PATIENCE: Duration = Duration::from_secs(180);

/// A node on a runtime of its own. Dropping it ends its tasks and sockets with no goodbye.
pub struct Process(Option<Runtime>);

impl Process {
    fn spawn<E: std::fmt::Display>(
        name: &str,
        node: impl Future<Output = Result<(), E>> + Send + 'static,
    ) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).thread_name(name).enable_all().build().unwrap();
        runtime.spawn(async {
            node.await.unwrap_or_else(|error| eprintln!("a node failed: {error}"))
        });
        Self(Some(runtime))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.take().unwrap().shutdown_background();
    }
}

pub struct Cluster {
    pub genesis: Genesis,
    pub owner: Owner,
    pub authority: TestAuthority,
    pub ledger: TestLedger,
    pub sequencer_configs: Vec<veil_sequencer::Config>,
    pub gateway_configs: Vec<veil_gateway::Config>,
    pub sequencers: [Option<Process>; 3],
    pub gateways: [Option<Process>; 2],
    pub prover: Option<Process>,
    _dir: TempDir,
}

/// Polls until `probe` finds something.
pub async fn eventually<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let polling = async {
        loop {
            match probe().await {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(PATIENCE, polling).await.unwrap_or_else(|_| panic!("waited for {what}"))
}

impl Cluster {
    /// Only the ledger is running, so that the other nodes' settings can be changed.
    pub fn planned() -> Self {
        Self::with_block_time(Duration::from_secs(1))
    }

    pub fn with_block_time(block_time: Duration) -> Self {
        Self::aged(1000, block_time)
    }

    /// A chain that starts with this many nullifiers.
    pub fn aged(count: u64, block_time: Duration) -> Self {
        Self::amended(count, |genesis| genesis.ledger.block_time_ms = block_time.as_millis() as u32)
    }

    pub fn with_standing_orders() -> Self {
        Self::amended(1000, |_| ())
    }

    fn amended(count: u64, amend: impl FnOnce(&mut Genesis)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut genesis = sample::genesis(Aged { seed: [3; 32], count }, dir.path()).unwrap();
        genesis.starts_under = RulesVersion::Sixth;
        amend(&mut genesis);
        std::fs::write(dir.path().join("genesis"), genesis.encode()).unwrap();
        keyfile::write(&dir.path().join("key"), &sample::SECRET).unwrap();
        let authority = TestAuthority::new(dir.path());
        let ledger = TestLedger::start(dir.path(), &authority, &genesis, 1);
        let sequencer_configs = sequencer_configs(dir.path(), &authority, ledger.urls());
        let gateway = |number| veil_gateway::Config {
            listen: free_address(),
            data_dir: dir.path().join(format!("gateway-{number}")),
            genesis: dir.path().join("genesis"),
            unsealing_key: dir.path().join("key"),
            sequencers: sequencer_configs[0].replication.members.clone(),
            ledgers: sequencer_configs[0].ledgers.clone(),
            identity: authority.identity(Role::Gateway),
            limits: Default::default(),
            monitor: None,
            peers: Vec::new(),
            removed: Vec::new(),
        };
        Self {
            gateway_configs: (0..2).map(gateway).collect(),
            owner: Owner::new(genesis.rules(), 1),
            sequencers: Default::default(),
            gateways: Default::default(),
            prover: None,
            genesis,
            authority,
            ledger,
            sequencer_configs,
            _dir: dir,
        }
    }

    pub fn started(mut self) -> Self {
        (0..3).for_each(|replica| self.start_sequencer(replica));
        for (gateway, config) in self.gateways.iter_mut().zip(self.gateway_configs.clone()) {
            *gateway = Some(Process::spawn(
                "gateway",
                veil_gateway::run(config, CancellationToken::new()),
            ));
        }
        self.start_prover();
        self
    }

    pub fn start_prover(&mut self) {
        let config = veil_prover::Config {
            identity: self.authority.identity(Role::Prover),
            sequencers: self.sequencer_urls().to_vec(),
            ledgers: Vec::new(),
            proof_cost: Duration::ZERO,
            slots: Some(2.try_into().unwrap()),
            name: "prover".into(),
            monitor: None,
        };
        self.prover =
            Some(Process::spawn("prover", veil_prover::run(config, CancellationToken::new())));
    }

    /// Tries again while the replica's last run is still letting go of its port and files.
    pub fn start_sequencer(&mut self, replica: usize) {
        let config = self.sequencer_configs[replica].clone();
        self.sequencers[replica] =
            Some(Process::spawn(&format!("sequencer-{replica}"), async move {
                while let Err(error) =
                    veil_sequencer::run(config.clone(), CancellationToken::new()).await
                {
                    eprintln!("sequencer {replica}: {error}");
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
                Ok::<_, String>(())
            }));
    }

    /// A replica that has been dropped answers for a moment longer.
    pub async fn until_sequencers_are_gone(&self) {
        for config in &self.sequencer_configs {
            let is_closed = async || tokio::net::TcpStream::connect(config.listen).await.err();
            eventually("a closed port", is_closed).await;
        }
    }

    pub fn sequencer_urls(&self) -> &[NodeUrl] {
        &self.sequencer_configs[0].replication.members
    }

    pub fn gateway_url(&self, gateway: usize) -> NodeUrl {
        self.authority.url(Role::Gateway, self.gateway_configs[gateway].listen)
    }

    /// A client that starts with this gateway.
    pub fn charter(&self) -> veil_protocol::Charter {
        veil_protocol::Charter::at_genesis(&self.genesis)
    }

    pub fn client(&self, gateway: usize) -> GatewayClient {
        GatewayClient::new(&[self.gateway_url(gateway), self.gateway_url(1 - gateway)]).unwrap()
    }

    /// Waits for a running replica whose status is `wanted`, and returns its number.
    pub async fn replica_where(&self, wanted: impl Fn(usize, &SequencerStatus) -> bool) -> usize {
        let admin = self.authority.identity(Role::Admin);
        let client = |url| SequencerClient::new(std::slice::from_ref(url), &admin).unwrap();
        let replicas: Vec<_> = self.sequencer_urls().iter().map(client).collect();
        eventually("a replica's status", async || {
            for replica in (0..3).filter(|replica| self.sequencers[*replica].is_some()) {
                if replicas[replica].status().await.is_ok_and(|status| wanted(replica, &status)) {
                    return Some(replica);
                }
            }
            None
        })
        .await
    }

    pub async fn accepting_leader(&self) -> usize {
        self.replica_where(|_, status| status.refusing.is_none()).await
    }

    /// Makes the owner's only deposits, and waits until they can be spent.
    pub async fn deposit<const N: usize>(&mut self) -> [Held; N] {
        let deposits: [_; N] = std::array::from_fn(|_| self.owner.deposit());
        let paid = deposits.each_ref().map(|(deposit, held)| (*deposit, held.note));
        self.pay_in(&self.owner.account_key(), &paid).await;
        deposits.map(|(_, held)| held)
    }

    /// Makes an account's only deposits, and waits until their notes can be spent.
    pub async fn pay_in(&self, key: &SigningKey, deposits: &[(Deposit, Note)]) {
        let funds = deposits.iter().flat_map(|(deposit, _)| deposit.balances.held());
        let faucet = Call::Faucet(funds.map(|slot| (slot.asset, slot.amount)).collect());
        let pay = deposits.iter().map(|(deposit, _)| {
            Call::Deposit(vec![NewNote { lock: deposit.lock, balances: deposit.balances }])
        });
        let chain = self.genesis.rules().chain;
        let sign = |(call, nonce)| Transaction::sign(key, &chain, nonce, call);
        let transactions: Vec<_> = [faucet].into_iter().chain(pay).zip(0..).map(sign).collect();
        for outcome in self.ledger.client().commit(&transactions, Until::Final).await.unwrap() {
            outcome.unwrap();
        }
        let client = self.client(0);
        let notes = Vec::from_iter(deposits.iter().map(|(_, note)| *note));
        eventually("live deposits", async || {
            client.are_live(&notes).await.ok().filter(|live| !live.contains(&false))
        })
        .await;
    }

    /// Swaps that each spend both successors of the one before, with those successors.
    pub fn chain(&mut self, notes: &[Held; 2], length: usize) -> Vec<(Submission, [Held; 2])> {
        let next = |notes: &mut [Held; 2], _| {
            let action;
            (action, *notes) = self.owner.swap(&notes[0], &notes[1]);
            Some((action.into(), notes.clone()))
        };
        (0..length).scan(notes.clone(), next).collect()
    }

    /// Swaps `notes` with each other, signing anew while a busy machine makes the operator refuse.
    pub async fn trade(
        &mut self,
        client: &GatewayClient,
        notes: &mut [Held; 2],
    ) -> (Submission, Receipt) {
        eventually("a receipt", async || {
            let (action, successors) = self.chain(notes, 1).remove(0);
            match client.submit(&action).await {
                Ok(receipt) => {
                    *notes = successors;
                    Some((action, receipt))
                }
                Err(Refusal::Unavailable { .. }) => None,
                Err(refusal) => panic!("{refusal}"),
            }
        })
        .await
    }

    /// Waits until each receipt's batch is final, and checks that the batch keeps its promise.
    pub async fn assert_settled(&self, receipts: &[Receipt]) {
        let (ledger, chain) = (self.ledger.client(), self.genesis.rules().chain);
        for run in receipts.chunk_by(|a, b| a.promise.batch == b.promise.batch) {
            let number = run[0].promise.batch;
            let found = eventually("finality", async || ledger.batch(number).await.unwrap()).await;
            let position = found.settlement.first_leg_position;
            let kept: Vec<_> = Promise::kept_by(&found.batch.batch, position).collect();
            for receipt in run {
                assert!(receipt.is_signed(&chain, &self.genesis.receipt_key));
                assert_eq!(receipt.promise, kept[receipt.promise.index as usize]);
            }
        }
    }
}

fn sequencer_configs(
    dir: &Path,
    authority: &TestAuthority,
    ledgers: &[NodeUrl],
) -> Vec<veil_sequencer::Config> {
    let addresses = [(); 3].map(|()| free_address());
    let members = addresses.map(|address| authority.url(Role::Sequencer, address)).to_vec();
    let config = |member| {
        let data_dir = dir.join(format!("sequencer-{member}"));
        let mut replication =
            veil_replication::Config::new(data_dir.join("raft"), members.clone(), member);
        // So small that every restart and rejoin goes through a snapshot.
        replication.tuning.snapshot_every_bytes = 32 << 10;
        replication.tuning.log_bytes_max = 32 << 10;
        veil_sequencer::Config {
            listen: addresses[member],
            genesis: dir.join("genesis"),
            data_key: dir.join("key"),
            operator_key: Some(dir.join("key")),
            receipt_key: dir.join("key"),
            ledgers: ledgers.to_vec(),
            identity: authority.identity(Role::Sequencer),
            reserves: veil_sequencer::Reserves { disk_mib: 1, memory_mib: 1 },
            cache: Default::default(),
            monitor: None,
            data_dir,
            replication,
        }
    };
    (0..3).map(config).collect()
}
