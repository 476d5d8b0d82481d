//! The hosts file of `veil cluster init` and `veil cluster add`: a line `ROLE HOST[:PORT]` for each node.
//! The members of one exchange share a line.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use veil_rpc::Role;

use super::create::Placement;
use super::dir::Node;
use super::host::Host;
use super::seats::REPLICATED;
use crate::pasted;

const FIRST_PORT: u16 = 7100;
const FIRST_MONITOR_PORT: u16 = 7200;
/// What stands between the fields, also in a spreadsheet's export or two files that were joined.
const SEPARATORS: &str = ",;|\"'\u{feff}";

pub(super) struct Line {
    pub role: Role,
    pub host: Host,
    pub port: Option<u16>,
    member: usize,
}

/// The hosts on which each port is in use.
#[derive(Default)]
struct Ports(HashMap<u16, Vec<Host>>);

/// Reads the nodes in `path`. `taken` holds the addresses that are already in use.
pub(super) fn read(path: &Path, taken: HashSet<String>) -> anyhow::Result<Vec<Placement>> {
    parse(&pasted::read_file(path)?, taken).with_context(|| format!("in {}", path.display()))
}

/// The lines in `path`, before any is given a port.
pub(super) fn read_lines(path: &Path) -> anyhow::Result<Vec<Line>> {
    let lines = parse_lines(&pasted::read_file(path)?, &mut Ports::default());
    lines.with_context(|| format!("in {}", path.display()))
}

/// [`read`] for a new cluster. If it names no builder, it gets some where no sequencer runs, so that
/// no machine holds both of the keys that settle a batch.
pub(super) fn read_new(path: &Path) -> anyhow::Result<Vec<Placement>> {
    let mut nodes = read(path, HashSet::new())?;
    let count = |role| nodes.iter().filter(|node| node.role == role).count();
    for role in [Role::Ledger, Role::Sequencer] {
        ensure!(
            [1, 3, 5].contains(&count(role)),
            "{} has {} {role} lines, and needs 1, 3 or 5",
            path.display(),
            count(role)
        );
    }
    for role in [Role::Gateway, Role::Prover] {
        ensure!(count(role) > 0, "{} needs at least one {role} line", path.display());
    }
    let hosts_of = |role| {
        let addresses = nodes.iter().filter(move |node| node.role == role).map(|it| &it.monitor);
        addresses.flat_map(|address| Host::with_port(address)).map(|(host, _)| host)
    };
    // Provers read what builders do, and gateways are the most exposed.
    let roles = [Role::Prover, Role::Ledger, Role::Exchange, Role::Gateway];
    let mut spare: Vec<Host> = Vec::new();
    for host in roles.into_iter().flat_map(hosts_of) {
        if !hosts_of(Role::Sequencer).chain(spare.clone()).any(|it| it.is_one_machine_with(&host)) {
            spare.push(host);
        }
    }
    // A cluster that outlasts the loss of a machine must still do so.
    let needed = hosts_of(Role::Sequencer).count().min(2);
    if hosts_of(Role::Builder).next().is_none() && spare.len() >= needed {
        for host in &spare[..needed] {
            let taken = nodes.iter().flat_map(|it| it.address.iter().chain([&it.monitor]).cloned());
            nodes.push(one(Role::Builder, &host.to_string(), taken.collect())?);
        }
    }
    Ok(nodes)
}

/// Refuses a line with no port if its host has such a replica already. That is likely to be left over
/// from an earlier run, and two replicas on one host fail together.
pub(super) fn ensure_replicas_are_new(text: &str, nodes: &[Node]) -> anyhow::Result<()> {
    for (line, number) in plain_lines(text)? {
        for Line { role, host, port, .. } in parse_line(&line, &mut Ports::default())? {
            let is_there = |node: &&Node| {
                node.role == role && Host::with_port(&node.monitor).is_ok_and(|it| it.0.is(&host))
            };
            let is_spare = port.is_none() && REPLICATED.contains(&role);
            if let Some(Node { name, .. }) = nodes.iter().find(is_there).filter(|_| is_spare) {
                bail!(
                    "nothing was added, as line {number} names {host}, which has {name} already; \
                     list only the new nodes, or name a port for a second {role} there"
                );
            }
        }
    }
    Ok(())
}

