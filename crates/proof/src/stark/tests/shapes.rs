//! Damages every part of a proof's structure in turn, which random bytes would rarely reach.

use p3_batch_stark::BatchProof;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::*;
use crate::stark::encoding;
use crate::stark::scheme::Config;

/// Far more than an honest proof needs, and far less than a forged length would ask for.
const ALLOCATION_MAX: u64 = 16 << 20;

/// The path of every field, and of the first and last item of every list.
fn paths(value: &Value, path: String, found: &mut Vec<String>) {
    match value {
        Value::Object(fields) => {
            fields.iter().for_each(|(name, field)| paths(field, format!("{path}/{name}"), found));
        }
        Value::Array(items) => {
            let ends = items.iter().enumerate().filter(|(at, _)| [0, items.len() - 1].contains(at));
            ends.for_each(|(at, item)| paths(item, format!("{path}/{at}"), found));
        }
        _ => {}
    }
    found.push(path);
}

/// Other values for one part of a proof. Those that do not fit its type are dropped later.
fn replacements(value: &Value) -> Vec<Value> {
    let mut others = vec![Value::Null, Value::Array(Vec::new())];
    match value {
        Value::Array(items) if !items.is_empty() => {
            others.push(items[1..].into());
            others.push([items, &items[..1]].concat().into());
            others.push([&items[..], items].concat().into());
        }
        Value::Number(number) => {
            let next = number.as_u64().unwrap() + 1;
            others.extend([0, next, 31, 63, 255, 1 << 30, u64::MAX].map(Value::from));
        }
        _ => {}
    }
    others.retain(|other| other != value);
    others
}

/// Calls `check` with the path of each change to `honest`, and the encoding that results.
pub(crate) fn for_each_reshaped<P: Serialize + DeserializeOwned>(
    honest: &P,
    mut check: impl FnMut(&str, &[u8]),
) {
    let mut tree = serde_json::to_value(honest).unwrap();
    let mut all = Vec::new();
    paths(&tree, String::new(), &mut all);
    for path in all {
        let honest = tree.pointer(&path).unwrap().clone();
        for other in replacements(&honest) {
            *tree.pointer_mut(&path).unwrap() = other;
            if let Ok(reshaped) = P::deserialize(&tree) {
                check(&path, &encoding::encode(&reshaped).unwrap());
            }
        }
        *tree.pointer_mut(&path).unwrap() = honest;
    }
}

pub(crate) fn whole<S: Scheme>(_: &S, proof: &[u8]) -> BatchProof<Config<S>> {
    encoding::decode(proof).unwrap()
}

#[test]
fn no_change_to_a_proofs_structure_is_accepted_panics_or_takes_much_memory() {
    for_each_scheme!(|scheme| {
        let (tables, traces) = toy(9);
        let proof = prove(scheme, b"", &tables, &traces).unwrap();
        let mut tried = 0;
        let check = |path: &str, bytes: &[u8]| {
            let used = allocation_counter::measure(|| {
                let error = verify(scheme, b"", &tables, bytes).expect_err(path);
                assert!(!error.to_string().contains("broke the verifier"), "{path}");
            });
            assert!(used.bytes_max < ALLOCATION_MAX, "{path}: {used:?}");
            tried += 1;
        };
        for_each_reshaped(&whole(scheme, &proof), check);
        assert!(tried > 500, "{tried}");
    });
}
