//! Whether a server stands by its data.
//!
//! A server whose program has stopped may go on answering with its last values, and call them good. The standard gives it
//! two ways to disown them: its state and its service level. Some servers never set a level and leave it at 0, which
//! also means "in maintenance". Nothing that a server sends tells the two apart, so its source's settings must.

use anyhow::Result;
use opcua::client::Session;
use opcua::types::{AttributeId, DataValue, ServerState, StatusCode, VariableId};

use crate::browse;
use crate::config::Source;

/// The answers of a server that lacks a variable, or hides it. They say nothing of the server's health.
const NOT_OFFERED: [StatusCode; 7] = [
    StatusCode::BadNodeIdUnknown,
    StatusCode::BadNodeIdInvalid,
    StatusCode::BadAttributeIdInvalid,
    StatusCode::BadNotReadable,
    StatusCode::BadNotSupported,
    StatusCode::BadNotImplemented,
    StatusCode::BadUserAccessDenied,
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Sound,
    /// The server can't serve all of its data, and need not say which part.
    Degraded,
    Down,
}

pub async fn health_of(source: &Source, session: &Session) -> Result<Health> {
    let read = async |id: VariableId| browse::read(session, &id.into(), AttributeId::Value).await;
    let (state, level) = tokio::try_join!(
        read(VariableId::Server_ServerStatus_State),
        read(VariableId::Server_ServiceLevel)
    )?;
    Ok(judge(&state, &level, !source.has_no_service_level))
}

fn number(data: &DataValue) -> Option<i32> {
    data.value.clone().filter(|_| !data.status().is_bad())?.try_cast_to().ok()
}

fn judge(state: &DataValue, level: &DataValue, sets_a_level: bool) -> Health {
    // A server in `CommunicationFault` has lost a device of its own, and marks that device's values.
    let running = [ServerState::Running, ServerState::CommunicationFault].map(|it| it as i32);
    let has_failed = state.status().is_bad() && !NOT_OFFERED.contains(&state.status());
    match number(level) {
        _ if has_failed || number(state).is_some_and(|it| !running.contains(&it)) => Health::Down,
        Some(200..) => Health::Sound,
        Some(2..) => Health::Degraded,
        Some(1) => Health::Down,
        _ if sets_a_level => Health::Down,
        _ => Health::Sound,
    }
}

#[cfg(test)]
mod tests {
    use super::Health::*;
    use super::*;

    fn failed(status: StatusCode) -> DataValue {
        DataValue { status: Some(status), ..DataValue::default() }
    }

    #[test]
    fn a_server_that_sets_a_service_level_is_judged_by_its_range() {
        let running = DataValue::value_only(ServerState::Running as i32);
        let at = |level: u8| judge(&running, &DataValue::value_only(level), true);
        assert_eq!(
            [0, 1, 2, 199, 200, 255].map(at),
            [Down, Down, Degraded, Degraded, Sound, Sound]
        );
        assert_eq!(judge(&running, &failed(StatusCode::BadOutOfService), true), Down);
    }

    #[test]
    fn a_server_that_is_declared_to_have_no_service_level_is_judged_by_its_state() {
        let by = |state: DataValue| judge(&state, &DataValue::value_only(0u8), false);
        assert_eq!(by(DataValue::value_only(ServerState::Running as i32)), Sound);
        assert_eq!(by(DataValue::value_only(ServerState::Suspended as i32)), Down);
        assert_eq!(by(failed(StatusCode::BadNodeIdUnknown)), Sound);
        assert_eq!(by(failed(StatusCode::BadServerHalted)), Down);
    }
}
