//! The second check on the proofs: every nullifier, kept and compared directly.

use std::sync::Arc;

use parking_lot::RwLock;
use veil_protocol::{AbsenceProof, BadGenesis, Genesis, Nullifier, RollupState, Statement};
use veil_store::{Location, NullifierSet, aged};

/// What the chain claims and the nullifiers themselves contradict.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Contradiction {
    #[error(transparent)]
    Genesis(BadGenesis),
    #[error("it spends nullifier {0} a second time, yet its proof was accepted")]
    SpentTwice(Nullifier),
    #[error("it voids the exit of unspent nullifier {0}, yet its proof was accepted")]
    NotVoid(Nullifier),
    #[error("its nullifier root is wrong, yet its proof was accepted")]
    WrongRoot,
}

/// The outer error is the auditor's own failure, and the inner one the chain's.
type Checked<T> = Result<Result<T, Contradiction>, veil_store::Error>;

pub struct Spent(pub NullifierSet);

/// The nullifier set of a frozen rollup, which never changes again.
#[derive(Clone)]
pub struct FrozenSet(pub(crate) Arc<RwLock<Spent>>);

impl FrozenSet {
    /// What a claim needs, unless `nullifier` is spent. It may read the disk.
    pub fn prove_absent(
        &self,
        nullifier: &Nullifier,
    ) -> Result<Option<AbsenceProof>, veil_store::Error> {
        let proof = self.0.read().0.open_leaf(nullifier)?;
        Ok(proof.leaf.excludes(nullifier).then_some(proof))
    }
}

impl std::fmt::Debug for FrozenSet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("FrozenSet")
    }
}

impl Spent {
    /// Expands the aged history, and checks that genesis holds nothing else.
    pub fn at_genesis(genesis: &Genesis, scratch: &Location) -> Checked<Self> {
        if let Err(fault) = genesis.check() {
            return Ok(Err(Contradiction::Genesis(fault)));
        }
        let set = NullifierSet::temporary(scratch, &genesis.aged)?;
        let expected = RollupState {
            notes: aged::note_frontier(&genesis.aged),
            nullifiers: set.count(),
            nullifier_root: set.root(),
            ..RollupState::empty()
        };
        let follows = genesis.state == expected;
        Ok(follows.then_some(Self(set)).ok_or(Contradiction::Genesis(BadGenesis::State)))
    }

    /// Takes in the next batch.
    pub fn apply(&mut self, statement: &Statement) -> Checked<()> {
        let reader = self.0.reader();
        for nullifier in &statement.void {
            if reader.index_of(nullifier)?.is_none() {
                return Ok(Err(Contradiction::NotVoid(*nullifier)));
            }
        }
        match self.0.insert(&statement.inserted) {
            Ok(()) if self.0.root() == statement.next.nullifier_root => Ok(Ok(())),
            Ok(()) => Ok(Err(Contradiction::WrongRoot)),
            Err(veil_store::Error::AlreadySpent(nullifier)) => {
                Ok(Err(Contradiction::SpentTwice(nullifier)))
            }
            Err(error) => Err(error),
        }
    }
}

/// No proof is involved here, which is how these tests stand in for a broken proof system.
#[cfg(test)]
mod tests {
    use veil_protocol::Aged;
    use veil_sample::{Mix, Sample};

    use super::*;

    /// The set after one batch, that batch, and an honest next one.
    fn after_one_batch() -> (Spent, Statement, Statement) {
        let mut sample = Sample::new(1, 0, 30).unwrap();
        let first = sample.batch(Mix::swaps(3)).unwrap().statement;
        let second = sample.batch(Mix::each(2)).unwrap().statement;
        let scratch = Location::new(std::env::temp_dir());
        let mut spent = Spent(NullifierSet::temporary(&scratch, &Aged::default()).unwrap());
        assert_eq!(spent.apply(&first).unwrap(), Ok(()));
        (spent, first, second)
    }

    #[test]
    fn an_honest_batch_with_paid_and_void_exits_agrees_with_the_set() {
        let (mut spent, _, second) = after_one_batch();
        assert_eq!(spent.apply(&second).unwrap(), Ok(()));
    }

    #[test]
    fn n1_a_nullifier_from_an_earlier_batch_is_caught_without_the_proof() {
        let (mut spent, first, mut second) = after_one_batch();
        second.inserted[4] = first.inserted[1];
        assert_eq!(
            spent.apply(&second).unwrap(),
            Err(Contradiction::SpentTwice(first.inserted[1]))
        );
    }

    #[test]
    fn an_unspent_exit_called_void_is_caught_without_the_proof() {
        let (mut spent, _, mut second) = after_one_batch();
        let unspent = second.inserted.remove(0);
        second.void.push(unspent);
        assert_eq!(spent.apply(&second).unwrap(), Err(Contradiction::NotVoid(unspent)));
    }

    #[test]
    fn a_root_that_forgets_nullifiers_is_caught_without_the_proof() {
        let (mut spent, first, mut second) = after_one_batch();
        second.next.nullifier_root = first.next.nullifier_root;
        assert_eq!(spent.apply(&second).unwrap(), Err(Contradiction::WrongRoot));
    }
}
