//! An action in a batch. The core works out only the notes of a fill, and other threads the rest.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_orders::Trade;
use veil_protocol::{Action, CheckedAction, PostedAction, Rules};

/// Enough to fill the vector lanes, and few enough to stay in a core's own cache.
const UNFOLDED_TOGETHER: usize = 64;

/// Clones are cheap. A snapshot holds either kind as a [`CheckedAction`].
#[derive(Clone)]
pub enum Batched {
    Action(Arc<CheckedAction>),
    /// The rules are those of its batch.
    Fill(Arc<Trade>, Rules),
}

impl Batched {
    /// This hashes a fill's notes again, so keep it off the core's thread.
    pub fn checked(&self) -> Arc<CheckedAction> {
        match self {
            Self::Action(action) => action.clone(),
            Self::Fill(_, rules) => Self::all_checked(std::slice::from_ref(self), rules).remove(0),
        }
    }

    /// [`Self::checked`] for a whole batch, with the hashes in vector lanes.
    pub fn all_checked(batch: &[Self], rules: &Rules) -> Vec<Arc<CheckedAction>> {
        let fills = fills_in(batch).map(|(action, _)| action);
        let mut fills = Action::execute_all(fills.collect(), rules).into_iter();
        let checked = |batched: &Self| match batched {
            Self::Action(action) => action.clone(),
            Self::Fill(..) => {
                Arc::new(fills.next().and_then(Result::ok).expect("every fill keeps the rules"))
            }
        };
        batch.iter().map(checked).collect()
    }

    /// Each action, and what it posts. No fill is executed again, as the builders do that.
    pub fn unfold(batch: &[Self]) -> (Vec<Action>, Vec<PostedAction>) {
        let mut fills = fills_in(batch);
        let unfold = |batched: &Self| match batched {
            Self::Action(checked) => (checked.action().clone(), *checked.posted()),
            Self::Fill(..) => fills.next().expect("each fill has an action"),
        };
        batch.iter().map(unfold).unzip()
    }
}

fn fills_in(batch: &[Batched]) -> impl Iterator<Item = (Action, PostedAction)> {
    batch.chunks(UNFOLDED_TOGETHER).flat_map(|some| {
        let trades = some.iter().filter_map(|batched| match batched {
            Batched::Action(_) => None,
            Batched::Fill(trade, _) => Some(&**trade),
        });
        Trade::actions(&Vec::from_iter(trades))
    })
}

impl BorshSerialize for Batched {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.checked().serialize(writer)
    }
}

impl BorshDeserialize for Batched {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Arc::deserialize_reader(reader).map(Self::Action)
    }
}
