//! An epoch's tables as JSON. A long one is streamed, so a reader holds one piece of it at a time.

use std::ops::Range;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Epoch, IpPrefix, PIECE_ROWS, RowAnswer};

use crate::api::json::Failure;
use crate::api::server::Charged;
use crate::api::state::ApiState;
use crate::storage::epoch::{Listed, ids_starting};
use crate::validator::Validator;

const CONTENT_TYPE: [(header::HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/json")];
/// How much longer a row is in JSON.
const SWELLING: usize = 5;
/// How often a stream looks whether its reader's address has room for another piece.
const ROOM_RETRY: Duration = Duration::from_millis(200);

/// Which rows of a table are wanted. By default, all.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Selection {
    /// The start of a relay's id.
    pub relay: String,
    pub offset: usize,
    limit: Option<usize>,
}

pub async fn table<R: Listed>(
    State(api): State<ApiState>,
    Extension(from): Extension<IpPrefix>,
    Path(epoch): Path<Epoch>,
    Query(selection): Query<Selection>,
) -> Result<Response, Failure> {
    let validator = &api.validator;
    let places = validator.if_settled(epoch, selection.places::<R>(validator, epoch)).await?;
    validator.charge_rows(from, places.len() * R::WEIGHT * SWELLING)?;
    if places.is_empty() {
        return Ok((CONTENT_TYPE, "[]").into_response());
    }
    let pieces = places.start / PIECE_ROWS..places.end.div_ceil(PIECE_ROWS);
    if pieces.len() == 1 {
        let json = part::<R>(validator, epoch, places, pieces.start).await?;
        return Ok((CONTENT_TYPE, json).into_response());
    }
    let parts = stream::iter(pieces).then(move |number| {
        let api = api.clone();
        let places = places.clone();
        async move {
            // An error breaks the connection, so that half a table is not taken for all of it.
            let json = part::<R>(&api.validator, epoch, places, number).await?;
            loop {
                match api.charge(from, json.clone()) {
                    Ok(bytes) => return Ok::<_, RpcError>(bytes),
                    Err(_) => api.validator.context.host.sleep(ROOM_RETRY).await,
                }
            }
        }
    });
    Ok((CONTENT_TYPE, Extension(Charged), Body::from_stream(parts)).into_response())
}

/// What one piece adds to the JSON array of the rows at these places.
async fn part<R: Listed>(
    validator: &Validator,
    epoch: Epoch,
    places: Range<usize>,
    number: usize,
) -> Result<Vec<u8>, RpcError> {
    let (_, piece) = validator.archive.piece::<R>(epoch, number as u32).await?;
    Ok(validator.context.host.compute(move || encode(&piece.rows, places, number)).await)
}

fn encode(piece: &[impl Serialize], places: Range<usize>, number: usize) -> Vec<u8> {
    let first = number * PIECE_ROWS;
    let end = piece.len().min(places.end - first);
    let rows = &piece[places.start.saturating_sub(first)..end];
    let mut json = serde_json::to_vec(rows).expect("rows have only plain fields");
    if first > places.start {
        json[0] = b',';
    }
    if first + end < places.end {
        json.pop();
    }
    json
}

impl Selection {
    async fn places<R: Listed>(
        &self,
        validator: &Validator,
        epoch: Epoch,
    ) -> Result<Range<usize>, RpcError> {
        let Some(ids) = ids_starting(&self.relay) else {
            return validator.archive.piece::<R>(epoch, 0).await.map(|_| 0..0);
        };
        let first = validator.archive.row::<R>(epoch, *ids.start()).await?.place();
        let last = validator.archive.row::<R>(epoch, *ids.end()).await?;
        let end = last.place() + usize::from(matches!(last, RowAnswer::Row(_)));
        let start = first.saturating_add(self.offset).min(end);
        Ok(start..self.limit.map_or(end, |limit| start.saturating_add(limit).min(end)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_are_the_json_of_exactly_the_selected_rows() {
        let rows = Vec::from_iter(0..3 * PIECE_ROWS + 5);
        let edges =
            [0, 1, PIECE_ROWS - 1, PIECE_ROWS, 2 * PIECE_ROWS + 1, 3 * PIECE_ROWS, rows.len()];
        for (place, &start) in edges.iter().enumerate() {
            for &end in &edges[place + 1..] {
                let pieces = rows.chunks(PIECE_ROWS).enumerate();
                let wanted = pieces.take(end.div_ceil(PIECE_ROWS)).skip(start / PIECE_ROWS);
                let json = wanted.flat_map(|(number, piece)| encode(piece, start..end, number));
                assert_eq!(Vec::from_iter(json), serde_json::to_vec(&rows[start..end]).unwrap());
            }
        }
    }
}
