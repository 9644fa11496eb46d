//! A person's key at rest: encrypted under a passphrase, or inside a PKCS#11 token.
//!
//! Either way it is named by one file, so commands need not care which. A node's key is not kept
//! like this, since a node must start again with nobody there.

mod encrypted;
mod token;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{env, fmt};

use anyhow::{Context, Result, ensure};
use tidewatch_fleet::{Crypto, Hash, PublicKey, Purpose, SecretKey, Signature, Statement};
use tidewatch_host::files;
use tidewatch_storage::folder;

use self::token::{Reference, TokenKey};

/// For scripts. It holds the passphrase, or the token's PIN.
const PASSPHRASE_VARIABLE: &str = "TIDEWATCH_PASSPHRASE";
/// Whoever steals the file can guess without limit. A token counts wrong PINs itself.
const PASSPHRASE_CHARACTERS_MIN: usize = 12;

/// Where a new key is to be kept, as a command line gives it.
#[derive(Debug, clap::Args)]
pub struct KeyStorage {
    /// Make the key inside a hardware token, through this PKCS#11 library. The key's file then holds no
    /// secret.
    #[arg(long, value_name = "LIBRARY", requires = "token_label")]
    pkcs11: Option<PathBuf>,
    /// The label of the hardware token.
    #[arg(long, value_name = "LABEL", requires = "pkcs11")]
    token_label: Option<String>,
}

impl KeyStorage {
    /// Makes a key, and writes its file at `path`, with the public half beside it.
    pub fn create(&self, path: &Path) -> Result<PublicKey> {
        ensure!(!path.exists(), "{} exists, and was left as it is", path.display());
        let (public, text) = match self.pkcs11.as_ref().zip(self.token_label.as_ref()) {
            Some((library, label)) => {
                let reference = Reference::generate(library, label, &ask("The token's PIN")?)?;
                (reference.key, toml::to_string(&reference)?)
            }
            None => {
                let key = SecretKey::from_seed(rand::random());
                (key.public(), encrypted::seal(&key, &new_passphrase()?)?)
            }
        };
        files::create_secret(path, &text)?;
        files::write(&path.with_added_extension("pub"), format!("{public}\n"))?;
        Ok(public)
    }
}

/// A key that is unlocked, and can sign.
#[derive(Clone)]
pub struct Key(Held);

#[derive(Clone)]
enum Held {
    InMemory(Arc<SecretKey>),
    /// A token's session serves one thread at a time.
    InToken(PublicKey, Arc<Mutex<TokenKey>>),
}

impl fmt::Debug for Key {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(to, "the key of {}", self.public())
    }
}

impl Key {
    /// Asks for the passphrase or the PIN. The bare keys of a trial fleet need neither.
    pub fn open(path: &Path) -> Result<Key> {
        let (text, name) = (files::read(path)?, path.display());
        let held = if text.contains("-----BEGIN") {
            let passphrase = ask(&format!("The passphrase of {name}"))?;
            encrypted::open(&text, &passphrase).map(|key| Held::InMemory(key.into()))
        } else if let Ok(reference) = toml::from_str::<Reference>(&text) {
            let key = reference.open(&ask(&format!("The PIN of the token of {name}"))?);
            key.map(|key| Held::InToken(key.public, Mutex::new(key).into()))
        } else {
            folder::read_key(path).map(|key| Held::InMemory(key.into()))
        };
        held.map(Key).with_context(|| format!("can't unlock {name}, so nothing was signed"))
    }

    pub fn public(&self) -> PublicKey {
        match &self.0 {
            Held::InMemory(key) => key.public(),
            Held::InToken(public, _) => *public,
        }
    }

    pub fn sign(&self, crypto: &Crypto, purpose: Purpose, digest: Hash) -> Result<Signature> {
        let signature = match &self.0 {
            Held::InMemory(key) => crypto.sign(key, purpose, digest),
            Held::InToken(_, key) => {
                key.lock().expect("no signing panics").sign(&crypto.message(purpose, digest))?
            }
        };
        // Found out now, and not once the signature has travelled back from an offline machine.
        let statement = Statement { key: self.public(), purpose, digest, signature };
        ensure!(crypto.verify(&statement), "the token's signature is not that of this key");
        Ok(signature)
    }
}

fn ask(what: &str) -> Result<String> {
    env::var(PASSPHRASE_VARIABLE)
        .or_else(|_| rpassword::prompt_password(format!("{what}: ")))
        .with_context(|| format!("there is no terminal to ask at. Set {PASSPHRASE_VARIABLE}"))
}

fn new_passphrase() -> Result<String> {
    let passphrase = ask("A passphrase for the new key")?;
    ensure!(
        passphrase.chars().count() >= PASSPHRASE_CHARACTERS_MIN,
        "a passphrase needs {PASSPHRASE_CHARACTERS_MIN} characters or more. No key was made"
    );
    ensure!(ask("The same again")? == passphrase, "the two differ. No key was made");
    Ok(passphrase)
}
