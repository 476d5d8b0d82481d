//! Traders who do what `veil load` never does: spend a note twice, resend, and withdraw.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::join3;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use veil_api::gateway::{GatewayClient, Outcome};
use veil_api::ledger::LedgerClient;
use veil_chain::{Call, NewNote};
use veil_protocol::{
    Asset, Balances, Genesis, Height, Receipt, Seed, SigningKey, Slot, Submission, Withdrawal,
};
use veil_rpc::NodeUrl;
use veil_wallet::{OwnedNote, Phrase, Purse, Rollup, Swap};

use crate::cluster::{Held, POLL};
use crate::files::{RunDir, now_ms, write_csv, write_lines};
use crate::floors::commit_across_floors;
use crate::record::{Intent, Owner, PhraseRow, ProbeRow, Request, Side, Signer};

/// Apart from the numbers of the traders in a trace.
const FIRST_OWNER: Owner = 1 << 40;
const FUNDS: u64 = 1_000_000;
const SWAP: Swap = Swap {
    give: Slot { asset: Asset(1), amount: 700 },
    get: Slot { asset: Asset(2), amount: 300 },
};
/// Short enough that some retries come after their orders have expired.
const ORDER_BLOCKS: Height = 12;
/// A little longer than a change of leader.
const RIVAL_DELAY: Duration = Duration::from_millis(1500);

pub struct Probes {
    pub rollup: Rollup,
    ledger: LedgerClient,
    /// Each starts at another gateway.
    gateways: [GatewayClient; 2],
    patience: Duration,
    phrases: Mutex<Vec<PhraseRow>>,
    rows: Mutex<Vec<ProbeRow>>,
}

/// The owner of one note.
pub struct Holder {
    pub owner: Owner,
    pub seed: Seed,
    pub note: OwnedNote,
}

struct Signed {
    action: u64,
    intent: Intent,
    submission: Submission,
}

/// Whether the sender admits that other copies may exist.
#[derive(Clone, Copy)]
enum Sending {
    First,
    Again,
}

impl Holder {
    /// A purse that knows of no earlier spend, as on a second device.
    pub fn purse(&self) -> Purse {
        Purse::new(self.seed.clone(), [self.note.clone()])
    }
}

impl Probes {
    /// `urls` are the gateways'. Nothing is waited for longer than `patience`.
    pub fn connect(
        genesis: Genesis,
        ledger: LedgerClient,
        urls: &[NodeUrl],
        patience: Duration,
    ) -> Result<Self> {
        let reversed: Vec<_> = urls.iter().rev().cloned().collect();
        Ok(Self {
            rollup: Rollup::new(genesis),
            ledger,
            gateways: [GatewayClient::new(urls)?, GatewayClient::new(&reversed)?],
            patience,
            phrases: Mutex::default(),
            rows: Mutex::default(),
        })
    }

    /// Deposits three notes and offers one of them to two takers, through both gateways. The winner
    /// withdraws its proceeds. Once that has settled, everything is sent again.
    pub async fn race(&self, round: u32) -> Result<()> {
        let (maker, first, second) =
            tokio::try_join!(self.deposit(), self.deposit(), self.deposit())?;
        let expiry = self.expiry().await?;
        let (twice, first_purse) = self.swap(&maker, &first, expiry)?;
        let (rival, second_purse) = self.swap(&maker, &second, expiry)?;
        let send_rival = async {
            sleep(RIVAL_DELAY * (round % 2)).await;
            self.send(1, &rival, Sending::First).await
        };
        let copies = [0, 1].map(|gateway| self.send(gateway, &twice, Sending::Again));
        let [one, other] = copies;
        let (rival_won, one, other) = join3(send_rival, one, other).await;
        let (winner, mut purse, receipt) = match (one.or(other), rival_won.clone()) {
            (Some(receipt), _) => (first, first_purse, receipt),
            (None, Some(receipt)) => (second, second_purse, receipt),
            (None, None) => {
                self.send(0, &twice, Sending::Again).await;
                return Ok(());
            }
        };
        let withdrawal = self.withdrawal(winner.owner, &mut purse, SWAP.give).await?;
        self.send(0, &withdrawal, Sending::Again).await;

        self.wait_until_final(&receipt).await;
        let retries = [&twice, &withdrawal].into_iter().chain(rival_won.map(|_| &rival));
        for action in retries {
            self.send(round as usize % 2, action, Sending::Again).await;
        }
        let stale = self.withdrawal(maker.owner, &mut maker.purse(), SWAP.give).await?;
        self.send(1, &stale, Sending::First).await;
        self.spend_aged_note(round.into()).await
    }

