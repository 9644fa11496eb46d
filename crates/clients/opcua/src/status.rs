//! What a value's status says of it.
//!
//! Some servers pass on OPC Classic's qualities as they are. No status of OPC UA is from 1 to 255, and by its
//! severity each of them would be good.

use opcua::types::StatusCode;
use tidewatch_api_types::Quality;
use tidewatch_mqtt::payload::quality_of_code;

const CLASSIC_GOOD: u32 = 0xc0;
/// Says only that the bits below it are in use.
const HAS_INFO: u32 = 0x400;

pub fn quality(status: StatusCode) -> Quality {
    match status.bits() {
        classic @ 1..256 => quality_of_code(classic),
        _ if status.is_good() => Quality::Good,
        _ if status.is_uncertain() => Quality::Uncertain,
        _ => Quality::Bad,
    }
}

/// Good, and nothing more. Other good codes say that a value is forced, edited or made up.
pub fn is_plainly_good(status: StatusCode) -> bool {
    [0, HAS_INFO, CLASSIC_GOOD].contains(&status.bits())
}
