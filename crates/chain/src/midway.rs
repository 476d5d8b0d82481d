//! A chain that starts in the middle, so that tests can judge one batch with no history before it.

use veil_protocol::{
    Asset, FourthRules, Genesis, Height, InboxEntry, RollupState, Rules, RulesVersion, ThirdRules,
};

use crate::{Arrival, ChainState, FINALITY_DEPTH};

impl ChainState {
    /// A ledger on which `height` is final, whose rollup is at `parent` with `inbox` waiting. Its
    /// escrow covers any payment, so nothing but a batch's own fault stands in that batch's way.
    pub fn midway(
        genesis: Genesis,
        rules: &Rules,
        parent: &RollupState,
        inbox: &[InboxEntry],
        height: Height,
    ) -> Self {
        let genesis = Genesis { operator: rules.operator, state: parent.clone(), ..genesis };
        let mut state = Self::genesis(&genesis);
        state.header.height = height + FINALITY_DEPTH;
        let charter = state.rollup.amend_charter();
        charter.genesis_rules = *rules;
        charter.third = (rules.version == RulesVersion::Third).then(ThirdRules::default);
        charter.fourth = charter.third.as_ref().map(|_| FourthRules::default());
        if rules.version == RulesVersion::First {
            // The batch opened just before the upgrade.
            charter.since = Some(height + 1);
        }
        inbox.iter().for_each(|&entry| state.rollup.inbox.push(Arrival { height, entry }));
        (0..=u16::MAX).for_each(|asset| state.rollup.escrow.add(Asset(asset), 1 << 100));
        state
    }
}
