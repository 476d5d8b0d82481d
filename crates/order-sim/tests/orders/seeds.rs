//! Random calls and faults. The example `seeds` runs more.

use veil_order_sim::{THIRD_LEVEL_SEEDS, run_seed};

#[test]
fn random_calls_and_faults_break_no_promise() {
    let tallies = Vec::from_iter((0..40).map(run_seed));
    let sum = |part: fn(&veil_order_sim::Tally) -> usize| tallies.iter().map(part).sum::<usize>();
    assert!(sum(|tally| tally.trades) > 400 && sum(|tally| tally.moves) > 400);
    assert!(sum(|tally| tally.refused) > 0 && sum(|tally| tally.unknown) > 0);
}

#[test]
fn nor_do_they_at_the_third_format_level() {
    let trades = THIRD_LEVEL_SEEDS.take(40).map(|seed| run_seed(seed).trades);
    assert!(trades.sum::<usize>() > 400);
}

#[test]
fn a_sweep_lists_no_later_order_that_is_between_two_rows() {
    run_seed(2211);
}

#[test]
fn an_order_that_needs_no_funds_does_not_make_the_desk_panic() {
    run_seed(2967);
}

#[test]
fn a_seed_gives_the_same_run_each_time() {
    assert_eq!(run_seed(43), run_seed(43));
}

#[test]
fn a_sweep_on_another_device_counts_the_fills_of_a_quotes_earlier_row() {
    run_seed(109_442);
}
