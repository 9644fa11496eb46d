//! Sources that send their issuers' certificates after their own, as the standard allows.
//!
//! The library parses exactly one, in three places: an endpoint, the answer to `CreateSession`, and the
//! header of the answer that opens a channel. Each source is trusted by itself, so issuers are left out.

use std::io::Cursor;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use opcua::client::transport::RequestRecv;
use opcua::core::comms::message_chunk::MessageChunkHeader;
use opcua::core::comms::secure_channel::SecureChannel;
use opcua::core::comms::security_header::AsymmetricSecurityHeader;
use opcua::core::{RequestMessage, ResponseMessage};
use opcua::crypto::{KeySize, PrivateKey};
use opcua::types::{ByteString, SimpleBinaryDecodable, SimpleBinaryEncodable};
use tokio::sync::{mpsc, oneshot};
use x509_parser::parse_x509_certificate;

/// The first certificate. What is no chain is left for its reader to refuse.
pub fn leaf(chain: &ByteString) -> ByteString {
    let bytes = chain.as_ref();
    match parse_x509_certificate(bytes) {
        Ok((issuers, _)) => bytes[..bytes.len() - issuers.len()].into(),
        Err(_) => chain.clone(),
    }
}

/// The same requests, but the answer to `CreateSession` will have the source's own certificate alone.
pub fn answered_with_leaf(mut requests: RequestRecv) -> RequestRecv {
    let (pass_on, passed) = mpsc::channel(1);
    tokio::spawn(async move {
        while let Some(mut message) = requests.recv().await {
            if matches!(message.request, RequestMessage::CreateSession(_))
                && let Some(asker) = message.callback.take()
            {
                let (callback, answer) = oneshot::channel();
                message.callback = Some(callback);
                tokio::spawn(async move {
                    let Ok(mut answer) = answer.await else { return };
                    if let Ok(ResponseMessage::CreateSession(created)) = &mut answer {
                        created.server_certificate = leaf(&created.server_certificate);
                    }
                    let _ = asker.send(answer);
                });
            }
            if pass_on.send(message).await.is_err() {
                return;
            }
        }
    });
    passed
}

/// A frame as the library can take it. The header of one that opens a channel is signed, so its chain
/// can't be cut short. That frame is decrypted and checked here, and handed on in the clear.
pub fn unsealed(frame: Bytes, channel: &SecureChannel, own_key: &PrivateKey) -> Result<Bytes> {
    if !frame.starts_with(b"OPN") {
        return Ok(frame);
    }
    let (mut cursor, options) = (Cursor::new(&frame[..]), channel.decoding_options());
    let mut header = MessageChunkHeader::decode(&mut cursor, &options)?;
    let chain = AsymmetricSecurityHeader::decode(&mut cursor, &options)?.sender_certificate;
    if leaf(&chain) == chain {
        return Ok(frame);
    }
    let (headers, sealed) = frame.split_at(cursor.position() as usize);
    ensure!(sealed.len() % own_key.size() == 0, "it is not sealed for this bridge's key");
    let (policy, mut plain) = (channel.security_policy(), vec![0; sealed.len()]);
    let length = policy.asymmetric_decrypt(own_key, sealed, &mut plain)?;
    let trusted_key = channel.remote_cert().context("no certificate is trusted")?.public_key()?;
    let signed = length.checked_sub(trusted_key.size()).context("it has no signature")?;
    // The body keeps its padding, which the decoder never reaches.
    let (body, signature) = plain[..length].split_at(signed);
    policy.asymmetric_verify_signature(&trusted_key, &[headers, body].concat(), signature)?;

    let clear = AsymmetricSecurityHeader::none().encode_to_vec();
    header.message_size = (header.byte_len() + clear.len() + body.len()).try_into()?;
    Ok([&header.encode_to_vec(), &clear, body].concat().into())
}
