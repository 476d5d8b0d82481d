//! The scenarios again, at the format level at which every upgraded cluster starts.

#![expect(clippy::duplicate_mod)]

#[path = "arrivals.rs"]
mod arrivals;
#[path = "bugs.rs"]
mod bugs;
#[path = "faults.rs"]
mod faults;
#[path = "funding.rs"]
mod funding;
#[path = "giving_up.rs"]
mod giving_up;
#[path = "notes.rs"]
mod notes;
#[path = "other_devices.rs"]
mod other_devices;
#[path = "permits.rs"]
mod permits;
#[path = "placing.rs"]
mod placing;
#[path = "quotes.rs"]
mod quotes;
#[path = "scene.rs"]
mod scene;
#[path = "settings.rs"]
mod settings;
#[path = "switches.rs"]
mod switches;
#[path = "taking_back.rs"]
mod taking_back;

const LEVEL: u32 = 1;
