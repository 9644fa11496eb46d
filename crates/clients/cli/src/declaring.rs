//! Signing a declaration with a key file.
//!
//! The node may be captured. So the challenge and the words are worked out here, and the declaration is first compared
//! with what was asked for.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tidewatch_api_types::{DeclarationDraft, DeclarationSigning, SavedDeclaration};
use tidewatch_client::{Client, ClientError};
use tidewatch_ledger::{Declaration, Says};

use crate::signing::{Keys, Signer};
use crate::{Common, print};

/// What every command that makes a declaration takes.
#[derive(Debug, clap::Args)]
pub struct Declaring {
    #[command(flatten)]
    keys: Keys,
    #[command(flatten)]
    pub common: Common,
}

pub struct Declarer {
    pub client: Client,
    signer: Signer,
    is_json: bool,
}

impl Declaring {
    pub fn open(&self) -> Result<Declarer> {
        ensure!(self.keys.files().len() == 1, "one person signs this: give one --key");
        let client = self.common.connection.client()?;
        let signer = self.keys.open(&client)?.remove(0);
        Ok(Declarer { client, signer, is_json: self.common.json })
    }
}

impl Declarer {
    /// Has the node draft what `asked` describes, signs that if it `is_faithful`, and says that it is saved.
    pub fn declare(
        &self,
        path: &str,
        asked: &impl Serialize,
        is_faithful: impl FnOnce(&Says) -> bool,
    ) -> Result<Declaration> {
        let DeclarationDraft { declaration, fleet, .. } =
            self.client.post(path, asked).context("nothing was saved")?;
        ensure!(
            is_faithful(&declaration.says),
            "the node drafted something else than was asked for. Nothing was signed. REPORT THIS, and use another node"
        );
        declaration.words().iter().for_each(|line| eprintln!("{}", print::plain(line)));
        let signing = self.signer.sign_declaration(&declaration, fleet)?;
        let signed = DeclarationSigning { declaration, signing };
        let saved: SavedDeclaration =
            self.client.post("/v1/declarations", &signed).map_err(|error| {
                let is_refused = matches!(&error, ClientError::Problem(it) if it.status < 500);
                let outcome =
                    if is_refused { "nothing was saved" } else { "it may or may not be saved" };
                anyhow::Error::from(error).context(outcome)
            })?;
        match (self.is_json, saved.only_here) {
            (true, _) => print::json(&saved),
            (_, false) => print::line("saved"),
            (_, true) => print::line(
                "saved, but this node is not live: others may not hear of it until its links are back. Use the radio too.",
            ),
        }
        Ok(signed.declaration)
    }
}
