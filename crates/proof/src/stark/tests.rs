//! The shared machinery, tried on a toy statement: "I know preimages of these hashes".

pub(crate) mod shapes;

use p3_air::WindowAccess;
use p3_field::PrimeCharacteristicRing;
use p3_lookup::Count;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::poseidon::{self, Compression};
use super::*;

/// Runs `$body` with each of a batch's two schemes.
macro_rules! for_each_scheme {
    (|$scheme:ident| $body:block) => {{
        let $scheme = &crate::deferred::Plain::default();
        $body
        let $scheme = &crate::deferred::Hiding::default();
        $body
    }};
}
pub(crate) use for_each_scheme;

pub(crate) const STRENGTHS: [Strength; 2] = [Strength::Conjectured, Strength::Proven];

#[track_caller]
pub(crate) fn assert_reaches(strength: Strength, level: Security) {
    let proven = if strength == Strength::Proven { 100.0 } else { 50.0 };
    assert!(level.conjectured_bits >= 100.0 && level.proven_bits >= proven, "{level:?}");
}

pub(crate) enum Toy {
    Hashes { log_height: usize },
    Claims(Vec<Vec<F>>),
}

impl Table for Toy {
    fn width(&self) -> usize {
        match self {
            Self::Hashes { .. } => poseidon::WIDTH + 1,
            Self::Claims(_) => 1,
        }
    }

    fn log_height(&self) -> usize {
        match self {
            Self::Hashes { log_height } => *log_height,
            Self::Claims(_) => MIN_LOG_HEIGHT,
        }
    }

    fn public_columns(&self) -> &[Vec<F>] {
        match self {
            Self::Hashes { .. } => &[],
            Self::Claims(columns) => columns,
        }
    }

    fn eval<B: Builder>(&self, builder: &mut B) {
        let last = builder.main().current_slice()[self.width() - 1];
        if let Self::Hashes { .. } = self {
            let [output, ..] = poseidon::eval(builder).output;
            builder.push_interaction("toy", [output], Count::provided(-last.into()));
        } else {
            builder.group("claim");
            builder.assert_eq(last, builder.periodic_values()[0]);
            builder.push_interaction("toy", [last], 1);
        }
    }
}

pub(crate) fn toy(log_height: usize) -> ([Toy; 2], [Trace; 2]) {
    let mut rng = StdRng::seed_from_u64(1);
    let inputs: Vec<[F; 16]> = (0..1 << MIN_LOG_HEIGHT).map(|_| rng.random()).collect();
    let mut hashes = poseidon::trace(&inputs, log_height, poseidon::WIDTH + 1);
    let mut claims = Vec::new();
    for row in hashes.rows_mut().take(inputs.len()) {
        row[poseidon::WIDTH] = F::ONE;
        claims.push(Compression::<F>::read(row).output[0]);
    }
    let tables = [Toy::Hashes { log_height }, Toy::Claims(vec![claims.clone()])];
    (tables, [hashes, Trace::new_col(claims)])
}

#[test]
fn a_proof_holds_only_for_its_context_columns_and_heights() {
    for_each_scheme!(|scheme| {
        let (mut tables, traces) = toy(8);
        let proof = prove(scheme, b"one", &tables, &traces).unwrap();
        assert_eq!(verify(scheme, b"one", &tables, &proof), Ok(()));
        assert!(verify(scheme, b"two", &tables, &proof).is_err());
        assert_eq!(verify(scheme, b"one", &toy(9).0, &proof), Err(InvalidProof::WrongHeights));
        let Toy::Claims(columns) = &mut tables[1] else { unreachable!() };
        columns[0][5] += F::ONE;
        assert!(verify(scheme, b"one", &tables, &proof).is_err());
    });
}

/// Otherwise a prover could change several after the challenges, and keep the value at the point.
#[test]
fn every_cell_of_a_public_column_changes_where_the_transcript_starts() {
    let seed = |changed: Option<usize>| {
        let mut cells = F::zero_vec(4 << MIN_LOG_HEIGHT);
        changed.into_iter().for_each(|cell| cells[cell] = F::ONE);
        let columns = Vec::from_iter(cells.chunks(1 << MIN_LOG_HEIGHT).map(<[F]>::to_vec));
        let tables = Vec::from_iter(columns.chunks(2).map(|two| Toy::Claims(two.to_vec())));
        system::seed::<crate::deferred::Plain, _>(b"", &tables)
    };
    assert!((0..4 << MIN_LOG_HEIGHT).all(|cell| seed(Some(cell)) != seed(None)));
}

#[test]
fn the_verifier_and_the_audit_agree_on_broken_traces() {
    for_each_scheme!(|scheme| {
        for (column, groups) in [(40, &["permutation"][..]), (164, &["claim", "permutation"])] {
            let (tables, mut traces) = toy(7);
            assert!(audit::violations(&tables, &traces).is_empty());
            assert!(!audit::survives(&tables[0], &mut traces[0], 3, |row| row[column] += F::ONE));
            traces[0].row_mut(3)[column] += F::ONE;
            assert_eq!(Vec::from_iter(audit::violations(&tables, &traces)), groups);
            let proof = prove(scheme, b"", &tables, &traces).unwrap();
            assert!(matches!(verify(scheme, b"", &tables, &proof), Err(InvalidProof::Rejected(_))));
        }
    });
}

#[test]
fn empty_zeroed_cut_extended_and_damaged_proofs_are_rejected() {
    let mut rng = StdRng::seed_from_u64(2);
    for_each_scheme!(|scheme| {
        let (tables, traces) = toy(7);
        let proof = prove(scheme, b"", &tables, &traces).unwrap();
        let check = |bytes: &[u8]| verify(scheme, b"", &tables, bytes);
        assert_eq!(check(&[]), Err(InvalidProof::Malformed));
        assert!(check(&vec![0; proof.len()]).is_err());
        assert_eq!(check(&proof[..proof.len() - 1]), Err(InvalidProof::Malformed));
        assert_eq!(check(&[&proof[..], &[0]].concat()), Err(InvalidProof::Malformed));
        assert!(matches!(check(&vec![1; MAX_PROOF_BYTES + 1]), Err(InvalidProof::TooLong(_))));
        for _ in 0..300 {
            let mut damaged = proof.clone();
            damaged[rng.random_range(0..proof.len())] ^= 1 << rng.random_range(0..8);
            assert!(check(&damaged).is_err());
        }
    });
}

#[test]
fn a_trace_of_the_wrong_size_is_refused() {
    let result = prove(&crate::deferred::Plain::default(), b"", &toy(8).0, &toy(7).1);
    assert!(matches!(result, Err(ProverFault::TraceShape)));
}

#[test]
fn the_parameters_give_100_bits_up_to_a_million_rows() {
    for (strength, log_height) in
        STRENGTHS.into_iter().flat_map(|it| (MIN_LOG_HEIGHT..=20).map(move |log| (it, log)))
    {
        let tables = [Toy::Hashes { log_height }];
        assert_reaches(strength, security(&crate::deferred::Plain::new(strength), &tables));
        assert_reaches(strength, security(&crate::deferred::Hiding::new(strength), &tables));
    }
}
