//! A permit as text and as a QR code.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use data_encoding::BASE32_NOPAD;
use qrcode::{EcLevel, QrCode};
use tidewatch_fleet::{Timestamp, codec};
use tidewatch_ledger::Permit;

/// With base 32 it is all of the characters that a QR code packs most tightly.
const PREFIX: &str = "TIDEWATCH-PERMIT:";

/// About 130 modules a side, which a phone still reads from another's screen. Changes of roster
/// come along only as far as this allows.
const BYTES_USUAL_MAX: usize = 1400;

/// Time to step across. A permit is paper, and can't follow a plant that falls silent afterwards.
pub const BOARD_WITHIN: Duration = Duration::from_secs(5 * 60);

pub const NOTICE: &str = "This proves that it was granted at that time. It does NOT prove that it \
                          still stands: check at a live node before boarding.";

/// The time to board by follows the signed part. Nobody signs that time, so a checker may use it only
/// to turn a permit down.
pub fn encode(mut permit: Permit, board_by: Timestamp) -> String {
    while codec::encoded_len(&permit) > BYTES_USUAL_MAX && !permit.successions.is_empty() {
        permit.successions.remove(0);
    }
    format!("{PREFIX}{}:{}", BASE32_NOPAD.encode(&codec::encode(&permit)), board_by.0)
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
