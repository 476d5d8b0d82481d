//! What a wallet saves, beside the checkpoint of its scan. Each group of modules owns one part.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::accounts::state::AccountsState;
use super::desk_link::state::DeskState;
use super::exit::state::ExitState;
use super::history::entries::History;
use super::migrate::remains::Remains;
use super::notes::exposure::Exposures;
use super::payments::state::PaymentsState;
use super::requests::state::RequestsState;
use super::sync::state::SyncState;
use crate::Rollup;

/// What is saved beside the scan's checkpoint, in one file, so that the two always agree.
#[derive(Default)]
pub(crate) struct State {
    pub history: History,
    pub sync: SyncState,
    pub desk: DeskState,
    pub exposures: Exposures,
    pub accounts: AccountsState,
    pub payments: PaymentsState,
    pub requests: RequestsState,
    pub exit: ExitState,
    /// What an earlier release has left of its orders, until the desk has taken that over.
    pub remains: Option<Remains>,
}

/// The file is older than the groups, so it interleaves some of their fields. Its order must never change.
impl BorshSerialize for State {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { history, sync, desk, exposures, accounts, payments, requests, exit, remains } =
            self;
        let (transactions, payouts, queued) = accounts.parts();
        let (flight, offers, invoices, doubts, reservations, landed) = payments.parts();
        let (intents, elsewhere) = requests.parts();
        (history, sync, flight, transactions, offers, invoices).serialize(writer)?;
        (exposures, intents, exit, doubts, reservations, payouts).serialize(writer)?;
        (queued, landed, elsewhere, desk, remains).serialize(writer)
    }
}

impl BorshDeserialize for State {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (history, sync, flight, transactions, offers, invoices) =
            <_>::deserialize_reader(reader)?;
        let (exposures, intents, exit, doubts, reservations, payouts) =
            <_>::deserialize_reader(reader)?;
        let (queued, landed, elsewhere, desk, remains) = <_>::deserialize_reader(reader)?;
        let accounts = AccountsState::new(transactions, payouts, queued);
        let payments = PaymentsState::new(flight, offers, invoices, doubts, reservations, landed);
        let requests = RequestsState::new(intents, elsewhere);
        Ok(Self { history, sync, desk, exposures, accounts, payments, requests, exit, remains })
    }
}

/// One directory can serve several chains.
pub(super) fn chain_tag(rollup: &Rollup) -> String {
    tag_of(rollup.chain())
}

pub(super) fn tag_of(chain: &veil_protocol::ChainId) -> String {
    hex::encode(&chain.0[..8])
}

pub(super) fn state_file(rollup: &Rollup) -> String {
    format!("chain-{}", chain_tag(rollup))
}

/// An empty file that shows that the state has been saved, so that its loss is noticed.
pub(super) fn used_file(rollup: &Rollup) -> String {
    format!("used-{}", chain_tag(rollup))
}

#[cfg(test)]
mod tests {
    use veil_desk::Sighting;
    use veil_protocol::{Commitment, Nullifier};

    use super::*;
    use crate::Invoice;
    use crate::wallet::accounts::state::{Payout, Sending};
    use crate::wallet::exit::leaving::Leaving;
    use crate::wallet::exit::signed::Signatures;
    use crate::wallet::exit::state::Grievance;
    use crate::wallet::history::entries::Receipted;
    use crate::wallet::payments::state::{Doubt, Flight, OpenOffer, Reservation};
    use crate::wallet::requests::intent::Intent;
    use crate::wallet::requests::state::Elsewhere;
    use crate::wallet::sync::state::{Landmark, Unconfirmed};

    /// The value whose bytes are all zero.
    fn zero<T: BorshDeserialize>() -> T {
        T::deserialize_reader(&mut io::repeat(0)).unwrap()
    }

    fn list<T: BorshDeserialize>(length: usize) -> Vec<T> {
        std::iter::repeat_with(zero).take(length).collect()
    }

    #[test]
    fn the_state_has_the_layout_of_release_0_6_0() {
        // Each list has a length of its own, so that no two can change places unnoticed.
        let saved = borsh::to_vec(&(
            (History::default(), Some(zero::<Landmark>())),
            (list::<Unconfirmed>(1), list::<Receipted>(2), Some(zero::<Flight>())),
            (list::<Sending>(3), list::<OpenOffer>(4), list::<Invoice>(5)),
            (Exposures::default(), list::<Intent>(6), Signatures::default()),
            (Some(Leaving::default()), list::<Grievance>(7), list::<Doubt>(8)),
            (list::<Reservation>(9), list::<Payout>(10), list::<Sending>(11)),
            (list::<Commitment>(12), Elsewhere::default()),
            (vec![Sighting::Exited(Nullifier::MIN)], 13_u64, None::<Remains>),
        ))
        .unwrap();
        let state: State = borsh::from_slice(&saved).unwrap();
        let (transactions, payouts, queued) = state.accounts.parts();
        let (_, offers, invoices, doubts, reservations, landed) = state.payments.parts();
        assert_eq!([transactions.len(), payouts.len(), queued.len()], [3, 10, 11]);
        assert_eq!([offers.len(), invoices.len(), doubts.len()], [4, 5, 8]);
        assert_eq!([reservations.len(), landed.len()], [9, 12]);
        assert_eq!([state.sync.receipted().len(), state.exit.grievances().len()], [2, 7]);
        assert_eq!((state.requests.parts().0.len(), state.desk.spends_taken()), (6, 13));
        assert_eq!(borsh::to_vec(&state).unwrap(), saved);
    }
}
