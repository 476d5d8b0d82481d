//! What every wallet command needs: the passphrase and a connection.

use std::cell::OnceCell;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::timeout;
use veil_api::gateway::GatewayClient;
use veil_api::ledger::LedgerClient;
use veil_disk::durable;
use veil_protocol::Asset;
use veil_rpc::Directory;
use veil_wallet::trader::Trader;
use veil_wallet::{Connection, Error, Notice, Vault, VaultError, Wallet};
use zeroize::Zeroizing;

use super::remembered;
use crate::known_nodes::KnownNodes;
use crate::{Output, Target, describe};

const PASSPHRASE_VARIABLE: &str = "VEIL_PASSPHRASE";
const NEW_PASSPHRASE_VARIABLE: &str = "VEIL_NEW_PASSPHRASE";
/// Outlasts a change of leader, without keeping a person long at a ledger that is down.
pub const LEDGER_PATIENCE: Duration = Duration::from_secs(15);
/// A cancel waits this long for the ledger, and then goes by what the folder last heard of it.
const CANCEL_PATIENCE: Duration = Duration::from_secs(1);
/// The actions that the suggested deposit of fee tokens pays for.
const SUGGESTED_ACTIONS: u64 = 1000;

pub struct Session {
    pub dir: PathBuf,
    pub output: Output,
    pub target: Target,
    /// The part of it that the command line or the environment named.
    given: Target,
    /// Why the remembered part cannot be read. Only a command knows how to report that, as it may be a rerun.
    unrecalled: Option<String>,
    /// The URL that claims take their proofs from.
    pub auditor: OnceCell<String>,
    passphrase: OnceCell<Zeroizing<String>>,
    connection: OnceCell<Connection>,
}

fn follow_gateways(known: KnownNodes) -> anyhow::Result<GatewayClient> {
    let directory = Directory::follow(&known.latest, None)?;
    known.keep_newcomers(&directory);
    Ok(GatewayClient::over(directory)?)
}

impl Session {
    pub fn new(dir: PathBuf, given: Target, output: Output) -> Self {
        let recalled = remembered::recall(&dir, &given);
        Self {
            unrecalled: recalled.as_ref().err().map(describe),
            target: recalled.unwrap_or_else(|_| given.clone()),
            dir,
            output,
            given,
            auditor: OnceCell::new(),
            passphrase: OnceCell::new(),
            connection: OnceCell::new(),
        }
    }

    fn require_target(&self) -> anyhow::Result<()> {
        self.unrecalled.clone().map_or(Ok(()), |cause| Err(anyhow::Error::msg(cause)))
    }

    pub async fn open(&self) -> anyhow::Result<Wallet> {
        let vault = self.unlock()?;
        Ok(Wallet::open(vault, self.connect().await?).await?)
    }

    /// The desk, once it has heard of all that is on the ledger. A daemon sees to that by itself,
    /// so beside one this does not wait for the folder.
    pub async fn trader(&self) -> anyhow::Result<Trader> {
        let vault = self.peek()?;
        let given = std::time::Instant::now();
        Ok(self.catch_up(vault, false).await?.for_command(given))
    }

    /// [`Self::trader`], for a command that only reads, and so goes on after a freeze.
    pub async fn trader_to_read(&self) -> anyhow::Result<Trader> {
        self.catch_up(self.peek()?, true).await
    }

    /// [`Self::trader`], for a cancel with a `vault` from [`Self::peek`]. A freeze does not stop that.
    pub async fn caught_up(&self, vault: Vault) -> anyhow::Result<Trader> {
        self.catch_up(vault, true).await
    }

    async fn catch_up(&self, mut vault: Vault, may_be_frozen: bool) -> anyhow::Result<Trader> {
        let connection = self.connect().await?;
        let trader = Trader::new(&vault, &connection);
        if !trader.is_served().await {
            vault.take_back().await?;
            match Wallet::open_with(vault, connection, trader.clone()).await?.catch_up().await {
                Err(veil_wallet::Error::Frozen) if may_be_frozen => {}
                caught_up => caught_up?,
            }
        }
        Ok(trader)
    }

