//! A real ledger inside this process, for tests and benchmarks.

use std::path::Path;

use crate::{TestAuthority, free_address};
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};
use veil_api::ledger::LedgerClient;
use veil_protocol::{Encoded, Genesis};
use veil_rpc::{NodeUrl, Role};

use veil_ledger::{Config, Error};

/// Replicas on loopback ports. They stop when this is dropped.
pub struct TestLedger {
    /// A change takes effect when its replica next starts.
    pub configs: Vec<Config>,
    running: Vec<Option<Running>>,
}

struct Running {
    stop: DropGuard,
    task: JoinHandle<Result<(), Error>>,
}

impl TestLedger {
    /// Starts `replicas` replicas with their files under `dir`. A client waits until they are ready.
    pub fn start(
        dir: &Path,
        authority: &TestAuthority,
        genesis: &Genesis,
        replicas: usize,
    ) -> Self {
        let mut ledger = Self::stopped(dir, authority, genesis, replicas);
        (0..replicas).for_each(|replica| ledger.start_replica(replica));
        ledger
    }

    /// [`Self::start`], with no replica running yet.
    pub fn stopped(
        dir: &Path,
        authority: &TestAuthority,
        genesis: &Genesis,
        replicas: usize,
    ) -> Self {
        let genesis_path = dir.join("ledger-genesis");
        std::fs::create_dir_all(dir).expect("the folder is writable");
        std::fs::write(&genesis_path, genesis.encode()).expect("the folder is writable");
        let addresses: Vec<_> = (0..replicas).map(|_| free_address()).collect();
        let urls: Vec<_> =
            addresses.iter().map(|&address| authority.url(Role::Ledger, address)).collect();
        let config = |member: usize| {
            let memory = dir.join(format!("memory-of-ledger-{member}"));
            std::fs::create_dir_all(&memory).expect("the folder is writable");
            let dir = dir.join(format!("ledger-{member}"));
            let group = veil_replication::Config::new(dir.join("raft"), urls.clone(), member);
            Config {
                listen: addresses[member],
                genesis: genesis_path.clone(),
                upgrade: None,
                remembered_outcomes: None,
                archive_dir: dir.join("archive"),
                reserve_mib: None,
                cold: Default::default(),
                identity: authority.identity(Role::Ledger),
                replication: veil_replication::Config { memo_dir: Some(memory), ..group },
                limits: Default::default(),
                monitor: None,
            }
        };
        Self {
            configs: (0..replicas).map(config).collect(),
            running: (0..replicas).map(|_| None).collect(),
        }
    }

    pub fn urls(&self) -> &[NodeUrl] {
        &self.configs[0].replication.members
    }

    pub fn client(&self) -> LedgerClient {
        LedgerClient::new(self.urls(), None).expect("there is at least one replica")
    }

    pub fn start_replica(&mut self, replica: usize) {
        let stop = CancellationToken::new();
        let task = tokio::spawn(veil_ledger::run(self.configs[replica].clone(), stop.clone()));
        self.running[replica] = Some(Running { stop: stop.drop_guard(), task });
    }

    /// Stops a replica and waits for it. Its files stay.
    pub async fn stop_replica(&mut self, replica: usize) {
        let Running { stop, task } = self.running[replica].take().expect("the replica is running");
        drop(stop);
        task.await.expect("the replica did not panic").expect("the replica did not fail");
    }
}
