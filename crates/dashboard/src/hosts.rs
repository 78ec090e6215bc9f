//! The check that a request is addressed to this machine.
//!
//! A loopback listener alone does not keep the payments local: any web page can point its own name
//! at 127.0.0.1, and then read the API through the operator's browser.

use crate::error::ApiError;
use axum::{
    extract::Request,
    http::{StatusCode, header::HOST, uri::Authority},
};
use std::net::IpAddr;

pub async fn require_loopback_host(request: Request) -> Result<Request, ApiError> {
    let header = request.headers().get(HOST).and_then(|value| value.as_bytes().try_into().ok());
    let authority: Option<Authority> = request.uri().authority().cloned().or(header);
    if authority.is_some_and(|authority| is_loopback_host(authority.host())) {
        return Ok(request);
    }
    let message = "the request's Host is neither localhost nor a loopback address: \
                   start the dashboard with --allow-remote to serve other names";
    Err(ApiError(StatusCode::FORBIDDEN, message.into()))
}

fn is_loopback_host(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback())
}
