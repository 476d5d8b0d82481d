//! Finding one owner's final items by asking the operator, and believing only what the ledger backs.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::iter::successors;

use futures::{StreamExt, TryStreamExt, stream};
use tonic::Status;
use veil_api::guide::{Attestation, GUIDED_NULLIFIERS_MAX, Leaves};
use veil_api::ledger::{BatchHead, Excerpt, Item, ProvenExcerpt, ScanLeg, Summary};
use veil_protocol::{ChainId, Charter, Line, NoteKeys, Nullifier, PublicKey, STEP_LIMIT, Seed};

use crate::note::are_both_own;
use crate::{BadAnswer, Mark, OwnedNote, Scanner};

/// Asking for one item can take as long as reading this much of a scan.
const ITEM_COST_BYTES: u64 = 64 << 10;
/// The least and the most items that an owner asks for before it reads whole batches.
const ITEMS_MAX: (u64, u64) = (256, 1 << 20);
const REQUESTS_AT_ONCE: usize = 8;
/// For each fill of a line that has been found, so many more steps are asked about.
const STEPS_AHEAD_EACH: u32 = 30;
/// The most steps of a line that are asked about beyond the last that is known to be spent.
const STEPS_AHEAD_MAX: u32 = (REQUESTS_AT_ONCE * GUIDED_NULLIFIERS_MAX) as u32;

/// The operator, as a gateway or as a test's liar.
pub(crate) trait Guide {
    async fn find_spends(
        &self,
        nullifiers: &[Nullifier],
        batches: u64,
    ) -> Result<Vec<ProvenExcerpt>, Status>;

    async fn open_leaves(&self, nullifiers: &[Nullifier], batches: u64) -> Result<Leaves, Status>;
}

/// Why the ledger has to be searched after all.
#[derive(Debug, PartialEq)]
pub(crate) enum Unguided {
    Silent,
    Busy,
    Lied(BadAnswer),
}

/// A search of the first `batches`, which the ledger sums up as `summary`.
pub(crate) struct Inquiry<'a, G> {
    pub guide: &'a G,
    pub seed: &'a Seed,
    pub chain: &'a ChainId,
    pub batches: u64,
    pub summary: Summary,
    /// What a scan would download in its place.
    pub unread_bytes: u64,
}

/// The items found so far, by batch and by place.
#[derive(Default)]
struct Findings(BTreeMap<u64, (BatchHead, BTreeMap<u32, Item>)>);

/// The notes that the operator has been asked about, or is about to be.
#[derive(Default)]
struct Sought {
    asked: HashSet<Nullifier>,
    /// Those that the latest answers show to be spent.
    spent: HashSet<Nullifier>,
    /// The line and the step of each that is of a line.
    places: HashMap<Nullifier, (Line, u32)>,
    /// The last such step of each line, by the line's key.
    reached: HashMap<PublicKey, u32>,
}

