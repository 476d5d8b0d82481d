//! Refusing a parameter or a body that its call would ignore.
//!
//! The OpenAPI document says what each call takes, so no call can forget the check. The types that
//! read a body refuse its unknown fields.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{FromRequest, Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use serde_json::{Map, Value};

use super::answers::Problem;

pub async fn refuse_unread(
    State(document): State<Arc<Value>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let mut paths = document["paths"].as_object().into_iter().flat_map(Map::keys);
    let path = paths.find(|path| fits(path, request.uri().path())).map_or("", String::as_str);
    let method = request.method().to_string();
    let call = &document["paths"][path][method.to_lowercase()];
    if call.is_null() {
        return Ok(next.run(request).await);
    }
    let parameters = call["parameters"].as_array().into_iter().flatten();
    let in_query = parameters.filter(|parameter| parameter["in"] == "query");
    let known = Vec::from_iter(in_query.filter_map(|parameter| parameter["name"].as_str()));
    let takes_body = !call["requestBody"].is_null();
    let refusal = |unread: &str| {
        let takes = match (takes_body, &known[..]) {
            (true, _) => "only a JSON body".into(),
            (false, []) => "nothing".into(),
            (false, names) => format!("only `{}`, after a `?` in its path", names.join("`, `")),
        };
        let message = format!("{method} {path} would ignore {unread}; it takes {takes}");
        Problem::new(StatusCode::BAD_REQUEST, message)
    };

    let pairs =
        request.uri().query().unwrap_or_default().split('&').filter(|pair| !pair.is_empty());
    let mut names = pairs.map(|pair| pair.split_once('=').map_or(pair, |(name, _)| name));
    if let Some(name) = names.find(|name| !known.contains(name)) {
        return Err(refusal(&format!("the parameter `{name}`")));
    }
    if takes_body {
        return Ok(next.run(request).await);
    }
    let (parts, body) = read_body(request).await?;
    if !says_nothing(&body) {
        return Err(refusal("a body"));
    }
    Ok(next.run(Request::from_parts(parts, Default::default())).await)
}

pub async fn read_body(request: Request) -> Result<(Parts, Bytes), Problem> {
    let (parts, body) = request.into_parts();
    let body = Bytes::from_request(Request::from_parts(parts.clone(), body), &()).await;
    Ok((parts, body.map_err(|cause| Problem::new(cause.status(), cause.body_text()))?))
}

/// Whether `path` is one of those that `template` stands for, as in `/orders/{id}`.
fn fits(template: &str, path: &str) -> bool {
    template.split_once('{').map_or(path == template, |(start, _)| path.starts_with(start))
}

/// Some libraries send `null` or `{}` when they are given no body.
fn says_nothing(body: &[u8]) -> bool {
    let fields = serde_json::from_slice::<Option<Map<String, Value>>>(body);
    body.trim_ascii().is_empty() || fields.is_ok_and(|fields| fields.unwrap_or_default().is_empty())
}
