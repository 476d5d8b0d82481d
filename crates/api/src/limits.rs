//! The sizes and times of the receipt path, from a client to the log. `docs/spec/limits.md` explains
//! the rules that use them, and the end of this file asserts how they depend on each other.

use std::time::Duration;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The most actions, nullifiers or commitments in one public request.
pub const MESSAGE_ITEMS_MAX: usize = 512;
/// The most look-ups, or reads of orders, that a gateway puts into one call to the sequencers.
pub const GATHERED_QUESTIONS_MAX: usize = 32;
/// The most actions that a client sends at once. They cross a link of 0.5 Mbit/s in a second.
pub const CLIENT_MESSAGE_ACTIONS: usize = 64;
/// The most actions that one client keeps without an answer.
pub const CLIENT_ACTIONS_MAX: usize = 1 << 20;
/// The most actions in a gateway's waiting line: about 130 MB.
pub const LINE_MAX: usize = 1 << 17;
/// The credit of a gateway that has had no answers lately: about a second of 0.25 Mbit/s.
pub const CREDIT_MIN: usize = 32;
/// About 20 MB of the leader's memory for each gateway.
pub const CREDIT_MAX: usize = 8192;
/// The most actions in one parcel.
pub const PARCEL_ACTIONS_MAX: usize = 64;
/// About 100 KB, so that encrypting, sending, syncing and applying overlap.
pub const ENTRY_ACTIONS_MAX: usize = 128;
/// An entry may always hold this many. They cross a link of 0.5 Mbit/s in an eighth of the lease.
pub const SMALL_ENTRY_ACTIONS: usize = 4;
/// The most actions that a sequencer holds for each cause: waiting for their inputs, waiting for the
/// log, or cached in parcels. They take about 160 MB.
pub const HELD_ACTIONS_MAX: usize = 1 << 16;
/// The most refusals on their way through the log. Thousands of parked resends can fall due at once.
pub const LOGGED_REFUSALS_MAX: usize = 128;
/// From this rate on, gateways send parcels to the followers too. It is 13 MB/s to each.
pub const HEAVY_ACTIONS_PER_S: usize = 18_000;

/// The pause before a stream that has ended is opened again.
pub const DIAL_PAUSE: Duration = ms(20);
/// How much later than the leader a follower may be with a parcel, and still be waited for.
pub const FOLLOWER_PATIENCE: Duration = ms(40);
/// The period over which a rate or a line's growth is judged, and at which a client resends.
pub const PERIOD: Duration = ms(50);
/// A gateway or leader that owes answers speaks at least this often, so that silence means a hang.
pub const PULSE: Duration = ms(125);
/// A gateway's credit is what was answered in about this time, which so bounds the leader's queue.
pub const CREDIT_TIME: Duration = ms(250);
/// A growing line is an overload once it has waited this long, and is then refused once in each such
/// time. What clients sign before a refusal reaches them is doomed, so it must be many round trips.
pub const BEAT: Duration = ms(400);
/// A client leaves a gateway that has owed answers in silence for this long.
pub const HUNG_AFTER: Duration = ms(500);
/// How long an action waits for its input, which may be coming through another gateway.
pub const PARKING_TIME: Duration = ms(1000);
/// How long an overload is remembered, and when those that it refuses are told to try again.
pub const OVERLOAD_MEMORY: Duration = ms(1000);
/// How long a sequencer keeps a parcel that has not been applied.
pub const CACHED_FOR: Duration = ms(2000);
/// The longest that a first copy waits to be passed on, at a client or a gateway. An election is shorter.
pub const OUTAGE: Duration = ms(2000);
/// A gateway answers every action within this time, if only with "unknown".
pub const ANSWER_TIME_MAX: Duration = ms(5000);
/// On a slow link a client's patience doubles, from [`HUNG_AFTER`] up to this.
pub const SILENCE_MAX: Duration = ms(8000);

/// How many actions to gather for one parcel or log entry, while `in_flight` are ahead of them.
///
/// A message costs as much as several actions. With this rule messages grow with the load, no timer
/// is needed, and under load gathering adds an eighth to the wait at most.
pub fn worth_sending(in_flight: usize) -> usize {
    (in_flight / 8).max(in_flight.isqrt() * 3 / 4).max(1)
}

const _: () = {
    const fn fits(times: u128, shorter: Duration, longer: Duration) -> bool {
        times * shorter.as_millis() <= longer.as_millis()
    }
    assert!(CLIENT_MESSAGE_ACTIONS <= MESSAGE_ITEMS_MAX);
    assert!(PARCEL_ACTIONS_MAX <= ENTRY_ACTIONS_MAX && PARCEL_ACTIONS_MAX <= u8::MAX as usize);
    assert!(8 * CREDIT_MAX <= HELD_ACTIONS_MAX, "eight gateways must not overflow the leader");
    assert!(fits(4, FOLLOWER_PATIENCE, CREDIT_TIME), "a late follower must not use up the credit");
    assert!(fits(4, PERIOD, BEAT) && fits(2, BEAT, OVERLOAD_MEMORY));
    assert!(fits(4, PULSE, HUNG_AFTER), "a late pulse must not look like a hang");
    assert!(fits(2, HUNG_AFTER, PARKING_TIME), "a child must outlast its parent's hung gateway");
    assert!(fits(2, PARKING_TIME, CACHED_FOR), "a parked action's parcel must stay cached");
    assert!(fits(1, OUTAGE.saturating_add(PARKING_TIME), ANSWER_TIME_MAX));
    assert!(fits(1, ANSWER_TIME_MAX, SILENCE_MAX));
};
