//! What an HTTP answer to a JSON-RPC call means.
//!
//! Only a `result` with a status of 2xx is a success, and only an `error` is the node's refusal. Anything else comes from
//! a gateway in front of the node, and says nothing about the call.

use hyper::StatusCode;
use serde_json::Value;

use super::ChainError;

/// The code that the Ethereum execution API gives a call that reverts.
const REVERTED: i64 = 3;
/// The reasons with which the swap contract reverts. Some nodes give only the reason.
const CONTRACTS_REASONS: [&str; 8] = [
    "already claimed",
    "already funded",
    "no consent",
    "the token refused",
    "the token takes a fee",
    "too early",
    "too late",
    "wrong preimage",
];
const RATE_LIMITS: [&str; 4] = ["rate limit", "request limit", "too many requests", "per second"];
const KNOWN_TRANSACTIONS: [&str; 4] =
    ["already known", "known transaction", "already imported", "already in mempool"];

pub(super) fn result_of(status: StatusCode, body: &[u8]) -> Result<Value, ChainError> {
    if status == StatusCode::TOO_MANY_REQUESTS {
        return Err(ChainError::RateLimited(format!("status {status}")));
    }
    let answer: Value = serde_json::from_slice(body).unwrap_or_default();
    let error = &answer["error"];
    // Some nodes send their errors with a status of 400 or 500. A gateway's have no JSON-RPC code.
    if error["code"].as_i64().is_some_and(|code| code != i64::from(status.as_u16()))
        || status.is_success() && !error.is_null()
    {
        return Err(refusal(error));
    }
    // A gateway's body is not quoted, since it may repeat the address, which often holds a secret.
    let result = answer.get("result").filter(|_| status.is_success()).cloned();
    result.ok_or_else(|| ChainError::Unanswered(format!("status {status}, and no result")))
}

impl ChainError {
    /// Whether a refusal says that the node already has the transaction.
    pub(super) fn is_known_transaction(&self) -> bool {
        matches!(self, Self::Refused(why) if has_phrase(why, &KNOWN_TRANSACTIONS))
    }
}

fn refusal(error: &Value) -> ChainError {
    let mut why = error.get("message").unwrap_or(error).to_string();
    let details = with_hex_decoded(&error.to_string());
    let reason = CONTRACTS_REASONS.into_iter().find(|reason| details.contains(reason));
    if let Some(reason) = reason.filter(|reason| !why.contains(reason)) {
        why = format!("{why}: {reason}");
    }
    if reason.is_some() || error["code"] == REVERTED || details.to_lowercase().contains("revert") {
        ChainError::Reverted(why)
    } else if RATE_LIMITS.iter().any(|phrase| words(&why).contains(phrase)) {
        ChainError::RateLimited(why)
    } else {
        ChainError::Refused(why)
    }
}

/// The text, followed by whatever it has in hexadecimal. Nodes put a revert's reason in different fields.
fn with_hex_decoded(text: &str) -> String {
    let mut decoded = text.to_owned();
    for rest in text.split("0x").skip(1) {
        let digits = rest.split(|it: char| !it.is_ascii_hexdigit()).next().unwrap_or_default();
        decoded += &String::from_utf8_lossy(&hex::decode(digits).unwrap_or_default());
    }
    decoded
}

fn has_phrase(text: &str, phrases: &[&str]) -> bool {
    let words = words(text);
    phrases.iter().any(|phrase| words.contains(&format!(" {phrase} ")))
}

/// Turns `AlreadyKnown`, `ALREADY_KNOWN` and `already known` all into ` already known `.
fn words(text: &str) -> String {
    let mut words = String::from(" ");
    let mut was_lowercase = false;
    for letter in text.chars() {
        if was_lowercase && letter.is_uppercase() {
            words.push(' ');
        }
        words.push(if letter.is_alphanumeric() { letter.to_ascii_lowercase() } else { ' ' });
        was_lowercase = letter.is_lowercase();
    }
    words + " "
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn read(status: u16, body: &str) -> Result<Value, ChainError> {
        result_of(StatusCode::from_u16(status).unwrap(), body.as_bytes())
    }

    fn error(error: Value) -> ChainError {
        read(200, &json!({ "error": error }).to_string()).unwrap_err()
    }

    #[test]
    fn a_gateways_answer_is_neither_a_success_nor_the_nodes_refusal() {
        for (status, body) in [
            (403, r#"{"message":"Forbidden"}"#),
            (401, r#"{"error":"no such key as secret"}"#),
            (403, r#"{"error":{"code":403,"message":"Forbidden"}}"#),
            (502, r#"{"error":{"message":"upstream has reverted to standby"}}"#),
            (500, r#"{"result":"0x1"}"#),
            (404, "<html>Cannot POST /v3/secret</html>"),
            (301, ""),
            (200, "{}"),
            (200, r#"{"jsonrpc":"2.0","id":1,"error":null}"#),
            (200, r#"[{"result":"0x1"}]"#),
            (200, "<html>Log in to use this network</html>"),
        ] {
            let Err(ChainError::Unanswered(told)) = read(status, body) else { panic!("{body}") };
            assert!(told.contains(&status.to_string()) && !told.contains("secret"), "{told}");
        }
        assert_eq!(read(200, r#"{"result":"0x1","error":null}"#).unwrap(), "0x1");
        let refused = read(400, r#"{"error":{"code":-32602,"message":"Invalid params"}}"#);
        assert!(matches!(refused, Err(ChainError::Refused(_))));
    }

    #[test]
    fn a_reverts_reason_is_found_wherever_a_node_puts_it() {
        let data = format!("0x08c379a0{:064x}{:064x}{:0<64}", 32, 9, hex::encode("too early"));
        for answer in [
            json!({ "code": 3, "message": "execution reverted: too early", "data": data }),
            json!({ "code": -32000, "message": "Execution reverted", "data": data }),
            json!({ "code": -32015, "message": "VM execution error", "data": format!("Reverted {data}") }),
            json!({ "code": -32000, "message": "too early" }),
            json!({ "code": -32603, "message": "Internal error", "data": { "code": 3, "data": data } }),
        ] {
            let told = error(answer);
            assert!(
                matches!(&told, ChainError::Reverted(why) if why.contains("too early")),
                "{told}"
            );
        }
        let bare = json!({ "code": -32015, "message": "VM execution error", "data": "revert" });
        assert!(matches!(error(bare), ChainError::Reverted(_)));
    }

    #[test]
    fn a_known_transaction_is_recognised_however_it_is_spelt() {
        for (message, is_known) in [
            ("already known", true),
            ("AlreadyKnown", true),
            ("Known transaction", true),
            ("TRANSACTION_ALREADY_KNOWN", true),
            ("ALREADY_EXISTS: already known", true),
            ("tx already in mempool", true),
            ("unknown transaction type", false),
            ("replacement transaction underpriced", false),
        ] {
            let told = error(json!({ "code": -32000, "message": message }));
            assert_eq!(told.is_known_transaction(), is_known, "{message}");
        }
    }
}
