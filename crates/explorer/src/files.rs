//! Serving a page of the folder `web` from inside the program. The wallet serves its own in this way too.

use axum::Router;
use axum::http::HeaderValue;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::get;

/// A file's name and its contents.
pub type PageFile = (&'static str, &'static str);

/// Compiles the named files of one folder in `web` into the program.
#[macro_export]
macro_rules! page_files {
    ($folder:literal: $($name:literal),+) => {
        &[$((
            $name,
            include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/../../web/", $folder, "/", $name)),
        )),+]
    };
}

const SHARED: &[PageFile] = page_files!("shared": "dom.js", "icon.svg", "theme.css");

const HEADERS: [(&str, &str); 5] = [
    // The browser runs and loads nothing but these files, even if some text were taken for markup.
    (
        "content-security-policy",
        "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    ),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
];

/// Adds a page to the `routes` that it calls. Its `index.html` is served at the root.
pub fn with_page(mut routes: Router, files: &[PageFile]) -> Router {
    for (folder, files) in [("/", files), ("/shared/", SHARED)] {
        for &(name, contents) in files {
            let path = format!("{folder}{}", name.trim_end_matches("index.html"));
            routes = routes.route(&path, get(([(CONTENT_TYPE, media_type(name))], contents)));
        }
    }
    routes.layer(map_response(harden))
}

pub(crate) fn media_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css",
        Some("svg") => "image/svg+xml",
        Some("txt") => "text/plain",
        Some("wasm") => "application/wasm",
        _ => "text/javascript",
    }
}

async fn harden(mut response: Response) -> Response {
    for (name, value) in HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
