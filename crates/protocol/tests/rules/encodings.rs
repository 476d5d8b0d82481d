use veil_protocol::*;

use crate::fixture::*;

#[test]
fn e1_rejects_second_encodings() {
    const MODULUS: u32 = 0x7f00_0001;
    assert!(borsh::from_slice::<Elements<1>>(&(MODULUS - 1).to_le_bytes()).is_ok());
    assert!(borsh::from_slice::<Elements<1>>(&MODULUS.to_le_bytes()).is_err());
    assert!(borsh::from_slice::<SlotIndex>(&[8]).is_err());
    assert!(borsh::from_slice::<Fee>(&Fee::OFFSET.to_le_bytes()).is_err());
    for (index, amount) in [(0, 5), (1, 0)] {
        let mut slots = *Balances::EMPTY.slots();
        slots[index] = Slot { asset: GOLD, amount };
        assert!(borsh::from_slice::<Balances>(&borsh::to_vec(&slots).unwrap()).is_err());
    }
}

#[test]
fn e1_names_why_an_action_does_not_decode() {
    let bytes = Submission::from(Swap::between(1, 2).action()).encode();
    let refusal = |bytes: &[u8]| Refusal::from(Submission::decode(bytes).unwrap_err()).to_string();
    assert!(refusal(&[&bytes[..], &[0]].concat()).starts_with("the action is malformed"));
    assert!(refusal(&bytes[..bytes.len() - 1]).starts_with("the action is malformed"));
    assert!(refusal(&[&[2], &bytes[1..]].concat()).contains("format version 2"));
    assert_eq!(refusal(&[1; 3000]), "the action is 3000 bytes long, and the limit is 2048");
}

#[test]
fn a_change_survives_encryption_at_its_limits() {
    let limits = [(0, Fee::MIN), (1, Fee::ZERO), (1 << 52, fee(12)), (u64::MAX, Fee::MAX)];
    for kind in [KeyKind::Ed25519, KeyKind::Schnorr] {
        let key = NoteKeys::new(kind, [1; 32]).key();
        let pad = Seed::from_entropy(&[1]).pad(&rules().chain, &key, &Salt([0; 8]));
        for (amount, fee) in limits {
            let (get_asset, get) = (Asset(!amount as u16), !amount);
            let change =
                Change { give_slot: slot(7), give: amount, get_slot: slot(6), get_asset, get, fee };
            assert_eq!(Change::decrypt(kind, &change.encrypt(kind, &pad), &pad), Some(change));
        }
    }
}

#[test]
fn a_nullifiers_limbs_are_its_bytes_in_order() {
    let nullifier = Nullifier(std::array::from_fn(|i| 0xf0 - 7 * i as u8));
    assert_eq!(nullifier.limbs().map(|limb| format!("{limb:07x}")).concat(), nullifier.to_string());
}

#[test]
fn a_posted_leg_has_152_bytes() {
    let posted = Swap::between(1, 2).action().check(&rules()).unwrap().posted().legs()[0];
    assert_eq!(borsh::object_length(&posted).unwrap(), 152);
}
