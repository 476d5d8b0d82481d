//! Finding the intent of an earlier run, and forgetting those that no run can need.

use veil_protocol::{ChainId, hash_of};

use super::outcome_file::{self, OutcomeFile, Standing, UNREPORTED, request_prefix};
use super::presence::{self, Presence};
use super::{Command, Intent, Request, RequestId, Running, used};
use crate::wallet::state::chain_tag;
use crate::wallet::{Error, Wallet};
use crate::{Rollup, Vault, VaultError};

/// A command that has, or may have, taken effect without saying so.
#[derive(Clone)]
pub struct Unfinished {
    /// The command's name. Run it again to learn the outcome.
    pub verb: &'static str,
    /// Its id, if it had one.
    pub id: Option<RequestId>,
}

/// Keyed, as the names of files are not encrypted.
fn terms_tag(vault: &Vault, request: &Request) -> u32 {
    u32::from_le_bytes(hash_of("veil/unreported", &(vault.phrase(), request)).as_chunks().0[0])
}

pub(crate) fn unreported_name(verb: &str, number: u64, rollup: &Rollup) -> String {
    format!("{UNREPORTED}{verb}-{number:016x}-{}", chain_tag(rollup))
}

pub(crate) fn request_name(id: &RequestId, chain: &ChainId) -> String {
    request_prefix(id) + &hex::encode(&chain.0[..8])
}

impl Wallet {
    /// Whether running `command` would take an earlier one over.
    pub fn is_rerun(&self, command: &Command) -> Result<bool, Error> {
        match &command.id {
            Some(id) => Ok(self.intent_of(id)?.is_some()),
            None => Ok(self.abandoned(&command.request)?.is_some()),
        }
    }

    /// Whether the command with this id has ended or taken effect, so that a rerun begins nothing.
    pub fn has_outcome(&self, id: &RequestId) -> Result<bool, Error> {
        let intent = self.intent_of(id)?;
        Ok(intent.is_some_and(|intent| intent.conclusion.is_some() || self.is_committed(&intent)))
    }

    /// Makes the intent for `command` the running one: an earlier run's, or else a new one.
    pub(super) fn take_up(&mut self, command: Command) -> Result<Option<OutcomeFile>, Error> {
        let Command { request, id, wait } = command;
        let (name, file, repeated) = match &id {
            Some(id) => (self.request_name(id), None, self.intent_of(id)?.is_some()),
            None => match self.abandoned(&request)? {
                Some((name, file)) => (name, Some(file), true),
                None => {
                    let terms = u64::from(terms_tag(&self.vault, &request)) << 32;
                    let number = terms | u64::from(rand::random::<u32>());
                    let name = unreported_name(request.verb(), number, self.rollup());
                    let file = OutcomeFile::create(&self.vault.dir().join(&name));
                    (name, Some(file.map_err(VaultError::from)?), false)
                }
            },
        };
        let is_named = id.is_some();
        if !repeated {
            let intent = Intent::new(name.clone(), id, request.clone());
            if intent.id.is_some() {
                self.vault.save(&name, &intent)?;
            }
            self.state.requests.intents.push(intent);
        }
        if is_named {
            used::list(self.vault.dir(), &name).map_err(VaultError::from)?;
        }
        self.running = Some(Running { name, repeated, is_usable: wait, undone: None });
        self.recall_running()?;
        if !request.repeats(&self.intent().request, self.account()) {
            self.running = None;
            return Err(Error::OtherTerms);
        }
        if !self.is_repeat(&request, self.intent()) {
            self.intent_mut().request = request;
        }
        Ok(file)
    }

    /// Brings the running intent back from its own file, if it has been put away there.
    pub(crate) fn recall_running(&mut self) -> Result<(), Error> {
        if let Some(Running { name, .. }) = &self.running
            && self.state.requests.intents.iter().all(|intent| intent.name != *name)
        {
            self.state.requests.intents.push(
                self.saved_intent(name)?
                    .ok_or_else(|| VaultError::Damaged(self.vault.dir().join(name)))?,
            );
        }
        Ok(())
    }

    pub(crate) fn intent(&self) -> &Intent {
        &self.state.requests.intents[self.running_index().expect("a command is running")]
    }

    pub(crate) fn intent_mut(&mut self) -> &mut Intent {
        let index = self.running_index().expect("a command is running");
        &mut self.state.requests.intents[index]
    }

    pub(crate) fn running_name(&self) -> Option<&String> {
        self.running.as_ref().map(|running| &running.name)
    }

    pub(super) fn running_index(&self) -> Option<usize> {
        let name = self.running_name()?;
        self.state.requests.intents.iter().position(|intent| intent.name == *name)
    }

    /// Notes that this run, and not an earlier one, is about to do what was asked.
    pub(crate) fn begin_afresh(&mut self) {
        self.running.iter_mut().for_each(|running| running.repeated = false);
    }

    pub(crate) fn intent_of(&self, id: &RequestId) -> Result<Option<Intent>, Error> {
        let name = self.request_name(id);
        if let Some(intent) = self.state.requests.intents.iter().find(|intent| intent.name == name)
        {
            return Ok(Some(intent.clone()));
        }
        let saved = self.saved_intent(&name)?;
        if saved.is_none() && used::is_listed(self.vault.dir(), &name).map_err(VaultError::from)? {
            return Err(VaultError::Damaged(self.vault.dir().join(name)).into());
        }
        Ok(saved)
    }

