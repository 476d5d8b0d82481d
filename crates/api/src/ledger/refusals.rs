//! The refusals that the ledger keeps outside its blocks.

use veil_chain::encode;
use veil_chain::export::Refused;

use super::{LedgerClient, LedgerError, decode, proto};

impl LedgerClient {
    /// Every transaction that was refused before this call, unless its nonce is final by the end of it.
    /// There are none once a final block has the seventh rules.
    pub async fn refusals(&self) -> Result<Vec<Refused>, LedgerError> {
        let mut all = Vec::<Refused>::new();
        loop {
            let after = encode(&all.last().map(|(key, _)| *key));
            let request = &proto::RefusalsRequest { after: after.into() };
            let reply =
                self.call(|mut stub| async move { stub.get_refusals(request.clone()).await });
            let page: Vec<Refused> = decode(&reply.await?.refusals)?;
            if page.is_empty() {
                return Ok(all);
            }
            all.extend(page);
        }
    }
}
