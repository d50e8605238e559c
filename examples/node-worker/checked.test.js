import assert from 'node:assert/strict';
import { checked } from './checked.js';

const effect = { payer: 'a', payee: 'b', amount: 1, currency: 'EUR', reference: '😀' };
const step = { effects: [effect], state: Buffer.alloc(1), delayMs: 0.5 };
assert.equal(checked(step), step);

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
for (const flaw of flaws) assert.throws(() => checked({ ...step, ...flaw }), /must|may/);
