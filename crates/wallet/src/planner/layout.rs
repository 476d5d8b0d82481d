//! How to spread funds over notes when depositing them.

use veil_protocol::Asset;

/// The notes to deposit for `funds`, which names each asset once, in notes of `slots` slots.
///
/// Funds that fit in one note never need a move. Others get notes that are mostly empty, because a
/// deposited note costs much less than the split that would otherwise make room later.
pub fn deposit_layout(funds: &[(Asset, u64)], slots: usize) -> Vec<Vec<(Asset, u64)>> {
    deposit_layout_within(funds, slots, usize::MAX)
}

/// [`deposit_layout`], with fuller notes if that keeps their number within `notes_max`.
pub fn deposit_layout_within(
    funds: &[(Asset, u64)],
    slots: usize,
    notes_max: usize,
) -> Vec<Vec<(Asset, u64)>> {
    let (fees, tokens): (Vec<_>, Vec<_>) =
        funds.iter().filter(|(_, amount)| *amount > 0).partition(|(asset, _)| *asset == Asset::FEE);
    let per_note = if tokens.len() < slots { slots } else { (slots / 4).max(1) };
    let fewest = tokens.len().div_ceil((slots - 1).max(1)).max(fees.len());
    let notes = tokens.len().div_ceil(per_note).min(notes_max).max(fewest);
    let fees = fees.first().map_or(0, |&(_, amount)| amount);
    (0..notes)
        .map(|note| {
            let share = fees / notes as u64 + u64::from((note as u64) < fees % notes as u64);
            let fees = (share > 0).then_some((Asset::FEE, share));
            fees.into_iter().chain(tokens.iter().copied().skip(note).step_by(notes)).collect()
        })
        .collect()
}
