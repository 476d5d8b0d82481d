//! Remembers each exchange's latest mark, which only that exchange can read.

use std::collections::HashMap;

use parking_lot::Mutex;
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use veil_api::anchor::anchor_server::{Anchor, AnchorServer};
use veil_api::anchor::{FindReply, FindRequest, KeepRequest, Kept};
use veil_rpc::{Role, require_role};

const EXCHANGES_MAX: usize = 4096;
/// An id and a mark, with their framing.
const REQUEST_BYTES_MAX: usize = 128;

#[derive(Default)]
struct Anchors(Mutex<HashMap<Vec<u8>, Vec<u8>>>);

pub fn add_routes(routes: Routes) -> Routes {
    let service = AnchorServer::new(Anchors::default());
    routes.add_service(service.max_decoding_message_size(REQUEST_BYTES_MAX))
}

#[tonic::async_trait]
impl Anchor for Anchors {
    async fn keep(&self, request: Request<KeepRequest>) -> Result<Response<Kept>, Status> {
        require_role(&request, &[Role::Exchange])?;
        let (KeepRequest { exchange, mark }, mut marks) = (request.get_ref(), self.0.lock());
        if marks.len() >= EXCHANGES_MAX && !marks.contains_key(&exchange[..]) {
            return Err(Status::resource_exhausted("too many exchanges"));
        }
        marks.insert(exchange.to_vec(), mark.to_vec());
        Ok(Response::new(Kept {}))
    }

    async fn find(&self, request: Request<FindRequest>) -> Result<Response<FindReply>, Status> {
        require_role(&request, &[Role::Exchange])?;
        let mark = self.0.lock().get(&request.get_ref().exchange[..]).cloned();
        Ok(Response::new(FindReply { mark: mark.unwrap_or_default().into() }))
    }
}
