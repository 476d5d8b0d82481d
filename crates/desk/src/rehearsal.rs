//! Plays the planner's moves on a copy of the notes, to find out beforehand whether they lead anywhere.

use veil_protocol::{Asset, Balances, PublicKey, Slot};

use crate::planner::{Move, Need, Obstacle, Patience, Planner};
use crate::pool::{Entry, Fitness, Key, Pool, Use};

/// No plan spends or strands more fees than this for each note. A note is freed from its order at most
/// twice, merged once and emptied of FEE once, and each merge follows at most one other top-up.
pub(crate) const FEES_A_NOTE: u64 = 8;

pub(crate) struct Rehearsal {
    /// A resting note stands for what its order can spare.
    pool: Pool,
    notes: u64,
    /// The flat fee of an action.
    fee: u64,
}

impl Rehearsal {
    pub fn new(fee: u64) -> Self {
        Self { pool: Pool::default(), notes: 0, fee }
    }

    pub fn add(&mut self, balances: Balances, usage: Use) -> Key {
        self.notes += 1;
        let mut key = PublicKey([0; 32]);
        key.0[..8].copy_from_slice(&self.notes.to_be_bytes());
        self.pool.put(Entry { key, balances, fitness: Fitness::Ready, usage });
        key
    }

    /// Fails with the asset that runs out before any note meets `need`.
    pub fn play(mut self, need: &Need) -> Result<(), Asset> {
        for _ in 0..=FEES_A_NOTE * self.notes {
            let planner = Planner { pool: &self.pool, fee: self.fee };
            let obstacle = match planner.find(need, Patience::Gathers) {
                Ok(_) => return Ok(()),
                Err(Obstacle::Short(asset)) => reclaim(&planner, asset),
                Err(obstacle) => obstacle,
            };
            match obstacle {
                Obstacle::Moves(moves) => {
                    moves.iter().try_for_each(|step| self.make(step)).ok_or(Asset::FEE)?
                }
                Obstacle::Short(asset) => {
                    let spared = *self.pool.fullest(Use::LastResort, asset).next().ok_or(asset)?;
                    self.pool.put(Entry { usage: Use::Free, ..spared });
                }
                _ => unreachable!("no note of a rehearsal is busy"),
            }
        }
        Err(Asset::FEE)
    }

    /// `None` if the notes do not allow it.
    fn make(&mut self, step: &Move) -> Option<()> {
        let to = step.to.unwrap_or_else(|| self.add(Balances::EMPTY, Use::Free));
        let (sender, receiver) = (*self.pool.get(&step.from)?, *self.pool.get(&to)?);
        self.pool.put(Entry { balances: step.sent_from(&sender.balances)?, ..sender });
        self.pool
            .put(Entry { balances: step.received_by(&receiver.balances, self.fee)?, ..receiver });
        Some(())
    }
}

/// The moves that come next if the free notes are short of `asset`.
fn reclaim(planner: &Planner, asset: Asset) -> Obstacle {
    let mut sparing = planner.pool.fullest(Use::Resting, asset);
    let Some(note) =
        sparing.next().filter(|note| planner.is_worth_freeing(asset, note.held(asset)))
    else {
        return Obstacle::Short(asset);
    };
    let freed = Slot { asset, amount: note.held(asset) };
    match planner.move_out(note.key, freed, note.held(Asset::FEE)) {
        Ok(step) => Obstacle::Moves(vec![step]),
        Err(Obstacle::Short(Asset::FEE)) if asset != Asset::FEE => reclaim(planner, Asset::FEE),
        Err(obstacle) => obstacle,
    }
}
