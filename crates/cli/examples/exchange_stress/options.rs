//! What a run sends.

#[derive(clap::Parser)]
pub struct Options {
    /// The traders that share the load, each with a connection.
    #[arg(long, default_value_t = 20)]
    pub traders: usize,
    /// The quotes that stand, spread over 1,500 markets.
    #[arg(long, default_value_t = 6000)]
    pub quotes: usize,
    /// Changes to those each second.
    #[arg(long, default_value_t = 0)]
    pub sets: usize,
    /// Cancels of those each second.
    #[arg(long, default_value_t = 100)]
    pub cancels: usize,
    /// The immediate orders of each second of the run.
    #[arg(long, value_delimiter = ',', default_value = "0,0,0,0,0")]
    pub orders: Vec<usize>,
    /// Clients that all connect after one second, sign in and watch every price. One address has
    /// the memory for about 6,000.
    #[arg(long, default_value_t = 0)]
    pub crowd: usize,
    /// Processes whose CPU time is shown.
    #[arg(long, value_delimiter = ',')]
    pub pids: Vec<u32>,
    #[command(flatten)]
    pub target: veil::Target,
}
