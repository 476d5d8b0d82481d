//! Reading a call, and answering one that has no result.

use axum::Json;
use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use veil_market::RequestFault;
use veil_wallet::trader::{self, TradeError};
use veil_wallet::{Error, Verdict};

use crate::error_codes::ErrorCode;
use crate::outcome::{Failure, FailureReport};

pub type Answer<T> = Result<Json<T>, Problem>;

/// A failure, and the status that it is sent with.
pub struct Problem(pub StatusCode, pub Box<FailureReport>);

/// A JSON body, whatever type the client has called it.
pub struct Body<T>(pub T);

/// The parameters after the path.
pub struct Query<T>(pub T);

/// How a call can end without a result.
#[derive(utoipa::IntoResponses)]
pub enum Problems {
    /// `failed`: the call is malformed, its request id has other terms, or a payment cannot be made.
    #[response(status = 400)]
    Malformed(FailureReport),
    /// `refused`: it has not taken effect, and never will.
    #[response(status = 409)]
    Refused(FailureReport),
    /// `failed`: it could not start. Try again, with the same request id.
    #[response(status = 503)]
    Unavailable(FailureReport),
    /// `unknown`: it may have taken effect, or may yet. Repeat it, with the same request id.
    #[response(status = 504)]
    Unknown(FailureReport),
}

impl Problem {
    pub fn new(status: StatusCode, message: impl Into<String>) -> Self {
        let code = match status {
            StatusCode::UNAUTHORIZED => ErrorCode::Unauthorized,
            StatusCode::FORBIDDEN => ErrorCode::Forbidden,
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => ErrorCode::Busy,
            _ => ErrorCode::InvalidRequest,
        };
        let report = Failure::from(anyhow::Error::msg(message.into())).report();
        Self(status, report.with_code(code).into())
    }
}

pub async fn no_such_path() -> Problem {
    Problem::new(StatusCode::NOT_FOUND, "there is no such call; GET /openapi.json lists them")
}

pub async fn no_such_method() -> Problem {
    Problem::new(
        StatusCode::METHOD_NOT_ALLOWED,
        "this path has other methods; GET /openapi.json lists them",
    )
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        let status = match (failure.verdict, failure.cause.downcast_ref()) {
            (Verdict::Unknown, _) => StatusCode::GATEWAY_TIMEOUT,
            (_, Some(Error::Trade(TradeError::Desk(trader::Failure::Forbidden(_))))) => {
                StatusCode::FORBIDDEN
            }
            (Verdict::Refused, _) => StatusCode::CONFLICT,
            (_, error) if error.is_none_or(is_mistake) => StatusCode::BAD_REQUEST,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, failure.report().without_commands().into())
    }
}

/// Whether the call or its cause has to be mended, as a repeat would fail in the same way.
fn is_mistake(error: &Error) -> bool {
    use trader::Failure::*;
    match error {
        Error::OtherTerms | Error::Trade(TradeError::AmbiguousOrder) => true,
        Error::Trade(TradeError::Desk(failure)) => matches!(
            failure,
            Flawed(_)
                | Contradictory
                | TooOld
                | ClockAhead
                | NoExchange
                | TooManyQuotes
                | BadQuoteName
                | BadQuoteLifetime
                | Rejected(RequestFault::TimerTooLong)
        ),
        Error::Trade(_) => false,
        error => error.is_refusal() && error.retry_after_ms().is_none(),
    }
}

impl From<anyhow::Error> for Problem {
    fn from(cause: anyhow::Error) -> Self {
        Failure::from(cause).into()
    }
}

impl From<Error> for Problem {
    fn from(cause: Error) -> Self {
        Failure::from(cause).into()
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.0, Json(self.1)).into_response()
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let bytes = Bytes::from_request(request, state).await;
        let bytes = bytes.map_err(|it| Problem::new(it.status(), it.body_text()))?;
        let read = Json::from_bytes(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes));
        read.map(|Json(body)| Self(body))
            .map_err(|it| Problem::new(StatusCode::BAD_REQUEST, it.body_text()))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let read = axum::extract::Query::try_from_uri(&parts.uri);
        read.map(|query| Self(query.0)).map_err(|it| Problem::new(it.status(), it.body_text()))
    }
}
