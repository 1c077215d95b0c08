//! Lets an open tab tell the server that made it from whoever has that address later.
//!
//! Each page carries a random id, and a proof, which is a hash of that id and a key of the server's. Its script sends
//! only the id, and believes only an answer that has the proof. Any local user can read a page, so one secret for all
//! would not do. A stranger learns a tab's id only once he has the port, and the key has then gone with its listener.

use std::sync::{Arc, OnceLock};

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tollgate_protocol::{Digest, SecretKey};

const ID: &str = "tollgate-tab";
const PROOF: &str = "tollgate-proof";

/// One listener's key, which is made when a browser first needs it.
#[derive(Clone, Default)]
pub(crate) struct TabKey(Arc<OnceLock<[u8; 32]>>);

impl TabKey {
    fn proof(&self, id: &[u8]) -> String {
        Digest::of("tollgate/tab/1", &(self.0.get_or_init(random), id)).to_string()
    }
}

/// Gives a new page its id and proof, and an open one the proof that it asks for.
pub(crate) async fn vouch(State(key): State<TabKey>, request: Request, next: Next) -> Response {
    let asked = request.headers().get(ID).map(|id| key.proof(id.as_bytes()));
    let mut response = next.run(request).await;
    if let Some(proof) = asked.and_then(|proof| HeaderValue::try_from(proof).ok()) {
        response.headers_mut().insert(PROOF, proof);
        return response;
    }
    let kind = response.headers().get(header::CONTENT_TYPE);
    if !kind.is_some_and(|kind| kind.as_bytes().starts_with(b"text/html")) {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let Ok(page) = to_bytes(body, usize::MAX).await else {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    };
    let id = Digest(random()).to_string();
    let proof = key.proof(id.as_bytes());
    let end = format!(r#"<meta name="tab" content="{id} {proof}"></head>"#);
    parts.headers.remove(header::CONTENT_LENGTH);
    let page = String::from_utf8_lossy(&page).replacen("</head>", &end, 1);
    Response::from_parts(parts, Body::from(page))
}

fn random() -> [u8; 32] {
    SecretKey::generate().seed()
}
