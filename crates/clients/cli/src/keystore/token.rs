//! An Ed25519 key that is made inside a PKCS#11 token, and can't be taken out of it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::types::AuthPin;
use pkcs8::der::Encode;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{PublicKey, Signature};

use super::encrypted::ED25519;

/// Where a key is. There is no secret in it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reference {
    library: PathBuf,
    token_label: String,
    #[serde(with = "hex")]
    id: Vec<u8>,
    pub key: PublicKey,
}

pub struct TokenKey {
    session: Session,
    secret: ObjectHandle,
    pub public: PublicKey,
}

impl Reference {
    pub fn generate(library: &Path, token_label: &str, pin: &str) -> Result<Reference> {
        let (session, id) =
            (log_in(library, token_label, pin)?, rand::random::<[u8; 8]>().to_vec());
        let both = [
            Attribute::Token(true),
            Attribute::Id(id.clone()),
            Attribute::Label("tidewatch".into()),
        ];
        let public = [Attribute::Verify(true), Attribute::EcParams(ED25519.to_der()?)];
        let secret = [
            Attribute::Sign(true),
            Attribute::Private(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
        ];
        let (public, secret) = ([&both[..], &public].concat(), [&both[..], &secret].concat());
        let (public, _) = session
            .generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &secret)
            .context("the token can't make an Ed25519 key")?;
        // Some tokens wrap the point in DER, and some don't.
        let key = match &session.get_attributes(public, &[AttributeType::EcPoint])?[..] {
            [Attribute::EcPoint(point)] => point.last_chunk().copied().map(PublicKey),
            _ => None,
        };
        let key = key.context("the token does not give the key's public half")?;
        Ok(Reference { library: library.into(), token_label: token_label.into(), id, key })
    }

    pub fn open(self, pin: &str) -> Result<TokenKey> {
        let session = log_in(&self.library, &self.token_label, pin)?;
        let wanted = [Attribute::Class(ObjectClass::PRIVATE_KEY), Attribute::Id(self.id)];
        let secret = session.find_objects(&wanted)?.pop().context("the token has no such key")?;
        Ok(TokenKey { session, secret, public: self.key })
    }
}

impl TokenKey {
    pub fn sign(&self, message: &[u8]) -> Result<Signature> {
        let ed25519 = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let signature = self.session.sign(&ed25519, self.secret, message);
        Ok(Signature(signature.context("the token would not sign")?.as_slice().try_into()?))
    }
}

fn log_in(library: &Path, label: &str, pin: &str) -> Result<Session> {
    let tokens =
        Pkcs11::new(library).with_context(|| format!("can't load {}", library.display()))?;
    match tokens.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
        // By another key that signs at this terminal.
        Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
        outcome => outcome?,
    }
    let is_labelled = |&slot: &_| tokens.get_token_info(slot).is_ok_and(|it| it.label() == label);
    let slot = tokens.get_slots_with_token()?.into_iter().find(is_labelled);
    let slot = slot.with_context(|| format!("no token labelled {label:?} is plugged in"))?;
    let session = tokens.open_rw_session(slot)?;
    match session.login(UserType::User, Some(&AuthPin::new(pin.into()))) {
        Err(Error::Pkcs11(RvError::PinIncorrect, _)) => {
            anyhow::bail!("the PIN is wrong. A token may lock itself after a few tries")
        }
        outcome => outcome.map(|()| session).context("can't log in to the token"),
    }
}
