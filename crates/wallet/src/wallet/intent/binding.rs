//! Making the refusal of a request id true for every folder of the phrase.
//!
//! Its owner goes on with a new id, so another folder that carried out the old one would pay twice. A
//! refusal that cannot be made to bind is reported as a failure, after which the same id is used again.

use super::{Request, Verdict};
use crate::wallet::{Error, Wallet};

impl Wallet {
    /// Returns what can be said of the running request, which this folder has refused.
    pub(super) async fn bind_refusal(&mut self, refusal: &Error) -> Verdict {
        match self.bar_request(refusal).await {
            Ok(verdict) => verdict,
            Err(Error::RefusedElsewhere | Error::Frozen) => Verdict::Refused,
            Err(_) => Verdict::Unknown,
        }
    }

    async fn bar_request(&mut self, refusal: &Error) -> Result<Verdict, Error> {
        let is_bound = matches!(refusal, Error::RefusedEarlier { .. } | Error::RefusedElsewhere);
        let Some(id) = self.intent().id.clone().filter(|_| !is_bound) else {
            return Ok(Verdict::Refused);
        };
        match self.intent().request.clone() {
            Request::Deposit(_) | Request::Transfer(_) => {
                self.register_of(&id).await?.bar().await.map(|()| Verdict::Refused)
            }
            _ if matches!(refusal, Error::Frozen) => Ok(Verdict::Refused),
            Request::Withdraw(_) => {
                let mut view = self.sync_to_act().await?;
                self.require_operator(&mut view)?;
                self.bar_withdrawal(&mut view, refusal).await
            }
            // No offer can stand on any other note.
            Request::Offer(_) if matches!(refusal, Error::OfferNoteSpent) => Ok(Verdict::Refused),
            Request::Offer(request) => {
                let mut view = self.sync_to_act().await?;
                self.require_operator(&mut view)?;
                self.bar_offer(&mut view, &id, &request, refusal).await
            }
            // No other folder knows the ids of the rest, and none of them can pay twice.
            _ => Ok(Verdict::Refused),
        }
    }
}