    /// Returns once `trader` can use every deposit so far.
    pub async fn await_deposits(&self, trader: &Trader) -> anyhow::Result<()> {
        let mut vault = self.peek()?;
        vault.take_back().await?;
        let mut wallet = Wallet::open_with(vault, self.connect().await?, trader.clone()).await?;
        wallet.await_usable_deposits().await?;
        Ok(wallet.catch_up().await?)
    }

    /// The desk as it is, for a command that asks nothing about the owner's funds.
    pub async fn onlooker(&self) -> anyhow::Result<Trader> {
        Ok(Trader::new(&self.peek()?, &self.connect().await?))
    }

    /// The desk as it is, even if the ledger is down.
    pub async fn trader_now(&self) -> anyhow::Result<Trader> {
        let vault = self.peek()?;
        let connection = match timeout(CANCEL_PATIENCE, self.connect()).await {
            // The desk has yet to be given the orders and request ids of an earlier release.
            Ok(Ok(connection))
                if !connection.is_recallable(&vault) || !connection.rollup().takes_orders() =>
            {
                let caught_up = async {
                    let mut wallet = self.open().await?;
                    let caught_up = wallet.catch_up().await;
                    wallet.release();
                    anyhow::Ok(caught_up?)
                };
                match caught_up.await {
                    // The desk would cancel none of them, and call that done.
                    Err(cause) if matches!(cause.downcast_ref(), Some(Error::OldOrdersOpen)) => {
                        return Err(cause);
                    }
                    _ => connection,
                }
            }
            Ok(Ok(connection)) => connection,
            _ => match Connection::recall(&vault, self.ledger()?, self.gateway()?, tell).await? {
                Some(recalled) => self.with_other_nodes(recalled)?,
                None => self.connect().await?,
            },
        };
        Ok(Trader::new(&vault, &connection))
    }

    /// A command that cannot do so loses nothing but that.
    fn remember_target(&self) {
        if let Err(error) = remembered::keep(&self.dir, &self.target, &self.given) {
            notice!("the wallet cannot remember its cluster: {error}");
        }
    }

    pub fn unlock(&self) -> anyhow::Result<Vault> {
        ensure!(Vault::exists(&self.dir), VaultError::Missing(self.dir.clone()));
        Ok(Vault::open(&self.dir, self.passphrase(false)?)?)
    }

    /// [`Self::unlock`], without waiting for other commands to finish with the directory.
    pub fn peek(&self) -> anyhow::Result<Vault> {
        self.require_target()?;
        ensure!(Vault::exists(&self.dir), VaultError::Missing(self.dir.clone()));
        Ok(Vault::open_unlocked(&self.dir, self.passphrase(false)?)?)
    }

    /// Makes a wallet. A file at `mark` is made first, unless the wallet cannot be.
    pub fn create(&self, phrase: &str, mark: Option<&Path>) -> anyhow::Result<Vault> {
        self.require_target()?;
        ensure!(!Vault::exists(&self.dir), VaultError::Exists(self.dir.clone()));
        let passphrase = self.passphrase(true)?;
        if let Some(mark) = mark.filter(|_| !passphrase.is_empty()) {
            durable::create_dir(&self.dir)?;
            durable::write(mark, &[])?;
        }
        let vault = Vault::create(&self.dir, passphrase, phrase)?;
        self.remember_target();
        Ok(vault)
    }

    pub fn change_passphrase(&self) -> anyhow::Result<()> {
        // A wrong old one is refused before anyone types a new one twice.
        self.peek()?;
        let new = read_passphrase(NEW_PASSPHRASE_VARIABLE, true)?;
        Ok(Vault::change_passphrase(&self.dir, self.passphrase(false)?, &new)?)
    }

    /// Connects to the ledger, and to the operator if that is named.
    pub async fn connect(&self) -> anyhow::Result<Connection> {
        self.require_target()?;
        if let Some(connection) = self.connection.get() {
            return Ok(connection.clone());
        }
        let ledger = self.ledger()?;
        let mut connection = Connection::open(ledger.clone(), self.gateway()?, tell).await?;
        let mut gateways =
            KnownNodes::recall(&self.dir, self.target.gateway_urls().unwrap_or_default());
        if gateways.take_in(&ledger.added_gateways()) {
            connection = Connection::open(ledger, Some(follow_gateways(gateways)?), tell).await?;
        }
        let connection = self.with_other_nodes(connection)?;
        if Vault::exists(&self.dir) {
            self.remember_target();
        }
        Ok(self.connection.get_or_init(|| connection).clone())
    }