/// Places one node on `host`, which is `HOST[:PORT]`.
pub(super) fn one(role: Role, host: &str, taken: HashSet<String>) -> anyhow::Result<Placement> {
    let host = host.trim().to_lowercase();
    Host::with_port(&host)?;
    Ok(parse(&format!("{role} {host}"), taken)?.remove(0))
}

fn parse_lines(text: &str, ports: &mut Ports) -> anyhow::Result<Vec<Line>> {
    let mut lines = Vec::new();
    for (line, number) in plain_lines(text)? {
        lines.extend(parse_line(&line, ports).with_context(|| format!("line {number}"))?);
    }
    ensure!(
        !lines.is_empty(),
        "it lists no nodes; write a line such as `gateway host1:7100` for each"
    );
    Ok(lines)
}

fn parse(text: &str, taken: HashSet<String>) -> anyhow::Result<Vec<Placement>> {
    let mut ports = Ports::default();
    for (host, port) in taken.iter().flat_map(|address| Host::with_port(address)) {
        ports.0.entry(port.unwrap_or_default()).or_default().push(host);
    }
    let lines = parse_lines(text, &mut ports)?;
    let place = |Line { role, host, port, member }| {
        let given = port.map(|port| format!("{host}:{port}"));
        let mut or_spare =
            |given: Option<_>, first| given.map_or_else(|| ports.spare(&host, first), Ok);
        let (address, monitor) = match role {
            Role::Prover => (None, given),
            _ => (Some(or_spare(given, FIRST_PORT)?), None),
        };
        Ok(Placement {
            role,
            address,
            monitor: or_spare(monitor, FIRST_MONITOR_PORT)?,
            slots: None,
            joins: (member > 0).then_some(member),
        })
    };
    lines.into_iter().map(place).collect()
}

/// Each line with its number. Of a table under a header, only the role, the host and the port.
fn plain_lines(text: &str) -> anyhow::Result<Vec<(String, usize)>> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let lines = Vec::from_iter(text.split('\n'));
    let words = |line: &str| {
        let content = line.split('#').next().unwrap_or_default().to_lowercase();
        Vec::from_iter(
            content
                .split(|c: char| !c.is_alphanumeric())
                .filter(|it| !it.is_empty())
                .map(String::from),
        )
    };
    let is_node = |line: &str| words(line).first().is_some_and(|word| word.parse::<Role>().is_ok());
    let mut above = lines.iter().take_while(|line| !is_node(line));
    let Some(start) = above.position(|line| words(line).iter().any(|word| word == "role")) else {
        return Ok(lines.into_iter().map(String::from).zip(1..).collect());
    };
    let Some(delimiter) = b",;\t|".iter().find(|it| lines[start].as_bytes().contains(it)) else {
        return Ok(lines.into_iter().map(String::from).zip(1..).skip(start + 1).collect());
    };
    let (table, mut reader) = (lines[start..].join("\n"), csv::ReaderBuilder::new());
    let mut reader = reader
        .delimiter(*delimiter)
        .flexible(true)
        .comment(Some(b'#'))
        .from_reader(table.as_bytes());
    let names = Vec::from_iter(reader.headers()?.iter().map(|name| words(name).concat()));
    let column = |wanted: &[&str]| {
        let found =
            Vec::from_iter((0..names.len()).filter(|&at| wanted.contains(&names[at].as_str())));
        ensure!(
            found.len() < 2,
            "line {}: several columns could be the {}; keep one",
            start + 1,
            wanted[0]
        );
        Ok(found.first().copied())
    };
    let columns = [
        column(&["role"])?,
        column(&["host", "hosts", "hostname", "address", "hostport"])?,
        column(&["port"])?,
    ];
    ensure!(
        columns[..2].iter().all(Option::is_some),
        "line {}: the header needs a role and a host",
        start + 1
    );
    let plain = |record: csv::Result<csv::StringRecord>| {
        let record = record?;
        // Cells past the header are further hosts of an exchange.
        let cells =
            columns.iter().flat_map(|at| record.get((*at)?)).chain(record.iter().skip(names.len()));
        let before = record.position().map_or(0, |it| it.byte() as usize);
        let skipped = table[before..].len() - table[before..].trim_start_matches('\n').len();
        Ok((
            Vec::from_iter(cells).join(" "),
            start + 1 + table[..before + skipped].matches('\n').count(),
        ))
    };
    reader.records().map(plain).collect()
}

