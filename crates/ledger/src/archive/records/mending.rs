//! Replacing damaged records with another replica's, while this one goes on working.

use std::io;

use tokio::sync::mpsc;
use veil_host::blocking;
use veil_replication::Replica;

use super::{ENTRY_BYTES, Flaw, RECORD_BYTES_MAX, Records, checksum, parse_entries};

/// Mends each flaw that readers report. One that cannot be mended yet is reported again by the
/// next reader that meets it.
pub async fn mend_flaws<O: Send + Sync + 'static>(
    replica: &Replica<O>,
    mut flaws: mpsc::Receiver<Flaw>,
) {
    while let Some(flaw) = flaws.recv().await {
        let file = flaw.records.data.name.clone();
        match mend(replica, flaw).await {
            Ok(0) => {}
            Ok(records) => tracing::warn!(file, records, "mended the archive; check the disk"),
            Err(error) => tracing::error!(file, %error, "cannot mend the archive"),
        }
    }
}

async fn mend<O: Send + Sync + 'static>(
    replica: &Replica<O>,
    Flaw { records, numbers, .. }: Flaw,
) -> io::Result<usize> {
    let reader = records.clone();
    let find = move || numbers.filter(|number| reader.get(*number).is_err()).collect();
    let damaged: Vec<u64> = blocking(find).await?;
    for &number in &damaged {
        let mut copy = None;
        for member in replica.others() {
            if copy.is_none() {
                copy = SoundCopy::fetch(replica, member, &records, number).await;
            }
        }
        let missing = || format!("no replica that answers has a sound copy of record {number}");
        let (copy, records) = (copy.ok_or_else(|| io::Error::other(missing()))?, records.clone());
        blocking(move || copy.store(&records)).await??;
    }
    Ok(damaged.len())
}

/// A record that matches its checksum, which also shows that both of its ends are right.
struct SoundCopy {
    number: u64,
    start: u64,
    record: Vec<u8>,
}

impl SoundCopy {
    async fn fetch<O: Send + Sync + 'static>(
        replica: &Replica<O>,
        member: usize,
        records: &Records,
        number: u64,
    ) -> Option<Self> {
        let in_index = number.saturating_sub(1) * ENTRY_BYTES..(number + 1) * ENTRY_BYTES;
        let entries = parse_entries(&replica.excerpt(member, &records.index.name, in_index).await?);
        let (entry, before) = entries.split_last()?;
        let start = before.first().map_or(0, |before| before.end);
        if entry.end < start || entry.end - start > RECORD_BYTES_MAX {
            return None;
        }
        let record = replica.excerpt(member, &records.data.name, start..entry.end).await?;
        (checksum(&record) == entry.checksum).then_some(Self { number, start, record })
    }

    fn store(&self, Records { data, index, .. }: &Records) -> io::Result<()> {
        let (entry, end) = (self.number * ENTRY_BYTES, self.start + self.record.len() as u64);
        data.mend(self.start, &self.record)?;
        index.mend(entry, [end.to_le_bytes(), checksum(&self.record)].as_flattened())?;
        let before = entry.checked_sub(ENTRY_BYTES);
        before.map_or(Ok(()), |before| index.mend(before, &self.start.to_le_bytes()))
    }
}