impl<G: Guide> Inquiry<'_, G> {
    /// The owner's `deposits`, and all that came of them and of the notes `held`, in order. Withdrawals make
    /// accounts, so `more_deposits` is shown what has been found whenever the trail ends.
    pub async fn follow<F: Future<Output = Result<Vec<Excerpt>, Unguided>>>(
        &self,
        held: &Scanner,
        deposits: Vec<Excerpt>,
        more_deposits: impl Fn(Vec<Excerpt>) -> F,
    ) -> Result<Vec<Excerpt>, Unguided> {
        let mut findings = Findings::default();
        let mut items = 0;
        let places =
            held.notes().filter_map(|found| Some((found.note.nullifier(), found.note.place()?)));
        let mut sought = Sought { places: places.collect(), ..Sought::default() };
        let mut to_ask = Vec::from_iter(held.nullifiers());
        let mut unpaid = held.unpaid().clone();
        let mut news = deposits;
        let mut unshown = Vec::new();
        loop {
            unshown.extend(news.iter().cloned());
            let legs =
                news.iter().flat_map(|excerpt| &excerpt.items).flat_map(|(_, item)| item.legs());
            for leg in legs.clone() {
                unpaid.spend(self.seed, self.chain, &leg.key);
            }
            to_ask.extend(unpaid.nullifiers());
            sought.spent = legs.map(|leg| Nullifier::of_key(&leg.key)).collect();
            for excerpt in news {
                let made = |(_, item): &(_, Item)| self.notes_made_by(item, &mut sought);
                to_ask.extend(excerpt.items.iter().flat_map(made));
                items += excerpt.items.len();
                findings.add(excerpt);
            }
            to_ask.retain(|nullifier| sought.asked.insert(*nullifier));
            if to_ask.is_empty() {
                news = more_deposits(std::mem::take(&mut unshown)).await?;
                if news.is_empty() {
                    return Ok(findings.into_excerpts());
                }
                continue;
            }
            if is_busy(items, self.unread_bytes) {
                return Err(Unguided::Busy);
            }
            let answers =
                in_parts(&to_ask, |part| self.guide.find_spends(part, self.batches)).await?;
            let open = |proven: ProvenExcerpt| proven.open(self.batches, &self.summary.batch_root);
            let opened = answers.into_iter().flatten().map(open).collect::<Option<_>>();
            news = opened.ok_or(Unguided::Lied(BadAnswer::Unproven))?;
            to_ask.clear();
        }
    }

    /// Has the operator show that no final batch spent any of `notes`. Returns what it attested of
    /// later batches to do so, which only their settlement can confirm.
    pub async fn rule_out(
        &self,
        notes: &[Nullifier],
        charter: &Charter,
    ) -> Result<Vec<Attestation>, Unguided> {
        let answers = in_parts(notes, |part| self.guide.open_leaves(part, self.batches)).await?;
        let mut later = Vec::new();
        for (leaves, part) in answers.iter().zip(notes.chunks(GUIDED_NULLIFIERS_MAX)) {
            let is_later = leaves.under.batches > self.batches;
            let can_be_true = is_later || leaves.under == self.summary.attestation(self.batches);
            if !can_be_true || !leaves.rule_out(part, self.summary.nullifiers) {
                return Err(Unguided::Lied(BadAnswer::HiddenSpend));
            }
            // Not called a lie, as the receipt key may just have been replaced.
            if is_later && !leaves.is_signed(charter) {
                return Err(Unguided::Silent);
            }
            later.extend((is_later && !later.contains(&leaves.under)).then_some(leaves.under));
        }
        Ok(later)
    }

    /// Keys do not depend on balances, so items can be followed in any order.
    fn notes_made_by(&self, item: &Item, sought: &mut Sought) -> Vec<Nullifier> {
        let Self { seed, chain, .. } = *self;
        match item {
            Item::Deposit { deposit, .. } => OwnedNote::deposited(seed, chain, deposit)
                .iter()
                .map(OwnedNote::nullifier)
                .collect(),
            Item::Exit { .. } => Vec::new(),
            Item::Action { action, .. } => {
                let both = are_both_own(seed, chain, action.legs());
                let mut notes = Vec::new();
                for leg in action.legs() {
                    if both || sought.asked.contains(&Nullifier::of_key(&leg.key)) {
                        if !sought.stays_on_line(leg) {
                            notes.extend(self.notes_after(leg, &sought.asked));
                        }
                        // A move is no fill.
                        if !both {
                            notes.extend(self.steps_after(leg, sought));
                        }
                    }
                }
                notes
            }
        }
    }

    /// The next notes of the line that an own leg may have begun or gone on with. The longer a line
    /// has turned out to be, the more of its fills are fetched side by side.
    fn steps_after(&self, leg: &ScanLeg, sought: &mut Sought) -> Vec<Nullifier> {
        let begun = || {
            Some((Line { owner: leg.key.name()?, trail: self.seed.trail(self.chain, &leg.key) }, 0))
        };
        let known = sought.places.get(&Nullifier::of_key(&leg.key)).copied();
        let Some((line, step)) = known.or_else(begun) else { return Vec::new() };
        let reached = sought.reached.entry(PublicKey::of_name(&line.owner)).or_insert(step);
        // The steps that have been asked about already go further.
        if step < *reached {
            return Vec::new();
        }
        let ahead = (step * STEPS_AHEAD_EACH).clamp(1, STEPS_AHEAD_MAX);
        let last = (step + ahead).min(STEP_LIMIT - 1);
        let steps = std::mem::replace(reached, last) + 1..=last;
        let notes = line.nullifiers(steps.clone());
        sought.places.extend(notes.iter().zip(steps).map(|(note, step)| (*note, (line, step))));
        notes
    }

    /// The plain successor of an own leg. If it is a link of a chain, also those of the next links,
    /// which follow from the seed. So a chain's fills are fetched side by side.
    fn notes_after(&self, leg: &ScanLeg, asked: &HashSet<Nullifier>) -> Vec<Nullifier> {
        let Self { seed, chain, .. } = *self;
        let mut marks = [Mark::Order, Mark::Immediate].into_iter();
        let mark = marks.find(|mark| leg.salt == mark.link_salt(seed, &leg.key));
        let mark = mark.or(Some(Mark::Quote).filter(|mark| mark.is_on(seed, &leg.key, &leg.salt)));
        let next = |key: &PublicKey| {
            Some(seed.successor_keys(chain, key.kind(), key, &mark?.link_salt(seed, key)).key())
        };
        let ladder = |first: NoteKeys| {
            let notes = successors(Some(first.key()), next).map(|key| Nullifier::of_key(&key));
            notes.take_while(|note| !asked.contains(note)).take(GUIDED_NULLIFIERS_MAX)
        };
        let earlier = seed.successor_before_ladders(chain, &leg.key, &leg.salt);
        let notes = seed.possible_successors(chain, &leg.key, &leg.salt).flat_map(ladder);
        notes.chain(earlier.map(|keys| Nullifier::of_key(&keys.key()))).collect()
    }

    /// The number of legs in `excerpts` that a scan must follow. Each action has one or two.
    pub fn own_legs(&self, excerpts: &[Excerpt]) -> usize {
        let items = excerpts.iter().flat_map(|excerpt| &excerpt.items);
        let actions = items.map(|(_, item)| item.legs()).filter(|legs| !legs.is_empty());
        actions.map(|legs| 1 + usize::from(are_both_own(self.seed, self.chain, legs))).sum()
    }
}

