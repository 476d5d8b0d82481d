//! One copy's part of a run that several copies of the tool send together.

use std::str::FromStr;

use super::Token;

/// Some of the markets. `2/4` is the second of four shares, which have no market in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    number: u16,
    count: u16,
}

#[derive(Debug, thiserror::Error)]
#[error("write a share as 2/4, for the second of four")]
pub struct BadShare;

impl Share {
    pub const WHOLE: Self = Self { number: 1, count: 1 };

    pub(super) fn has(self, [one, other]: [Token; 2]) -> bool {
        (one + other) % self.count == self.number % self.count
    }
}

impl FromStr for Share {
    type Err = BadShare;

    fn from_str(text: &str) -> Result<Self, BadShare> {
        let (number, count) = text.split_once('/').ok_or(BadShare)?;
        match (number.parse(), count.parse()) {
            (Ok(number), Ok(count)) if (1..=count).contains(&number) => Ok(Self { number, count }),
            _ => Err(BadShare),
        }
    }
}
