use veil_protocol::Unavailable;
use veil_protocol::tree::LEAVES_MAX;

use super::*;

#[test]
fn b4_no_action_is_promised_that_a_nearly_full_tree_could_not_take() {
    let (mut world, chain) = World::new(3);
    world.core.ordering.pretend_nullifiers(LEAVES_MAX - (1 << 32) - 4);
    world.send(0, 0, &chain);
    world.commit();
    assert_eq!(world.placed(), 2);
    let Decision::Refused(refusal) = &world.decisions[&2] else { panic!("it is refused") };
    assert!(matches!(refusal, Refusal::Unavailable { cause: Unavailable::NoRoom, .. }));
}
