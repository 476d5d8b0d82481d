//! Searches posts, logs and data files for planted amounts and owners' accounts.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use anyhow::Result;
use veil_protocol::{Address, Seed};

use super::{Asked, Command, Intent, Owner, Request};
use crate::files::files_under;

/// Smaller amounts turn up by chance.
const PLANTED_MIN: u64 = 1 << 48;
const LIMB: u64 = (1 << 26) - 1;

pub(super) struct Secrets {
    amounts: Words,
    accounts: Words,
    /// Those of the accounts that no withdrawal was asked to pay, and so no post may name.
    unpaid_accounts: Words,
    pub leaks: Vec<String>,
}

/// A set of 8-byte words that is quick to ask about every offset of a file.
struct Words {
    exact: HashSet<u64>,
    filter: Vec<bool>,
}

impl Secrets {
    /// Only swaps are private: deposits and withdrawals show their amounts by design.
    pub fn new(requests: &[Request], commands: &[Command], owners: &[(Owner, Seed)]) -> Self {
        let swapped = requests.iter().flat_map(|request| match request.intent {
            Intent::Swap(sides) | Intent::Fill(sides) => sides.map(|side| side.amount),
            Intent::Withdrawal(_) => [0; 2],
        });
        // Little-endian, big-endian, and as the circuit's first two limbs.
        let forms = |amount: u64| {
            [amount, amount.swap_bytes(), amount & LIMB | (amount >> 26 & LIMB) << 32]
        };
        let account = |(_, seed): &(Owner, Seed)| {
            u64::from_le_bytes(seed.account_key().public().0.as_chunks().0[0])
        };
        let withdrawals = commands.iter().filter(|each| matches!(each.asked, Asked::Withdraw(_)));
        let paid: HashSet<_> = withdrawals.map(|command| command.owner).collect();
        let unpaid = owners.iter().filter(|(owner, _)| !paid.contains(owner));
        Self {
            amounts: Words::new(swapped.filter(|amount| *amount >= PLANTED_MIN).flat_map(forms)),
            accounts: Words::new(owners.iter().map(account)),
            unpaid_accounts: Words::new(unpaid.map(account)),
            leaks: Vec::new(),
        }
    }

    pub fn search_post(&mut self, batch: u64, bytes: &[u8]) {
        self.search(&format!("batch {batch}"), bytes, Some(|secrets| &secrets.unpaid_accounts));
    }

    /// A deposit names its account in public, so data files may hold accounts. Logs may not.
    pub fn search_files(&mut self, dir: &Path) -> Result<()> {
        for path in files_under(dir)? {
            let is_log = path.extension().is_some_and(|extension| extension == "log");
            self.search(
                &path.display().to_string(),
                &fs::read(&path)?,
                is_log.then_some(|secrets| &secrets.accounts),
            );
        }
        Ok(())
    }

    fn search(&mut self, place: &str, bytes: &[u8], accounts: Option<fn(&Self) -> &Words>) {
        let runs = |is_digit: fn(&u8) -> bool| {
            let runs = bytes.split(move |byte| !is_digit(byte)).filter(|run| run.len() >= 15);
            runs.filter_map(|run| str::from_utf8(run).ok())
        };
        let mut decimals = runs(u8::is_ascii_digit).filter_map(|digits| digits.parse().ok());
        if self.amounts.are_in(bytes) || decimals.any(|number| self.amounts.has(number)) {
            self.leaks.push(format!("a swap's amount is in {place}"));
        }
        let hex = runs(u8::is_ascii_hexdigit).filter_map(|digits| hex::decode(digits).ok());
        let written =
            runs(u8::is_ascii_alphanumeric).filter_map(|word| word.parse::<Address>().ok());
        let mut decoded = hex.chain(written.map(|address| address.0.0.into()));
        if let Some(accounts) = accounts.map(|of| of(self))
            && (accounts.are_in(bytes) || decoded.any(|bytes| accounts.are_in(&bytes)))
        {
            self.leaks.push(format!("an owner's account is in {place}"));
        }
    }
}

impl Words {
    const FILTER_BITS: u32 = 22;

    fn new(words: impl Iterator<Item = u64>) -> Self {
        let (exact, mut filter) = (HashSet::from_iter(words), vec![false; 1 << Self::FILTER_BITS]);
        exact.iter().for_each(|word| filter[Self::bucket(*word)] = true);
        Self { exact, filter }
    }

    fn bucket(word: u64) -> usize {
        (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - Self::FILTER_BITS)) as usize
    }

    fn has(&self, word: u64) -> bool {
        self.filter[Self::bucket(word)] && self.exact.contains(&word)
    }

    fn are_in(&self, bytes: &[u8]) -> bool {
        !self.exact.is_empty()
            && bytes.array_windows().any(|word| self.has(u64::from_le_bytes(*word)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Action, Answer, Side};

    #[test]
    fn a_secret_is_found_in_each_of_its_forms() {
        let (amount, seed) = (0x0012_3456_789a_bcde_u64, Seed::from_entropy(&[1]));
        let account = seed.account_key().public().0;
        let request = Request {
            action: Action::Row(1),
            intent: Intent::Swap([Side { owner: 0, asset: 4, amount }; 2]),
            sent_ms: 0,
            answered_ms: 0,
            answer: Answer::Unknown,
            final_ms: None,
        };
        let mut secrets = Secrets::new(&[request], &[], &[(0, seed)]);
        let limbs = [amount & LIMB, amount >> 26 & LIMB].map(|limb| (limb as u32).to_le_bytes());
        let forms: [Vec<u8>; 7] = [
            amount.to_le_bytes().into(),
            amount.to_be_bytes().into(),
            limbs.concat(),
            amount.to_string().into(),
            account.into(),
            hex::encode(account).into(),
            Address(veil_protocol::PublicKey(account)).to_string().into(),
        ];
        for (form, found_before) in forms.iter().zip(0..) {
            secrets.search_post(0, &form[..form.len().min(8) - 1]);
            assert_eq!(secrets.leaks.len(), found_before);
            secrets.search_post(0, &[b"{x:", &form[..], b"}"].concat());
            assert_eq!(secrets.leaks.len(), found_before + 1);
        }
    }
}
