/** @import { Context, Step } from './types.js' */

/** Pays the sum of its instructions at a cut-off. Its state is JSON: {"net": 0, "cutOffMs": 1800000000000}. */
export const kind = 'netting';

/**
 * An instruction is an amount, or "close" to bring the cut-off forward. Any other is ignored,
 * and so is one that came after the cut-off. It pays in one step and ends in the next, since a last
 * step must take all that waits, however much that is.
 * @param {Buffer} state
 * @param {Context} context
 * @returns {Step}
 */
export function step(state, { timeMs, instructions }) {
  let { net, cutOffMs, paid } = JSON.parse(state.toString());
  if (paid) return { effects: [] };
  for (const instruction of instructions) {
    if (instruction.timeMs >= cutOffMs) break;
    const text = instruction.body.toString();
    if (/^\d{1,12}$/.test(text)) net += Number(text);
    if (text === 'close') cutOffMs = Math.min(cutOffMs, instruction.timeMs + 1000);
  }
  if (timeMs >= cutOffMs) {
    const effects = [{ payer: 'north', payee: 'south', amount: net, currency: 'EUR' }];
    return { effects, state: Buffer.from(JSON.stringify({ paid: true })), untilMs: timeMs };
  }
  const next = Buffer.from(JSON.stringify({ net, cutOffMs }));
  return { effects: [], state: next, untilMs: cutOffMs, wakes: true };
}
