//! Putting back the rest of a quote that has had all the fills that it was signed for, so that a few
//! small trades cannot end a large quote.

use std::sync::Arc;
use std::time::{Duration, Instant};

use veil_api::exchange::{Ending, Report};

use super::calls::Call;
use super::{Arrival, News, Quote, Requote, Requoted, Shared, StandingQuote};
use crate::wallet::orders::within;

/// A quote that is off the book for longer may be wanted no more.
const GAP_MAX: Duration = Duration::from_secs(2);

impl Shared {
    /// Takes in an event or an answer, and tells of an end once it is known whether the rest is back.
    pub(super) fn take_report(self: &Arc<Self>, report: &Report) {
        let mut board = self.board.lock();
        let is_used_up = report.ending == Some(Ending::OutOfLinks);
        // By the fills that the board has checked, or an exchange could have it sell any amount.
        let live = board.live(report.id).filter(|it| it.order.fills as usize == it.order.links);
        let live = live.filter(|it| is_used_up && it.quote.refills);
        let checked = live.map(|it| (it.signed_at, it.order.filled));
        let unheard_since = board.unheard_since(report.id);
        match (board.hear(report), checked) {
            (Some(News::Quote(ended)), Some((signed_at, filled))) => {
                let ended = StandingQuote { filled, ..ended };
                let last_heard = unheard_since.unwrap_or_else(|| *self.last_pulse.lock());
                let (shared, until) = (self.clone(), last_heard + GAP_MAX);
                tokio::spawn(async move {
                    let is_back = shared.refill(&ended, signed_at, until).await.is_some();
                    let ending =
                        if is_back { Some(Ending::Replaced) } else { ended.ending.clone() };
                    shared.tell([News::Quote(StandingQuote { ending, ..ended })]);
                });
            }
            (news, _) => self.tell(news),
        }
    }

    async fn refill(
        self: &Arc<Self>,
        ended: &StandingQuote,
        signed_at: Instant,
        until: Instant,
    ) -> Option<()> {
        let StandingQuote { name, id, filled, .. } = ended;
        let turns = self.take_turns([name].into_iter()).await;
        let (_, quote, arrival) =
            self.board.lock().slot(name).last_set.filter(|(order, ..)| order == id)?;
        let changes = [Requote {
            name: name.clone(),
            quote: Some(self.rest_of(&quote, *filled, signed_at).await?),
        }];
        let call = Call::refilling(*id, &changes);
        let quoted =
            self.requote_in_turn(call, Arrival { until: Some(until), ..arrival }, &changes, turns);
        matches!(quoted.await.ok()?.results[..], [Requoted::Placed(_)]).then_some(())
    }

    /// What is left of `quote` in whole lots, until the time at which it would have ended.
    async fn rest_of(&self, quote: &Quote, filled: u64, signed_at: Instant) -> Option<Quote> {
        let rules = within(self.client().ok()?.rules(quote.market)).await.ok()?;
        let size = rules.in_lots(quote.market, quote.size.checked_sub(filled)?);
        let lifetime_ms = quote.lifetime_ms.checked_sub(signed_at.elapsed().as_millis() as u64)?;
        Some(Quote { size, lifetime_ms, ..*quote })
    }
}
