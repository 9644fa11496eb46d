//! Who may use this node's API, and for what.
//!
//! The file holds only hashes, so reading it gives nobody a way in. The node reads it afresh for
//! each request, so a revoked token is dead as soon as the command returns.
//! It lives beside `data/`, not in it, so that restoring an old disk revives no token.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
pub use tidewatch_api_types::Role;
use tidewatch_fleet::Hash;

const FILE: &str = "tokens.json";

/// A token's name is signed into every proposal that it makes.
pub const NAME_BYTES_MAX: usize = 32;

/// Keeps the file cheap to read for each request.
pub const TOKENS_MAX: usize = 256;

/// Whoever was given a token.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bearer {
    pub name: String,
    pub role: Role,
}

#[derive(Serialize, Deserialize)]
struct Token {
    #[serde(flatten)]
    bearer: Bearer,
    hash: Hash,
}

/// The file, as it was read at one moment.
#[derive(Default)]
pub struct Issued(Vec<Token>);

impl Issued {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Hashes are compared, so the time taken says nothing about any secret.
    pub fn bearer(&self, secret: &str) -> Option<Bearer> {
        let shown = hash(secret);
        self.0.iter().find(|token| token.hash == shown).map(|token| token.bearer.clone())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    #[error("{0:?} can't name a token: use 1 to {NAME_BYTES_MAX} letters, digits and . _ - @")]
    BadName(String),
    #[error("a token named {0} exists already. Revoke it first, or pick another name")]
    Taken(String),
    #[error("no token is named {0}, so nothing was revoked. `tidewatch token list` shows them all")]
    Unknown(String),
    #[error("this node has {TOKENS_MAX} tokens, which is the most. Revoke one first")]
    Full,
    #[error("can't use {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
}

/// The tokens of one node.
#[derive(Debug, Clone)]
pub struct Tokens {
    node_dir: PathBuf,
}

impl Tokens {
    pub fn at(node_dir: &Path) -> Tokens {
        Tokens { node_dir: node_dir.to_owned() }
    }

    pub fn path(&self) -> PathBuf {
        self.node_dir.join(FILE)
    }

    /// Returns the secret, which is kept nowhere.
    pub fn issue(&self, name: &str, role: Role) -> Result<String, TokenError> {
        let allowed = |c: char| c.is_ascii_alphanumeric() || "._-@".contains(c);
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.chars().all(allowed) {
            return Err(TokenError::BadName(name.into()));
        }
        let secret = format!("tw_{}", Hash(rand::random()));
        let _lock = self.lock().map_err(|cause| self.failed(cause))?;
        let mut tokens = self.read()?;
        if tokens.iter().any(|token| token.bearer.name == name) {
            return Err(TokenError::Taken(name.into()));
        }
        if tokens.len() >= TOKENS_MAX {
            return Err(TokenError::Full);
        }
        tokens.push(Token { bearer: Bearer { name: name.into(), role }, hash: hash(&secret) });
        self.replace(&tokens).map_err(|cause| self.failed(cause))?;
        Ok(secret)
    }

    pub fn revoke(&self, name: &str) -> Result<(), TokenError> {
        let _lock = self.lock().map_err(|cause| self.failed(cause))?;
        let mut tokens = self.read()?;
        let at = tokens.iter().position(|token| token.bearer.name == name);
        let revoked = tokens.remove(at.ok_or_else(|| TokenError::Unknown(name.into()))?);
        let written = self.replace(&tokens).or_else(|cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => self.strike(revoked.hash),
            _ => Err(cause),
        });
        written.map_err(|cause| self.failed(cause))
    }

    /// Writes zeros over a hash, which takes no room. Half done, it leaves the file sound.
    fn strike(&self, hash: Hash) -> io::Result<()> {
        let at = fs::read_to_string(self.path())?.find(&hash.to_string());
        let (at, file) =
            (at.ok_or(io::ErrorKind::StorageFull)?, File::options().write(true).open(self.path())?);
        file.write_all_at(Hash::ZERO.to_string().as_bytes(), at as u64)?;
        file.sync_all()
    }