fn parse_line(line: &str, ports: &mut Ports) -> anyhow::Result<Vec<Line>> {
    let content = line.split('#').next().unwrap_or_default().to_lowercase();
    let words = content.split(|c: char| c.is_whitespace() || SEPARATORS.contains(c));
    let (role, addresses) = match words.filter(|word| !word.is_empty()).collect::<Vec<_>>()[..] {
        [] => return Ok(Vec::new()),
        [fence] if fence.starts_with("```") => return Ok(Vec::new()),
        [role, address] => (role, vec![address.to_owned()]),
        // A data frame writes a column with gaps as decimals.
        [role, host, port]
            if let Ok(port) = port.strip_suffix(".0").unwrap_or(port).parse::<u16>() =>
        {
            (role, vec![format!("{host}:{port}")])
        }
        ["exchange", ref members @ ..] => {
            let count = members.len();
            ensure!([3, 5].contains(&count), "an exchange has 1, 3 or 5 hosts, not {count}");
            ("exchange", members.iter().map(|member| member.to_string()).collect())
        }
        _ => bail!(
            "expected a role and a host, as in `gateway host1:7100`, but found `{}`",
            line.trim()
        ),
    };
    let role = role.parse().ok().filter(|role| *role != Role::Admin);
    let role =
        role.context("the role must be ledger, sequencer, builder, gateway, prover or exchange")?;
    let claim = |(member, address): (usize, &String)| {
        let (host, port) = Host::with_port(address)?;
        if let Some(port) = port {
            ports.claim(&host, port)?;
        }
        Ok(Line { role, host, port, member })
    };
    addresses.iter().enumerate().map(claim).collect()
}

impl Ports {
    fn claim(&mut self, host: &Host, port: u16) -> anyhow::Result<()> {
        let users = self.0.entry(port).or_default();
        if let Some(user) = users.iter().find(|user| user.is(host)) {
            bail!("{host}:{port} is already taken, as {user}:{port}");
        }
        users.push(host.clone());
        Ok(())
    }

