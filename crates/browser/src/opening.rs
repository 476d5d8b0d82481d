//! Unlocking, creating and restoring the wallet.
//!
//! A worker may start only one desk, so the page ends it after a failure here.

use std::time::Duration;

use anyhow::{Context, ensure};
use veil_api::gateway::GatewayClient;
use veil_api::ledger::LedgerClient;
use veil_protocol::ViewKey;
use veil_rpc::{Directory, NodeUrl, Role};
use veil_wallet::{Connection, Daemon, Error, Notice, Owner, Phrase, Vault, VaultError};
use veil_wallet_api::calls::feed::Notices;
use wasm_bindgen::prelude::wasm_bindgen;
use zeroize::Zeroizing;

use crate::calls::{keep_for_first_feed, reply, serve};
use crate::host;
use crate::storage::{self, folder};

/// Outlasts a change of leader, without keeping a person long at a ledger that is down.
const LEDGER_PATIENCE: Duration = Duration::from_secs(15);

/// After this, a failure has left the new wallet in the browser. `web/browser/gate.js` must know.
const STORED: &str = "stored";

/// `nodes` has the URLs of the ledger's replicas and of the gateways. Notices are told under `id`.
#[wasm_bindgen]
pub fn unlock(id: u32, nodes: String, passphrase: String) {
    reply(id, async move {
        storage::mount()?;
        ensure!(Vault::exists(folder()), "this browser no longer has the wallet; reload the page");
        let vault = Vault::open(folder(), &Zeroizing::new(passphrase))?;
        let notices = Notices::default();
        let connection = connect(id, &nodes, &notices).await?;
        let owner = Owner::of(&vault, *connection.rollup().chain())?;
        serve(Daemon::open(vault, connection).await?, owner, notices)
    });
}

/// Stores a wallet for `secret`, which is a phrase or a view key, and finds its funds. It takes the
/// place of another only if it `replaces` that, and only once nothing else can refuse it.
#[wasm_bindgen]
pub fn create(id: u32, nodes: String, passphrase: String, secret: String, replaces: bool) {
    reply(id, async move {
        let (passphrase, typed) = (Zeroizing::new(passphrase), Zeroizing::new(secret));
        ensure!(!passphrase.is_empty(), VaultError::EmptyPassphrase);
        let view_key =
            ViewKey::is_meant_by(&typed).then(|| typed.parse::<ViewKey>()).transpose()?;
        let secret = Zeroizing::new(match &view_key {
            Some(view_key) => view_key.to_string(),
            None => typed.parse::<Phrase>()?.to_string(),
        });
        let notices = Notices::default();
        let connection = connect(id, &nodes, &notices).await?;
        let is_of_chain = view_key.is_none_or(|key| key.chain == *connection.rollup().chain());
        ensure!(is_of_chain, Error::ViewKeyOfOtherChain);
        if replaces {
            storage::erase()?;
        }
        storage::mount()?;
        ensure!(!Vault::exists(folder()), "this browser has a wallet by now; reload the page");
        let vault = Vault::create(folder(), &passphrase, &secret)?;
        host::tell(id, STORED);
        let owner = Owner::of(&vault, *connection.rollup().chain())?;
        let daemon = Daemon::open(vault, connection).await?;
        daemon.read(async |wallet| wallet.restore().await).await?;
        serve(daemon, owner, notices)
    });
}

async fn connect(id: u32, nodes: &str, notices: &Notices) -> anyhow::Result<Connection> {
    let urls = nodes.split_whitespace().map(str::parse).collect::<Result<Vec<NodeUrl>, _>>();
    let urls = urls.context("this site's nodes.txt")?;
    let of = |role| Vec::from_iter(urls.iter().filter(|url| url.role() == role).cloned());
    let ledger = LedgerClient::new(&of(Role::Ledger), None)?.with_patience(LEDGER_PATIENCE);
    let gateway = GatewayClient::over(Directory::follow(&of(Role::Gateway), None)?)?;
    let notices = notices.clone();
    let listener = move |notice| {
        if notices.pass_on(&notice) && !matches!(notice, Notice::Scanning { .. }) {
            keep_for_first_feed(&notice);
        }
        host::tell(id, &notice.to_string());
    };
    Ok(Connection::open(ledger, Some(gateway), listener).await?)
}
