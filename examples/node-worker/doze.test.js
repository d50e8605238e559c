import assert from 'node:assert/strict';
import { test } from 'node:test';
import { doze } from './doze.js';

test('a sleep ends once a suspension has taken its time', async (t) => {
  const beganMs = performance.now();
  const sleeping = doze(120_000);
  const laterMs = Date.now() + 120_000;
  t.mock.method(Date, 'now', () => laterMs);
  await sleeping;
  assert.ok(performance.now() - beganMs < 110_000);
});
