//! A whole exchange that is lost, restarted or moved, and a key that is replaced, under running makers.

use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use tokio::time::sleep;
use veil_rpc::{NodeUrl, Role};

use super::Stage;
use crate::cluster::{Held, Node, POLL};
use crate::files::now_ms;
use crate::record::{Making, SWITCH_MS};

impl Stage<'_> {
    /// Every member is killed or paused, for longer than cancel on disconnect allows.
    pub(super) async fn lose_exchange(&mut self) {
        let is_killed = self.rng.random();
        let lose = if is_killed { Node::kill } else { Node::pause };
        let _lost: Held = self.cluster.with_role(Role::Exchange).into_iter().map(lose).collect();
        let (what, fired_ms) =
            (format!("the exchange was {}", if is_killed { "killed" } else { "paused" }), now_ms());
        self.note(&what);
        self.making.lock().push(Making::Switch {
            daemon: None,
            what,
            fired_ms,
            due_ms: fired_ms + SWITCH_MS,
        });
        sleep(Duration::from_millis(SWITCH_MS + self.rng.random_range(0..3000))).await;
    }

    /// Every member forgets all that it knew, and is back before any maker's switch has fired.
    pub(super) async fn restart_exchange(&mut self) {
        self.until(0.7).await;
        drop(Held::from_iter(self.cluster.with_role(Role::Exchange).into_iter().map(Node::kill)));
        self.note("every member of the exchange is restarted");
        self.until(1.0).await;
    }

    /// Each member in turn gets a new port, as `docs/deployment.md` says to move one.
    pub(super) async fn move_exchange(&mut self) -> Result<()> {
        for member in self.cluster.with_role(Role::Exchange) {
            self.await_members().await;
            let old = member.url_now().context("a member has an address")?;
            let (host, _) = old.address().rsplit_once(':').context("an address has a port")?;
            let mut ports =
                std::iter::repeat_with(|| format!("{host}:{}", rand::random_range(20_000..32_000)));
            let address =
                ports.find(|address| TcpListener::bind(address).is_ok()).expect("it is endless");
            self.cluster.operate(&["cluster", "replace", &member.name, &address, "--dir"]).await?;
            let _restarted = member.kill();
            member.move_to(NodeUrl::new(old.role(), &address, old.authority())?);
            self.note(format!("{} moves to {address}", member.name));
        }
        self.await_members().await;
        Ok(())
    }

    pub(super) async fn rotate_receipt_key(&mut self) -> Result<()> {
        self.cluster.operate(&["operator", "rotate-key", "receipt", "--cluster"]).await?;
        self.note("the receipt key is replaced");
        Ok(())
    }

    /// Another scenario may be holding one down, so whether each comes back is judged at the run's end.
    async fn await_members(&self) {
        for member in self.cluster.with_role(Role::Exchange) {
            while self.cluster.status(member).await.is_none_or(|it| it.waiting_for.is_some()) {
                sleep(POLL).await;
            }
        }
    }
}
