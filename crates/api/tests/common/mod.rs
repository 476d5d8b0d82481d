//! Reads the vectors, and the page that they follow from.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use serde_json::Value;
use veil_chain::encode;
use veil_protocol::Receipt;

pub fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../../tests/vectors/vectors.json")).unwrap()
}

pub fn decoded<T: BorshDeserialize>(value: &Value) -> T {
    borsh::from_slice(&hex::decode(value.as_str().unwrap()).unwrap()).unwrap()
}

pub fn encoded(value: &impl BorshSerialize) -> Value {
    hex::encode(encode(value)).into()
}

pub fn receipt(vectors: &Value) -> Receipt {
    vectors["actions"][0]["receipt"].as_str().unwrap().parse().unwrap()
}

/// The page must give each variant's number and name, in the item for `name`, and no others.
pub fn assert_listed<T: BorshDeserialize + Debug>(name: &str) {
    let page = include_str!("../../../../docs/spec/wire.md");
    let item = page.split("\n- ").find(|item| item.starts_with(&format!("**{name}:** 0 ")));
    let row = item.unwrap().split("\n\n").next().unwrap();
    let variant = |tag: u8| T::deserialize(&mut &[&[tag], &[0; 64][..]].concat()[..]).ok();
    let variants: Vec<_> = (0..).map_while(variant).map(|it| format!("{it:?}")).collect();
    for (tag, variant) in variants.iter().enumerate() {
        let listed = format!(" {tag} `{}`", variant.split([' ', '(']).next().unwrap());
        assert!(row.contains(&listed), "the row for {name} lacks{listed}");
    }
    assert!(!row.contains(&format!(" {} `", variants.len())), "{name} has too many");
}