    pub fn ledger(&self) -> anyhow::Result<LedgerClient> {
        let known = KnownNodes::recall(&self.dir, self.target.ledger_urls()?);
        let ledger = LedgerClient::new(&known.latest, None)?;
        known.keep_newcomers(ledger.directory());
        Ok(ledger.with_patience(LEDGER_PATIENCE))
    }

    pub fn gateway(&self) -> anyhow::Result<Option<GatewayClient>> {
        let is_named = self.target.cluster.is_some() || !self.target.gateway.is_empty();
        let connect =
            || follow_gateways(KnownNodes::recall(&self.dir, self.target.gateway_urls()?));
        is_named.then(connect).transpose()
    }

    fn with_other_nodes(&self, mut connection: Connection) -> anyhow::Result<Connection> {
        if self.target.has_exchange_urls() {
            connection = connection.with_exchange(self.target.exchange_urls()?);
        }
        Ok(self.auditor.get().cloned().into_iter().fold(connection, Connection::with_auditor))
    }

    /// Adds the exact commands to run, to an error that they would cure.
    pub fn advise(&self, error: anyhow::Error) -> anyhow::Error {
        let Some(rollup) = self.connection.get().map(Connection::rollup) else { return error };
        let commands = match error.downcast_ref() {
            Some(Error::NoFeeTokens) => {
                let fees = rollup.show(Asset::FEE, SUGGESTED_ACTIONS * rollup.fee());
                vec![format!("faucet {fees}"), format!("deposit {fees} --wait")]
            }
            Some(&Error::AccountShort { asset, missing }) => {
                vec![format!("faucet {}", rollup.show(asset, missing))]
            }
            _ => return error,
        };
        let lines: String = commands.iter().map(|c| format!("\n  {}", self.command(c))).collect();
        let advice = format!("{error}; run{lines}");
        error.context(advice)
    }

    /// A `veil wallet` command line for the same wallet and cluster.
    pub fn command(&self, arguments: &str) -> String {
        let Target { cluster, ledger, gateway, exchange } = &self.given;
        let mut line = format!("veil wallet {arguments} --wallet {}", quoted(&self.dir));
        line.extend(cluster.iter().map(|dir| format!(" --cluster {}", quoted(dir))));
        line.extend(ledger.iter().map(|url| format!(" --ledger {url}")));
        line.extend(gateway.iter().map(|url| format!(" --gateway {url}")));
        line.extend(exchange.iter().map(|url| format!(" --exchange {}", quoted(url))));
        line
    }

    fn passphrase(&self, is_new: bool) -> anyhow::Result<&str> {
        if let Some(passphrase) = self.passphrase.get() {
            return Ok(passphrase);
        }
        let passphrase = read_passphrase(PASSPHRASE_VARIABLE, is_new)?;
        Ok(self.passphrase.get_or_init(|| passphrase))
    }
}

fn tell(notice: Notice) {
    notice!("{notice}");
}

/// It comes from the environment's `variable`, or else from a prompt.
fn read_passphrase(variable: &str, is_new: bool) -> anyhow::Result<Zeroizing<String>> {
    if let Some(given) = std::env::var_os(variable) {
        return Ok(given.into_string().ok().context("the passphrase is not UTF-8")?.into());
    }
    let prompt = |text| {
        crate::stderr::flush();
        let typed = rpassword::prompt_password(text).map(Zeroizing::new);
        typed.ok().with_context(|| format!("no terminal to ask for the passphrase; set {variable}"))
    };
    let passphrase = prompt(if is_new { "New passphrase: " } else { "Passphrase: " })?;
    ensure!(!is_new || prompt("Again: ")? == passphrase, "the passphrases differ; try again");
    Ok(passphrase)
}

/// A word as a shell takes it.
fn quoted(word: impl AsRef<OsStr>) -> String {
    let text = word.as_ref().to_string_lossy();
    let plain = text.chars().all(|c| c.is_alphanumeric() || "/._-".contains(c));
    if plain { text.into_owned() } else { format!("'{}'", text.replace('\'', r"'\''")) }
}
