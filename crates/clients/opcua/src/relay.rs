//! SCADA clients that send their issuers' certificates after their own, as the standard allows.
//!
//! The library's server parses exactly one certificate, and has no hook before that. So it listens on loopback, and
//! this relay passes it each client's frames unchanged, unless the client opens its channel with a chain. The header of
//! that frame is signed, so the relay checks the frame and signs it again as the bridge. The relay then cuts the chain
//! out of `CreateSession`. The server still trusts a client only by that request's certificate, and by the client's
//! signature in `ActivateSession`.

use std::convert::Infallible;
use std::io::Cursor;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Error, Result, bail};
use bytes::Bytes;
use futures_util::StreamExt;
use opcua::core::comms::chunker::Chunker;
use opcua::core::comms::message_chunk::{MessageChunk, MessageChunkHeader};
use opcua::core::comms::message_chunk_info::ChunkInfo;
use opcua::core::comms::secure_channel::{Role, SecureChannel};
use opcua::core::comms::security_header::AsymmetricSecurityHeader;
use opcua::core::{Message, RequestMessage, ResponseMessage};
use opcua::crypto::{CertificateStore, PrivateKey, SecurityPolicy};
use opcua::sync::{Mutex, RwLock};
use opcua::types::{BinaryEncodable, DecodingOptions, MessageSecurityMode, SimpleBinaryDecodable};
use tidewatch_bridge::LOOK_EVERY;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

use crate::session::POLICIES;
use crate::{chains, connection};

/// Twice what the server takes or sends.
const FRAME_BYTES_MAX: usize = 1 << 17;

pub async fn run(listener: TcpListener, server: SocketAddr, pki: &Path) -> Result<Infallible> {
    let store = Arc::new(RwLock::new(CertificateStore::new(pki)));
    loop {
        // A stranger may have used up the open files, and that must not end other clients' sessions.
        let Ok((client, _)) = listener.accept().await else {
            tokio::time::sleep(LOOK_EVERY).await;
            continue;
        };
        let store = store.clone();
        tokio::spawn(async move {
            if let Err(error) = relay(client, server, store).await {
                tracing::debug!(%error, "a client's connection has ended");
            }
        });
    }
}

async fn relay(
    mut client: TcpStream,
    server: SocketAddr,
    store: Arc<RwLock<CertificateStore>>,
) -> Result<()> {
    let mut server = TcpStream::connect(server).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    let channels = Mutex::new(None::<Channels>);
    let request = |frame: Bytes| {
        let mut channels = channels.lock();
        if channels.is_none() && header_with_a_chain(&frame).is_some() {
            *channels = Some(Channels::new(&store)?);
        }
        channels.as_mut().map_or(Ok(frame.clone()), |it| it.request(frame))
    };
    let response =
        |frame: Bytes| channels.lock().as_mut().map_or(Ok(frame.clone()), |it| it.response(frame));
    tokio::select! {
        end = pass_on(from_client, to_server, request) => end,
        end = pass_on(from_server, to_client, response) => end,
    }
}

async fn pass_on(
    from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    adapt: impl Fn(Bytes) -> Result<Bytes>,
) -> Result<()> {
    let mut frames = connection::frames().max_frame_length(FRAME_BYTES_MAX).new_read(from);
    while let Some(frame) = frames.next().await {
        to.write_all(&adapt(frame?.freeze())?).await?;
    }
    Ok(())
}

fn header_with_a_chain(frame: &[u8]) -> Option<AsymmetricSecurityHeader> {
    let (mut cursor, options) = (Cursor::new(frame), DecodingOptions::default());
    MessageChunkHeader::decode(&mut cursor, &options).ok().filter(|_| frame.starts_with(b"OPN"))?;
    let header = AsymmetricSecurityHeader::decode(&mut cursor, &options).ok()?;
    (chains::leaf(&header.sender_certificate) != header.sender_certificate).then_some(header)
}

