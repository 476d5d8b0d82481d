//! Whether a running cluster continues the history of the backup that it would replace.

use tonic::Code;
use veil_protocol::{Height, Unavailable};
use veil_replication::ImageSource;

use crate::copier::read_up_to;
use crate::error::Failure;
use crate::manifest::{Copied, Manifest};
use crate::source::Taken;
use crate::store::Store;
use crate::{Capture, Error, Files, Group, ORDERS_ERA, Source};

/// How a member's log stands to the end of a backup's.
#[derive(Clone, Copy, PartialEq)]
enum Log {
    Continues,
    Differs,
    /// The member has deleted those entries since.
    Unknown,
}

/// Whether a backup holds all that the one before it did.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Succession {
    Sure,
    /// Nothing speaks against it, but the sequencers may have stopped, and gone back unnoticed.
    Unproven,
}

/// A cluster that was started on empty or old disks must not replace the backup that could save it.
pub(crate) async fn ensure_follows(
    capture: &mut Capture,
    earlier: &Manifest,
    source: &Source,
    store: &Store,
) -> Result<Succession, Failure> {
    if !source.has_final_block(&earlier.moment).await? {
        return Err(Error::LedgerWentBack(earlier.moment.final_height).into());
    }
    ensure_groups_agree(capture.trouble, capture.logged_height, capture.moment.final_height)?;
    let ledger = &mut capture.ledger;
    let [old_ledger, old] = &earlier.groups;
    let log_of = async |group, taken: &Taken, old| {
        let log = compare(source.members(group).0, taken, old, store).await;
        log.map_err(|error| Failure(Some(group), error))
    };
    ledger.is_sequel &= log_of(Group::Ledger, ledger, old_ledger).await? != Log::Differs;
    let Ok(sequencers) = &mut capture.sequencers else { return Ok(Succession::Sure) };
    let log = log_of(Group::Sequencers, sequencers, old).await?;
    sequencers.is_sequel &= log != Log::Differs;
    // A rebuild starts an era, and is the operator's order to give the lost receipts up.
    let (era, old_era) = (sequencers.image.era(), old.image.era());
    match log {
        _ if era > old_era => Ok(Succession::Sure),
        Log::Continues if era == old_era => Ok(Succession::Sure),
        Log::Unknown if era == old_era => {
            // If that piece is lost, the sequencers may have stopped.
            let files = store.piece(&earlier.files).await.ok();
            let files = files.and_then(|bytes| borsh::from_slice::<Files>(&bytes).ok());
            let before = files.and_then(|mut files| files.remove(ORDERS_ERA));
            let is_unbroken = before.is_some() && before == capture.orders_era;
            Ok(without_log(is_unbroken, capture.trouble)?)
        }
        _ => Err(Error::SequencersWentBack.into()),
    }
}

/// A group that has gone back to a time after the earlier backup continues that, and only the other group knows.
fn ensure_groups_agree(
    trouble: Option<Unavailable>,
    logged_height: Height,
    final_height: Height,
) -> Result<(), Error> {
    match trouble {
        Some(Unavailable::BehindLedger) => Err(Error::SequencersWentBack),
        Some(Unavailable::LedgerRolledBack) => Err(Error::BlocksLost),
        // They may not have heard from the ledger since it went back.
        _ if logged_height > final_height => Err(Error::BlocksLost),
        _ => Ok(()),
    }
}

/// A group can go back only while it is stopped. Its leader tells of that by its `trouble`, if it knows.
fn without_log(is_unbroken: bool, trouble: Option<Unavailable>) -> Result<Succession, Error> {
    use Unavailable::{Fencing, LedgerStalled, NeedsUpgrade, NoQuorum};
    match trouble {
        _ if is_unbroken => Ok(Succession::Sure),
        Some(cause @ (LedgerStalled | NoQuorum | Fencing | NeedsUpgrade)) => {
            Err(Error::SequencersInDoubt(cause))
        }
        _ => Ok(Succession::Unproven),
    }
}

/// It compares the entries' contents. A group on old disks can use the same terms and indexes again.
async fn compare(
    member: &ImageSource,
    taken: &Taken,
    old: &Copied,
    store: &Store,
) -> Result<Log, Error> {
    let indexes = old.image.entries();
    if taken.image.entries().end < indexes.end {
        return Ok(Log::Differs);
    }
    let read_from = async |start| {
        let mut entries = async |rest| member.entries(rest).await;
        match read_up_to(u64::MAX, start..indexes.end, &mut entries).await {
            Err(status) if status.code() == Code::Aborted => Ok(None),
            read => read.map(|(plain, _)| Some(plain)),
        }
    };
    if let [before @ .., last] = &old.entries[..]
        && let Some(plain) = read_from(before.last().map_or(indexes.start, |it| it.end)).await?
    {
        return Ok(if store.hash(&plain) == last.hash { Log::Continues } else { Log::Differs });
    }
    // Every log starts with the same entry.
    let is_replaced =
        !taken.is_sequel && indexes.end > 1 && read_from(indexes.end - 1).await?.is_some();
    Ok(if is_replaced { Log::Differs } else { Log::Unknown })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_that_disagree_replace_no_backup() {
        use Unavailable::{BehindLedger, LedgerRolledBack, LedgerStalled};
        assert!(matches!(
            ensure_groups_agree(Some(LedgerRolledBack), 9, 20),
            Err(Error::BlocksLost)
        ));
        assert!(matches!(ensure_groups_agree(Some(LedgerStalled), 9, 8), Err(Error::BlocksLost)));
        assert!(ensure_groups_agree(Some(BehindLedger), 9, 20).is_err());
        assert!(ensure_groups_agree(Some(LedgerStalled), 9, 9).is_ok());
    }

    #[test]
    fn sequencers_that_have_stopped_and_cannot_see_the_ledger_replace_no_backup() {
        let stalled = Some(Unavailable::LedgerStalled);
        assert!(matches!(without_log(false, stalled), Err(Error::SequencersInDoubt(_))));
        assert_eq!(without_log(true, stalled).unwrap(), Succession::Sure);
    }
}
