//! A ledger account by which the folders of a phrase agree on one transfer or deposit.
//!
//! Transactions conflict only if they have one sender and one nonce. So before a request is paid, the first
//! entry of its *register* fixes both for each part. Once something else has taken such a nonce for good, a
//! later entry gives the part another, or gives it up. When every part has been given up, nothing was paid, and
//! the next entry can begin a new try. Each entry is a faucet call, which needs no funds and so is tied to no
//! other account. Its amounts are the encrypted decision.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::{LedgerClient, Progress, SentPage};
use veil_chain::{Call, Refusal, Transaction, encode};
use veil_disk::DataKey;
use veil_protocol::{AccountId, Asset, ChainId, RulesVersion, SigningKey, hash_of};

use crate::wallet::{Error, RequestId, Wallet};

/// Decisions are padded to a multiple of this, so that an entry's length says little.
const PADDED_BYTES: usize = 256;

/// What is recorded for a part that the register has given up. No answer of the ledger's is recorded so.
pub(crate) const GIVEN_UP: Refusal = Refusal::NonceUsed { expected: 0 };

/// What an entry says.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Decision {
    /// It begins a try.
    Pay(Vec<Part>),
    /// Release 0.6.0 refused the request, and told its owner to take a new id.
    Tombstone,
    /// The next nonce for this account's part, or `None` if that is never to be paid.
    Renew(AccountId, Option<u64>),
}

/// What one account pays, and the first nonce for that.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Part {
    pub account: AccountId,
    pub nonce: u64,
    pub payment: Payment,
}

/// A call, without the notes that would make a deposit too long for an entry.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Payment {
    Transfer { to: AccountId, asset: Asset, amount: u128 },
    Deposit(Vec<(Asset, u64)>),
}

/// A request's register, as it was last read.
pub(crate) struct Register {
    ledger: LedgerClient,
    chain: ChainId,
    key: SigningKey,
    seal: DataKey,
    next_nonce: u64,
    /// Those of the present try.
    decisions: Vec<Decision>,
    /// The senders and nonces of the tries that paid nothing.
    given_up: Vec<(AccountId, u64)>,
}

impl Wallet {
    pub(super) async fn register_of(&self, id: &RequestId) -> Result<Register, Error> {
        let (ledger, chain) = (self.connection.ledger.clone(), *self.rollup().chain());
        let key = self.register_key(id);
        let seal = DataKey::new(hash_of("veil/request-decision", &(&self.seed, chain, id)));
        let (decisions, given_up) = Default::default();
        let mut register =
            Register { ledger, chain, key, seal, next_nonce: 0, decisions, given_up };
        register.read().await?;
        Ok(register)
    }

    /// Fails with [`Error::RefusedElsewhere`] if the running request's register has a tombstone.
    pub(crate) async fn require_no_tombstone(&self) -> Result<(), Error> {
        let is_refused = self.has_tombstone(self.intent().id.clone()).await?;
        if is_refused { Err(Error::RefusedElsewhere) } else { Ok(()) }
    }

    /// With no `id` it asks about a random one, so that a replica cannot date a payment by these calls.
    pub(crate) async fn has_tombstone(&self, id: Option<RequestId>) -> Result<bool, Error> {
        // Release 0.6.0 has never used a chain that began under later rules than it knows.
        if self.rollup().charter().version_at(0) >= RulesVersion::Seventh {
            return Ok(false);
        }
        let random = || rand::random::<u128>().to_string().parse().expect("a number is an id");
        let id = id.unwrap_or_else(random);
        // A nonce costs the replica far less than a search for entries.
        let accounts = self.connection.ledger.accounts(&[self.register_key(&id).public()]).await?;
        let may_be_used = accounts.iter().any(|account| account.next_nonce > 0);
        Ok(may_be_used && self.register_of(&id).await?.has_tombstone())
    }

    fn register_key(&self, id: &RequestId) -> SigningKey {
        let secret = (&self.seed, self.rollup().chain(), id);
        SigningKey::from_bytes(&hash_of("veil/request-account", &secret))
    }
}

impl Register {
    /// Whether a try can begin.
    pub fn is_empty(&self) -> bool {
        self.decisions.is_empty()
    }