    pub fn list(&self) -> Result<Vec<Bearer>, TokenError> {
        Ok(self.read()?.into_iter().map(|token| token.bearer).collect())
    }

    pub fn bearer(&self, secret: &str) -> Result<Option<Bearer>, TokenError> {
        Ok(self.issued()?.and_then(|issued| issued.bearer(secret)))
    }

    fn read(&self) -> Result<Vec<Token>, TokenError> {
        Ok(self.issued()?.unwrap_or_default().0)
    }

    /// None if there is no file, or nothing in it.
    pub fn issued(&self) -> Result<Option<Issued>, TokenError> {
        let mut tokens: Vec<Token> =
            match File::open(self.path()).and_then(tidewatch_host::files::read_text) {
                Ok(text) if text.is_empty() => return Ok(None),
                Ok(text) => serde_json::from_str(&text).map_err(|bad| self.failed(bad.into())),
                Err(absent) if absent.kind() == io::ErrorKind::NotFound => return Ok(None),
                Err(cause) => Err(self.failed(cause)),
            }?;
        tokens.retain(|token| token.hash != Hash::ZERO);
        Ok(Some(Issued(tokens)))
    }

    /// Or an issue that raced a revocation could put the revoked token back.
    /// The file is locked, not the folder, whose lock the running node holds.
    fn lock(&self) -> io::Result<File> {
        loop {
            let file = File::options().append(true).create(true).mode(0o600).open(self.path())?;
            file.lock()?;
            // Whoever held the lock before may have replaced the file.
            if file.metadata()?.ino() == fs::metadata(self.path())?.ino() {
                return Ok(file);
            }
        }
    }

    fn replace(&self, tokens: &[Token]) -> io::Result<()> {
        // A temporary file is private from its first byte.
        let mut file = tempfile::NamedTempFile::new_in(&self.node_dir)?;
        file.write_all(&serde_json::to_vec_pretty(tokens)?)?;
        file.as_file().sync_all()?;
        file.persist(self.path())?;
        File::open(&self.node_dir)?.sync_all()
    }

    fn failed(&self, cause: io::Error) -> TokenError {
        TokenError::File { path: self.path(), cause }
    }
}

fn hash(secret: &str) -> Hash {
    Hash::of("token", secret)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn the_file_is_private_and_gives_no_secret_away() {
        let dir = tempfile::tempdir().unwrap();
        let tokens = Tokens::at(dir.path());
        let secret = tokens.issue("ada", Role::Viewer).unwrap();
        assert_eq!(tokens.bearer(&secret).unwrap().unwrap().role, Role::Viewer);
        assert_eq!(fs::metadata(tokens.path()).unwrap().permissions().mode() & 0o777, 0o600);
        assert!(!fs::read_to_string(tokens.path()).unwrap().contains(&secret[3..]));
        assert_eq!(tokens.bearer(&hash(&secret).to_string()).unwrap(), None);
    }

    #[test]
    fn changes_made_at_once_are_all_kept() {
        let dir = tempfile::tempdir().unwrap();
        let tokens = &Tokens::at(dir.path());
        let revoked = tokens.issue("leaver", Role::Operator).unwrap();
        std::thread::scope(|threads| {
            for n in 0..8 {
                threads.spawn(move || tokens.issue(&format!("joiner{n}"), Role::Viewer).unwrap());
            }
            tokens.revoke("leaver").unwrap();
        });
        assert_eq!(tokens.list().unwrap().len(), 8);
        assert_eq!(tokens.bearer(&revoked).unwrap(), None);
    }

    #[test]
    fn a_damaged_file_is_an_error_and_is_not_overwritten() {
        let dir = tempfile::tempdir().unwrap();
        let tokens = Tokens::at(dir.path());
        fs::write(tokens.path(), "[{").unwrap();
        assert!(tokens.bearer("anything").is_err());
        assert!(tokens.issue("ada", Role::Viewer).is_err());
        assert_eq!(fs::read_to_string(tokens.path()).unwrap(), "[{");
    }
}
