//! The order table and the ids of ended orders, in the log's entries and in snapshots.

use std::time::Duration;

use veil_market::{Ask, Claim, Command as Order, Era, MemberId, Moment, OrderId, Time};
use veil_orders::Input as TableInput;
use veil_orders::testing::Dealers;
use veil_protocol::HeldNote;

use super::*;
use crate::ordering::TableEntry;
use crate::testing::parcel;

impl Replica {
    /// The exchange has a term, and the dealers have their notes.
    async fn with_dealers() -> (Self, Dealers, [HeldNote; 3]) {
        let (bench, dealers, notes) = Bench::with_dealers();
        let entries = bench.ordering.state().open.inbox.clone();
        let mut replica = Self::on(bench).await;
        replica.apply(&[Command::Chore(Chore::Inbox { from: 0, entries })]).await;
        let claim = TableInput::Claim(Claim { exchange: Dealers::EXCHANGE, member: MemberId(0) });
        replica.log(Time(0), vec![TableInput::Break { era: Era(7), has_lost: false }, claim]).await;
        (replica, dealers, notes)
    }

    async fn log(&mut self, time: Time, inputs: Vec<TableInput>) -> Bytes {
        let entry = TableEntry { epoch: 0, time, is_beat: false, inputs };
        let entry = self.machine.codec.encode_for_table(&entry);
        self.machine.apply(33, entry.clone()).await.unwrap();
        entry
    }

    async fn send_orders(&mut self, commands: Vec<Order>) -> Bytes {
        let parcel = self.machine.core.read(|ordering| parcel(ordering, commands)).await.unwrap();
        self.log(Time(0), vec![TableInput::Parcel(parcel)]).await
    }

    async fn moment(&self) -> Moment {
        self.machine.core.read(|ordering| ordering.orders().table().moment()).await.unwrap()
    }

    /// With its record.
    async fn table(&self) -> Vec<u8> {
        let encode = |ordering: &OrderingState| {
            borsh::to_vec(&(ordering.orders().table(), &ordering.orders().record)).unwrap()
        };
        self.machine.core.read(encode).await.unwrap()
    }

    /// By the clerk's image.
    async fn open_ids(&self) -> Vec<OrderId> {
        let pieces = self.machine.core.catch_member_up(Dealers::EXCHANGE, None).await.unwrap();
        let rows = pieces.flat_map(|piece| match piece {
            veil_api::orders::Followed::Rows(rows) => rows,
            _ => Vec::new(),
        });
        rows.map(|row| row.ticket.id).collect()
    }
}

#[tokio::test]
async fn a_snapshot_and_the_later_entries_give_the_same_rows_and_fills_and_show_nothing() {
    let (mut replica, mut dealers, notes) = Replica::with_dealers().await;
    let moment = replica.moment().await;
    let [sell, buy] = [dealers.sell(9, &notes[0], moment), dealers.buy(5, &notes[2], moment)];
    let fills = |count| Dealers::fill(&buy, &sell, count);
    let first = replica
        .send_orders(vec![
            Order::Open(sell.clone().into()),
            Order::Open(buy.clone().into()),
            fills(2),
        ])
        .await;
    let (job, snapshot) = (replica.machine.snapshot().await.unwrap(), tempfile::tempdir().unwrap());
    let saved = replica.table().await;
    let later = replica.send_orders(vec![fills(3)]).await;
    replica.apply(&[seal(0)]).await;
    job(snapshot.path().into()).await.unwrap();
    let (table, batches) = (replica.table().await, replica.stored().await);
    assert_eq!(batches[0].actions.len(), 5);

    replica.machine.restore(Some(snapshot.path())).await.unwrap();
    assert!(replica.table().await == saved);
    replica.machine.apply(33, later).await.unwrap();
    replica.apply(&[seal(0)]).await;
    assert!(replica.table().await == table && replica.stored().await == batches);
    assert_eq!(replica.open_ids().await, [sell.ticket.id]);

    let files =
        fs::read_dir(snapshot.path()).unwrap().map(|file| fs::read(file.unwrap().path()).unwrap());
    for stored in files.chain([first.to_vec()]) {
        assert!(!stored.windows(32).any(|bytes| bytes == dealers.seller.key.0));
    }
}

#[tokio::test]
async fn a_cancelled_id_never_opens_once_only_the_disk_has_it_and_damage_there_is_found() {
    let (mut replica, mut dealers, notes) = Replica::with_dealers().await;
    let moment = replica.moment().await;
    let later = Moment { time: moment.time + Duration::from_mins(2), ..moment };
    let [barred, free] = [&notes[0], &notes[1]].map(|note| dealers.sell(9, note, later));
    let cancel = dealers.seller.request(Ask::Cancel(vec![barred.ticket.id]), moment);
    replica.send_orders(vec![Order::Request(cancel)]).await;
    replica.log(later.time, Vec::new()).await;
    let snapshot = tempfile::tempdir().unwrap();
    let growing = replica.save(snapshot.path()).await.growing;

    replica.machine.restore(Some(snapshot.path())).await.unwrap();
    replica.send_orders(vec![Order::Open(barred.into()), Order::Open(free.clone().into())]).await;
    assert_eq!(replica.open_ids().await, [free.ticket.id]);

    let outcomes = replica.machine.growing_dir().join(&growing.last().unwrap().name);
    let mut bytes = fs::read(&outcomes).unwrap();
    bytes[20] ^= 1;
    fs::write(outcomes, bytes).unwrap();
    let error = replica.machine.restore(Some(snapshot.path())).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}
