//! What a leader needs for its job, and when one that lacks something should give way. Pure.

use std::cmp::Ordering;
use std::time::{Duration, Instant};
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Members learn that an outage is over at different moments, and the first is no better off for that.
const OUTDONE_FOR: Duration = Duration::from_secs(3);

/// Something without which a leader cannot do all of its job. Each is graver than those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Links with all exchanges, when it has one with some. Only from format level 3 may a member lack it.
    EveryExchange,
    /// A link with an exchange. Only from format level 2 may a member lack it.
    Exchange,
    /// A port that takes new connections.
    NewCallers,
    /// A link with a gateway.
    Gateway,
    /// Its reserves of disk and memory, and its keys.
    Room,
    /// Enough of a ledger's reserve to take posts.
    RoomForPosts,
    /// A link to the ledger.
    Ledger,
    /// A builder that reports.
    Builder,
    /// Answers from the threads and disks that a command meets before the log.
    Lookups,
    /// A port that the other members can call.
    Callers,
}

impl Need {
    pub(crate) const ALL: [Self; 10] = [
        Self::Callers,
        Self::Lookups,
        Self::Builder,
        Self::Ledger,
        Self::RoomForPosts,
        Self::Room,
        Self::Gateway,
        Self::NewCallers,
        Self::Exchange,
        Self::EveryExchange,
    ];

    /// The first level's needs keep the low byte, which was all that there was.
    fn bit(self) -> u16 {
        match self {
            Self::EveryExchange => 1 << 9,
            Self::Exchange => 1 << 8,
            _ => 1 << (self as u8 - Self::NewCallers as u8),
        }
    }

    /// How metrics and JSON name it.
    pub fn name(self) -> &'static str {
        match self {
            Self::EveryExchange => "every_exchange",
            Self::Exchange => "exchange",
            Self::NewCallers => "new_callers",
            Self::Gateway => "gateway",
            Self::Room => "room",
            Self::RoomForPosts => "room_for_posts",
            Self::Ledger => "ledger",
            Self::Builder => "builder",
            Self::Lookups => "lookups",
            Self::Callers => "callers",
        }
    }
}

impl fmt::Display for Need {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::EveryExchange => "a link with one of the exchanges",
            Self::Exchange => "a link with an exchange",
            Self::NewCallers => "a port that takes new connections",
            Self::Gateway => "a link with a gateway",
            Self::Room => "disk, memory or a key",
            Self::RoomForPosts => "disk for posts",
            Self::Ledger => "a link to the ledger",
            Self::Builder => "a builder",
            Self::Lookups => "an answer from its own index",
            Self::Callers => "calls from the other members",
        })
    }
}

/// The needs that a member lacks. The lesser of two makes the better leader, and as that is a total
/// order, the lead cannot go round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lacks(u16);

/// Says that two bytes follow. No member can lack all of the first level's needs, as no role has them all.
const WIDE: u8 = u8::MAX;

impl BorshSerialize for Lacks {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match u8::try_from(self.0) {
            Ok(narrow) if narrow != WIDE => BorshSerialize::serialize(&narrow, writer),
            _ => BorshSerialize::serialize(&(WIDE, self.0), writer),
        }
    }
}

impl BorshDeserialize for Lacks {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            WIDE => u16::deserialize_reader(reader).map(Self),
            narrow => Ok(Self(narrow.into())),
        }
    }
}

impl Ord for Lacks {
    fn cmp(&self, other: &Self) -> Ordering {
        let by_gravity = |lacks: &Self| Need::ALL.map(|need| lacks.contains(need));
        by_gravity(self).cmp(&by_gravity(other))
    }
}

impl PartialOrd for Lacks {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Lacks {
    pub fn contains(self, need: Need) -> bool {
        self.0 & need.bit() != 0
    }

    /// The gravest first.
    pub fn iter(self) -> impl Iterator<Item = Need> {
        Need::ALL.into_iter().filter(move |need| self.contains(*need))
    }

    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(crate) fn with(self, need: Need, is_lacking: bool) -> Self {
        Self(if is_lacking { self.0 | need.bit() } else { self.0 & !need.bit() })
    }
}

impl fmt::Display for Lacks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.iter().map(|need| need.to_string())).join(" and "))
    }
}

/// Since when some follower has lacked less than this leader.
#[derive(Default)]
pub(crate) struct Outdone(Option<Instant>);

impl Outdone {
    /// Whether to give way now to the follower that lacks the `least`.
    pub fn judge(&mut self, own: Lacks, least: Lacks, now: Instant) -> bool {
        self.0 = (least < own).then(|| self.0.unwrap_or(now));
        // Trades are refused a moment after room runs short.
        let is_urgent = own.contains(Need::Room) && !least.contains(Need::Room);
        self.0.is_some_and(|since| is_urgent || now - since >= OUTDONE_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::Need::*;
    use super::*;

    fn of(needs: &[Need]) -> Lacks {
        needs.iter().fold(Lacks::default(), |all, it| all.with(*it, true))
    }

    /// The second at which a leader that lacks `own` gives way, if it does.
    fn gives_way(own: &[Need], follower: impl Fn(u64) -> &'static [Need]) -> Option<u64> {
        let (mut outdone, start) = (Outdone::default(), Instant::now());
        (0..60)
            .find(|&at| outdone.judge(of(own), of(follower(at)), start + Duration::from_secs(at)))
    }

    #[test]
    fn a_leader_gives_way_only_to_a_member_that_stays_better_off() {
        assert_eq!(gives_way(&[Ledger], |_| &[]), Some(3));
        assert_eq!(gives_way(&[Room], |_| &[]), Some(0));
        assert_eq!(gives_way(&[Builder], |_| &[Room, Gateway]), Some(3));
        assert_eq!(gives_way(&[Room, Gateway], |_| &[Builder]), None);
        assert_eq!(gives_way(&[Ledger], |_| &[Ledger]), None);
        assert_eq!(gives_way(&[Ledger], |at| if at % 4 == 0 { &[Ledger] } else { &[] }), None);
    }

    #[test]
    fn the_lack_of_an_exchange_is_the_mildest_and_hides_no_other() {
        assert_eq!(gives_way(&[Exchange], |_| &[]), Some(3));
        assert_eq!(gives_way(&[Exchange], |_| &[NewCallers]), None);
        assert_eq!(gives_way(&[Exchange, Gateway], |_| &[Exchange]), Some(3));
        assert_eq!(gives_way(&[EveryExchange], |_| &[]), Some(3));
        assert_eq!(gives_way(&[Exchange], |_| &[EveryExchange]), Some(3));
    }

    #[test]
    fn only_the_lack_of_an_exchange_is_sent_in_a_form_that_the_first_level_cannot_read() {
        for (needs, bytes) in [
            (&[][..], &[0][..]),
            (&[NewCallers, Callers], &[0x81]),
            (&[Gateway, Exchange], &[0xff, 2, 1]),
            (&[EveryExchange], &[0xff, 0, 2]),
        ] {
            assert_eq!(borsh::to_vec(&of(needs)).unwrap(), bytes);
            assert_eq!(borsh::from_slice::<Lacks>(bytes).unwrap(), of(needs));
        }
    }
}
