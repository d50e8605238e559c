import assert from 'node:assert/strict';
import { setTimeout as sleep } from 'node:timers/promises';
import { Writes } from './writes.js';

const paid = /** @type {any} */ ({ result: 'PAID' });
const writes = new Writes(1);
/** @type {number[]} */
const sent = [];
const write = () =>
  writes.write(
    (id) => sent.push(id),
    () => true,
  );

/** @param {...number} ids */
async function assertSends(...ids) {
  for (let pause = 0; pause < 5; pause++) await sleep(2);
  assert.deepEqual(sent.splice(0), ids);
}

const first = write();
await assertSends(1);
writes.onConnected();
await assertSends(1);
writes.onReply(1);
await assertSends(1);
const second = write();
writes.onReply(2, paid);
await assertSends(2, 1);
writes.onReply(1, paid);
assert.deepEqual([await first, await second], [paid, paid]);
