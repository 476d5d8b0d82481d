//! What an account has sent, for a holder of its key that did not see all of it.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::{Call, Transaction, encode};
use veil_protocol::{AccountId, Height};

use super::{LedgerClient, LedgerError, decode, proto};

/// Some of one account's faucet calls, deposits and transfers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SentPage {
    /// Those in final blocks, oldest first and each with its block.
    pub settled: Vec<(Height, Transaction)>,
    /// The block in which to go on, and the transactions to pass over there.
    pub next: Option<(Height, u32)>,
    /// The height of the final block.
    pub finalized: Height,
    /// No transaction with a lower nonce can take effect after that block.
    pub final_nonce: u64,
    /// Those in later blocks and in the pool.
    pub open: Vec<Transaction>,
    /// Those that a reorg undid, and that anyone can still send again.
    pub dropped: Vec<Transaction>,
}

impl SentPage {
    /// Whether `transaction` belongs in a page about `account`.
    pub fn lists(account: &AccountId, transaction: &Transaction) -> bool {
        transaction.sender() == *account
            && matches!(
                transaction.call(),
                Call::Faucet(_) | Call::Deposit(_) | Call::Transfer { .. }
            )
    }
}

impl LedgerClient {
    /// Only those that are in no final block.
    pub async fn sent_lately(&self, account: AccountId) -> Result<SentPage, LedgerError> {
        self.sent_by(account, Height::MAX - 1).await
    }

    /// All that are in no block up to `after`, as one page.
    pub async fn sent_by(
        &self,
        account: AccountId,
        after: Height,
    ) -> Result<SentPage, LedgerError> {
        let mut all = SentPage { next: Some((after + 1, 0)), ..SentPage::default() };
        while let Some((height, skip_transactions)) = all.next {
            let account = encode(&account).into();
            let request = &proto::SentRequest { account, height, skip_transactions };
            let reply = self.call(|mut stub| async move { stub.get_sent(request.clone()).await });
            let page: SentPage = decode(&reply.await?.page)?;
            all.settled.extend(page.settled);
            all = SentPage { settled: all.settled, ..page };
        }
        Ok(all)
    }
}
