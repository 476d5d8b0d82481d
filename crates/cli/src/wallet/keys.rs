//! `new` and `restore`.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, ensure};
use serde_json::json;
use veil_protocol::Address;
use veil_wallet::{Phrase, Vault, VaultError, Wallet};
use zeroize::Zeroizing;

use super::{Session, balance, phrase_prompt};
use crate::pasted;

pub fn new(session: &Session) -> anyhow::Result<()> {
    let phrase = Phrase::generate();
    let account = Address(phrase.seed().account_key().public());
    let words = Zeroizing::new(phrase.to_string());
    session.create(&words)?;
    if !session.output.json {
        notice!(
            "Write these words down. They alone bring the funds back, for anyone who has them."
        );
    }
    session.output.print(&json!({ "phrase": *words, "account": account.to_string() }), &*words)
}

pub async fn restore(session: &Session) -> anyhow::Result<()> {
    let phrase = Zeroizing::new(read_phrase()?.parse::<Phrase>()?.to_string());
    let connection = session.connect().await?;
    // With the same phrase, this resumes a restore that was interrupted.
    let vault =
        if Vault::exists(&session.dir) { session.unlock()? } else { session.create(&phrase)? };
    ensure!(vault.phrase() == *phrase, VaultError::Exists(session.dir.clone()));
    let mut wallet = Wallet::open(vault, connection).await?;
    let found = wallet.restore().await?;
    balance::print(session, &wallet, &found)
}

fn read_phrase() -> anyhow::Result<Zeroizing<String>> {
    if stdin().is_terminal() {
        return phrase_prompt::ask();
    }
    pasted::read_text(stdin()).context("cannot read the phrase from standard input")
}