    /// Takes a port that is free even if two spellings turn out to be one machine.
    fn spare(&mut self, host: &Host, first: u16) -> anyhow::Result<String> {
        let is_free =
            |port: &u16| !self.0.get(port).into_iter().flatten().any(|user| user.may_be(host));
        let port =
            (first..=u16::MAX).find(is_free).with_context(|| format!("{host} has no port left"))?;
        self.claim(host, port)?;
        Ok(format!("{host}:{port}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses(text: impl AsRef<[u8]>) -> Vec<Option<String>> {
        let text = pasted::read_text(text.as_ref()).unwrap();
        parse(&text, HashSet::new()).unwrap().into_iter().map(|node| node.address).collect()
    }

    #[test]
    fn a_file_saved_on_windows_reads_like_a_clean_one() {
        let clean = addresses("ledger a\ngateway a:7100\nprover b\nsequencer [::1]\n");
        let expected = [Some("a:7101"), Some("a:7100"), None, Some("[::1]:7100")];
        assert_eq!(clean, expected.map(|address| address.map(String::from)));
        let messy = "\u{feff}# nodes\r\nLedger\tA \r\n\r\n gateway, a:7100 # public\r\nPROVER b\r\nsequencer [::1]";
        assert_eq!(addresses(messy), clean);
        assert_eq!(addresses(messy.replace('\n', "")), clean);
        let utf16: Vec<_> = messy.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(addresses(utf16), clean);
        let sheet =
            "Role;Host;Port\nledger;a;\n\"gateway\";\"a\";7100\n;;\nprover;b;\nsequencer;[0::1];";
        assert_eq!(addresses(sheet), clean);
        let table = "Our machines\n\nnote,Port, Host ,role\n\"rack 1, top\",,a,ledger\n,7100.0,a,gateway\n\n,,b,prover\n,,[::1],sequencer";
        assert_eq!(addresses(table), clean);
        let error = parse(&table.replace("prover", "king"), HashSet::new()).err().unwrap();
        assert!(format!("{error:#}").starts_with("line 7: "), "{error:#}");
    }

    #[test]
    fn two_spellings_of_one_machine_never_get_one_port() {
        let ports = |first: &str, second: &str| {
            let nodes =
                parse(&format!("ledger {first}\ngateway {second}"), HashSet::new()).unwrap();
            let port = |address: &str| Host::with_port(address).unwrap().1.unwrap();
            (port(nodes[1].address.as_ref().unwrap()), port(&nodes[1].monitor))
        };
        let certain = [
            ("localhost", "127.0.0.1"),
            ("[::1]", "LOCALHOST."),
            ("[::ffff:10.0.0.1]", "10.0.0.1"),
            ("[2001:db8::1]", "[2001:DB8:0::01]"),
            ("a.example", "a.example."),
        ];
        let possible =
            [("a", "a.example"), ("a", "localhost"), ("a", "10.0.0.1"), ("127.0.0.1", "10.0.0.1")];
        for (first, second) in certain.into_iter().chain(possible) {
            assert_eq!([ports(first, second), ports(second, first)], [(7101, 7201); 2], "{first}");
        }
        for (first, second) in [("a", "b"), ("10.0.0.1", "10.0.0.2"), ("127.0.0.1", "127.0.0.2")] {
            assert_eq!(ports(first, second), (7100, 7200), "{first}");
        }
        for (first, second) in certain {
            let added = parse(&format!("gateway {second}:80"), [format!("{first}:80")].into());
            assert!(format!("{:#}", added.err().expect(first)).contains("already taken"));
        }
    }

    #[test]
    fn a_line_that_is_left_from_an_earlier_run_adds_no_second_replica() {
        let (name, monitor) = ("ledger-1".into(), "a:7200".into());
        let nodes = [Node { name, role: Role::Ledger, url: None, monitor, joins: None }];
        let refusal = ensure_replicas_are_new("ledger b\nledger A", &nodes).unwrap_err();
        assert!(refusal.to_string().contains("line 2 names a, which has ledger-1"), "{refusal}");
        ensure_replicas_are_new("ledger b\nledger a:7105\nsequencer a", &nodes).unwrap();
    }

    #[test]
    fn the_hosts_of_one_exchange_share_a_line() {
        let nodes = parse("exchange a, b:9, a\nexchange c\nexchange c 80", HashSet::new()).unwrap();
        let found: Vec<_> = nodes
            .iter()
            .map(|it| (it.address.as_deref().unwrap(), it.joins.unwrap_or(0)))
            .collect();
        assert_eq!(found, [("a:7100", 0), ("b:9", 1), ("a:7101", 2), ("c:7100", 0), ("c:80", 0)]);
        for line in ["exchange", "exchange a b", "exchange a b c d", "exchange a:1 b a:1"] {
            assert!(parse(line, HashSet::new()).is_err(), "{line}");
        }
    }

    #[test]
    fn a_mistake_is_reported_with_its_line() {
        for line in ["king b", "gateway", "gateway b:port", "gateway a:1", "gateway ::1", "admin b"]
        {
            let error = parse(&format!("ledger a:1\n{line}"), HashSet::new()).err().expect(line);
            assert!(format!("{error:#}").starts_with("line 2: "), "{line}: {error:#}");
        }
    }
}
