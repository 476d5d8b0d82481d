//! Stores any collection as Borsh stores a list, which is also how it stores a sorted map or set.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

pub fn write_items(
    items: impl IntoIterator<Item: BorshSerialize>,
    writer: &mut impl Write,
) -> Result<()> {
    items.into_iter().collect::<Vec<_>>().serialize(writer)
}

pub fn read_items<T: BorshDeserialize, C: FromIterator<T> + IntoIterator<Item = T>>(
    reader: &mut impl Read,
) -> Result<C> {
    Ok(Vec::deserialize_reader(reader)?.into_iter().collect())
}
