//! Keeps the latest final block that the sequencers' leader has signed, and shows it to every replica.
//! If they go back to a backup, with the ledger or without it, this member may be the only node that knows.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::select_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;
use veil_api::orders::{OrdersClient, Packed};

const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub async fn run(sequencers: OrdersClient, block_signed: &Notify) -> Infallible {
    let block = Mutex::new(Packed::default());
    let show_to = async |seat| loop {
        let shown = block.lock().clone();
        match sequencers.witness(seat, shown).await {
            Ok(later) => {
                *block.lock() = later;
                block_signed.notify_one();
            }
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    };
    select_all((0..sequencers.seats()).map(|seat| Box::pin(show_to(seat)))).await.0
}
