//! Scripted scenarios and random seeds, on real desks, books and the order table.

mod affording;
mod arrivals;
mod between_rows;
mod breaks;
mod bugs;
mod busy;
mod dates;
mod failover;
mod faults;
mod first_level;
mod funding;
mod giving_up;
mod missed_fills;
mod moves;
mod notes;
mod other_devices;
mod overload;
mod passes;
mod permits;
mod pipelining;
mod placing;
mod quotes;
mod races;
mod room;
mod scene;
mod sealing;
mod seeds;
mod settings;
mod sizes;
mod stops;
mod switches;
mod taking_back;
mod waiting_calls;
mod whole_notes;

/// The format level of the scenarios.
const LEVEL: u32 = 3;
