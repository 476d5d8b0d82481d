//! What the rest of the wallet asks of the desk, which owns all notes.

use std::time::Duration;

use veil_desk::{Briefing, Holdings, Outcome, Spend, Wish};
use veil_protocol::PublicKey;

use super::handle::Trader;
use super::messages::{Past, Present, Question, WALLET_CALL, ask};
use super::ordering::{error_of, millis};
use super::views::Pulse;
use crate::{Cost, Error, RequestId};

impl Trader {
    /// Tells the desk what the wallet knows, and returns what the desk then holds. It searches for
    /// other devices' orders and actions for at most `patience`.
    pub(crate) async fn confer(
        &self,
        briefing: Briefing,
        patience: Duration,
    ) -> Result<Holdings, Error> {
        let question =
            Question::Confer { briefing: briefing.into(), patience_ms: millis(patience) };
        ask!(self, question => Holdings)
    }

    /// Also returns the moves that all calls under this `name` have paid for.
    pub(crate) async fn call_desk(&self, name: &str, wish: Wish) -> Result<(Outcome, Cost), Error> {
        let request_id = format!("{WALLET_CALL}{name}");
        let called = self.call(Some(&request_id), wish).await?;
        let cost = self.cost_of(&called);
        Ok((called.outcome, cost))
    }

    /// Keeps `id` for a command that is not the desk's. It fails with [`Error::OtherTerms`] if an
    /// order, a cancel or quotes have used the id, and they do so afterwards.
    pub(crate) async fn reserve(&self, id: &RequestId) -> Result<(), Error> {
        match self.call(Some(id.as_str()), Wish::Reserve).await?.outcome {
            Outcome::Done(_) => Ok(()),
            other => Err(error_of(&other)),
        }
    }

    pub(crate) async fn pulse(&self) -> Result<Pulse, Error> {
        ask!(self, Question::Present(Present::Pulse) => Pulse)
    }

    /// Whether the wallet has ever handed over the note with this `name`.
    pub(crate) async fn has_had_note(&self, name: PublicKey) -> Result<bool, Error> {
        ask!(self, Question::Present(Present::HasHadNote(name)) => Yes)
    }

    /// A page of the actions that have spent the desk's notes, after number `after`.
    pub(crate) async fn spends(&self, after: u64) -> Result<Vec<Spend>, Error> {
        ask!(self, Question::Past(Past::Spends { after }) => Spends)
    }
}
