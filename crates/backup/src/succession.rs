//! Whether a running cluster continues the history of the backup that it would replace.

use tonic::Code;
use veil_replication::ImageSource;

use crate::copier::read_up_to;
use crate::manifest::{Copied, Manifest};
use crate::source::Taken;
use crate::store::Store;
use crate::{Capture, Error, Group, Source};

/// How a member's log stands to the end of a backup's.
#[derive(Clone, Copy, PartialEq)]
enum Log {
    Continues,
    Differs,
    /// The member has deleted those entries since.
    Unknown,
}

/// A cluster that was started on empty or old disks must not replace the backup that could save it.
pub(crate) async fn ensure_follows(
    capture: &mut Capture,
    earlier: &Manifest,
    source: &Source,
    store: &Store,
) -> Result<(), Error> {
    if !source.has_final_block(&earlier.moment).await? {
        return Err(Error::LedgerWentBack(earlier.moment.final_height));
    }
    let [ledger, sequencers] = &mut capture.groups;
    let [old_ledger, old] = &earlier.groups;
    let member = |group| source.members(group).0;
    ledger.is_sequel &=
        compare(member(Group::Ledger), ledger, old_ledger, store).await? != Log::Differs;
    let log = compare(member(Group::Sequencers), sequencers, old, store).await?;
    sequencers.is_sequel &= log != Log::Differs;
    // A rebuild starts an era, and is the operator's order to give the lost receipts up.
    let (era, old_era) = (sequencers.image.era(), old.image.era());
    let follows = match log {
        _ if era != old_era => era > old_era,
        Log::Continues => true,
        Log::Differs => false,
        Log::Unknown => !source.are_sequencers_behind().await?,
    };
    follows.then_some(()).ok_or(Error::SequencersWentBack)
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
