//! Messages that each hold one object in Borsh.

use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{Stream, StreamExt, TryStreamExt};
use tonic::{Status, Streaming};

use crate::generated::gateway::Packed;

impl Packed {
    pub fn new(object: &impl BorshSerialize) -> Self {
        Self { object: veil_chain::encode(object).into() }
    }

    pub fn parse<T: BorshDeserialize>(&self) -> Result<T, Status> {
        borsh::from_slice(&self.object)
            .map_err(|error| Status::invalid_argument(format!("the message is malformed: {error}")))
    }
}

/// The objects in a stream of [`Packed`] messages.
pub struct Unpacking<T> {
    messages: Streaming<Packed>,
    object: PhantomData<fn() -> T>,
}

impl<T: BorshDeserialize> Unpacking<T> {
    pub fn new(messages: Streaming<Packed>) -> Self {
        Self { messages, object: PhantomData }
    }

    /// The next object of a stream that should not end. It loses nothing if it is cancelled.
    pub async fn receive(&mut self) -> Result<T, Status> {
        self.try_next().await?.ok_or_else(|| Status::unavailable("the stream has ended"))
    }
}

impl<T: BorshDeserialize> Stream for Unpacking<T> {
    type Item = Result<T, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.messages.poll_next_unpin(context).map(|next| next.map(|message| message?.parse()))
    }
}
