//! What one person signs outside the order, such as a sighting or the acknowledgement of an alarm.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use tidewatch_ledger::Declaration;
use utoipa::ToSchema;

use crate::{Signing, Time};

/// A declaration that waits for its signature. The node keeps nothing of it, so it outlasts a restart.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct DeclarationDraft {
    /// The challenge, which is signed just as a decision's draft is.
    #[schema(value_type = String)]
    pub id: Hash,
    /// All that a signature agrees to, in sentences. Show them before anyone signs.
    pub words: Vec<String>,
    /// Send it back unchanged. With `fleet`, it lets a client work out the challenge and the words for itself.
    #[schema(value_type = Object)]
    pub declaration: Declaration,
    #[schema(value_type = String)]
    pub fleet: Hash,
    /// It can't be signed after this.
    pub expires_at: Time,
    /// The register's signing page. A passkey counts only if it is used there.
    pub signing_origin: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeclarationSigning {
    /// As its draft had it.
    #[schema(value_type = Object)]
    pub declaration: Declaration,
    pub signing: Signing,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct SavedDeclaration {
    #[schema(value_type = String)]
    pub id: Hash,
    pub signed_by: String,
    /// This node is not live, so others may not hear of it until its links are back.
    pub only_here: bool,
}
