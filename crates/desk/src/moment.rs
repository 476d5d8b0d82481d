//! When a leg was signed, kept in its salt so that every device gives its action the same time.

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{PublicKey, Salt, Seed, hash_of};

/// A retry follows a round trip, so ticks this short keep its salt apart as well as random bytes would.
const TICK_MICROS: u64 = 250;
/// Three bytes of ticks last 70 minutes, and a batch lives for ten.
const PERIOD_TICKS: u64 = 1 << 24;
/// The other side of a swap is told so many of a moment's highest bits, which give a quarter second.
const TOLD_BITS: u32 = 14;
const TOLD_TICKS: u64 = PERIOD_TICKS >> TOLD_BITS;
/// They are the last bits of the salt.
const TOLD_SHIFT: u32 = u64::BITS - TOLD_BITS;

/// A time by the signer's clock, modulo the period.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Moment(u32);

/// Comes with an offer or an invoice, so that whoever takes it can tell its maker when that was.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MomentKey([u8; 16]);

impl MomentKey {
    /// That of the maker's leg which posts `key` and `salt`.
    pub fn of(seed: &Seed, key: &PublicKey, salt: &Salt) -> Self {
        Self(hash_of("veil/moment-key", &(seed, key, salt)).as_chunks().0[0])
    }

    /// Ends the taker's `salt` with `moment`.
    pub(crate) fn tell(self, moment: Moment, key: &PublicKey, salt: Salt) -> Salt {
        let told = (u64::from(moment.0) / TOLD_TICKS) ^ self.mask(key);
        let start = u64::from_le_bytes(salt.0) & (u64::MAX >> TOLD_BITS);
        Salt((start | told << TOLD_SHIFT).to_le_bytes())
    }

    /// What the taker's leg under `key` and `salt` has told.
    pub fn told(self, key: &PublicKey, salt: &Salt) -> Moment {
        let told = (u64::from_le_bytes(salt.0) >> TOLD_SHIFT) ^ self.mask(key);
        Moment((told * TOLD_TICKS) as u32).as_told()
    }

    fn mask(self, key: &PublicKey) -> u64 {
        u64::from_le_bytes(hash_of("veil/told-moment", &(self, key)).as_chunks().0[0]) >> TOLD_SHIFT
    }
}

impl std::fmt::Debug for MomentKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("MomentKey(hidden)")
    }
}

impl Moment {
    /// A salt that starts with the moment `now`, masked so that only the seed can read it.
    pub fn salt(seed: &Seed, key: &PublicKey, now: SystemTime, random: u64) -> Salt {
        let start = (ticks(now) ^ mask(seed, key)) % PERIOD_TICKS;
        Salt((start | random.wrapping_mul(PERIOD_TICKS)).to_le_bytes())
    }

    pub fn of(seed: &Seed, key: &PublicKey, salt: &Salt) -> Self {
        Self(((u64::from_le_bytes(salt.0) ^ mask(seed, key)) % PERIOD_TICKS) as u32)
    }

    /// What the other side of a swap reads of it.
    pub fn as_told(self) -> Self {
        let step = TOLD_TICKS as u32;
        Self(self.0 / step * step + step / 2)
    }

    /// The first time from `start` on that it can stand for.
    pub fn first_from(self, start: SystemTime) -> SystemTime {
        let start = ticks(start);
        let wait = u64::from(self.0).wrapping_sub(start) % PERIOD_TICKS;
        SystemTime::UNIX_EPOCH + Duration::from_micros((start + wait) * TICK_MICROS)
    }
}

fn ticks(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |it| it.as_micros() as u64 / TICK_MICROS)
}

fn mask(seed: &Seed, key: &PublicKey) -> u64 {
    u64::from_le_bytes(hash_of("veil/moment", &(seed, key)).as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mark::Mark;

    fn seed(owner: u8) -> Seed {
        Seed::from_entropy(&[owner])
    }

    #[test]
    fn both_sides_of_a_swap_read_the_same_moment() {
        let key = PublicKey([1; 32]);
        let moment_key = MomentKey::of(&seed(2), &key, &Salt([3; 8]));
        for ticks in [0, 1, 511, 512, 1023, 1024, PERIOD_TICKS as u32 - 1] {
            let salt = moment_key.tell(Moment(ticks), &key, Salt([4; 8]));
            assert_eq!(moment_key.told(&key, &salt).0, Moment(ticks).as_told().0);
        }
    }

    #[test]
    fn the_moment_of_signing_is_read_back_under_any_mark_and_only_with_the_seed() {
        let (key, before) = (PublicKey([1; 32]), SystemTime::now() - Duration::from_millis(1));
        let salt = Moment::salt(&seed(1), &key, SystemTime::now(), u64::MAX / 7);
        let window = before..=SystemTime::now();
        let start = before - Duration::from_hours(1);
        for salt in [salt, Mark::Acceptance([7; 32]).stamped(&seed(1), &key, salt)] {
            let read = |owner| Moment::of(&seed(owner), &key, &salt).first_from(start);
            assert!(window.contains(&read(1)) && read(2) != read(1));
        }
    }
}
