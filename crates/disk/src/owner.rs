//! A file in a data directory that says whose data it holds, so that no other node overwrites it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::durable::{self, at};

/// Holds a line that names the owner, and a line with that one's hash.
pub const FILE: &str = ".owner";

/// Marks `dir` as `owner`'s, and creates it if need be. Fails if it is another's.
///
/// `owner` names the node and its chain, such as `ledger 0 of chain 5f1c…`.
pub fn claim(dir: &Path, owner: &str) -> io::Result<()> {
    check(dir, owner)?;
    let (path, text) = (dir.join(FILE), text_for(owner));
    if fs::read(&path).is_ok_and(|found| found == text.as_bytes()) {
        return Ok(());
    }
    durable::create_dir(dir)?;
    durable::write(&path, text.as_bytes())
}

/// Fails with `AlreadyExists` if `dir` is marked as another's. Returns whether it has a mark.
pub fn check(dir: &Path, owner: &str) -> io::Result<bool> {
    let path = dir.join(FILE);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        bytes => bytes.map_err(at(&path))?,
    };
    let text = String::from_utf8_lossy(&bytes);
    let found = text.lines().next().unwrap_or_default();
    // A damaged mark must not keep a node from its own data.
    if found == owner || text != text_for(found) {
        return Ok(true);
    }
    let message = format!(
        "{} holds the data of {found}, and this node is {owner}; give it its own directory, or an \
         empty one",
        dir.display()
    );
    Err(io::Error::new(ErrorKind::AlreadyExists, message))
}

fn text_for(owner: &str) -> String {
    format!("{owner}\n{}\n", blake3::hash(owner.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_is_refused_to_all_but_its_owner_who_also_gets_it_if_the_mark_is_damaged() {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().join("data");
        assert!(!check(&dir, "ann").unwrap());
        claim(&dir, "ann").and_then(|()| claim(&dir, "ann")).unwrap();
        assert!(claim(&dir, "bob").unwrap_err().to_string().contains("the data of ann"));

        let sound = fs::read(dir.join(FILE)).unwrap();
        for bit in 0..sound.len() * 8 {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            fs::write(dir.join(FILE), flipped).unwrap();
            assert!(check(&dir, "ann").unwrap());
        }
        claim(&dir, "ann").unwrap();
        assert!(check(&dir, "bob").is_err());
    }
}
