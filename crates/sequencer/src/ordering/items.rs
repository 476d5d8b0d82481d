//! Stores any collection as Borsh stores a list.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

pub(super) fn write_items<'a, T: BorshSerialize + 'a>(
    items: impl IntoIterator<Item = &'a T>,
    writer: &mut impl Write,
) -> Result<()> {
    items.into_iter().collect::<Vec<_>>().serialize(writer)
}

pub(super) fn read_items<T: BorshDeserialize, C: FromIterator<T> + IntoIterator<Item = T>>(
    reader: &mut impl Read,
) -> Result<C> {
    Ok(Vec::deserialize_reader(reader)?.into_iter().collect())
}