    /// Takes out of the state each intent that has been reported, came to nothing, or has an id and
    /// can no longer change. The caller saves.
    pub(crate) fn retire_intents(&mut self) -> Result<(), VaultError> {
        let running = self.running_name().cloned();
        for index in (0..self.state.requests.intents.len()).rev() {
            let intent = &self.state.requests.intents[index];
            if Some(&intent.name) != running.as_ref() && self.retire(intent)? {
                self.state.requests.intents.remove(index);
            }
        }
        used::begin_list(self.vault.dir())?;
        Presence::sweep(self.vault.dir());
        // A command that died before its first save left only its outcome file.
        let mut names = outcome_file::names(self.vault.dir(), UNREPORTED)?;
        names.retain(|name| name.ends_with(&chain_tag(self.rollup())));
        names.retain(|name| self.state.requests.intents.iter().all(|intent| intent.name != *name));
        for name in names {
            if let Standing::Abandoned(file) = OutcomeFile::take(&self.vault.dir().join(name))? {
                file.delete()?;
            }
        }
        Ok(())
    }

    /// The commands that have stopped, and whose effect nobody has been told of.
    pub(crate) fn unfinished(&self) -> Vec<Unfinished> {
        let untold = |intent: &&Intent| intent.id.is_none() || intent.conclusion.is_none();
        let acted = |intent: &&Intent| self.is_awaited(intent) || self.has_acted(intent);
        let has_stopped = |intent: &&Intent| !self.is_being_run(intent);
        let intents =
            self.state.requests.intents.iter().filter(untold).filter(acted).filter(has_stopped);
        let commands = intents.map(|intent| (intent.request.verb(), intent.id.clone()));
        let orders =
            crate::trader::interrupted(&self.vault, self.rollup().chain()).unwrap_or_default();
        commands.chain(orders).map(|(verb, id)| Unfinished { verb, id }).collect()
    }

    /// Whether a live command is carrying `intent` out.
    pub(crate) fn is_being_run(&self, intent: &Intent) -> bool {
        outcome_file::is_held(&match intent.id {
            Some(_) => presence::path(self.vault.dir(), &intent.name),
            None => self.vault.dir().join(&intent.name),
        })
    }

    /// Whether something that was sent for `intent` has no lasting answer yet.
    pub(crate) fn is_awaited(&self, intent: &Intent) -> bool {
        self.state.payments.awaits_answer_for(&intent.name)
            || self.state.accounts.is_sending_for(&intent.name)
    }

    /// Whether `intent` has done, or may have done, the very thing that was asked for.
    pub(super) fn is_committed(&self, intent: &Intent) -> bool {
        matches!(intent.conclusion, Some(Ok(_)))
            || !intent.payments.is_empty()
            || (intent.refusal().is_none() && intent.calls.iter().any(Result::is_ok))
    }

    /// Whether it has done anything but prepare.
    pub(super) fn has_acted(&self, intent: &Intent) -> bool {
        self.is_committed(intent)
            || intent.doomed.iter().any(|note| intent.has_spent(note))
            || !intent.ended_orders.is_empty()
    }

    /// Returns whether the state can do without `intent`.
    fn retire(&self, intent: &Intent) -> Result<bool, VaultError> {
        if intent.id.is_some() {
            let is_queued = self.state.accounts.has_queued_for(&intent.name);
            // `balance` names the request of a withdrawal that waits.
            let waits =
                self.state.payments.has_reservation_for(&intent.name) && self.is_being_run(intent);
            let is_still = !self.is_awaited(intent) && !is_queued && !waits;
            return is_still
                .then(|| self.vault.save(&intent.name, intent))
                .transpose()
                .map(|_| is_still);
        }
        let is_void = !self.is_awaited(intent) && !self.has_acted(intent);
        match OutcomeFile::take(&self.vault.dir().join(&intent.name))? {
            Standing::Gone => Ok(true),
            Standing::Abandoned(file) if is_void => Ok(file.delete().map(|()| true)?),
            Standing::Abandoned(_) | Standing::Held => Ok(false),
        }
    }

    /// An earlier release's defaults count only for what has begun, so that nothing new is done under them.
    fn is_repeat(&self, request: &Request, intent: &Intent) -> bool {
        let has_begun =
            || intent.conclusion.is_some() || self.is_awaited(intent) || self.is_committed(intent);
        *request == intent.request
            || (request.repeats(&intent.request, self.account()) && has_begun())
    }

    fn abandoned(&self, request: &Request) -> Result<Option<(String, OutcomeFile)>, VaultError> {
        let equal = |intent: &&Intent| intent.id.is_none() && self.is_repeat(request, intent);
        for intent in self.state.requests.intents.iter().filter(equal) {
            if let Standing::Abandoned(file) =
                OutcomeFile::take(&self.vault.dir().join(&intent.name))?
            {
                return Ok(Some((intent.name.clone(), file)));
            }
        }
        Ok(None)
    }

    fn request_name(&self, id: &RequestId) -> String {
        request_name(id, self.rollup().chain())
    }
}
