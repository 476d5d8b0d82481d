//! Keeps clients' writes from using up the replica's memory.
//!
//! Accounts, refusals and revoked keys cost nothing, and the state holds them for good. So each client
//! has a *budget* of writes, which is a small part of the machine's memory and takes a year to earn back.
//! Many clients can still fill it. So once the replica holds more memory than is left, each client gets only a small ration of writes. Near the end
//! nobody gets any, which leaves room to settle batches and to take snapshots. Each [`Errand`] has a ration
//! that all clients share, so owners can still leave and the operator can still govern.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tonic::{Request, Status};
use veil_disk::Memory;
use veil_rpc::Clients;

use crate::ledger::Errand;

/// That is about thirty transfers.
const RATION_BYTES_PER_SECOND: NonZeroU32 = NonZeroU32::new(4096).unwrap();
/// Anyone can use this one up, and so adds at most about 20 MB a day.
const UPKEEP_BYTES_PER_SECOND: u32 = 256;
/// A budget is one part in this many of the machine's memory. The state keeps about as many bytes as a
/// transaction has, and a client has a budget at each replica.
const BUDGET_PARTS: u64 = 16;
const BUDGET_PERIOD: Duration = Duration::from_hours(365 * 24);
const BUDGET_UNIT_BYTES: usize = 64;
/// A replica that holds less is not what has used up its machine's memory.
const LARGE_BYTES: u64 = 256 << 20;
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Supply {
    Ample,
    Short,
    Exhausted,
}

impl Supply {
    fn of(resident_bytes: u64, available_bytes: u64) -> Self {
        if resident_bytes <= available_bytes.max(LARGE_BYTES) {
            Self::Ample
        } else if resident_bytes / 4 <= available_bytes {
            Self::Short
        } else {
            Self::Exhausted
        }
    }
}

pub struct Rations {
    supply: Mutex<Supply>,
    clients: Clients,
    budgets: Clients,
    /// When each errand's ration has paid for what it lent.
    paid_up_at: Mutex<BTreeMap<Errand, Instant>>,
}

impl Rations {
    pub fn new(budget_mib: Option<NonZeroU32>) -> Self {
        let usual = || Memory::now().map_or(u64::MAX, |memory| memory.total_bytes / BUDGET_PARTS);
        let bytes = budget_mib.map_or_else(usual, |mib| u64::from(mib.get()) << 20);
        let units = u32::try_from(bytes / BUDGET_UNIT_BYTES as u64).ok().and_then(NonZeroU32::new);
        Self {
            budgets: Clients::with_allowance(units.unwrap_or(NonZeroU32::MAX), BUDGET_PERIOD, 0),
            supply: Supply::Ample.into(),
            clients: Clients::with_rate(RATION_BYTES_PER_SECOND, 0),
            paid_up_at: Mutex::default(),
        }
    }

    /// Charges the sender of `request` for this many `bytes` of transactions.
    pub fn take<T>(&self, request: &Request<T>, bytes: usize, now: Instant) -> Result<(), Status> {
        self.take_supply(request, bytes, now)?;
        let Some(budget) = self.budgets.of_remote(request)? else { return Ok(()) };
        budget.charge(bytes.div_ceil(BUDGET_UNIT_BYTES), now).map_err(|_| {
            Status::resource_exhausted(
                "this client has used up its budget of transactions; send fewer, or ask the operator to raise `limits.budget_mib`",
            )
        })
    }

    fn take_supply<T>(
        &self,
        request: &Request<T>,
        bytes: usize,
        now: Instant,
    ) -> Result<(), Status> {
        let supply = *self.supply.lock();
        match supply {
            Supply::Ample => Ok(()),
            Supply::Short => self.clients.of(request)?.lend(bytes, now).map_err(|_| {
                Status::resource_exhausted(
                    "the ledger is short of memory, and this client has had its share; try again later",
                )
            }),
            Supply::Exhausted => {
                Err(Status::unavailable("the ledger is out of memory, until its operator adds some"))
            }
        }
    }

    /// For transactions that their sender's own ration does not cover. Returns whether to take them.
    pub fn take_for(&self, errand: Errand, bytes: usize, now: Instant) -> bool {
        let rate = match errand {
            Errand::Repeat => return true,
            Errand::Upkeep => UPKEEP_BYTES_PER_SECOND,
            Errand::Remedy | Errand::Decree => RATION_BYTES_PER_SECOND.get(),
        };
        let mut rations = self.paid_up_at.lock();
        let paid_up_at = rations.entry(errand).or_insert(now);
        let is_taken = *paid_up_at <= now;
        if is_taken {
            *paid_up_at = now + Duration::from_secs(bytes as u64) / rate;
        }
        is_taken
    }

    pub async fn watch_memory(&self) -> Infallible {
        loop {
            let supply = Memory::resident()
                .map_or(Supply::Ample, |own| Supply::of(own, Memory::available()));
            if std::mem::replace(&mut *self.supply.lock(), supply) != supply {
                tracing::warn!(
                    ?supply,
                    "the memory that is left for clients' transactions has changed"
                );
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tonic::transport::server::TcpConnectInfo;

    use super::*;

    const GIB: u64 = 1 << 30;

    /// The replica is on host zero.
    fn request_from(host: u8) -> Request<()> {
        let [local_addr, remote_addr] = [0, host].map(|host| Some(([10, 0, 0, host], 1).into()));
        let mut request = Request::new(());
        request.extensions_mut().insert(TcpConnectInfo { local_addr, remote_addr });
        request
    }

    #[test]
    fn one_client_writes_only_its_budget_in_a_day_however_much_memory_is_left() {
        let (rations, start) = (Rations::new(NonZeroU32::new(100)), Instant::now());
        let mebibytes = |host| {
            let times = (0..24 * 60).map(|minute| start + Duration::from_mins(minute));
            times.filter(|now| rations.take(&request_from(host), 1 << 20, *now).is_ok()).count()
        };
        assert!((99..=100).contains(&mebibytes(1)) && mebibytes(2) >= 99);
        assert_eq!(mebibytes(0), 24 * 60);
    }

    #[test]
    fn a_flood_is_held_to_its_share_as_memory_runs_short_and_stops_before_it_runs_out() {
        let (rations, start) = (Rations::new(None), Instant::now());
        let is_taken = |host: u8, bytes, second| {
            rations.take(&request_from(host), bytes, start + Duration::from_secs(second)).is_ok()
        };
        let flood = || (0..100).filter(|second| is_taken(1, 40_960, *second)).count();
        for (resident, available, lists, has_room_for_others) in [
            (GIB / 8, 0, 100, true),
            (GIB, 7 * GIB, 100, true),
            (5 * GIB, 3 * GIB, 10, true),
            (7 * GIB, GIB, 0, false),
        ] {
            *rations.supply.lock() = Supply::of(resident, available);
            assert_eq!((flood(), is_taken(2, 150, 99)), (lists, has_room_for_others));
        }
    }

    #[test]
    fn a_flood_of_upkeep_takes_nothing_from_remedies_or_decrees() {
        let (rations, start) = (Rations::new(None), Instant::now());
        let taken = |errand| {
            let at = |second| start + Duration::from_secs(second);
            (0..64).filter(|second| rations.take_for(errand, 8192, at(*second))).count()
        };
        let errands = [Errand::Upkeep, Errand::Remedy, Errand::Decree, Errand::Repeat];
        assert_eq!(errands.map(taken), [2, 32, 32, 64]);
    }
}
