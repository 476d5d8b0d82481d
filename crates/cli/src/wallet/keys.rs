//! The commands that make a wallet, and those that show or change its secrets.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, ensure};
use serde_json::json;
use veil_disk::durable;
use veil_protocol::{Address, ViewKey};
use veil_wallet::{Error, Phrase, Vault, VaultError, Wallet};
use zeroize::Zeroizing;

use super::{Session, balance, phrase_prompt};
use crate::pasted;

/// While it is there, the phrase has not been printed, and `new` is a rerun.
const UNSHOWN_FILE: &str = "phrase-unshown";

pub fn new(session: &Session) -> anyhow::Result<()> {
    let unshown = session.dir.join(UNSHOWN_FILE);
    let vault = match Vault::exists(&session.dir) && unshown.exists() {
        true => session.unlock()?,
        false => session.create(&Zeroizing::new(Phrase::generate().to_string()), Some(&unshown))?,
    };
    let words = Zeroizing::new(vault.phrase().to_owned());
    drop(vault);
    show_phrase(session, &words)?;
    Ok(durable::remove(&unshown)?)
}

pub fn phrase(session: &Session) -> anyhow::Result<()> {
    let vault = session.peek()?;
    ensure!(!ViewKey::is_meant_by(vault.phrase()), Error::WatchOnly);
    show_phrase(session, vault.phrase())
}

pub fn passphrase(session: &Session) -> anyhow::Result<()> {
    session.change_passphrase()?;
    let text = "The passphrase is changed. Older copies of the folder still open with the old one.";
    session.output.print(&json!({ "outcome": "done" }), text)
}

fn show_phrase(session: &Session, words: &str) -> anyhow::Result<()> {
    let account = Address(words.parse::<Phrase>()?.seed().account_key().public());
    if !session.output.json {
        notice!(
            "Write these words down. They alone bring the funds back, for anyone who has them."
        );
    }
    session.output.print(&json!({ "phrase": words, "account": account.to_string() }), words)
}

pub async fn restore(session: &Session) -> anyhow::Result<()> {
    let phrase = Zeroizing::new(read_phrase()?.parse::<Phrase>()?.to_string());
    rebuild(session, &phrase).await
}

pub async fn view_key(session: &Session) -> anyhow::Result<()> {
    let view_key = Zeroizing::new(session.open().await?.view_key().await?.to_string());
    if !session.output.json {
        notice!(
            "Whoever has this key sees all that the wallet has done and will do. It cannot spend, and cannot be revoked."
        );
    }
    session.output.print(&json!({ "view_key": view_key.as_str() }), view_key.as_str())
}

pub async fn watch(session: &Session) -> anyhow::Result<()> {
    let text = match stdin().is_terminal() {
        true => phrase_prompt::ask_view_key()?,
        false => {
            pasted::read_text(stdin()).context("cannot read the view key from standard input")?
        }
    };
    let view_key: ViewKey = text.parse()?;
    ensure!(
        view_key.chain == *session.connect().await?.rollup().chain(),
        Error::ViewKeyOfOtherChain
    );
    rebuild(session, &Zeroizing::new(view_key.to_string())).await
}

/// Makes the folder from `secret`, which is a phrase or a view key, and shows its balance.
async fn rebuild(session: &Session, secret: &str) -> anyhow::Result<()> {
    let connection = session.connect().await?;
    // With the same secret, this resumes a restore that was interrupted.
    let vault = if Vault::exists(&session.dir) {
        session.unlock()?
    } else {
        session.create(secret, None)?
    };
    ensure!(vault.phrase() == secret, VaultError::Exists(session.dir.clone()));
    let mut wallet = Wallet::open(vault, connection).await?;
    let found = wallet.restore().await?;
    balance::print(session, wallet, &found)
}

fn read_phrase() -> anyhow::Result<Zeroizing<String>> {
    if stdin().is_terminal() {
        return phrase_prompt::ask();
    }
    pasted::read_text(stdin()).context("cannot read the phrase from standard input")
}
