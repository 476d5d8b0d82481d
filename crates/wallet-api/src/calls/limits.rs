//! Which calls a limited token may make. The desk holds its orders to its permit.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::{Method, StatusCode};
use veil_wallet::Tokens;
use veil_wallet::trader::{Forbidden, Permit};

use super::answers::Problem;
use super::inputs::read_body;

const TRADING_PATHS: [&str; 6] =
    ["/orders", "/replace", "/cancel", "/batch", "/quotes", "/cancel-after"];

/// Among the extensions of a request that has shown a limited token.
#[derive(Clone)]
pub struct Limited {
    pub permit: Arc<Permit>,
    tokens: Arc<Tokens>,
    secret: Arc<str>,
}

impl Limited {
    pub fn find(tokens: &Arc<Tokens>, secret: &str) -> Result<Option<Self>, Problem> {
        let token = tokens.find(secret).map_err(|_| {
            let message = "the wallet cannot read its tokens; see `veil wallet token list`";
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, message)
        })?;
        Ok(token.map(|token| Self {
            permit: token.permit,
            tokens: tokens.clone(),
            secret: secret.into(),
        }))
    }

    pub fn check_call(&self, method: &Method, path: &str) -> Result<(), Problem> {
        match *method {
            Method::GET => Ok(()),
            _ if TRADING_PATHS.contains(&path) => self.check_trading(),
            _ => Err(Problem::new(StatusCode::FORBIDDEN, Forbidden::Call.to_string())),
        }
    }

    pub fn check_trading(&self) -> Result<(), Problem> {
        if self.permit.markets.is_empty() {
            return Err(Problem::new(StatusCode::FORBIDDEN, "this token may only read"));
        }
        Ok(())
    }

    /// A caller could otherwise hold its last byte back until its token has been revoked.
    pub async fn read_whole(&self, request: Request) -> Result<Request, Problem> {
        let (parts, body) = read_body(request).await?;
        if self.is_revoked() {
            return Err(Problem::new(StatusCode::UNAUTHORIZED, "the token has been revoked"));
        }
        Ok(Request::from_parts(parts, body.into()))
    }

    pub fn is_revoked(&self) -> bool {
        !matches!(self.tokens.find(&self.secret), Ok(Some(_)))
    }
}
