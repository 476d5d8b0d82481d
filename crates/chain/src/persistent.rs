//! Collections whose clones share structure, so that keeping the state after every block that can
//! still be undone costs only what each block changed.

use std::io::{Read, Result, Write};
use std::ops::{Deref, DerefMut};

use borsh::{BorshDeserialize, BorshSerialize};

/// An ordered map with a canonical encoding.
#[derive(Clone)]
pub struct Map<K, V>(imbl::OrdMap<K, V>);

impl<K, V> Default for Map<K, V> {
    fn default() -> Self {
        Self(imbl::OrdMap::new())
    }
}

impl<K, V> Deref for Map<K, V> {
    type Target = imbl::OrdMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<K, V> DerefMut for Map<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<K: Ord + BorshSerialize, V: BorshSerialize> BorshSerialize for Map<K, V> {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        (self.len() as u64).serialize(writer)?;
        self.iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl<K, V> BorshDeserialize for Map<K, V>
where
    K: Ord + Clone + BorshDeserialize,
    V: Clone + BorshDeserialize,
{
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let entries = 0..u64::deserialize_reader(reader)?;
        entries.map(|_| <(K, V)>::deserialize_reader(reader)).collect::<Result<_>>().map(Self)
    }
}
