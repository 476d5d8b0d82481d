//! The copy of the markets' rules in a cluster's directory, for a log that has lost them.
//!
//! The log and each copy know when their rules were last set, and the later ones count.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::durable;
use veil_market::{Market, Pair, Rules, Time};
use veil_protocol::{Encoded, Format, Token, hash_of};

use super::dir::ClusterDir;

pub(super) const MARKET_RULES: &str = "market-rules";

/// The latest rules of each market for which the operator has set any.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct SavedRules {
    /// By the log's clock. It is not known below format level 2.
    pub set_at: Option<Time>,
    markets: Vec<SavedMarket>,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct SavedMarket {
    rules: Rules,
    /// Those of its base and its quote token, as a restore can give their numbers to others.
    symbols: Option<[String; 2]>,
}

impl Encoded for SavedRules {
    const FORMAT: Format = Format { version: 2, ..Undated::FORMAT };
}

/// The file below format level 2.
#[derive(BorshSerialize, BorshDeserialize)]
struct Undated(Vec<Rules>);

impl Encoded for Undated {
    const FORMAT: Format =
        Format { name: "list of markets' rules", version: 1, bytes_max: 64 << 20 };
}

/// A chain's tokens, in the order of their numbers.
pub(super) struct Tokens {
    pub all: Vec<Token>,
    /// The rest are being listed. Rules that have only their numbers were meant for other tokens.
    pub established: usize,
}

impl Tokens {
    pub fn new(all: Vec<Token>) -> Self {
        Self { established: all.len(), all }
    }

    pub fn cover(&self, rules: &Rules) -> bool {
        numbers_of(rules).iter().all(|number| *number < self.established)
    }

    pub fn symbols(&self, rules: &Rules) -> Option<[String; 2]> {
        Some(self.of(rules)?.map(|token| token.symbol.clone()))
    }

    fn of(&self, rules: &Rules) -> Option<[&Token; 2]> {
        let [base, quote] = numbers_of(rules).map(|number| self.all.get(number));
        Some([base?, quote?])
    }

    fn usual_rules(&self, rules: &Rules) -> Option<Rules> {
        Some(Rules::usual(rules.market, self.of(rules)?.map(|token| token.decimals)))
    }
}

fn numbers_of(rules: &Rules) -> [usize; 2] {
    [rules.market.base, rules.market.quote].map(|asset| asset.0.into())
}

impl SavedMarket {
    /// `None` while one of its tokens is not listed.
    fn among(&self, tokens: &Tokens) -> Option<Rules> {
        let Some(symbols) = &self.symbols else {
            return tokens.cover(&self.rules).then_some(self.rules);
        };
        let [base, quote] = symbols.each_ref().map(|symbol| Token::find(&tokens.all, symbol));
        let rules = Rules { market: Market { base: base?, quote: quote? }, ..self.rules };
        let usual = tokens.usual_rules(&rules)?;
        // Its amounts mean nothing for a token that was listed again with other decimals.
        let are_units_same = usual.decimals == rules.decimals;
        Some(if are_units_same { rules } else { Rules { halted: rules.halted, ..usual } })
    }
}

impl SavedRules {
    pub fn undated(markets: Vec<Rules>) -> Self {
        let markets = markets.into_iter().map(|rules| SavedMarket { rules, symbols: None });
        Self { set_at: None, markets: markets.collect() }
    }

    /// A missing file holds none.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            read => Self::parse(&read.map_err(durable::at(path))?, path),
        }
    }

    pub fn parse(bytes: &[u8], path: &Path) -> anyhow::Result<Self> {
        let whole = bytes.split_last_chunk().filter(|(body, hash)| checksum(body) == **hash);
        let (body, _) = whole.with_context(|| {
            format!(
                "{} is damaged; delete it, and set the rules again with `veil operator market`",
                path.display()
            )
        })?;
        let undated = Undated::decode(body).map(|Undated(markets)| Self::undated(markets));
        undated.or_else(|_| Self::decode(body)).with_context(|| format!("in {}", path.display()))
    }

    /// Writes the file, which ends with the hash of the rest.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let body = match self.set_at {
            Some(_) => self.encode(),
            None => Undated(self.as_set()).encode(),
        };
        durable::write(path, &[&body[..], &checksum(&body)].concat())
    }

    /// With the numbers that their tokens had then.
    pub fn as_set(&self) -> Vec<Rules> {
        self.markets.iter().map(|market| market.rules).collect()
    }

    /// Those of the markets between these tokens.
    pub fn among(&self, tokens: &Tokens) -> Vec<Rules> {
        self.markets.iter().filter_map(|market| market.among(tokens)).collect()
    }

    pub fn goes_beyond(&self, tokens: &Tokens) -> bool {
        self.markets.iter().any(|market| market.among(tokens).is_none())
    }

    /// Those that have only the number of a token that is being listed, and so may be another's.
    pub fn unclaimed(&self, tokens: &Tokens) -> impl Iterator<Item = Rules> {
        let unnamed = self.markets.iter().filter(|market| market.symbols.is_none());
        unnamed.map(|market| market.rules).filter(|it| !tokens.cover(it) && tokens.of(it).is_some())
    }

    /// What a log lacks that has the rules `logged`, of which it set the last at `set_at`.
    pub fn lacking(&self, logged: &[Rules], set_at: Option<Time>, tokens: &Tokens) -> Vec<Rules> {
        let strays = logged.iter().filter(|rules| !tokens.cover(rules));
        let mut due = by_market(strays.filter_map(|rules| tokens.usual_rules(rules)));
        let halts = self.unclaimed(tokens).filter(|rules| rules.halted);
        let halts = halts.filter_map(|it| Some(Rules { halted: true, ..tokens.usual_rules(&it)? }));
        due.extend(by_market(halts));
        let logged = by_market(logged.iter().copied());
        for (pair, saved) in by_market(self.among(tokens)) {
            let rival = logged.get(&pair).filter(|rules| tokens.cover(rules));
            let rules = match (rival, self.set_at.zip(set_at)) {
                (None, _) => saved,
                (Some(_), Some((own, logs))) if own > logs => saved,
                (Some(rival), Some(_)) => *rival,
                // Either may be the later, and a halt does less harm than a trade that was forbidden.
                (Some(rival), None) => Rules { halted: rival.halted || saved.halted, ..*rival },
            };
            due.insert(pair, rules);
        }
        due.retain(|pair, rules| logged.get(pair) != Some(rules));
        due.into_values().collect()
    }

    /// The copy of a log that lacks nothing. Markets whose tokens may be listed again stay in it.
    pub fn level_with(&self, logged: &[Rules], set_at: Option<Time>, tokens: &Tokens) -> Self {
        let named = |rules: &Rules| {
            Some(SavedMarket { rules: *rules, symbols: Some(tokens.symbols(rules)?) })
        };
        let unlisted = self.markets.iter().filter(|market| match market.symbols {
            Some(_) => market.among(tokens).is_none(),
            None => tokens.of(&market.rules).is_none(),
        });
        Self { set_at, markets: logged.iter().filter_map(named).chain(unlisted.cloned()).collect() }
    }
}

