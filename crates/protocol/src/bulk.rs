//! The check of many actions in two halves, which sequencers share out between them.

use crate::signature::all_signed;
use crate::{Action, Breach, CheckedAction, Rules};

impl Action {
    /// Checks every rule that needs no state, but not the signatures. The results are good only
    /// once [`CheckedAction::are_signed`] holds for them, here or on a trusted node.
    pub fn execute_all(actions: Vec<Self>, rules: &Rules) -> Vec<Result<CheckedAction, Breach>> {
        let execute = |action: Self| {
            let filled = action.execute(rules.fee)?;
            action.check_keys(&filled)
        };
        actions.into_iter().map(execute).collect()
    }
}

impl CheckedAction {
    /// Rule S2, for all of `actions` in one batch check.
    pub fn are_signed<'a>(actions: impl Iterator<Item = &'a Self>, rules: &Rules) -> bool {
        let signatures = actions.flat_map(|action| action.signatures(rules));
        all_signed(signatures.map(|(item, signature)| (item.key, item.message, signature)))
    }
}
