//! Proxies between every two members, which can fall silent as a cut cable does.

use parking_lot::Mutex;
use veil_rpc::Role;
use veil_testkit::{Flow, Proxy};

use crate::harness::Group;

pub struct Cables {
    /// Each with its caller and its callee.
    proxies: Vec<(usize, usize, Proxy)>,
    /// Positions in `proxies`.
    held: Mutex<Vec<(usize, Flow)>>,
}

impl Cables {
    /// Reroutes a group that has not started yet.
    pub fn lay(group: &mut Group) -> Self {
        let size = group.configs.len();
        let pairs = (0..size).flat_map(|from| (0..size).map(move |to| (from, to)));
        let proxies = pairs.map(|(from, to)| {
            let proxy = Proxy::to(group.addresses[to]);
            group.configs[from].members[to] = group.authority.url(Role::Sequencer, proxy.address);
            (from, to, proxy)
        });
        Self { proxies: proxies.collect(), held: Mutex::default() }
    }

    /// `passes` says whether bytes pass from one member to another.
    pub fn pass_only(&self, passes: impl Fn(usize, usize) -> bool) {
        let mut cut = Vec::new();
        for (position, &(from, to, _)) in self.proxies.iter().enumerate() {
            cut.extend((!passes(from, to)).then_some((position, Flow::Requests)));
            cut.extend((!passes(to, from)).then_some((position, Flow::Replies)));
        }
        cut.iter().for_each(|&(position, flow)| self.proxies[position].2.hold(flow));
        let before = std::mem::replace(&mut *self.held.lock(), cut);
        before.into_iter().for_each(|(position, flow)| self.proxies[position].2.release(flow));
    }

    /// Nobody can call `member`, though its own calls get their answers.
    pub fn close_port(&self, member: usize) {
        for (_, _, proxy) in self.proxies.iter().filter(|(_, to, _)| *to == member) {
            proxy.hold(Flow::Requests);
        }
    }

    pub fn heal(&self) {
        self.pass_only(|_, _| true);
    }
}
