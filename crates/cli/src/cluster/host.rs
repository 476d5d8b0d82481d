//! A machine's name or address, as an operator writes it.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::{Context, bail, ensure};

use super::dir::Node;

const NAME_BYTES_MAX: usize = 253;
const LABEL_BYTES_MAX: usize = 63;

#[derive(Debug, Clone, PartialEq)]
pub(super) enum Host {
    Localhost,
    Address(IpAddr),
    /// In lower case.
    Name(String),
}

impl Host {
    /// The machine that `node` runs on.
    pub fn of(node: &Node) -> anyhow::Result<Self> {
        Ok(Self::with_port(node.url.as_ref().map_or(&*node.monitor, |url| url.address()))?.0)
    }

    /// Reads `HOST[:PORT]`.
    pub fn with_port(text: &str) -> anyhow::Result<(Self, Option<u16>)> {
        let text = text.to_lowercase();
        ensure!(
            text.parse::<Ipv6Addr>().is_err(),
            "put an IPv6 address in brackets, as in `[{text}]`"
        );
        let Some((host, port)) = text.rsplit_once(':').filter(|_| !text.ends_with(']')) else {
            return Ok((Self::parse(&text)?, None));
        };
        let number = port.parse().ok().filter(|number| *number > 0);
        let number = number.with_context(|| format!("`{port}` is not a port from 1 to 65535"))?;
        Ok((Self::parse(host)?, Some(number)))
    }

    fn parse(text: &str) -> anyhow::Result<Self> {
        let name = text.strip_suffix('.').unwrap_or(text);
        let last_label = name.rsplit('.').next().unwrap_or_default();
        // A resolver would read `10.1` or `010.0.0.1` as some other address, and `10.0.0.l` as a name.
        let numbers = name.split('.').filter(|label| label.parse::<u64>().is_ok()).count();
        let is_numeric = last_label.parse::<u64>().is_ok()
            || name.starts_with("0x")
            || (numbers == 3 && name.split('.').count() == 4 && last_label.len() <= 3);
        let address = if let Some(inner) = text.strip_prefix('[') {
            let address = inner.strip_suffix(']').and_then(|inner| inner.parse::<Ipv6Addr>().ok());
            address.with_context(|| format!("`{text}` is not an IPv6 address"))?.to_canonical()
        } else if is_numeric {
            text.parse().ok().map(IpAddr::V4).with_context(|| {
                format!("`{text}` is not an IPv4 address: four numbers from 0 to 255, with no leading zeros")
            })?
        } else if name == "localhost" {
            return Ok(Self::Localhost);
        } else if name.len() <= NAME_BYTES_MAX && name.split('.').all(is_label) {
            return Ok(Self::Name(text.into()));
        } else {
            bail!("`{text}` is not a host name or address");
        };
        ensure!(
            !address.is_unspecified() && !address.is_multicast() && address != Ipv4Addr::BROADCAST,
            "no node can be reached at `{text}`; give the address that others will connect to"
        );
        Ok(Self::Address(address))
    }

    /// Whether the two are certainly one machine.
    pub fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Localhost, Self::Address(ip)) | (Self::Address(ip), Self::Localhost) => {
                *ip == Ipv4Addr::LOCALHOST || *ip == Ipv6Addr::LOCALHOST
            }
            (Self::Name(a), Self::Name(b)) => a.trim_end_matches('.') == b.trim_end_matches('.'),
            _ => self == other,
        }
    }

    /// [`Self::is`], or both are on loopback, where they have ports of their own but one disk.
    pub fn is_one_machine_with(&self, other: &Self) -> bool {
        self.is(other) || self.is_loopback() && other.is_loopback()
    }

    pub fn is_loopback(&self) -> bool {
        matches!(self, Self::Localhost) || matches!(self, Self::Address(ip) if ip.is_loopback())
    }

    /// Whether the two may share their ports. Names are not looked up, because the folders are
    /// often made on a machine that resolves them differently, or not at all.
    pub fn may_be(&self, other: &Self) -> bool {
        let abbreviates = |short: &str, long: &str| long.starts_with(&format!("{short}."));
        self.is(other)
            || match (self, other) {
                (Self::Name(a), Self::Name(b)) => abbreviates(a, b) || abbreviates(b, a),
                (Self::Address(a), Self::Address(b)) => a.is_loopback() != b.is_loopback(),
                // A node with a name listens on IPv4.
                (Self::Address(ip), _) | (_, Self::Address(ip)) => *ip != Ipv6Addr::LOCALHOST,
                _ => true,
            }
    }
}

fn is_label(label: &str) -> bool {
    let plain = |c: char| c.is_ascii_alphanumeric() || "-_".contains(c);
    (1..=LABEL_BYTES_MAX).contains(&label.len())
        && label.chars().all(plain)
        && label.trim_matches('-') == label
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Localhost => f.write_str("localhost"),
            Self::Address(IpAddr::V4(address)) => address.fmt(f),
            Self::Address(IpAddr::V6(address)) => write!(f, "[{address}]"),
            Self::Name(name) => f.write_str(name),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistyped_address_is_not_taken_for_a_name() {
        for (text, cause) in [
            ("127.0.0.256", "not an IPv4 address"),
            ("10.0.1", "not an IPv4 address"),
            ("10.0.0.1.5:7100", "not an IPv4 address"),
            ("10.0.0.l", "not an IPv4 address"),
            ("1o.0.0.1", "not an IPv4 address"),
            ("010.0.0.1", "not an IPv4 address"),
            ("0x7f000001", "not an IPv4 address"),
            ("7100", "not an IPv4 address"),
            ("[::g]", "not an IPv6 address"),
            ("fe80::1", "in brackets"),
            ("0.0.0.0", "no node can be reached"),
            ("[::]:7100", "no node can be reached"),
            ("a..b", "not a host name"),
            ("-a", "not a host name"),
            ("node–1", "not a host name"),
            ("http://a:80", "not a host name"),
            (":7100", "not a host name"),
            ("a:65536", "not a port"),
        ] {
            let error = Host::with_port(text).expect_err(text).to_string();
            assert!(error.contains(cause), "{text}: {error}");
        }
        for text in ["node1", "3.example.com", "10.0.0.1.nip.io", "a_b.example.", "[fe80::1]"] {
            assert_eq!(Host::with_port(text).unwrap().0.to_string(), text);
        }
    }
}
