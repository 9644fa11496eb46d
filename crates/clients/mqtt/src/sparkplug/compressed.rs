//! Tahu's clients can wrap any message in another, whose `body` is the first one compressed.

use std::io::Read;

use anyhow::{Context, Result, bail, ensure};
use flate2::read::{MultiGzDecoder, ZlibDecoder};
use srad_types::payload::{Message, Payload, metric};

use crate::broker::PAYLOAD_BYTES_MAX;

const WRAPPER: &str = "SPBV1.0_COMPRESSED";

/// What a message inflates to has the same bound as one that is sent plain.
pub fn decode(bytes: &[u8]) -> Result<Payload> {
    let outer = Payload::decode(bytes)?;
    if outer.uuid() != WRAPPER {
        return Ok(outer);
    }
    let named = outer.metrics.iter().find(|it| it.name() == "algorithm");
    let algorithm = match named.and_then(|it| it.value.as_ref()) {
        Some(metric::Value::StringValue(name)) => name.to_uppercase(),
        _ => "DEFLATE".into(),
    };
    let inflating: Box<dyn Read> = match algorithm.as_str() {
        "GZIP" => Box::new(MultiGzDecoder::new(outer.body())),
        "DEFLATE" => Box::new(ZlibDecoder::new(outer.body())),
        _ => bail!("it is compressed by {algorithm}, and not by GZIP or DEFLATE"),
    };
    let mut plain = Vec::new();
    (inflating.take(PAYLOAD_BYTES_MAX as u64 + 1).read_to_end(&mut plain))
        .context("it can't be inflated")?;
    ensure!(plain.len() <= PAYLOAD_BYTES_MAX, "it inflates to over {PAYLOAD_BYTES_MAX} bytes");
    let inner = Payload::decode(&plain[..])?;
    ensure!(inner.uuid() != WRAPPER, "it is compressed twice");
    let (seq, timestamp) = (inner.seq.or(outer.seq), inner.timestamp.or(outer.timestamp));
    Ok(Payload { seq, timestamp, ..inner })
}

#[cfg(test)]
mod tests {
    use flate2::Compression;
    use flate2::read::ZlibEncoder;

    use super::*;

    fn wrapped(inner: &[u8]) -> Payload {
        let mut body = Vec::new();
        ZlibEncoder::new(inner, Compression::best()).read_to_end(&mut body).unwrap();
        Payload { uuid: Some(WRAPPER.into()), body: Some(body), seq: Some(7), ..Payload::default() }
    }

    #[test]
    fn only_a_whole_message_of_bounded_size_is_unwrapped() {
        let of = |bytes| Payload { body: Some(vec![0; bytes]), ..Payload::default() };
        let read = |outer: &Payload| decode(&outer.encode_to_vec());
        let mut sound = wrapped(&of(1000).encode_to_vec());
        assert_eq!(read(&sound).unwrap(), Payload { seq: Some(7), ..of(1000) });
        assert!(read(&wrapped(&of(PAYLOAD_BYTES_MAX).encode_to_vec())).is_err());
        assert!(read(&wrapped(&sound.encode_to_vec())).is_err());
        sound.body.as_mut().unwrap().truncate(4);
        assert!(read(&sound).is_err());
    }
}
