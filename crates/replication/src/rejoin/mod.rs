//! How a member that starts comes to take part again, and how a group notices that it has lost data.
//!
//! # Terms
//!
//! | Term | Meaning |
//! |---|---|
//! | Run | One start of a member |
//! | Survey | The questions that a starting member puts to all the others |
//! | Floor | The greatest vote and log that a survey finds. The member acts as if it had promised them |
//! | Memo | A note of a member's last vote and entry, kept in its machine's memory and so in no backup |
//! | Incarnation | The runs that have shared one memo |
//! | Witness | A member that saw another stop in order, and can say that it has not run since |
//! | Break | A time in which no majority is known to have kept running, so that every disk may have gone back |
//!
//! # Invariants
//!
//! 1. A disk alone proves nothing, as an old copy looks like one that only lost power. So a member takes
//!    no part until its survey has ended.
//! 2. A member then keeps every vote and acknowledgement that its earlier runs may have given.
//! 3. A bare majority ends a survey only with a memo, a witness or the operator's order.
//!
//! [`join`] drives a start, and [`survey`] holds its rule. [`tail`] fetches entries that only a member
//! with no vote holds, and [`trust`] takes the operator's order.
//!
//! # Which evidence catches which loss
//!
//! | Loss | Evidence | It is kept | Modules |
//! |---|---|---|---|
//! | One member's disk is empty or an old copy | The others' votes and logs | On their disks | [`survey`] |
//! | The same, while only a majority answers | Its memo is ahead of its disk | In its machine's memory, until a reboot | [`memo`] |
//! | It has run from a copy on another machine | A later incarnation | By the members that the copy surveyed | [`resumption`] |
//! | It has run again since the orderly stop that its disk shows | A witness has heard of a later run | In the witness's process | [`parting`], [`testimony`] |
//! | Its whole folder is from before the group grew | The seats that were last taken | In its memo | [`last_known_membership`] |
//! | Its disk holds a history that the state machine has given up | The others are in a later era | In each data directory | [`era`] |
//! | The group has gone on without entries that a hung member committed | A leader of a later reign lacks them | In that member's log | [`divergence`] |
//! | Every disk is an old copy | A memo has applied more than the longest log holds | In the memos, and then in a mark on the disks | [`going_back`], [`recollection`] |
//! | Every disk is empty or unmounted | The group was founded before | In a mark outside the data | [`founding`] |
//! | Every disk may be an old copy, and the memos are gone | None. The group reports a break, and its state machine must allow for a loss | | [`breaks`] |

pub(crate) mod breaks;
pub(crate) mod divergence;
pub(crate) mod era;
mod founding;
pub(crate) mod going_back;
pub(crate) mod join;
pub(crate) mod last_known_membership;
pub(crate) mod memo;
pub(crate) mod parting;
pub(crate) mod recollection;
pub(crate) mod resumption;
pub(crate) mod survey;
pub(crate) mod tail;
pub(crate) mod testimony;
pub(crate) mod trust;
