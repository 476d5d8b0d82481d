//! Making the refusal of a request id true for every folder of the phrase.
//!
//! Its owner goes on with a new id, so another folder that carried out the old one would pay twice. A
//! refusal that cannot be made to bind is reported as a failure, after which the same id is used again.
//! A saved refusal is bound anew before it is repeated, as release 0.5.0 made no bars and a bar can be broken.

use super::{Request, Verdict};
use crate::wallet::{Error, Wallet};

impl Wallet {
    /// Returns what can be said of the running request, which this folder has refused. With `None`, another
    /// folder has carried it out or begun to, and the intent is ready to find that.
    pub(super) async fn bind_refusal(&mut self, refusal: &Error) -> Option<Verdict> {
        let verdict = match self.bar_request(refusal).await {
            Err(Error::RefusedElsewhere) => Ok(Some(Verdict::Refused)),
            verdict => verdict,
        };
        let verdict = match verdict {
            Ok(Some(Verdict::Refused)) if !matches!(refusal, Error::Frozen) => {
                self.record_refusal().await.and(verdict)
            }
            verdict => verdict,
        };
        match verdict {
            Ok(None) => {
                let intent = self.intent_mut();
                (intent.conclusion, intent.calls) = (None, Vec::new());
                None
            }
            Ok(verdict) => verdict,
            Err(Error::ConcludedMeanwhile) => None,
            Err(Error::Frozen) => Some(Verdict::Refused),
            Err(_) => Some(Verdict::Unknown),
        }
    }

    async fn bar_request(&mut self, refusal: &Error) -> Result<Option<Verdict>, Error> {
        let refused = Some(Verdict::Refused);
        // No deposit can follow a freeze.
        let is_bound = self.intent().refusal() == Some(veil_chain::Refusal::Frozen);
        let Some(id) = self.intent().id.clone().filter(|_| !is_bound) else { return Ok(refused) };
        match self.intent().request.clone() {
            Request::Deposit(_) | Request::Transfer(_) => {
                Ok(self.bar_in_register(&id).await?.then_some(Verdict::Refused))
            }
            _ if matches!(refusal, Error::Frozen) => Ok(refused),
            Request::Accept(offer) => self.bar_taking(&id, &*offer, refusal).await,
            Request::Pay(invoice) => self.bar_taking(&id, &*invoice, refusal).await,
            Request::Withdraw(request) => self.bar_withdrawal(&id, &request, refusal).await,
            // No offer can stand on any other note.
            Request::Offer(_) if matches!(refusal, Error::OfferNoteSpent) => Ok(refused),
            Request::Offer(request) => self.bar_offer(&id, &request, refusal).await,
            // No other folder knows the ids of the rest, and none of them pays anyone.
            _ => Ok(refused),
        }
    }
}