/// The two halves of a client's channel. They have the same nonces, and so the same symmetric keys.
struct Channels {
    client: SecureChannel,
    server: SecureChannel,
    own_key: PrivateKey,
}

impl Channels {
    fn new(store: &Arc<RwLock<CertificateStore>>) -> Result<Channels> {
        let [client, mut server] = [Role::Server, Role::Client]
            .map(|role| SecureChannel::new(store.clone(), role, Arc::default()));
        server.set_remote_cert(server.cert());
        Ok(Channels { client, server, own_key: store.read().read_own_pkey().map_err(Error::msg)? })
    }

    fn request(&mut self, frame: Bytes) -> Result<Bytes> {
        let Channels { client, server, own_key } = self;
        if let Some(header) = header_with_a_chain(&frame) {
            let uri = header.security_policy_uri.as_ref();
            let policy: SecurityPolicy =
                POLICIES.into_iter().find(|it| it.to_uri() == uri).context("a weak policy")?;
            for channel in [&mut *client, &mut *server] {
                channel.set_security_policy(policy);
                channel.set_security_mode(MessageSecurityMode::SignAndEncrypt);
            }
            client.set_remote_cert_from_byte_string(&chains::leaf(&header.sender_certificate))?;
            let clear = MessageChunk { data: chains::unsealed(frame, client, own_key)? };
            let (info, request) = read(clear, client)?;
            let RequestMessage::OpenSecureChannel(open) = &request else { bail!("no request") };
            client.set_remote_nonce(open.client_nonce.as_ref());
            server.set_local_nonce(open.client_nonce.as_ref());
            return seal(&request, &info, server);
        }
        // The server judges whatever else comes.
        let clear = client.verify_and_remove_security(frame.clone()).map_err(Error::from);
        match clear.and_then(|it| read(it, client)) {
            Ok((info, RequestMessage::CreateSession(mut create))) => {
                create.client_certificate = chains::leaf(&create.client_certificate);
                seal(&RequestMessage::CreateSession(create), &info, server)
            }
            _ => Ok(frame),
        }
    }

    fn response(&mut self, frame: Bytes) -> Result<Bytes> {
        let Channels { client, server, .. } = self;
        if !frame.starts_with(b"OPN") {
            return Ok(frame);
        }
        let (info, response) = read(server.verify_and_remove_security(frame)?, server)?;
        if let ResponseMessage::OpenSecureChannel(opened) = &response {
            client.set_local_nonce(opened.server_nonce.as_ref());
            server.set_remote_nonce(opened.server_nonce.as_ref());
            for channel in [&mut *client, &mut *server] {
                channel.set_security_token(opened.security_token.clone());
                channel.derive_keys();
            }
        }
        seal(&response, &info, client)
    }
}

fn read<T: Message>(clear: MessageChunk, channel: &SecureChannel) -> Result<(ChunkInfo, T)> {
    Ok((ChunkInfo::new(&clear, channel)?, Chunker::decode(&[clear], channel, None)?))
}

/// In the place of the chunk that `info` describes.
fn seal(message: &impl Message, info: &ChunkInfo, channel: &SecureChannel) -> Result<Bytes> {
    let (owned, mut body) = (channel.context(), Vec::new());
    message.type_id().encode(&mut body, &owned.context())?;
    message.encode(&mut body, &owned.context())?;
    drop(owned);
    let (MessageChunkHeader { message_type, is_final, .. }, numbers) =
        (&info.message_header, &info.sequence_header);
    let (sequence, request) = (numbers.sequence_number, numbers.request_id);
    let clear = MessageChunk::new(sequence, request, *message_type, *is_final, channel, &body)?;
    let mut sealed = vec![0; FRAME_BYTES_MAX * 2];
    let length = channel.apply_security(&clear, &mut sealed)?;
    sealed.truncate(length);
    Ok(sealed.into())
}
