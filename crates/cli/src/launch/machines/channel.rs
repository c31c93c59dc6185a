//! A connection between two supervisors that both know the secret.
//!
//! ```text
//!     caller                       answerer
//!     challenge           ->
//!                         <-       challenge
//!     proof               ->
//!                         <-       proof, or zeros if the caller's was wrong
//! ```
//!
//! Proofs and keys are MACs of both challenges, so nothing recorded is of use again. Until a caller has proved
//! itself, only these few bytes are read from it. Messages are then encrypted, since the job's own secret is
//! among them, and numbered, so that none can be dropped or repeated.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use rustix::net::{RecvFlags, sockopt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use shoal::directory::{MacTag, Secret};

use crate::launch::limits::{CALL_TIMEOUT, KEEPALIVE, LINK_TIMEOUT, MESSAGE_BYTES, SECRET_FILE_BYTES};

/// The roles, which also keep apart versions that could not understand each other.
const CALLER: &str = concat!("calling supervisor ", env!("CARGO_PKG_VERSION"));
const ANSWERER: &str = concat!("answering supervisor ", env!("CARGO_PKG_VERSION"));

pub struct Channel {
    pub sending: Half,
    pub receiving: Half,
}

/// One direction of a channel.
pub struct Half {
    pub stream: Arc<TcpStream>,
    cipher: ChaCha20Poly1305,
    messages: u64,
}

pub fn read_secret(path: &Path) -> Result<Secret> {
    let file = File::open(path)?;
    ensure!(file.metadata()?.mode() & 0o077 == 0, "other users have access to it; run `chmod 600` on it");
    let (least, most) = SECRET_FILE_BYTES.into_inner();
    let mut bytes = Vec::new();
    file.take(most as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(
        SECRET_FILE_BYTES.contains(&bytes.len()),
        "it must hold {least} to {most} bytes; fill it with `head -c 32 /dev/urandom`"
    );
    Ok(Secret::from_bytes(Sha256::digest(bytes).into()))
}

impl Channel {
    /// Fails with `PermissionDenied` if the other end has another secret. It waits for each step for
    /// `timeout`.
    pub fn call(stream: TcpStream, secret: &Secret, timeout: Duration) -> io::Result<Self> {
        prepare(&stream, timeout)?;
        let ours = *Secret::random()?.expose();
        (&stream).write_all(&ours)?;
        let challenges = [ours, read_array(&stream)?].concat();
        (&stream).write_all(&secret.mac(CALLER, &[&challenges]))?;
        if !secret.verifies(&read_array(&stream)?, ANSWERER, &[&challenges]) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        Ok(Self::keyed(Arc::new(stream), secret, &challenges, [CALLER, ANSWERER]))
    }

    pub fn answer(stream: Arc<TcpStream>, secret: &Secret) -> io::Result<Self> {
        prepare(&stream, CALL_TIMEOUT)?;
        let challenges = [read_array(&stream)?, *Secret::random()?.expose()];
        (&*stream).write_all(&challenges[1])?;
        let challenges = challenges.concat();
        if !secret.verifies(&read_array(&stream)?, CALLER, &[&challenges]) {
            (&*stream).write_all(&MacTag::default())?;
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        (&*stream).write_all(&secret.mac(ANSWERER, &[&challenges]))?;
        Ok(Self::keyed(stream, secret, &challenges, [ANSWERER, CALLER]))
    }

    fn keyed(stream: Arc<TcpStream>, secret: &Secret, challenges: &[u8], roles: [&str; 2]) -> Self {
        let [sending, receiving] = roles.map(|role| {
            let key = [b"key 0", b"key 1"].map(|part| secret.mac(role, &[challenges, part])).concat();
            let cipher = ChaCha20Poly1305::new_from_slice(&key).expect("two seals make a key");
            Half { stream: stream.clone(), cipher, messages: 0 }
        });
        Self { sending, receiving }
    }

    /// For a connection that is to outlast any outage or pause.
    pub fn without_timeouts(self) -> io::Result<Self> {
        self.stream().set_read_timeout(None)?;
        set_link_timeout(self.stream(), Duration::MAX).map(|()| self)
    }

    pub fn stream(&self) -> &TcpStream {
        &self.sending.stream
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.stream().local_addr().map(|address| (address.ip().to_canonical(), address.port()).into())
    }

    /// Whether the other end is still there, provided that it has nothing to say.
    pub fn is_open(&self) -> bool {
        let peeked = rustix::net::recv(self.stream(), &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
        peeked == Err(rustix::io::Errno::AGAIN)
    }
}

impl Half {
    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.send_encoded(&encode(message))
    }

    pub fn send_encoded(&mut self, message: &[u8]) -> io::Result<()> {
        let nonce = self.next_nonce();
        let body = self.cipher.encrypt(&nonce, message).map_err(|_| io::ErrorKind::InvalidInput)?;
        (&*self.stream).write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let bytes = u32::from_le_bytes(read_array(&self.stream)?).min(MESSAGE_BYTES);
        let mut body = Vec::new();
        (&*self.stream).take(bytes.into()).read_to_end(&mut body)?;
        let nonce = self.next_nonce();
        let message = self.cipher.decrypt(&nonce, &body[..]).map_err(|_| io::ErrorKind::InvalidData)?;
        postcard::from_bytes(&message).map_err(io::Error::other)
    }

    fn next_nonce(&mut self) -> Nonce {
        self.messages += 1;
        let mut nonce = Nonce::default();
        nonce[..size_of::<u64>()].copy_from_slice(&self.messages.to_le_bytes());
        nonce
    }
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(message).expect("plain data can be encoded")
}

/// Bounds every wait, and has the kernel find out about a machine that vanishes.
fn prepare(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(timeout))?;
    // If each lost beat doubled the wait for the next try, a lossy link would look like a frozen machine.
    let _ = sockopt::set_tcp_thin_linear_timeouts(stream, true);
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE)?;
    set_link_timeout(stream, LINK_TIMEOUT)
}

/// Sets how long the kernel at the other end may stay silent.
pub fn set_link_timeout(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    Ok(sockopt::set_tcp_user_timeout(stream, timeout.as_millis().min(i32::MAX as u128) as u32)?)
}

fn read_array<const BYTES: usize>(mut stream: &TcpStream) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    stream.read_exact(&mut bytes).map(|()| bytes)
}
