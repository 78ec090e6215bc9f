//! The events as pages of JSON, and as server-sent events.

use super::{Event, parse_cursor};
use crate::{
    error::{ApiError, ApiResult},
    routes::SharedDashboard,
};
use axum::{
    Json,
    extract::Query,
    http::{HeaderMap, StatusCode},
    response::{
        IntoResponse, Response, Sse,
        sse::{self, KeepAlive},
    },
};
use futures::{TryStreamExt, stream};
use schemars::JsonSchema;
use serde::Deserialize;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EventQuery {
    /// The `cursor` of the last processed event. Without one of this log, the first event is next.
    #[schemars(pattern(r"^[0-9]+-[0-9a-f]{12}$"))]
    after: Option<String>,
}

fn validate_cursor(text: Option<&str>) -> Result<Option<String>, ApiError> {
    let cursor = text.map(parse_cursor).transpose();
    cursor.map_err(|reason| ApiError(StatusCode::BAD_REQUEST, reason.into()))
}

pub async fn list_events(
    dashboard: SharedDashboard,
    Query(query): Query<EventQuery>,
) -> ApiResult<Vec<Event>> {
    let cursor = validate_cursor(query.after.as_deref())?;
    Ok(Json(dashboard.options.event_log.read_events(cursor).await?))
}

/// `Last-Event-ID` overrides `after`, because a browser repeats its URL when it reconnects.
pub async fn stream_events(
    dashboard: SharedDashboard,
    Query(query): Query<EventQuery>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let last_id = headers.get("last-event-id").and_then(|value| value.to_str().ok());
    let (log, cursor) =
        (dashboard.options.event_log.clone(), validate_cursor(last_id.or(query.after.as_deref()))?);
    // An error has a status only before the stream starts.
    log.read_events(cursor.clone()).await?;
    let pages = stream::try_unfold((log, cursor), async |(log, cursor)| {
        let events = log.wait_for_events(cursor).await.map_err(axum::Error::new)?;
        let cursor = events.last().map(|event| event.cursor.clone());
        let frames =
            events.into_iter().map(|row| sse::Event::default().id(&row.cursor).json_data(&row));
        Ok::<_, axum::Error>(Some((stream::iter(frames), (log, cursor))))
    });
    let stream = Sse::new(pages.try_flatten()).keep_alive(KeepAlive::default());
    // Without this header nginx holds events back until its buffer is full.
    Ok(([("x-accel-buffering", "no")], stream).into_response())
}