    /// Whether it has never had an entry.
    pub fn is_unused(&self) -> bool {
        self.is_empty() && self.given_up.is_empty()
    }

    /// Whether `sent` is of an earlier try, so that something else has its nonce for good.
    pub fn has_given_up(&self, sent: &Transaction) -> bool {
        self.given_up.contains(&(sent.sender(), sent.nonce()))
    }

    pub fn parts(&self) -> &[Part] {
        if let Some(Decision::Pay(parts)) = self.decisions.first() { parts } else { &[] }
    }

    pub fn has_tombstone(&self) -> bool {
        matches!(self.decisions.first(), Some(Decision::Tombstone))
    }

    /// The only nonce with which `part` can still be paid.
    pub fn nonce_of(&self, part: &Part) -> Option<u64> {
        self.nonces_of(part).last().flatten()
    }

    /// All that `part` has been given, in order.
    pub fn nonces_of(&self, part: &Part) -> impl Iterator<Item = Option<u64>> {
        let later = self.decisions.iter().filter_map(|decision| match decision {
            Decision::Renew(account, nonce) if *account == part.account => Some(*nonce),
            _ => None,
        });
        [Some(part.nonce)].into_iter().chain(later)
    }

    /// Sends `decision` with the first nonce that was free at the last reading, and reads what has got that.
    pub async fn propose(&mut self, decision: &Decision) -> Result<(), Error> {
        let nonce = self.next_nonce;
        let entry = Transaction::sign(&self.key, &self.chain, nonce, decision.call(&self.seal));
        let answer = self.ledger.submit(&[entry]).await?.pop();
        self.read().await?;
        match answer {
            _ if self.next_nonce > nonce => Ok(()),
            Some(Progress::Refused(refusal)) if refusal.is_lasting() => Err(refusal.into()),
            _ => Err(Error::Undecided(Box::new(Refusal::Busy.into()))),
        }
    }

    pub async fn read(&mut self) -> Result<(), Error> {
        let SentPage { dropped: mut entries, settled, open, final_nonce, .. } =
            self.ledger.sent_by(self.key.public(), 0).await?;
        // A folder may have acted on an entry that a reorg has undone, so that stands.
        entries.sort_by_key(Transaction::nonce);
        if !entries.is_empty() {
            self.ledger.submit(&entries).await?;
        }
        entries.extend(settled.into_iter().map(|(_, entry)| entry).chain(open));
        entries.sort_by_key(Transaction::nonce);
        entries.dedup_by_key(|entry| entry.nonce());
        // A restore of the ledger makes every nonce jump.
        self.next_nonce = entries.last().map_or(0, |last| last.nonce() + 1).max(final_nonce);
        (self.decisions, self.given_up) = Default::default();
        for entry in &entries {
            self.decisions.extend(Decision::of(entry.call(), &self.seal));
            self.close_void_try();
        }
        Ok(())
    }

    fn close_void_try(&mut self) {
        let parts = self.parts();
        if !parts.is_empty() && parts.iter().all(|part| self.nonce_of(part).is_none()) {
            let places = parts
                .iter()
                .flat_map(|part| self.nonces_of(part).flatten().map(|nonce| (part.account, nonce)));
            self.given_up.extend(Vec::from_iter(places));
            self.decisions.clear();
        }
    }
}

impl Decision {
    /// The first amount is the number of bytes in the others.
    fn call(&self, seal: &DataKey) -> Call {
        let mut plain = encode(self);
        plain.resize(plain.len().next_multiple_of(PADDED_BYTES), 0);
        let mut sealed = seal.seal(&[], &plain);
        let length = sealed.len();
        sealed.resize(length.next_multiple_of(size_of::<u64>()), 0);
        let words = sealed.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
        Call::Faucet([length as u64].into_iter().chain(words).map(|it| (Asset::FEE, it)).collect())
    }

    fn of(call: &Call, seal: &DataKey) -> Option<Self> {
        let Call::Faucet(amounts) = call else { return None };
        let (&(_, length), words) = amounts.split_first()?;
        let sealed = words.iter().flat_map(|(_, word)| word.to_le_bytes()).take(length as usize);
        Self::deserialize(&mut &seal.open(&[], &Vec::from_iter(sealed)).ok()?[..]).ok()
    }
}
