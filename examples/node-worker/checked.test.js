import assert from 'node:assert/strict';
import { checked } from './checked.js';

const effect = { payer: 'a', payee: 'b', amount: 1, currency: 'EUR', reference: '😀' };
const step = { effects: [effect], state: Buffer.alloc(1), delayMs: 0.5 };
const empty = Buffer.alloc(0);
assert.deepEqual(
  checked(() => step, empty, 1),
  step,
);

// The next step gets a Buffer, whatever kind of bytes this one returned.
const plain = checked(() => ({ ...step, state: new TextEncoder().encode('1150') }), empty, 1);
assert.equal(plain.state?.toString(), '1150');

// A step that changes its state and reuses its objects gives the same result each time.
const reused = { effects: [{ ...effect }], state: Buffer.alloc(1) };
/** @param {Buffer} state */
function inPlace(state) {
  reused.state[0] = --state[0];
  reused.effects[0].amount = state[0];
  return reused;
}
const nine = Buffer.of(9);
const results = [nine, nine, Buffer.of(5)].map((state) => checked(inPlace, state, 1));
assert.deepEqual(
  results.map((it) => it.effects[0].amount),
  [8, 8, 4],
);
assert.deepEqual(
  results.map((it) => it.state?.[0]),
  [8, 8, 4],
);

/** @type {any[]} */
const flaws = [
  { effects: [{ ...effect, reference: '😀'.slice(0, 1) }] },
  { effects: [{ ...effect, payee: 7 }] },
  { effects: [{ ...effect, amount: 19.99 * 100 }] },
  { effects: [{ ...effect, amount: '12,50' }] },
  { effects: [{ ...effect, reference: 'x'.repeat(1 << 20) }] },
  { state: 'text' },
  { delayMs: Number.NaN },
];
for (const flaw of flaws)
  assert.throws(() => checked(() => ({ ...step, ...flaw }), empty, 1), /must|may/);
