//! Takes the keys and certificates that the governor sends.

use std::sync::Arc;

use parking_lot::Mutex;
use tonic::{Request, Response, Status};
use veil_api::custody::Delivery;
use veil_api::custody::proto::custody_server::{self, CustodyServer};
use veil_api::custody::proto::{DeliverRequest, Delivered, RevisionReply, RevisionRequest};
use veil_rpc::{Credentials, Role, keyfile, require_role};

use crate::Custody;

pub(crate) struct Service {
    custody: Arc<Custody>,
    /// Two deliveries at once could each write a file without the other's key.
    writing: Arc<Mutex<()>>,
}

pub(crate) fn server(custody: Custody) -> CustodyServer<Service> {
    CustodyServer::new(Service { custody: custody.into(), writing: Arc::default() })
}

#[tonic::async_trait]
impl custody_server::Custody for Service {
    async fn deliver(
        &self,
        request: Request<DeliverRequest>,
    ) -> Result<Response<Delivered>, Status> {
        require_role(&request, &[Role::Admin])?;
        let malformed = |_| Status::invalid_argument("the delivery is malformed");
        let DeliverRequest { delivery, approval } = request.get_ref();
        let delivery: Delivery = borsh::from_slice(delivery).map_err(malformed)?;
        let approval = borsh::from_slice(approval).map_err(malformed)?;
        let status = self.custody.ledger.status().await;
        let charter = status.map_err(|error| Status::unavailable(error.to_string()))?.charter;
        if !delivery.is_approved(&charter, &approval) {
            return Err(Status::permission_denied("two of the governor's keys must approve this"));
        }
        let (custody, writing) = (self.custody.clone(), self.writing.clone());
        let taken = veil_host::blocking(move || {
            let _alone = writing.lock();
            custody.take(delivery)
        });
        taken.await.map_err(|crash| Status::internal(crash.to_string()))??;
        Ok(Response::new(Delivered {}))
    }

    async fn get_revision(
        &self,
        request: Request<RevisionRequest>,
    ) -> Result<Response<RevisionReply>, Status> {
        require_role(&request, &[Role::Admin])?;
        let revision = self.custody.identity.trust().map_err(unusable)?.revision;
        Ok(Response::new(RevisionReply { revision }))
    }
}

impl Custody {
    fn take(&self, delivery: Delivery) -> Result<(), Status> {
        match delivery {
            Delivery::Key { kind, secret, in_use } => {
                let unwanted = || Status::invalid_argument("this role holds no such key");
                let file = self.files.get(&kind).ok_or_else(unwanted)?;
                (file.apply)(&keyfile::add(&file.path, &secret, in_use).map_err(unusable)?);
                tracing::info!(?kind, in_use, "took a new key");
            }
            Delivery::Identity { key, certificates } => {
                let credentials = Credentials { key: key.into(), certificates };
                self.identity.renew(&credentials).map_err(unusable)?;
                tracing::info!("took a new certificate");
            }
        }
        Ok(())
    }
}

fn unusable(error: veil_rpc::Error) -> Status {
    Status::failed_precondition(error.to_string())
}
