//! The Borsh layout of an exchange's snapshot and log at commit beddc04.
//!
//! Only the markets' rules are wanted. Borsh has no lengths to skip by, so all that comes before them is
//! spelled out too, as tuples with the names of that commit's types.

#![expect(dead_code, reason = "most fields are decoded only to get past them")]

use borsh::BorshDeserialize;
use veil_market::{RuleChange, Rules};
use veil_protocol::{
    Asset, Balances, ChainId, Fee, Fill, Height, Leg, Lock, NoteSignature, Nullifier, Origin, Pad,
    PostedLeg, Receipt, Refusal, Salt, Secret, SlotIndex,
};

#[derive(BorshDeserialize)]
pub struct State {
    head: (ChainId, u64, Fee, Height, u64),
    pub wall_ms: Option<u64>,
    counts: [u64; 2],
    book: (Vec<Option<OpenOrder>>, Vec<u64>),
    ended: Ended,
    flows: Vec<(Pair, Flow)>,
    timers: Timers,
    leases: (Timers, Map<(OrderKey, u64)>),
    pub settings: Option<Settings>,
    pub rules: Map<(Pair, Rules)>,
    rest: (Map<Key>, bool, Vec<u8>),
}

#[derive(BorshDeserialize)]
pub enum Entry {
    Commands { wall_ms: u64, commands: Vec<Command> },
    OldBookV2(bool, bool, Vec<u8>),
    OldBook(bool, bool, Vec<u8>),
}

#[derive(BorshDeserialize)]
pub enum Command {
    Place(OrderKey, Option<u64>, Box<Chain>, Conditions, Fee),
    Renew(OrderKey, u32, Box<Chain>, Fee),
    Reprice(OrderKey, u64, Rate),
    Cancel(OrderKey),
    Resolve(OrderKey),
    CancelAll(Key, Option<Pair>),
    CancelAfter(Key, Option<u64>),
    LegacyFlag(Key, bool),
    LegacyDisconnect(Key),
    Adopt(Key, Key),
    Answer(Pair, u64, Answer),
    Status(Height, bool, Fee),
    Gone(Nullifier),
    CancelAfterOn(OrderKey, Option<u64>),
    Lease(OrderKey, LeaseStep),
    Under(OrderKey, Inner),
    Configure(Settings),
    ChangeRules(RuleChange),
}

/// The entries of a persistent map, whose length has 64 bits.
pub struct Map<T>(pub Vec<T>);

impl<T: BorshDeserialize> BorshDeserialize for Map<T> {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let entries = (0..u64::deserialize_reader(reader)?).map(|_| T::deserialize_reader(reader));
        entries.collect::<Result<_, _>>().map(Self)
    }
}

/// A command inside another, which is always a trader's.
pub struct Inner;

impl BorshDeserialize for Inner {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Command::deserialize_reader(reader).map(|_| Self)
    }
}

#[derive(BorshDeserialize)]
pub enum LeaseStep {
    End(u64),
    Renew(u64, u64),
    Open,
    Cover(u64, Vec<u64>),
}

/// Only the eleventh of its variants holds anything.
struct Ending;

impl BorshDeserialize for Ending {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        if u8::deserialize_reader(reader)? == 10 {
            Refusal::deserialize_reader(reader)?;
        }
        Ok(Self)
    }
}

type Key = [u8; 32];
type Pair = [Asset; 2];
type Rate = [u64; 2];
/// A timer's and a lease's key are the same.
type OrderKey = (Key, u64);
type Settings = (Vec<u8>, Option<Key>, u64);
type Conditions = (Option<u64>, Option<u32>, Option<Rate>, bool);
type Timers = (Map<(OrderKey, u64)>, Map<(u64, OrderKey)>);
type LimitOrder = (Pair, u8, u64, Rate, u8, Height);
type OrderLink = (Key, Secret, Pad, Salt, NoteSignature);
type Chain = (LimitOrder, Origin, Balances, [SlotIndex; 2], Vec<OrderLink>, Lock);
type Progress = (u64, Balances, u64);
type OrderFill = (u64, u32, u64, u64, Fee, Receipt, PostedLeg);
type Place = (Pair, Asset, Rate, u64);
type Report = (u64, LimitOrder, u32, u64, u64, Option<Nullifier>, Option<Ending>);
type Placed = (OrderKey, bool, LimitOrder, u64, bool, Chain, Fee, Option<[u64; 2]>, Place, u64);
type Traded = (u8, [Progress; 2], Option<Nullifier>, bool, Vec<OrderFill>, u64, [u32; 2], bool);
type OpenOrder = (Placed, Traded, [Option<Ending>; 2]);
type EndedOrder = (Report, Vec<OrderFill>, Option<NoteSignature>, Option<u64>, u64, [bool; 2]);
type Ended = ([Map<(u64, OrderKey, EndedOrder)>; 2], Map<(u64, OrderKey)>, [u64; 2]);
type Answer = Result<Box<(Receipt, [PostedLeg; 2])>, Refusal>;
type Match = ([u64; 3], [Leg; 2], [Fill; 2], [Progress; 2], u64, Option<Answer>);
type Flow = (Vec<Match>, [Vec<[u64; 2]>; 2], bool, Option<Refusal>);
