// How near receipts are to their deadlines. A deadline is a block, so no clock is read here.

/**
 * The blocks that each unsettled batch with receipts has used, or null if that cannot be known.
 * Only a leader that has lost nothing has sealed everything that was promised.
 * @param {State} state
 */
export function blocksUsed({ chain, sequencer, blocks }) {
  if (!sequencer?.knows_every_receipt || !sequencer.batches || !blocks) return null;
  const next = (blocks.at(-1)?.height ?? 0) + 1;
  const final = finalBlock({ chain, blocks })?.batches ?? 0;
  return sequencer.batches
    .filter((batch) => batch.actions > 0 && batch.number >= final)
    .map((batch) => {
      const included = blocks.find((block) => block.batches > batch.number)?.height;
      return (included ?? next) - (batch.deadline - chain.deadline_blocks);
    });
}

/** @param {Pick<State, "chain" | "blocks">} state */
export const finalBlock = ({ chain, blocks }) => blocks?.at(-1 - chain.finality_blocks);
