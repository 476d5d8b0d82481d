//! A builder's trees, with a sequencer's knowledge of where each live note is.

use std::collections::HashMap;
use std::ops::{Deref, DerefMut};

use veil_protocol::{CheckedAction, Commitment, Genesis, Height, InboxEntry, Witness};
use veil_store::{Error, Location, Trees};

pub struct LiveTrees {
    pub(crate) trees: Trees,
    pub(crate) live: HashMap<Commitment, u64>,
}

impl LiveTrees {
    pub fn at_genesis(location: &Location, genesis: &Genesis) -> Result<Self, Error> {
        Ok(Self { trees: Trees::at_genesis(location, genesis)?, live: HashMap::new() })
    }

    /// Where `note` is, if it is live.
    pub fn position(&self, note: &Commitment) -> Option<u64> {
        self.live.get(note).copied()
    }

    /// [`Trees::build`], for which it finds the inputs.
    pub fn build(
        &mut self,
        height: Height,
        inbox: Vec<InboxEntry>,
        actions: &[CheckedAction],
    ) -> Result<Witness, Error> {
        let (positions, made) = self.place(&inbox, actions)?;
        let witness = self.trees.build(height, inbox, actions, &positions)?;
        self.live.extend(made);
        let exited = witness.statement.exits().map(|(exit, _)| exit.commitment);
        inputs(actions).chain(exited).for_each(|note| _ = self.live.remove(&note));
        Ok(witness)
    }

    /// The positions of the next batch's inputs, and its new notes with theirs.
    fn place(
        &self,
        inbox: &[InboxEntry],
        actions: &[CheckedAction],
    ) -> Result<(Vec<u64>, HashMap<Commitment, u64>), Error> {
        let deposits = inbox.iter().filter_map(InboxEntry::deposit).map(|it| it.commitment());
        let successors = actions.iter().flat_map(|it| it.posted().legs()).map(|leg| leg.commitment);
        let made: HashMap<_, _> =
            deposits.chain(successors).zip(self.state().notes.leaves()..).collect();
        let position = |note| self.live.get(&note).or(made.get(&note)).copied();
        let positions = inputs(actions).map(position).collect::<Option<_>>();
        Ok((positions.ok_or(Error::UnknownInput)?, made))
    }
}

fn inputs(actions: &[CheckedAction]) -> impl Iterator<Item = Commitment> {
    actions.iter().flat_map(|action| action.spends()).filter_map(|spend| spend.input)
}

impl Deref for LiveTrees {
    type Target = Trees;

    fn deref(&self) -> &Trees {
        &self.trees
    }
}

impl DerefMut for LiveTrees {
    fn deref_mut(&mut self) -> &mut Trees {
        &mut self.trees
    }
}
