//! A browser's half of TLS inside QUIC (RFC 9001), with a cover site. Nothing secret depends on it.

use rustls::crypto::ActiveKeyExchange;
use tollgate_mux::PacketKeys;
use tollgate_protocol::Disguise;

use super::browser::{self, APPLICATION_SETTINGS};
use super::hello::{ServerHello, decode_list, encode_list};
use super::keys::Suite;
use super::records::counted;
use super::sample::{
    CERTIFICATE_VERIFY, FINISHED, MESSAGE_HEADER_BYTES, SiteKey, handshake_secret, new_shares,
    take_message,
};

const ENCRYPTED_EXTENSIONS: u8 = 8;

pub(crate) struct QuicTls {
    site_keys: Vec<SiteKey>,
    exchange: Option<Box<dyn ActiveKeyExchange>>,
    /// The suite and the client's handshake traffic secret, once the site has said hello.
    secret: Option<(Suite, Vec<u8>)>,
    transcript: Vec<u8>,
    /// What the client is to send before its `Finished`.
    reply: Vec<u8>,
    is_signed: bool,
}

/// What the site's messages so far call for.
pub(crate) enum Step {
    Waiting,
    /// The keys of the client's Handshake packets, and of the site's.
    Keys(Box<[PacketKeys; 2]>),
    /// The client's last messages.
    Finished(Vec<u8>),
}

/// The keys of a client's Initial packets and of a server's, which anyone can derive (section 5.2).
pub(crate) fn initial_keys(first_id: &[u8]) -> [PacketKeys; 2] {
    const SALT: &[u8] =
        b"\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a";
    let suite = Suite::of(0x1301).expect("it is known");
    let secret = suite.hmac(SALT, first_id);
    ["client in", "server in"]
        .map(|label| suite.packet_keys(&suite.expand(&secret, label, &[], secret.len())))
}

impl QuicTls {
    /// Also returns the hello, which has these transport `parameters`.
    pub fn new(
        disguise: Disguise,
        parameters: Vec<u8>,
        site_keys: Vec<SiteKey>,
    ) -> Option<(Self, Vec<u8>)> {
        let (shares, exchange) = new_shares(disguise.browser).ok()?;
        let hello = browser::quic_hello(disguise, &shares, parameters).encode_for_quic();
        let tls = Self {
            site_keys,
            exchange: Some(exchange),
            secret: None,
            transcript: hello.clone(),
            reply: Vec::new(),
            is_signed: false,
        };
        Some((tls, hello))
    }

    /// Takes the whole messages of `unread`. It fails unless they are the site's.
    pub fn read(&mut self, unread: &mut Vec<u8>, is_encrypted: bool) -> Option<Step> {
        while let Some(message) = take_message(unread) {
            if !is_encrypted {
                return self.handle_hello(&message).map(|keys| Step::Keys(keys.into()));
            }
            let (suite, secret) = self.secret.as_ref()?;
            let body = &message[MESSAGE_HEADER_BYTES..];
            let hash = suite.hash(&self.transcript);
            self.transcript.extend(&message);
            match message[0] {
                // A site that takes Chromium's offer of ALPS waits for its settings.
                ENCRYPTED_EXTENSIONS
                    if decode_list(body)?.iter().any(|(kind, _)| *kind == APPLICATION_SETTINGS) =>
                {
                    let settings = encode_list(&[(APPLICATION_SETTINGS, Vec::new())]);
                    self.reply = encode_message(ENCRYPTED_EXTENSIONS, &settings);
                }
                CERTIFICATE_VERIFY => {
                    self.is_signed = self.site_keys.iter().any(|key| key.has_signed(body, &hash));
                }
                FINISHED => {
                    self.transcript.extend(&self.reply);
                    let key = suite.expand(secret, "finished", &[], secret.len());
                    let proof = suite.hmac(&key, &suite.hash(&self.transcript));
                    let messages = [self.reply.clone(), encode_message(FINISHED, &proof)].concat();
                    return self.is_signed.then_some(Step::Finished(messages));
                }
                _ => {}
            }
        }
        Some(Step::Waiting)
    }

    fn handle_hello(&mut self, message: &[u8]) -> Option<[PacketKeys; 2]> {
        let hello = ServerHello::decode_from_quic(message)?;
        let (suite, secret) = handshake_secret(self.exchange.take()?, &hello)?;
        self.transcript.extend(message);
        let [ours, theirs] = ["c hs traffic", "s hs traffic"]
            .map(|label| suite.derive_secret(&secret, label, &self.transcript));
        let keys = [suite.packet_keys(&ours), suite.packet_keys(&theirs)];
        self.secret = Some((suite, ours));
        Some(keys)
    }
}

fn encode_message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind, 0][..], &counted(body)].concat()
}
