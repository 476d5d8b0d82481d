//! Invoices as text, for a file or a message.

use serde::{Deserialize, Serialize};
use veil_protocol::{Asset, DecodeError, Encoded, Height, checked_hex, pasted_checked_hex};

use crate::{Invoice, Offer, OfferFileError, Rollup, pasted_json};

/// Why some text is not an invoice that can be paid here.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvoiceFileError {
    /// Some other kind of file, one that was cut short, or several.
    #[error("this is not one whole invoice; copy it again, from its {{ to its }}")]
    NotAnInvoice,
    /// The half of a swap.
    #[error("this is an offer, not an invoice; accept it instead")]
    IsAnOffer,
    /// The encoded part fails its checksum.
    #[error(
        "the invoice is damaged, as characters of its long code are wrong or missing; copy it again"
    )]
    Damaged,
    /// From another release.
    #[error("{0}; ask the payee for a new invoice")]
    Undecodable(#[from] DecodeError),
    /// Made against another genesis.
    #[error("the invoice was made on another chain")]
    WrongChain,
    /// Someone changed the readable part.
    #[error("the readable terms differ from the encoded invoice; ask the payee for a new one")]
    Edited,
}

/// The other fields repeat `invoice` for people to read.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct InvoiceFile {
    id: String,
    pay: String,
    allowance: String,
    expires_at_height: Height,
    invoice: String,
}

impl Invoice {
    /// A JSON document that shows the terms and nothing else of the payee's.
    pub fn to_text(&self, rollup: &Rollup) -> String {
        serde_json::to_string_pretty(&self.file(rollup)).expect("strings and numbers encode") + "\n"
    }

    /// Reads [`Self::to_text`], and makes sure that what a person reads there is what they pay.
    pub fn from_text(text: &[u8], rollup: &Rollup) -> Result<Self, InvoiceFileError> {
        let Some(file) = pasted_json::read::<InvoiceFile>(text) else {
            return Err(match Offer::from_text(text, rollup) {
                Err(OfferFileError::NotAnOffer) => InvoiceFileError::NotAnInvoice,
                _ => InvoiceFileError::IsAnOffer,
            });
        };
        let code = pasted_checked_hex(&file.invoice).ok_or(InvoiceFileError::Damaged)?;
        let invoice = Self::decode(&code)?;
        if invoice.chain != *rollup.chain() {
            return Err(InvoiceFileError::WrongChain);
        }
        let written = pasted_json::read(invoice.to_text(rollup).as_bytes());
        let is_faithful = written == Some(InvoiceFile { invoice: checked_hex(&code), ..file });
        is_faithful.then_some(invoice).ok_or(InvoiceFileError::Edited)
    }

    fn file(&self, rollup: &Rollup) -> InvoiceFile {
        InvoiceFile {
            id: self.id().to_string(),
            pay: rollup.show(self.funds.asset, self.funds.amount),
            allowance: rollup.show(Asset::FEE, self.allowance),
            expires_at_height: self.expiry,
            // Only the operator could otherwise find damage, and its refusal costs the payer a move.
            invoice: checked_hex(&self.encode()),
        }
    }
}
