//! An exchange whose leader dies with matches in flight, or loses the sequencers' leader.

use std::time::Duration;

use rand::RngExt;
use tokio::time::sleep;
use veil_rpc::Role;

use super::Stage;
use crate::cluster::{Flow, Held, Link, Node};

const ROUNDS: u32 = 4;
/// Long enough for several orders to arrive, and for a round trip on a busy machine.
const STEP: Duration = Duration::from_millis(200);

impl<'a> Stage<'a> {
    /// Every second time, the sequencer's leader dies with it. Half of the time it restarts at once.
    pub(super) async fn kill_exchange(&mut self) {
        for round in 0..ROUNDS {
            let exchange = self.leader(Role::Exchange).await;
            let leader = self.leader(Role::Sequencer).await;
            let (flow, held) = self.catch_matches(exchange).await;
            let (killed, leader_killed) =
                (exchange.kill(), (round % 2 == 1).then(|| leader.kill()));
            let also = leader_killed.as_ref().map_or("", |_| ", and so is the leader");
            self.note(format!("{} is killed with its {flow:?} held{also}", exchange.name));
            let at = |share: f64| (f64::from(round) + share) / f64::from(ROUNDS);
            drop(held);
            if self.rng.random_bool(0.5) {
                self.until(at(0.4)).await;
            }
            drop(killed);
            self.until(at(0.5)).await;
            drop(leader_killed);
            self.until(at(1.0)).await;
        }
    }

    /// The exchange resumes its term, and must neither lose those matches nor make them twice.
    pub(super) async fn lose_leader_under_matches(&mut self) {
        for round in 0..3 {
            let exchange = self.leader(Role::Exchange).await;
            let leader = self.leader(Role::Sequencer).await;
            let (flow, held) = self.catch_matches(exchange).await;
            let (how, lost) = match round {
                0 => ("killed", leader.kill()),
                1 => ("paused", leader.pause()),
                _ => ("cut off", self.cluster.cut_off(leader)),
            };
            self.note(format!("{} is {how} with the exchange's {flow:?} held", leader.name));
            let at = |share: f64| (f64::from(round) + share) / 3.0;
            drop(held);
            self.until(at(0.4)).await;
            drop(lost);
            self.until(at(1.0)).await;
        }
    }

    /// Leaves matches on their way to the sequencers, or else their receipts on the way back.
    ///
    /// A match is in flight for milliseconds, and a plain cut stops orders before they can rest,
    /// while they wait for their rows. So this lets through one step at a time.
    async fn catch_matches(&mut self, exchange: &Node) -> (Flow, Held<'a>) {
        let steps = [Flow::Replies, Flow::Requests, Flow::Replies];
        let mut last = (Flow::Replies, Held::until(|| {}));
        for &flow in &steps[..self.rng.random_range(2..=3)] {
            let is_its = |link: &Link| link.from == exchange.name && link.reaches(Role::Sequencer);
            last = (flow, self.cluster.hold(|link, of| is_its(link) && of == flow));
            sleep(STEP).await;
        }
        last
    }
}
