//! The work that a follower can do for the leader, as it needs no state.
//!
//! A job and its answer are sealed under a key that follows from the receipt key. So only a machine that
//! could sign any receipt itself can have one signed, or be believed about a signature.

use borsh::{BorshDeserialize, BorshSerialize};
use tonic::Status;
use veil_api::orders::Packed;
use veil_disk::DataKey;
use veil_market::GatewayRequest;
use veil_orders::{BoundedParcel, VerifiedParcel, VerifiedRequest};
use veil_protocol::{Promise, Rules};

use crate::receipt_signer::{LacksKey, ReceiptSigner};

const JOB_CONTEXT: &[u8] = b"job";

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Job {
    /// It only waits for a worker.
    Probe,
    Parcels(Vec<BoundedParcel>, Rules),
    Requests(Vec<GatewayRequest>),
    Receipts(Vec<Promise>),
}

pub struct SealedJob {
    key: DataKey,
    message: Packed,
}

impl SealedJob {
    pub fn new(job: &Job, signer: &ReceiptSigner) -> Result<Self, LacksKey> {
        let key = signer.job_key()?;
        Ok(Self { message: seal(&key, JOB_CONTEXT, job), key })
    }

    pub fn message(&self) -> Packed {
        self.message.clone()
    }

    pub fn open_answer<T: BorshDeserialize>(&self, answer: &Packed) -> Option<T> {
        open(&self.key, answers_context(&self.message), answer)
    }
}

/// Does the job in `message`.
pub fn answer(message: &Packed, signer: &ReceiptSigner) -> Result<Packed, Status> {
    let key = signer.job_key()?;
    let other_key = || Status::unavailable("the job is under another charter or format level");
    let job = open(&key, JOB_CONTEXT, message).ok_or_else(other_key)?;
    let context = answers_context(message);
    Ok(match job {
        Job::Probe => seal(&key, context, &()),
        Job::Parcels(parcels, rules) => {
            seal(&key, context, &VerifiedParcel::each(parcels, rules, &signer.move_key()))
        }
        Job::Requests(requests) => {
            seal(&key, context, &VerifiedRequest::all(requests, signer.first_charter.chain()))
        }
        Job::Receipts(promises) => {
            let signatures = promises.into_iter().map(signer.signing()).map(|it| Ok(it?.signature));
            seal(&key, context, &signatures.collect::<Result<Vec<_>, LacksKey>>()?)
        }
    })
}

/// It has the job's random nonce, so no answer passes for another job's.
fn answers_context(job: &Packed) -> &[u8] {
    &job.object[..DataKey::OVERHEAD]
}

fn seal(key: &DataKey, context: &[u8], object: &impl BorshSerialize) -> Packed {
    let mut bytes = Vec::new();
    key.seal_onto(&mut bytes, context, |plain| {
        object.serialize(plain).expect("memory takes any bytes");
    });
    Packed { object: bytes.into() }
}

fn open<T: BorshDeserialize>(key: &DataKey, context: &[u8], message: &Packed) -> Option<T> {
    borsh::from_slice(&key.open(context, &message.object).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use veil_protocol::{Charter, Signature, SigningKey};

    use super::*;

    /// A replica whose charter names the key of `named`, and which holds that of `held`.
    fn replica(named: u8, held: u8) -> ReceiptSigner {
        let key = |byte| SigningKey::from_bytes(&[byte; 32]);
        let charter = Charter::at_genesis(&veil_testkit::chain::genesis());
        ReceiptSigner {
            keys: key(held).into(),
            first_charter: Charter { receipt_key: key(named).public(), ..charter }.into(),
            ledger: tokio::sync::watch::channel(None).1,
            summary: tokio::sync::watch::channel(None).1,
            move_key: Default::default(),
        }
    }

    #[test]
    fn only_a_holder_of_the_receipt_key_is_served_or_believed_and_only_about_its_own_job() {
        let (leader, follower) = (replica(1, 1), replica(1, 1));
        let promise = Promise { batch: 1, index: 2, deadline: 60, legs: Vec::new() };
        let job = Job::Receipts(vec![promise.clone()]);
        let [sealed, other] = [(); 2].map(|()| SealedJob::new(&job, &leader).ok().unwrap());

        let answered = answer(&sealed.message(), &follower).unwrap();
        let own = leader.signing()(promise).ok().unwrap().signature;
        assert_eq!(sealed.open_answer(&answered), Some(vec![own]));
        assert_eq!(other.open_answer::<Vec<Signature>>(&answered), None);

        let stranger = replica(2, 2);
        let strangers = SealedJob::new(&job, &stranger).ok().unwrap();
        assert!(answer(&strangers.message(), &follower).is_err());
        assert!(answer(&sealed.message(), &replica(1, 2)).is_err());
        let forged = seal(&strangers.key, answers_context(&sealed.message), &vec![own]);
        assert_eq!(sealed.open_answer::<Vec<Signature>>(&forged), None);
    }
}
