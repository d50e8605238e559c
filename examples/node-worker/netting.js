/** @import { Context, Step } from './types.js' */

/** Pays the sum of its instructions at a cut-off. Its state is JSON: {"net": 0, "cutOffMs": 1800000000000}. */
export const kind = 'netting';

/**
 * An instruction is an amount, or "close" to bring the cut-off forward. Any other is ignored.
 * @param {Buffer} state
 * @param {Context} context
 * @returns {Step}
 */
export function step(state, { timeMs, instructions }) {
  let { net, cutOffMs } = JSON.parse(state.toString());
  for (const instruction of instructions) {
    const text = instruction.body.toString();
    if (/^\d{1,12}$/.test(text)) net += Number(text);
    if (text === 'close') cutOffMs = Math.min(cutOffMs, instruction.timeMs + 1000);
  }
  if (timeMs >= cutOffMs) {
    return { effects: [{ payer: 'north', payee: 'south', amount: net, currency: 'EUR' }] };
  }
  const next = Buffer.from(JSON.stringify({ net, cutOffMs }));
  return { effects: [], state: next, untilMs: cutOffMs, wakes: true };
}
