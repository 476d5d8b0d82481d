//! Rule G4: a head's obligation can be met exactly when Plonky3's verifier accepts the whole proof.

use rand::RngExt;

use super::liar::{HidingLiar, Lie, PlainLiar};
use super::*;

fn assert_honest_proof_accepted<S: Deferrable + Default + 'static>(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let tables = Cubes::some(rng);
    let proof = stark::prove(&S::default(), &[0; 32], &tables, &Cubes::traces(&tables, rng));
    let stark = stark(S::default(), [0; 32], tables);
    let Reading { verdict, head, record } = stark.read(&proof.unwrap()).unwrap();
    assert_eq!(verdict, Ok(()));
    let obligation = stark.check_head(&head).unwrap();
    let inputs = obligation.answer(&record).expect("the library's own paths meet it");
    assert_eq!([inputs.len(), obligation.rows()], [stark.rows(); 2], "seed {seed}");
}

#[test]
fn g4_both_verifiers_accept_2_000_honest_proofs_of_many_shapes() {
    for_seeds(1_000, assert_honest_proof_accepted::<Weak<Plain>>);
    for_seeds(1_000, assert_honest_proof_accepted::<Weak<Hiding>>);
}

#[test]
fn g4_both_verifiers_accept_honest_proofs_with_the_real_parameters() {
    for_seeds(20, assert_honest_proof_accepted::<Plain>);
    for_seeds(20, assert_honest_proof_accepted::<Hiding>);
}

/// What became of a proof with a lie in it.
struct Outcome {
    tree: usize,
    share: f64,
    accepted: bool,
}

/// `None` if the prover made too few commitments to tell the lie.
fn outcome<S: Deferrable + Default + 'static, P: stark::Scheme>(
    liar: fn(FieldHash, Lie) -> P,
    seed: u64,
) -> Option<Outcome> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (tree, share) = (rng.random_range(0..7), [1.0, 0.3, 0.1][seed as usize % 3]);
    let (lie, tables) = (Lie { tree, share, seed, made: Default::default() }, Cubes::some(rng));
    let proven = Proven::by::<S, P>(|hash| liar(hash, lie.clone()), tables, rng);

    let library = proven.stark.read(&proven.proof).unwrap().verdict;
    let obligation = proven.obligation(&proven.head).expect("its constraints hold");
    assert!(obligation.paths.iter().all(|path| path.inputs(&proven.trees).is_some()));
    let accepted = obligation.answer(&proven.trees).is_some();
    assert_eq!(accepted, library.is_ok(), "{lie:?}: {library:?}");
    let told = lie.made.load(std::sync::atomic::Ordering::Relaxed) > tree;
    told.then_some(Outcome { tree, share, accepted })
}

/// The first three or four trees hold the tables, and the rest the rounds of folding. A lie in a few
/// rows passes if no query meets it, and the two verifiers must agree on that too.
#[test]
fn g4_both_verifiers_give_the_same_verdict_on_2_000_proofs_with_a_false_column() {
    let plain = for_seeds(1_200, |seed| outcome::<Weak<Plain>, _>(PlainLiar, seed));
    let hiding = for_seeds(800, |seed| outcome::<Weak<Hiding>, _>(HidingLiar, seed));
    for outcomes in [plain, hiding] {
        let outcomes = Vec::from_iter(outcomes.into_iter().flatten());
        assert!(outcomes.iter().all(|it| !(it.share == 1.0 && it.accepted)));
        for tree in 0..6 {
            let verdicts = outcomes.iter().filter(|it| it.tree == tree && it.share < 1.0);
            let count = |accepted| verdicts.clone().filter(|it| it.accepted == accepted).count();
            assert!(count(true) >= 5 && count(false) >= 5, "tree {tree}");
        }
    }
}
