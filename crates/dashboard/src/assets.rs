//! The embedded files of the page.

use axum::{
    Router,
    http::{StatusCode, header},
    response::Html,
    routing::get,
};

/// The path, media type and content of each file.
const ASSETS: [(&str, &str, &str); 12] = [
    ("/", "text/html", include_str!("../assets/index.html")),
    ("/style.css", "text/css", include_str!("../assets/style.css")),
    ("/account.js", "text/javascript", include_str!("../assets/account.js")),
    ("/api.js", "text/javascript", include_str!("../assets/api.js")),
    ("/batch.js", "text/javascript", include_str!("../assets/batch.js")),
    ("/dom.js", "text/javascript", include_str!("../assets/dom.js")),
    ("/jobs.js", "text/javascript", include_str!("../assets/jobs.js")),
    ("/main.js", "text/javascript", include_str!("../assets/main.js")),
    ("/network.js", "text/javascript", include_str!("../assets/network.js")),
    ("/nights.js", "text/javascript", include_str!("../assets/nights.js")),
    ("/overview.js", "text/javascript", include_str!("../assets/overview.js")),
    ("/search.js", "text/javascript", include_str!("../assets/search.js")),
];
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";
const NOT_FOUND_PAGE: &str = "<!doctype html>No such page. <a href=\"/\">Open the dashboard</a>";

pub fn add_asset_routes(mut router: Router) -> Router {
    for (path, media_type, content) in ASSETS {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        ];
        router = router.route(path, get((headers, content)));
    }
    router.fallback((StatusCode::NOT_FOUND, Html(NOT_FOUND_PAGE)))
}
