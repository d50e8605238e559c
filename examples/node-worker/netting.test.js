import assert from 'node:assert/strict';
import { test } from 'node:test';
import { step } from './netting.js';

const START = Buffer.from(JSON.stringify({ net: 0, cutOffMs: 10_000 }));

/**
 * A step that sees these bodies, each under the time at which it came.
 * @param {Uint8Array | undefined} state
 * @param {Record<number, string>} sent
 */
function stepWith(state, sent) {
  const instructions = Object.entries(sent).map(([at, body]) => ({
    timeMs: Number(at),
    body: Buffer.from(body),
  }));
  return step(Buffer.from(state ?? ''), { number: 1, jobTag: '', timeMs: 15_000, instructions });
}

test('an amount that came after the cut-off is not paid', () => {
  const paying = stepWith(START, { 5000: '100', 15000: '7' });
  assert.equal(paying.effects[0]?.amount, 100);
  assert.deepEqual(stepWith(paying.state, { 15000: '8' }), { effects: [] });
});

test('nor is one that came after an early close', () => {
  const paying = stepWith(START, { 1000: '100', 2000: 'close', 4000: '7' });
  assert.equal(paying.effects[0]?.amount, 100);
});
