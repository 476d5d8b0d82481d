//! Decimal amounts as people type and read them.

/// Why some text is not an amount. The text itself is private, so it is never repeated.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    /// Not a number at all.
    #[error("an amount is a decimal number such as 1250 or 0.75, with no unit or exponent")]
    NotANumber,
    /// Zero or negative.
    #[error("an amount must be greater than zero")]
    NotPositive,
    /// The comma might be a decimal mark, and a wrong guess would move a thousand times too much.
    #[error(
        "the comma is ambiguous; write decimals with a point (1.5) and leave commas out (1500)"
    )]
    AmbiguousComma,
    /// Finer than the asset's base unit.
    #[error("this asset has {decimals} decimal places, and the amount has more; round it")]
    TooPrecise {
        /// The places that the asset has.
        decimals: u8,
    },
    /// 2^64 base units or more.
    #[error("the amount is too large; the most is {most}")]
    TooLarge {
        /// The largest amount of this asset, as a decimal.
        most: String,
    },
}

/// Reads a positive decimal amount into base units, exactly. Thousands may be set apart by
/// underscores, spaces, apostrophes or unambiguous commas.
pub fn parse_amount(text: &str, decimals: u8) -> Result<u64, AmountError> {
    let text = text.trim();
    if text.starts_with(['-', '−']) {
        return Err(AmountError::NotPositive);
    }
    let text = text.strip_prefix('+').unwrap_or(text);
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let one_bare_comma = whole.matches(',').count() == 1 && !text.contains('.');
    if one_bare_comma || fraction.contains(',') {
        return Err(AmountError::AmbiguousComma);
    }
    let whole = ungroup(whole)?;
    let fraction = fraction.replace('_', "");
    let mut digits = whole.chars().chain(fraction.chars()).peekable();
    if digits.peek().is_none() || !digits.all(|digit| digit.is_ascii_digit()) {
        return Err(AmountError::NotANumber);
    }
    let (fraction, places) = (fraction.trim_end_matches('0'), usize::from(decimals));
    if fraction.len() > places {
        return Err(AmountError::TooPrecise { decimals });
    }
    match format!("0{whole}{fraction:0<places$}").parse() {
        Ok(0) => Err(AmountError::NotPositive),
        Ok(units) => Ok(units),
        Err(_) => Err(AmountError::TooLarge { most: format_amount(u64::MAX.into(), decimals) }),
    }
}

/// Removes thousands separators, provided that they really separate thousands.
fn ungroup(whole: &str) -> Result<String, AmountError> {
    let groups: Vec<&str> = whole.split([',', '_', '\'', ' ', '\u{a0}', '\u{202f}']).collect();
    let regular = (1..=3).contains(&groups[0].len())
        && !groups[0].starts_with('0')
        && groups[1..].iter().all(|g| g.len() == 3);
    if groups.len() == 1 || regular { Ok(groups.concat()) } else { Err(AmountError::NotANumber) }
}

/// Writes base units as a decimal with no trailing zeros.
pub fn format_amount(units: u128, decimals: u8) -> String {
    with_point(&units.to_string(), decimals)
}

/// The same for a number of any length.
pub(crate) fn with_point(digits: &str, decimals: u8) -> String {
    let width = usize::from(decimals) + 1;
    let digits = format!("{:0>width$}", digits.trim_start_matches('0'));
    let (whole, fraction) = digits.split_at(digits.len() - usize::from(decimals));
    match fraction.trim_end_matches('0') {
        "" => whole.to_owned(),
        fraction => format!("{whole}.{fraction}"),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn reads_amounts_as_people_type_them() {
        for (text, units) in [
            ("1", 100),
            (" +2.5 ", 250),
            (".05", 5),
            ("7.", 700),
            ("1.2300000", 123),
            ("1,234.5", 123_450),
            ("1,000,000", 100_000_000),
            ("1_000", 100_000),
            ("1 000", 100_000),
            ("184467440737095516.15", u64::MAX),
        ] {
            assert_eq!(parse_amount(text, 2), Ok(units), "{text}");
        }
    }

    #[test]
    fn names_what_is_wrong_with_an_amount() {
        use AmountError::*;
        for (text, error) in [
            ("", NotANumber),
            (".", NotANumber),
            ("1e3", NotANumber),
            ("$5", NotANumber),
            ("1.2.3", NotANumber),
            ("1 5", NotANumber),
            ("0 010", NotANumber),
            ("-1", NotPositive),
            ("0.00", NotPositive),
            ("1,5", AmbiguousComma),
            ("1,500", AmbiguousComma),
            ("1.000,50", AmbiguousComma),
            ("0.001", TooPrecise { decimals: 2 }),
            ("184467440737095516.16", TooLarge { most: "184467440737095516.15".into() }),
        ] {
            assert_eq!(parse_amount(text, 2), Err(error), "{text}");
        }
    }

    proptest! {
        #[test]
        fn reads_back_what_it_writes(units in 1..=u64::MAX, decimals in 0..=24u8) {
            let text = format_amount(units.into(), decimals);
            prop_assert_eq!(parse_amount(&text, decimals), Ok(units));
        }
    }
}
