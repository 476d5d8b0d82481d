//! Tells the machines that a recovered group has left behind that they have lost their places.
//!
//! A member asks who the members are only while it has no leader. A majority that was merely cut off has
//! one, and would run on beside the recovered group. Each of its members stops for good at this news.

use std::convert::Infallible;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use veil_rpc::{Identity, NodeUrl, Stage};

use crate::node::Node;
use crate::port::{INTERVAL, PATIENCE};
use crate::rejoin::survey::reign_of;
use crate::wire::proto::replication_client::ReplicationClient;
use crate::wire::{Frame, SurveyRequest};

/// It never stops, as a machine that is off looks like one that is still cut off.
pub(crate) async fn keep_dismissing(node: &Node, identity: &Identity) -> Infallible {
    loop {
        sleep(INTERVAL).await;
        // Only a disk that the operator has trusted lets a group go on without its old majority.
        if reign_of(node.disk.extent().ballot.unwrap_or_default().term) == 0 {
            continue;
        }
        // A replica that is alone may itself be left over, from before a restore at those addresses.
        if node.leadership.borrow().leader.is_none() {
            continue;
        }
        let roster = node.roster.members.borrow().clone();
        let is_in_use = |address: &str| {
            roster.iter().any(|it| it.address == address && it.stage() != Stage::Left)
        };
        let mut calls = Vec::new();
        for (seat, member) in roster.iter().enumerate() {
            let left = member.addresses().filter(|address| !is_in_use(address));
            calls.extend(left.map(|address| dismiss(node, identity, seat, address)));
        }
        join_all(calls).await;
    }
}

/// A survey brings the news in a form that every release takes. Its answer is of another history.
async fn dismiss(node: &Node, identity: &Identity, member: usize, address: &str) -> Option<()> {
    let own = node.config.own_url();
    let url = NodeUrl::new(own.role(), address, own.authority()).ok()?;
    let channel = veil_rpc::channel_to_revoked(&url, identity).ok()?;
    let (roster, run) = (node.roster.members.borrow().clone(), node.roster.run);
    let news = Frame::of(&SurveyRequest { member, roster, run, introduction: None });
    let mut client = ReplicationClient::with_interceptor(channel, node.roster.stamp());
    timeout(PATIENCE, client.survey(news)).await.ok()?.ok().map(drop)
}
