//! The dates of request ids.

use std::time::{Duration, SystemTime};

use veil_market::Time;

/// The date of a UUID of version 7. It must have its dashes, as one random hex token in 64 would pass for one.
pub(super) fn date_in(request_id: &str) -> Option<SystemTime> {
    let groups = Vec::from_iter(request_id.split('-'));
    let is_uuid = groups.iter().map(|group| group.len()).eq([8, 4, 4, 4, 12]);
    let bytes = is_uuid.then(|| hex::decode(groups.concat()).ok())??;
    let bits = u128::from_be_bytes(bytes.try_into().ok()?);
    let (version, variant) = (bits >> 76 & 0xf, bits >> 62 & 0x3);
    (version == 7 && variant == 2).then(|| at_millis((bits >> 80) as u64))
}

pub(super) fn at_millis(unix_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms)
}

pub(super) fn log_time(time: SystemTime) -> Time {
    Time(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_uuid_of_version_7_has_a_date() {
        // RFC 9562 gives this example.
        for id in ["017F22E2-79B0-7CC3-98C4-DC0C0C07398F", "017f22e2-79b0-7cc3-98c4-dc0c0c07398f"] {
            assert_eq!(date_in(id), Some(at_millis(1_645_557_742_000)));
        }
        for id in [
            "017f22e279b07cc398c4dc0c0c07398f",
            "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",
            "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f",
            "017f22e2-79b0-7cc3-98c4-dc0c0c07398g",
            "order-1",
        ] {
            assert_eq!(date_in(id), None, "{id}");
        }
    }
}
