//! A permit as text and as a QR code.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use data_encoding::BASE32_NOPAD;
use qrcode::{EcLevel, QrCode};
use tidewatch_fleet::{BlsSignature, MemberId, Timestamp, codec};
use tidewatch_ledger::{Check, Permit, Stamp};

/// With base 32 it is all of the characters that a QR code packs most tightly.
const PREFIX: &str = "TIDEWATCH-PERMIT:";

/// About 130 modules a side, which a phone still reads from another's screen. Changes of roster
/// come along only as far as this allows.
const BYTES_USUAL_MAX: usize = 1400;

/// Time to step across. A permit is paper, and can't follow a plant that falls silent afterwards.
pub const BOARD_WITHIN: Duration = Duration::from_secs(5 * 60);

pub const NOTICE: &str = "This proves that it was granted at that time. It does NOT prove that it \
                          still stands: check at a live node before boarding.";

/// What the fleet signed, then the stamp of the node that checked the turbine, and then the time to board by.
/// The stamp has the node's id in two bytes, a byte that is 1 if no plant was heard, and the signature.
pub fn encode(mut permit: Permit, check: Check, stamp: Stamp) -> String {
    while codec::encoded_len(&permit) > BYTES_USUAL_MAX && !permit.successions.is_empty() {
        permit.successions.remove(0);
    }
    let stamp =
        [&stamp.by.0.to_be_bytes()[..], &[check.no_plant_is_heard.into()], &stamp.signature.0];
    let [permit, stamp] =
        [codec::encode(&permit), stamp.concat()].map(|it| BASE32_NOPAD.encode(&it));
    format!("{PREFIX}{permit}:{stamp}:{}", check.board_by.0)
}

/// What the first code in a text says of its check, as yet unverified. Release 0.4.0 stamped none.
pub fn check_in(text: &str) -> Result<Option<(Check, Stamp)>> {
    let rest = text.split(PREFIX).nth(1).unwrap_or_default();
    let code = rest.split(|it: char| !it.is_ascii_alphanumeric() && it != ':').next();
    match Vec::from_iter(code.unwrap_or_default().split(':'))[..] {
        [_, stamp, board_by, ..] => {
            read_check(stamp, board_by).map(Some).context("the code is damaged")
        }
        _ => Ok(None),
    }
}

fn read_check(stamp: &str, board_by: &str) -> Option<(Check, Stamp)> {
    let stamp = BASE32_NOPAD.decode(stamp.as_bytes()).ok()?;
    let (&[high, low, no_plant @ 0..=1], signature) = stamp.split_first_chunk()? else {
        return None;
    };
    let (by, signature) = (u16::from_be_bytes([high, low]), signature.try_into().ok()?);
    let board_by = Timestamp(board_by.parse().ok()?);
    let check = Check { board_by, no_plant_is_heard: no_plant == 1 };
    Some((check, Stamp { by: MemberId(by), signature: BlsSignature(signature) }))
}

/// From any text that has a permit's code in it, such as a scanner's output or a printed permit.
pub fn decode(text: &str) -> Result<Permit> {
    let digits_of =
        |it: &str| String::from_iter(it.chars().take_while(char::is_ascii_alphanumeric));
    let mut codes = text.split(PREFIX).skip(1).map(digits_of);
    let digits = codes.next().context("there is no permit's code in it")?;
    ensure!(codes.all(|it| it == digits), "there is more than one permit's code in it");
    let bytes = BASE32_NOPAD.decode(digits.as_bytes()).context("the code is damaged")?;
    codec::decode(&bytes).context("the code is damaged")
}

pub fn qr(code: &str) -> Result<QrCode> {
    QrCode::with_error_correction_level(code, EcLevel::L).ok().context("it does not fit a QR code")
}
