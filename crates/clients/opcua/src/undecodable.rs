//! Finding the variable whose value ends each session.
//!
//! The library decodes an answer whole, and does not say which value it failed on. So the next session
//! reads them one by one, and the one at which that ends in the same way is left out from then on.

use std::collections::HashSet;

use anyhow::{Error, Result};
use opcua::client::Session;
use opcua::types::{AttributeId, DataValue, NodeId, StatusCode};

use crate::browse::{self, Found};

#[derive(Default)]
pub struct Undecodable {
    known: HashSet<NodeId>,
    is_sought: bool,
    being_read: Option<NodeId>,
}

impl Undecodable {
    pub async fn leave_out(&mut self, session: &Session, found: &mut Found) -> Result<()> {
        let known = found.variables.extract_if(.., |it| self.known.contains(&it.id));
        found.left_out.extend(known.map(|it| (it.path, "its value could not be decoded".into())));
        if self.is_sought {
            for variable in &found.variables {
                self.read(session, &variable.id).await?;
            }
            self.is_sought = false;
        }
        Ok(())
    }

    /// `None` if reading it has ended a session before.
    pub async fn read(&mut self, session: &Session, id: &NodeId) -> Result<Option<DataValue>> {
        if self.known.contains(id) {
            return Ok(None);
        }
        self.being_read = Some(id.clone());
        let value = browse::read(session, id, AttributeId::Value).await?;
        self.being_read = None;
        Ok(Some(value))
    }

    /// Call it with whatever ended each session.
    pub fn learn(&mut self, failure: &Error) {
        let of_request = failure.downcast_ref().map(opcua::types::Error::status);
        let status = of_request.or(failure.downcast_ref().copied());
        self.is_sought = status.is_some_and(|it| {
            [StatusCode::BadDecodingError, StatusCode::BadEncodingLimitsExceeded].contains(&it)
        });
        self.known.extend(self.being_read.take().filter(|_| self.is_sought));
    }
}
