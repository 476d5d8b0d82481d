//! Offers as text, for a file or a message.

use serde::{Deserialize, Serialize};
use veil_protocol::{DecodeError, Encoded, Height, checked_hex, pasted_checked_hex, pasted_hex};

use crate::{Offer, Rollup, pasted_json};

/// Why some text is not an offer that can be taken here.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OfferFileError {
    /// Some other kind of file, or one that was cut short.
    #[error("this is not a whole offer file; ask the maker for the one that `offer` wrote")]
    NotAnOffer,
    /// Damaged, or from another release.
    #[error("{0}; ask the maker for a new offer")]
    Undecodable(#[from] DecodeError),
    /// Made against another genesis.
    #[error("the offer was made on another chain; check --cluster or --ledger")]
    WrongChain,
    /// Someone changed the readable part.
    #[error("the readable terms differ from the encoded offer; ask the maker for a new one")]
    Edited,
}

/// The first three fields repeat `offer` for people to read.
#[derive(Serialize, Deserialize)]
struct OfferFile {
    maker_gives: String,
    maker_gets: String,
    expires_at_height: Height,
    offer: String,
    /// It stands apart, so that a program which knows nothing of it can read the rest.
    #[serde(skip_serializing_if = "Option::is_none")]
    timing: Option<String>,
}

impl Offer {
    /// A JSON document that shows the terms and nothing else of the maker's.
    pub fn to_text(&self, rollup: &Rollup) -> String {
        serde_json::to_string_pretty(&self.file(rollup)).expect("strings and numbers encode") + "\n"
    }

    /// Reads [`Self::to_text`], and makes sure that what a person reads there is what they get.
    pub fn from_text(text: &[u8], rollup: &Rollup) -> Result<Self, OfferFileError> {
        let file: OfferFile = pasted_json::read(text).ok_or(OfferFileError::NotAnOffer)?;
        let offer =
            Self::decode(&pasted_hex(&file.offer).map_err(|_| OfferFileError::NotAnOffer)?)?;
        let read = |text: &str| borsh::from_slice(&pasted_checked_hex(text)?).ok();
        let timing =
            file.timing.as_deref().map(|text| read(text).ok_or(OfferFileError::NotAnOffer));
        let offer = Self { timing: timing.transpose()?, ..offer };
        if offer.chain != *rollup.chain() {
            return Err(OfferFileError::WrongChain);
        }
        let written = pasted_json::read::<OfferFile>(offer.to_text(rollup).as_bytes());
        let is_faithful = written.is_some_and(|written| written.terms() == file.terms());
        is_faithful.then_some(offer).ok_or(OfferFileError::Edited)
    }

    fn file(&self, rollup: &Rollup) -> OfferFile {
        let [maker_gives, maker_gets] =
            [self.swap.give, self.swap.get].map(|funds| rollup.show(funds.asset, funds.amount));
        let offer = hex::encode(Self { timing: None, ..self.clone() }.encode());
        let timing = self.timing.map(|timing| checked_hex(&veil_chain::encode(&timing)));
        OfferFile { maker_gives, maker_gets, expires_at_height: self.expiry, offer, timing }
    }
}

impl OfferFile {
    fn terms(&self) -> (&str, &str, Height) {
        (&self.maker_gives, &self.maker_gets, self.expires_at_height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{EXPIRY, Operator, swap};

    #[test]
    fn an_offer_survives_its_file_and_tampering_is_named() {
        let mut operator = Operator::new();
        let mut maker = operator.purse(1, 100, &[(1, 987_654_321)]);
        let rollup = &operator.rollup;
        let (_, offer) = maker.offer(rollup, swap((1, 150), (2, 7)), EXPIRY).unwrap().then;
        let text = offer.to_text(rollup);
        let read = |text: &str| Offer::from_text(text.as_bytes(), rollup);

        assert!(!text.contains(&hex::encode(987_654_321u64.to_le_bytes())));
        let digits = hex::encode(offer.encode());
        for pasted in [
            format!("\u{feff}{}", text.replace('\n', "\r\n")),
            text.replace(" \"", " “").replace('"', "”").replace(' ', "\u{a0}"),
            text.replace(&digits, &format!("0x{}", digits.to_uppercase())),
            text.replace(&digits[..60], &format!("{}\r\n", &digits[..60])),
            format!("> {}", text.replace('\n', "\n> ")),
            text.replace(&digits[..60], &format!("{}\n", &digits[..60])).replace('\n', "\r\n> >"),
            format!("| {}", text.replace('\n', "\n| ")),
            format!("{text}Earlier:\n> {}", text.replace('\n', "\n> ")),
            format!(
                "Content-Type: text/plain\nContent-Transfer-Encoding: quoted-printable\n\n{}",
                text.replace(&digits[..60], &format!("{}=\n", &digits[..60])).replace('"', "=22")
            ),
            format!("Here it is:\n```json\n{text}```\n"),
        ] {
            assert_eq!(read(&pasted).as_ref(), Ok(&offer), "{pasted}");
        }
        for order in [u16::to_le_bytes, u16::to_be_bytes] {
            let utf16: Vec<_> = format!("\u{feff}{text}").encode_utf16().flat_map(order).collect();
            assert_eq!(Offer::from_text(&utf16, rollup).as_ref(), Ok(&offer));
        }
        assert_eq!(
            read(&(text.replace("1.5 T1", "15 T1") + &text)),
            Err(OfferFileError::NotAnOffer)
        );
        assert_eq!(read(&text.replace("1.5 T1", "15 T1")), Err(OfferFileError::Edited));
        assert_eq!(read(&text[..text.len() / 2]), Err(OfferFileError::NotAnOffer));

        let mut other = rollup.genesis().clone();
        other.tokens.pop();
        let elsewhere = Offer::from_text(text.as_bytes(), &Rollup::new(other));
        assert_eq!(elsewhere, Err(OfferFileError::WrongChain));
    }
}