/// Whether asking for so many `items` costs more than reading every batch.
pub(crate) fn is_busy(items: usize, unread_bytes: u64) -> bool {
    items as u64 > (unread_bytes / ITEM_COST_BYTES).clamp(ITEMS_MAX.0, ITEMS_MAX.1)
}

impl Sought {
    /// Whether the next step after `leg` is known to be spent, so that it has no plain successor.
    fn stays_on_line(&self, leg: &ScanLeg) -> bool {
        let place = self.places.get(&Nullifier::of_key(&leg.key));
        place.is_some_and(|(line, step)| self.spent.contains(&line.nullifier(step + 1)))
    }
}

impl Findings {
    fn add(&mut self, Excerpt { head, items }: Excerpt) {
        self.0.entry(head.number).or_insert((head, BTreeMap::new())).1.extend(items);
    }

    fn into_excerpts(self) -> Vec<Excerpt> {
        let excerpt =
            |(head, items): (_, BTreeMap<_, _>)| Excerpt { head, items: Vec::from_iter(items) };
        self.0.into_values().map(excerpt).collect()
    }
}

async fn in_parts<'a, T, F: Future<Output = Result<T, Status>>>(
    nullifiers: &'a [Nullifier],
    ask: impl Fn(&'a [Nullifier]) -> F,
) -> Result<Vec<T>, Unguided> {
    let questions = Vec::from_iter(nullifiers.chunks(GUIDED_NULLIFIERS_MAX).map(ask));
    let answers = stream::iter(questions).buffered(REQUESTS_AT_ONCE).try_collect().await;
    answers.map_err(|_| Unguided::Silent)
}