fn by_market(markets: impl IntoIterator<Item = Rules>) -> BTreeMap<Pair, Rules> {
    markets.into_iter().map(|rules| (rules.market.pair(), rules)).collect()
}

fn checksum(body: &[u8]) -> [u8; 32] {
    hash_of("veil/market-rules", &body)
}

impl ClusterDir {
    pub(super) fn market_rules_path(&self) -> PathBuf {
        self.keys_dir().join(MARKET_RULES)
    }

    /// Waits for other commands that change markets, and keeps them waiting until the result is dropped.
    pub async fn lock_markets(&self) -> anyhow::Result<File> {
        let folder = File::open(&self.path)?;
        Ok(tokio::task::spawn_blocking(move || folder.lock().map(|()| folder)).await??)
    }

    /// Whether it has rules for a token that is not among these, as when a restore has undone its listing.
    pub fn has_rules_beyond(&self, tokens: &[Token]) -> anyhow::Result<bool> {
        Ok(SavedRules::read(&self.market_rules_path())?.goes_beyond(&Tokens::new(tokens.into())))
    }
}

#[cfg(test)]
mod tests {
    use veil_protocol::Asset;

    use super::*;

    fn tokens(symbols: &str) -> Tokens {
        Tokens::new(symbols.split(' ').map(|it| Token { symbol: it.into(), decimals: 2 }).collect())
    }

    fn rules(base: u16, halted: bool) -> Rules {
        Rules { halted, ..Rules::usual(Market { base: Asset(base), quote: Asset(0) }, [2, 2]) }
    }

    fn at(time: u64) -> Option<Time> {
        (time > 0).then_some(Time(time))
    }

    #[test]
    fn the_later_rules_count_and_a_halt_does_if_neither_is_known_to_be() {
        let (tokens, [open, halted]) = (tokens("USD GOLD"), [false, true].map(|it| rules(1, it)));
        for (saved, saved_at, logged, logged_at, is_published) in [
            (open, 1, halted, 2, false),
            (halted, 1, open, 2, false),
            (open, 2, halted, 1, true),
            (open, 0, halted, 1, false),
            (halted, 0, open, 1, true),
        ] {
            let copy = SavedRules::default().level_with(&[saved], at(saved_at), &tokens);
            let lacking = copy.lacking(&[logged], at(logged_at), &tokens);
            assert!(lacking == Vec::from_iter(is_published.then_some(saved)));
            assert!(copy.lacking(&[], at(logged_at), &tokens) == [saved]);
        }
    }

    #[test]
    fn rules_follow_their_token_to_its_new_number() {
        let logged = [rules(1, true)];
        let copy = SavedRules::default().level_with(&logged, at(1), &tokens("USD GOLD"));
        let copy = copy.level_with(&logged, at(2), &tokens("USD"));
        let listed = Tokens { established: 1, ..tokens("USD OIL GOLD") };
        assert!(copy.lacking(&logged, at(3), &listed) == [rules(1, false), rules(2, true)]);
    }

    #[test]
    fn a_copy_with_no_time_is_written_as_earlier_releases_read_it() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(MARKET_RULES);
        for (time, version) in [(0, 1), (7, 2)] {
            let copy =
                SavedRules::default().level_with(&[rules(1, true)], at(time), &tokens("A B"));
            copy.write(&path).unwrap();
            assert_eq!(std::fs::read(&path).unwrap()[0], version);
            let read = SavedRules::read(&path).unwrap();
            assert!((read.set_at, read.as_set()) == (at(time), vec![rules(1, true)]));
        }
    }
}
