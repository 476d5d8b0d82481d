//! The sequencers' signature on an entry's answers. One signature covers a Merkle root of them all.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{ChainId, Height, PublicKey, Signature, SigningKey, hash_of};

use crate::{Answer, Era, Time};

const MOMENT_DOMAIN: &str = "veil/order-answers";

type Hash = [u8; 32];
type LeafSalt = [u8; 16];

/// Where the log stood at one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    pub era: Era,
    pub time: Time,
    /// The open batch's height, which says which receipt key signs.
    pub height: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedMoment {
    pub moment: Moment,
    pub answers_root: Hash,
    pub signature: Signature,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SignedAnswer {
    pub answer: Answer,
    /// Of two answers in one entry, that with the greater index is the later.
    pub index: u32,
    /// It keeps whoever has a neighbour's path from checking guesses at this answer.
    pub salt: LeafSalt,
    pub path: Vec<Hash>,
    pub stamp: SignedMoment,
}

/// The Merkle tree over one entry's answers, in order.
pub struct AnswerTree {
    /// The leaves come first. A node with no right sibling is paired with zero.
    levels: Vec<Vec<Hash>>,
    salts: Vec<LeafSalt>,
}

impl AnswerTree {
    pub fn new<'a>(
        answers: impl IntoIterator<Item = &'a Answer>,
        moment: Moment,
        receipt_key: &SigningKey,
    ) -> Self {
        let secret = receipt_key.derive("veil/order-answer-salts", &moment);
        let mut stream = blake3::Hasher::new_keyed(&secret).finalize_xof();
        let answers = Vec::from_iter(answers);
        let mut salts = vec![LeafSalt::default(); answers.len()];
        stream.fill(salts.as_flattened_mut());
        let leaves = answers.into_iter().zip(&salts).map(|(answer, salt)| leaf(answer, salt));
        let mut levels = vec![Vec::from_iter(leaves)];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let parents =
                level.chunks(2).map(|two| parent(&two[0], two.get(1).unwrap_or(&[0; 32])));
            levels.push(parents.collect());
        }
        Self { levels, salts }
    }

    pub fn sign(&self, moment: Moment, chain: &ChainId, receipt_key: &SigningKey) -> SignedMoment {
        let top = self.levels.last().and_then(|level| level.first());
        let answers_root = top.copied().unwrap_or_default();
        let signature = receipt_key.sign(MOMENT_DOMAIN, &(chain, moment, answers_root));
        SignedMoment { moment, answers_root, signature }
    }

    /// Gives the answer at `index` what its trader needs to check it.
    pub fn attach(&self, index: u32, answer: Answer, stamp: SignedMoment) -> SignedAnswer {
        let (salt, path) = self.opening(index);
        SignedAnswer { answer, index, salt, path: path.collect(), stamp }
    }

    /// The salt of the answer at `index`, and its siblings from the bottom.
    pub fn opening(&self, index: u32) -> (LeafSalt, impl Iterator<Item = Hash>) {
        let below_root = self.levels[..self.levels.len() - 1].iter().enumerate();
        let sibling = move |(depth, level): (usize, &Vec<Hash>)| {
            level.get((index as usize >> depth) ^ 1).copied().unwrap_or_default()
        };
        (self.salts[index as usize], below_root.map(sibling))
    }
}

impl SignedMoment {
    pub fn is_signed(&self, chain: &ChainId, receipt_key: &PublicKey) -> bool {
        let content = (chain, self.moment, self.answers_root);
        receipt_key.has_signed(MOMENT_DOMAIN, &content, &self.signature)
    }
}

impl SignedAnswer {
    /// Whether the answer is under its stamp's root. Many answers share a stamp, so the caller
    /// checks that signature apart.
    pub fn is_under_stamp(&self) -> bool {
        let mut node = leaf(&self.answer, &self.salt);
        let mut index = self.index;
        for sibling in &self.path {
            node = if index.is_multiple_of(2) {
                parent(&node, sibling)
            } else {
                parent(sibling, &node)
            };
            index /= 2;
        }
        index == 0 && node == self.stamp.answers_root
    }
}

fn leaf(answer: &Answer, salt: &LeafSalt) -> Hash {
    hash_of("veil/order-answer", &(salt, answer))
}

fn parent(left: &Hash, right: &Hash) -> Hash {
    hash_of("veil/order-answers-node", &(left, right))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OrderId;

    #[test]
    fn a_path_does_not_confirm_a_right_guess_at_its_neighbour() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let moment = Moment { era: Era(3), time: Time(4), height: 5 };
        let answer = Answer::Absent { trader: key.public(), id: OrderId(1) };
        let first_of_two = |moment| {
            let tree = AnswerTree::new([&answer, &answer], moment, &key);
            tree.attach(0, answer.clone(), tree.sign(moment, &ChainId([2; 32]), &key))
        };
        let own = first_of_two(moment);
        assert_ne!(own.path[0], leaf(&answer, &own.salt));
        assert_ne!(own.path[0], first_of_two(Moment { time: Time(5), ..moment }).path[0]);
    }

    #[test]
    fn an_answer_is_good_only_at_its_own_index_under_its_own_stamp() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let chain = ChainId([2; 32]);
        let moment = Moment { era: Era(3), time: Time(4), height: 5 };
        let absent = |id: u32| Answer::Absent { trader: key.public(), id: OrderId(id.into()) };
        for count in 1..=9 {
            let answers = Vec::from_iter((0..count).map(absent));
            let tree = AnswerTree::new(&answers, moment, &key);
            let stamp = tree.sign(moment, &chain, &key);
            assert!(stamp.is_signed(&chain, &key.public()));
            let later = SignedMoment { moment: Moment { time: Time(5), ..moment }, ..stamp };
            assert!(!later.is_signed(&chain, &key.public()));
            for index in 0..count {
                let signed = tree.attach(index, absent(index), stamp);
                assert!(signed.is_under_stamp());
                assert!(!SignedAnswer { answer: absent(99), ..signed.clone() }.is_under_stamp());
                for other in (0..32).filter(|other| *other != index) {
                    assert!(!SignedAnswer { index: other, ..signed.clone() }.is_under_stamp());
                }
            }
        }
    }
}
