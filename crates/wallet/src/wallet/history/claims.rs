//! Which of an account's payments each claimed note was.
//!
//! A claim is in no batch, so only the statement has its block. Notes with the same contents give the
//! same rows, so it does not matter which of them gets which claim.

use std::collections::HashMap;

use veil_chain::{Cause, Movement};
use veil_protocol::{AccountId, Asset, Height, SLOTS};

use crate::Activity;
use crate::wallet::{Entry, Status};

pub(crate) struct Claimed {
    pub entry: Entry,
    pub payee: AccountId,
    pub block: Height,
}

/// What a final claim paid, if `entry` is one.
pub(super) fn claimed_funds(entry: &Entry) -> Option<Vec<(Asset, u128)>> {
    let Activity::Exit(note) = entry.event.activity else { return None };
    let funds = note.held().map(|slot| (slot.asset, slot.amount.into()));
    (entry.status == Status::Final && entry.block.is_none()).then(|| funds.collect())
}

/// Takes the payments of each claim among `entries` out of `movements`. Oldest first.
pub(super) fn take_claims(movements: &mut Vec<Movement>, entries: Vec<Entry>) -> Vec<Claimed> {
    let mut unpaid = HashMap::<_, Vec<_>>::new();
    for entry in entries.into_iter().rev() {
        if let Some(funds) = claimed_funds(&entry) {
            unpaid.entry(funds).or_default().push(entry);
        }
    }
    let (all, mut claims) = (std::mem::take(movements), Vec::new());
    let mut rest = &all[..];
    while let Some(first @ &Movement { account: payee, height: block, .. }) = rest.first() {
        let is_part =
            |it: &&Movement| (it.cause, it.account, it.height) == (Cause::Claim, payee, block);
        let parts = rest.iter().take(SLOTS).take_while(is_part);
        let funds = Vec::from_iter(parts.flat_map(|part| part.funds.first().copied()));
        let mut counts = (1..=funds.len()).rev();
        let found = counts.find_map(|count| Some((count, unpaid.get_mut(&funds[..count])?.pop()?)));
        rest = &rest[found.as_ref().map_or(1, |(count, _)| *count)..];
        match found {
            Some((_, entry)) => claims.push(Claimed { entry, payee, block }),
            None => movements.push(first.clone()),
        }
    }
    claims
}

#[cfg(test)]
mod tests {
    use veil_protocol::{Balances, Nullifier, PublicKey};

    use super::*;
    use crate::Event;

    #[test]
    fn each_note_gets_the_claim_that_paid_all_of_it_and_no_claim_is_used_twice() {
        let notes = [(1, 100), (2, 7), (1, 100)]
            .map(|(asset, units)| Balances::of(4, &[(Asset(asset), units)]).unwrap());
        let paid = |(note, height): (Balances, _)| {
            Vec::from_iter(note.held().map(|slot| Movement {
                account: PublicKey([1; 32]),
                height,
                cause: Cause::Claim,
                funds: vec![(slot.asset, slot.amount.into())],
                fee: 0,
            }))
        };
        let mut movements =
            [(notes[1], 10), (notes[0], 20), (notes[0], 30), (notes[0], 40)].map(paid).concat();
        let entries = notes.map(|note| {
            Entry::new(
                Event { activity: Activity::Exit(note), fee: 0, id: Nullifier::MIN },
                Status::Final,
            )
        });

        let claims = take_claims(&mut movements, entries.into());
        let found = Vec::from_iter(claims.iter().map(|it| (it.entry.event.activity, it.block)));
        assert_eq!(
            found,
            [(1, 10), (0, 20), (0, 30)].map(|(note, block)| (Activity::Exit(notes[note]), block))
        );
        assert_eq!(movements, paid((notes[0], 40)));
    }
}