    /// Sends one trade. `crash` comes the moment that it has its receipt, before its batch is sealed.
    pub(crate) async fn lone_trade<'a>(
        &self,
        [maker, taker]: &[Holder; 2],
        crash: impl FnOnce() -> Held<'a>,
    ) -> Result<()> {
        let (trade, _) = self.swap(maker, taker, self.expiry().await?)?;
        let receipt = self.send(0, &trade, Sending::First).await;
        drop(crash());
        self.wait_until_final(&receipt.context("the idle cluster gave no receipt")?).await;
        self.send(1, &trade, Sending::Again).await;
        Ok(())
    }

    pub async fn deposit(&self) -> Result<Holder> {
        self.deposit_of(FUNDS).await
    }

    /// Makes a note with this much of each of three assets. Returns once it can be spent.
    pub async fn deposit_of(&self, amount: u64) -> Result<Holder> {
        let phrase = Phrase::generate();
        let (seed, chain, owner) = (phrase.seed(), self.rollup.chain(), self.enrol(&phrase));
        let (key, funds) = (seed.account_key(), [0, 1, 2].map(|asset| (Asset(asset), amount)));
        let balances = Balances::of(amount, &funds[1..]).expect("three slots fit");
        let depositing = async {
            let faucet = |_| Call::Faucet(funds.into());
            let note_of = |nonce| {
                OwnedNote::to_deposit(&seed, &self.rollup, (&key.public(), nonce, 0), balances)
            };
            let signed = Mutex::new(Vec::new());
            let deposit = |nonce| {
                let note = note_of(nonce);
                signed.lock().push(note.note());
                Call::Deposit(vec![NewNote { lock: note.keys.lock(), balances }])
            };
            let first = self.ledger.first_nonce().await?;
            let note = note_of(
                commit_across_floors(&self.ledger, (&key, chain), first, &[&faucet, &deposit])
                    .await?,
            );
            let opened = signed.into_inner();
            let ended = loop {
                match self.gateways[0].are_live(&opened).await.as_deref() {
                    Ok([ended @ .., true]) => break ended.to_vec(),
                    _ => sleep(POLL).await,
                }
            };
            // The model takes deposits from the chain, so only this notices a call that was paid twice.
            if !ended.is_empty() {
                let left = self.ledger.account(&key.public()).await?.balance(Asset(1));
                ensure!(!ended.contains(&true) && left == 0, "a call that a floor ended was paid");
            }
            anyhow::Ok(note)
        };
        let note =
            timeout(self.patience, depositing).await.context("a deposit never became usable")??;
        Ok(Holder { owner, seed, note })
    }

    /// Withdraws all that the note holds of `asset`, and tries again for as long as that is refused.
    pub async fn cash_out(&self, holder: &Holder, asset: Asset) -> Result<()> {
        let funds = holder.note.balances.held().find(|slot| slot.asset == asset);
        let (funds, since) = (funds.context("nothing is left to withdraw")?, Instant::now());
        loop {
            let withdrawal = self.withdrawal(holder.owner, &mut holder.purse(), funds).await?;
            let receipt = self.send(0, &withdrawal, Sending::First).await;
            if receipt.is_some() || since.elapsed() > self.patience / 2 {
                return Ok(());
            }
            sleep(self.rollup.genesis().block_time()).await;
        }
    }

    /// Waits until every receipt so far should be final.
    pub async fn settle(&self) -> Result<()> {
        let receipts: Vec<_> =
            self.rows.lock().iter().filter_map(|row| row.receipt.clone()).collect();
        let receipts =
            receipts.iter().map(|text| text.parse()).collect::<Result<Vec<Receipt>, _>>()?;
        if let Some(last) = receipts.iter().max_by_key(|receipt| receipt.promise.batch) {
            self.wait_until_final(last).await;
        }
        Ok(())
    }

    /// Everything that was sent so far.
    pub fn requests(&self) -> Result<Vec<Request>> {
        let signer = Signer::of(self.rollup.genesis());
        self.rows.lock().iter().map(|row| signer.probe(row)).collect()
    }

    pub fn owners(&self) -> Result<Vec<(Owner, Seed)>> {
        self.phrases.lock().iter().map(PhraseRow::owner).collect()
    }

    pub fn save(&self, run: &RunDir) -> Result<()> {
        write_csv(&run.probe_phrases(), &self.phrases.lock())?;
        write_lines(&run.probes(), &self.rows.lock())
    }

    async fn spend_aged_note(&self, round: u64) -> Result<()> {
        let position = round % veil_store::aged::OPENABLE;
        let (note, keys) = veil_store::aged::spent_note(&self.rollup.genesis().aged, position)
            .context("the chain is not aged")?;
        let origin = note.head.plain_origin().expect("an aged note is plain");
        let note = OwnedNote::plain(keys, origin, note.balances);
        let phrase = Phrase::generate();
        let (mut purse, funds) =
            (Purse::new(phrase.seed(), [note]), Slot { asset: Asset::FEE, amount: 1 });
        let spend = self.withdrawal(self.enrol(&phrase), &mut purse, funds).await?;
        self.send(0, &spend, Sending::First).await;
        Ok(())
    }

    pub fn enrol(&self, phrase: &Phrase) -> Owner {
        let mut phrases = self.phrases.lock();
        let trader = FIRST_OWNER + phrases.len() as Owner;
        phrases.push(PhraseRow { trader, phrase: phrase.to_string() });
        trader
    }

    pub async fn expiry(&self) -> Result<Height> {
        Ok(self.ledger.status().await?.finalized.height + ORDER_BLOCKS)
    }

    /// Also returns the taker's purse, as it would be after the swap.
    fn swap(&self, maker: &Holder, taker: &Holder, expiry: Height) -> Result<(Signed, Purse)> {
        let (_, offer) = maker.purse().offer(&self.rollup, SWAP, expiry)?.then;
        let mut purse = taker.purse();
        let submission = purse.accept(&self.rollup, &offer, expiry)?.then.submission;
        let intent =
            Intent::Swap([Side::new(maker.owner, SWAP.give), Side::new(taker.owner, SWAP.get)]);
        Ok((Signed { action: rand::random(), intent, submission }, purse))
    }

    async fn withdrawal(&self, owner: Owner, purse: &mut Purse, funds: Slot) -> Result<Signed> {
        let payee = SigningKey::from_bytes(&rand::random()).public();
        let withdrawal = Withdrawal { asset: funds.asset, amount: funds.amount, payee };
        let submission =
            purse.withdraw(&self.rollup, withdrawal, self.expiry().await?)?.then.submission;
        Ok(Signed {
            action: rand::random(),
            intent: Intent::Withdrawal(Side::new(owner, funds)),
            submission,
        })
    }

    async fn send(&self, gateway: usize, signed: &Signed, sending: Sending) -> Option<Receipt> {
        let (gateway, sent_ms) = (&self.gateways[gateway], now_ms());
        let mut pending = match sending {
            Sending::First => gateway.submit(&signed.submission),
            Sending::Again => gateway.renew(&signed.submission),
        };
        let (receipt, reason) = match pending.wait(self.patience).await {
            Outcome::Receipted(receipt) => (Some(receipt), None),
            Outcome::Refused(refusal) => (None, Some(refusal.kind().into())),
            Outcome::Unknown | Outcome::OtherEra(_) => (None, None),
        };
        self.rows.lock().push(ProbeRow {
            action: signed.action,
            intent: signed.intent,
            sent_ms,
            answered_ms: now_ms(),
            receipt: receipt.as_ref().map(Receipt::to_string),
            reason,
        });
        receipt
    }

    /// Gives up quietly: the checker reports a receipt that is not final.
    async fn wait_until_final(&self, receipt: &Receipt) {
        let is_final = async || {
            let status = self.ledger.status().await;
            status.is_ok_and(|status| status.finalized.rollup.batches > receipt.promise.batch)
        };
        let waiting = async {
            while !is_final().await {
                sleep(self.rollup.genesis().block_time() / 2).await;
            }
        };
        let _ = timeout(self.patience, waiting).await;
    }
}

impl Side {
    pub fn new(owner: Owner, gives: Slot) -> Self {
        Self { owner, asset: gives.asset.0, amount: gives.amount }
    }
}
