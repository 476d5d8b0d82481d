//! Machines: each has an address, a disk, and at most one process.

use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::RawFd;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::disk::{Disk, Image};
use super::identity::{MACHINES_MAX, Machine};
use super::process::{self, Order};
use super::{clock, identity, network, spending, trace};

const NETWORK: u32 = Ipv4Addr::new(10, 0, 0, 1).to_bits();
/// A power cut waits this long for a sync to interrupt, because that is when it does most harm.
const POWER_CUT_PATIENCE: Duration = Duration::from_millis(30);
const NORMAL_SYNC: Duration = Duration::from_millis(2);

static STATES: Mutex<Vec<State>> = Mutex::new(Vec::new());
static NAMES: [OnceLock<String>; MACHINES_MAX] = [const { OnceLock::new() }; _];
static PANICS: Mutex<Vec<(Machine, String)>> = Mutex::new(Vec::new());

/// How a disk answers a sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syncing {
    /// It takes between a tenth of this and all of it.
    Takes(Duration),
    Fails,
    /// It reports success, and does nothing. This is a planted defect.
    Pretends,
}

struct State {
    disk: Disk,
    /// `None` for a disk that never fills.
    disk_bytes: Option<u64>,
    syncing: Syncing,
    /// Dropped when `syncing` changes, which frees the tasks that wait for a slow disk.
    slowed: Vec<oneshot::Sender<()>>,
    power: Power,
}

enum Power {
    On,
    /// Goes off in the middle of a sync, after this many more.
    Failing(u32),
    /// The process has yet to end, but nothing that it does counts.
    Off,
}

impl State {
    fn used_bytes(&self) -> u64 {
        self.disk.used_bytes().expect("the files are readable")
    }
}

impl Syncing {
    pub const NORMAL: Self = Self::Takes(NORMAL_SYNC);
}

impl Machine {
    /// The machine of the clients, and of whoever breaks the others.
    pub const OUTSIDE: Self = Self(0);

    /// A machine whose disk holds `dir`, which is created if it is missing.
    pub fn new(dir: &Path) -> Self {
        std::fs::create_dir_all(dir).expect("the run's folder is writable");
        let disk = Disk::open(dir).expect("the run's folder is readable");
        let mut states = STATES.lock();
        states.push(State {
            disk,
            disk_bytes: None,
            syncing: Syncing::NORMAL,
            slowed: Vec::new(),
            power: Power::On,
        });
        assert!(states.len() < MACHINES_MAX, "there are too many machines");
        NAMES[states.len()]
            .get_or_init(|| dir.file_name().unwrap_or_default().display().to_string());
        Self(states.len())
    }

    /// That of its folder.
    pub fn name(self) -> String {
        NAMES[self.0].get().map_or("outside", String::as_str).into()
    }

    /// The message of each panic that it has had.
    pub fn panics(self) -> Vec<String> {
        PANICS.lock().iter().filter(|(on, _)| *on == self).map(|(_, text)| text.clone()).collect()
    }

    pub fn ip(self) -> IpAddr {
        Ipv4Addr::from_bits(NETWORK + self.0 as u32).into()
    }

    pub(super) fn at(ip: IpAddr) -> Option<Self> {
        (0..MACHINES_MAX).map(Self).find(|machine| machine.ip() == ip)
    }

    fn state(self) -> MappedMutexGuard<'static, State> {
        MutexGuard::map(STATES.lock(), |states| &mut states[self.0 - 1])
    }

    /// Turns the power on, if need be, and starts a process.
    pub fn start(self, main: impl Future<Output = ()> + Send + 'static) {
        network::set_powered(self, true);
        process::order(self, Order::Start(main.boxed()));
    }

    /// Stops or resumes its process. The machine still takes connections and data for it.
    pub fn set_paused(self, paused: bool) {
        process::order(self, Order::Pause(paused));
    }

    /// Ends its process. Connections are closed, and what was written stays, though not synced.
    pub async fn kill(self) {
        let (report, ended) = oneshot::channel();
        process::order(self, Order::End(Box::new(|| _ = report.send(()))));
        let _ = ended.await;
    }

    /// Ends its process without a word to anyone, and loses some of what was not synced.
    pub async fn cut_power(self) {
        self.state().power = Power::Failing(rand::random_range(0..3));
        let _ = clock::sleep(POWER_CUT_PATIENCE).await;
        if matches!(self.state().power, Power::Failing(_)) {
            self.lose_power();
        }
        self.kill().await;
    }

    fn lose_power(self) {
        network::set_powered(self, false);
        let mut state = self.state();
        state.power = Power::Off;
        let image = state.disk.after_power_cut(&mut rand::rng()).expect("the files are readable");
        let restore = move || {
            self.replace_disk(&image);
            self.state().power = Power::On;
        };
        process::order(self, Order::End(Box::new(restore)));
    }

    pub fn set_syncing(self, syncing: Syncing) {
        self.state().syncing = syncing;
        self.state().slowed.clear();
        self.wake();
    }

    /// Gives its disk a size that leaves so many bytes free, or lifts the limit. A sync fails while the files exceed it.
    pub fn limit_disk(self, free_bytes: Option<u64>) {
        let mut state = self.state();
        state.disk_bytes = free_bytes.map(|free| free + state.used_bytes());
    }

    /// Its files at this instant.
    pub fn copy_disk(self) -> Image {
        self.state().disk.copy().expect("the files are readable")
    }

    /// It must have no process.
    pub fn replace_disk(self, image: &Image) {
        self.state().disk.restore(image).expect("the run's folder is writable");
    }
}

/// A task's panic may go unnoticed by its node, so each is noted.
pub(super) fn note_panics() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANICS.lock().push((identity::current(), panic.to_string().replace('\n', " ")));
        print(panic);
    }));
}

/// Ends when the current machine's disk changes its speed.
pub(super) fn disk_recovers() -> oneshot::Receiver<()> {
    let (waiter, recovered) = oneshot::channel();
    identity::current().state().slowed.push(waiter);
    recovered
}

/// Of the current machine's disk, if that has a size.
pub(super) fn free_bytes() -> Option<u64> {
    let state = Some(identity::current()).filter(|it| *it != Machine::OUTSIDE)?.state();
    Some(state.disk_bytes?.saturating_sub(state.used_bytes()))
}

/// Syncs a file of the current machine. False if its disk fails or is full.
pub(super) fn sync(file: RawFd) -> bool {
    let machine = identity::current();
    if machine == Machine::OUTSIDE {
        return true;
    }
    trace::note(machine);
    let mut state = machine.state();
    match &mut state.power {
        Power::Failing(0) => {
            drop(state);
            machine.lose_power();
            return true;
        }
        Power::Failing(syncs) => *syncs -= 1,
        Power::On | Power::Off => {}
    }
    if let Syncing::Takes(longest) = state.syncing {
        let share = rand::random_range(0.1..1.0);
        spending::spend(NORMAL_SYNC.mul_f64(share));
        spending::spend_on_slow_disk(longest.saturating_sub(NORMAL_SYNC).mul_f64(share));
        state.disk.sync(file).expect("the files are readable");
    }
    state.syncing != Syncing::Fails
        && state.disk_bytes.is_none_or(|size| state.used_bytes() <= size)
}
