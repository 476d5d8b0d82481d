//! A group on loopback sockets. Each member has its own runtime, so killing it closes its sockets.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_replication::{Config, Error, Replica, Tuning};
use veil_rpc::{Role, Stage};
use veil_testkit::{TestAuthority, free_address};

use super::machine::Recorder;

/// Far longer than anything should take, even on a loaded machine.
const PATIENCE: Duration = Duration::from_secs(60);

/// Polls until `found` gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = found() {
            return value;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        sleep(Duration::from_millis(2));
    }
}

pub fn runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}

/// Waits for `future` on a runtime that outlives every member.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    static CLIENTS: LazyLock<Runtime> = LazyLock::new(runtime);
    CLIENTS.block_on(future)
}

pub struct Member {
    pub replica: Replica<usize>,
    pub numbers: Arc<Mutex<Vec<u64>>>,
    _runtime: Runtime,
}

pub struct Group {
    pub members: Vec<Option<Member>>,
    pub configs: Vec<Config>,
    pub addresses: Vec<SocketAddr>,
    pub authority: TestAuthority,
    pub name: &'static str,
    /// What restoring a snapshot takes, in members that start from now on.
    pub restore_time: Duration,
    _root: TempDir,
}

impl Group {
    /// A group with no member running yet.
    pub fn plan(size: usize, tuning: Tuning) -> Self {
        let filter = tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or("off".into());
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();

        let root = tempfile::tempdir().unwrap();
        let authority = TestAuthority::new(&root.path().join("keys"));
        let addresses: Vec<_> = (0..size).map(|_| free_address()).collect();
        let urls: Vec<_> = addresses.iter().map(|&at| authority.url(Role::Sequencer, at)).collect();
        let config = |member: usize| Config {
            tuning: tuning.clone(),
            ..Config::new(root.path().join(format!("{member}/raft")), urls.clone(), member)
        };
        let configs = (0..size).map(config).collect();
        let (members, restore_time) = ((0..size).map(|_| None).collect(), Duration::ZERO);
        Self { members, configs, addresses, authority, name: "chain A", restore_time, _root: root }
    }

    pub fn running(size: usize, tuning: Tuning) -> Self {
        let mut group = Self::plan(size, tuning);
        group.start_all();
        group
    }

    /// Makes the settings of new members. Those of the others stay as they are.
    pub fn add_seats(&mut self, count: usize) -> std::ops::Range<usize> {
        let mut config = self.configs.last().unwrap().clone();
        let (mut roster, seats) = (config.roster(), self.configs.len()..self.configs.len() + count);
        for seat in seats.clone() {
            self.addresses.push(free_address());
            roster.push(veil_rpc::Member::at(&self.addresses[seat].to_string()));
            roster[seat].set_stage(Stage::Joining);
        }
        config.set_roster(&roster).unwrap();
        for member in seats.clone() {
            let data_dir = self.disk(0).with_file_name(format!("{member}/raft"));
            self.configs.push(Config { member, data_dir, roster_copy: None, ..config.clone() });
            self.members.push(None);
            self.reboot(member);
        }
        seats
    }

    /// Gives each member's machine a memory that outlasts its process.
    pub fn with_memos(mut self) -> Self {
        (0..self.members.len()).for_each(|member| self.reboot(member));
        self
    }

    /// Empties the memory of a member's machine. The member must be down.
    pub fn reboot(&mut self, member: usize) {
        let memory = self.disk(member).with_extension("memory");
        let _ = std::fs::remove_dir_all(&memory);
        std::fs::create_dir(&memory).unwrap();
        self.configs[member].memo_dir = Some(memory);
    }

    /// Starts whoever is down, and waits until all are ready.
    pub fn start_all(&mut self) {
        for member in 0..self.members.len() {
            if self.members[member].is_none() {
                self.start(member).unwrap();
            }
        }
        (0..self.members.len()).for_each(|member| self.wait_ready(member));
    }

    /// Everything that a member stores.
    pub fn disk(&self, member: usize) -> PathBuf {
        self.configs[member].data_dir.parent().unwrap().into()
    }

    pub fn start(&mut self, member: usize) -> Result<(), Error> {
        let (runtime, numbers) = (runtime(), Arc::<Mutex<Vec<u64>>>::default());
        let identity = self.authority.identity(Role::Sequencer);
        let machine =
            Recorder::new(self.disk(member).join("growing"), numbers.clone(), self.restore_time);
        let replica =
            block_on(Replica::start(self.configs[member].clone(), &identity, self.name, machine))?;
        let bind = || runtime.block_on(veil_rpc::bind(self.addresses[member])).ok();
        let (listener, routes) =
            (eventually("a port", bind), replica.add_routes(Routes::default()));
        runtime.spawn(async move {
            veil_rpc::serve_on(listener, &identity, routes, CancellationToken::new()).await.unwrap()
        });
        self.members[member] = Some(Member { replica, numbers, _runtime: runtime });
        Ok(())
    }

    /// Stops a member with no hand-over, and waits until its files are free.
    pub fn kill(&mut self, member: usize) {
        self.members[member] = None;
        let lock = std::fs::File::open(&self.configs[member].data_dir).unwrap();
        eventually("the directory's lock", || lock.try_lock().ok());
    }

    /// The operator's order, for a member that is running.
    pub fn trust_disk(&self, member: usize) -> Result<(), tonic::Status> {
        let url = self.authority.url(Role::Sequencer, self.addresses[member]);
        block_on(veil_replication::trust_disk(&url, &self.authority.identity(Role::Admin)))
    }

    /// Starts `member` before enough others can answer it, and trusts its disk.
    pub fn start_trusted(&mut self, member: usize) {
        self.start(member).unwrap();
        self.trust_disk(member).unwrap();
    }

    pub fn wipe(&self, member: usize) {
        std::fs::remove_dir_all(self.disk(member)).unwrap();
    }

    pub fn replica(&self, member: usize) -> &Replica<usize> {
        &self.members[member].as_ref().expect("the member is running").replica
    }

    pub fn up(&self) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(|&member| self.members[member].is_some())
    }

    pub fn leaders(&self) -> impl Iterator<Item = usize> {
        self.up().filter(|&member| self.replica(member).leadership().borrow().leading.is_some())
    }

    /// The leader, then the other members.
    pub fn roles(&self) -> (usize, Vec<usize>) {
        let leader = eventually("a leader", || self.leaders().next());
        (leader, (0..self.members.len()).filter(|&member| member != leader).collect())
    }

    pub fn wait_ready(&self, member: usize) {
        let ready = || self.replica(member).status().leadership.ready.then_some(());
        eventually("a member to be ready", ready);
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        for member in self.up().collect::<Vec<_>>() {
            self.kill(member);
        }
    }
}
