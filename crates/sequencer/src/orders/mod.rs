//! The order table's service, for exchanges, gateways and the operator.
//!
//! ```text
//! callers ──► service ──► intake ──► core ──► log ──► core ──► publisher ──► subscriptions ──► callers
//!                                                      │
//!                                                      └─► clerk ──► images
//! ```

mod edition;
mod intake;
mod members;
mod publisher;
mod service;

pub use self::intake::intake;
pub use self::publisher::Publisher;
pub use self::service::add_routes;
