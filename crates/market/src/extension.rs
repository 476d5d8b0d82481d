//! Adds a field to a struct whose encoding is already stored, hashed or sent.
//!
//! The field is left out while it has its default value, so such a struct keeps its bytes. Otherwise
//! it stands behind a mark, before a field that no earlier release began with that byte.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

const MARK: u8 = 0xfe;

pub fn write<T: BorshSerialize + Default + PartialEq>(
    added: &T,
    writer: &mut impl Write,
) -> io::Result<()> {
    if *added == T::default() { Ok(()) } else { (MARK, added).serialize(writer) }
}

/// Gives the added field, and the one after it.
pub fn read<T: BorshDeserialize + Default + PartialEq, Next: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<(T, Next)> {
    let first = u8::deserialize_reader(reader)?;
    if first != MARK {
        return Ok((T::default(), Next::deserialize_reader(&mut [first].chain(reader))?));
    }
    let added = T::deserialize_reader(reader)?;
    if added == T::default() {
        return Err(io::Error::other("a field that has its default value must be left out"));
    }
    Ok((added, Next::deserialize_reader(reader)?))
}

/// Implements Borsh for a struct, given its fields in their order. The one after the `[added]`
/// field must be a `bool` or an `Option`.
#[macro_export]
macro_rules! extended_borsh {
    ($name:ident { $($before:ident,)* [$added:ident], $next:ident $(, $after:ident)* }) => {
        impl ::borsh::BorshSerialize for $name {
            fn serialize<W: ::std::io::Write>(&self, writer: &mut W) -> ::std::io::Result<()> {
                $(self.$before.serialize(writer)?;)*
                $crate::extension::write(&self.$added, writer)?;
                self.$next.serialize(writer)?;
                $(self.$after.serialize(writer)?;)*
                Ok(())
            }
        }

        impl ::borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: ::std::io::Read>(reader: &mut R) -> ::std::io::Result<Self> {
                $(let $before = ::borsh::BorshDeserialize::deserialize_reader(reader)?;)*
                let ($added, $next) = $crate::extension::read(reader)?;
                $(let $after = ::borsh::BorshDeserialize::deserialize_reader(reader)?;)*
                Ok(Self { $($before,)* $added, $next, $($after,)* })
            }
        }
    };
}

#[cfg(test)]
mod tests {
    #[derive(Debug, PartialEq)]
    struct Sample {
        first: u8,
        added: u8,
        next: Option<u8>,
        last: u8,
    }

    extended_borsh!(Sample { first, [added], next, last });

    #[test]
    fn each_value_has_one_encoding_and_the_default_has_the_old_one() {
        for (added, bytes) in [(0, &[7, 1, 8, 9][..]), (5, &[7, 0xfe, 5, 1, 8, 9])] {
            let sample = Sample { first: 7, added, next: Some(8), last: 9 };
            assert_eq!(borsh::to_vec(&sample).unwrap(), bytes);
            assert_eq!(borsh::from_slice::<Sample>(bytes).unwrap(), sample);
        }
        for bytes in [&[7, 0xfe, 0, 1, 8, 9][..], &[7, 0xfe, 5, 0xfe, 5, 1, 8, 9]] {
            assert!(borsh::from_slice::<Sample>(bytes).is_err());
        }
    }
}
