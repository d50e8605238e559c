// The whole worker, with this file in the place of its zone and its sink.
import assert from 'node:assert/strict';
import { X509Certificate } from 'node:crypto';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { mock } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { rootCertificates } from 'node:tls';
import { fileURLToPath } from 'node:url';
import { LeaderStream } from './leader-stream.js';

/** @type {LeaderStream<any, any>[]} */
const streams = [];
/** @type {any[]} */
const requests = [];
/** @type {any[]} */
const reports = [];
/** @type {any} */
let inventory;
/** @type {any[][]} */
const pages = [];
mock.method(
  LeaderStream.prototype,
  'keepOpen',
  /** @this {LeaderStream<any, any>} */ function () {
    streams.push(this);
  },
);
mock.method(LeaderStream.prototype, 'send', (/** @type {any} */ message) => {
  requests.push(...(message.requests ?? []));
  reports.push(...(message.jobs ?? []));
  if (message.page) pages.push(message.page);
  inventory = message.inventory ?? inventory;
});
mock.method(X509Certificate.prototype, 'toLegacyObject', () => ({ subject: { O: 'z01' } }));
mock.method(console, 'log', () => {});

const directory = mkdtempSync(join(tmpdir(), 'node-worker-'));
const federation = join(directory, 'federation.json');
writeFileSync(federation, JSON.stringify({ zones: [{ name: 'z01' }], sink: { name: 'sink' } }));
writeFileSync(join(directory, 'tls.crt'), rootCertificates[0]);
const protos = fileURLToPath(new URL('../../api/src/main/protobuf', import.meta.url));
process.argv.splice(2, Infinity, protos, directory, federation);
await import('./worker.js');
rmSync(directory, { recursive: true });
const [zone, sink] = streams;

let sequence = 0;
/**
 * @param {string} job
 * @param {unknown} everyMs
 */
function start(job, everyMs) {
  const state = Buffer.from(JSON.stringify({ owed: 9, instalment: 1, everyMs }));
  const run = { job, epoch: 1, step: 0, waitMs: 0, state, salt: Buffer.alloc(1) };
  zone.onMessage({ term: 1, sequence: ++sequence, marks: [], orders: [{ start: run }] });
}

/** @param {any[]} sent */
async function next(sent) {
  for (let turn = 0; sent.length === 0; turn++) {
    assert.ok(turn < 3000, 'the worker sent nothing');
    await sleep(5);
  }
  return sent.shift();
}

/**
 * @param {{ id: number }} request
 * @param {string} result
 * @param {string} problem
 */
function answer({ id }, result, problem = '') {
  sink.onMessage({ replies: [{ id, write: { results: [{ result, problem, waitMs: 0 }] } }] });
}

// An inventory says which shards do not answer, since a count alone stands for all of them.
zone.onConnected();
assert.equal(inventory.unreachableShardBits, '1');

// A new worker has proved no kind, and cannot prove a live one.
assert.deepEqual(inventory.kindsToProve, ['loan']);

// A step that cannot be encoded fails, and none of it is sent.
start('flawed', '12');
assert.deepEqual(requests, []);
assert.match((await next(reports)).problem, /a delay must be a number/);

// Its kind has only ever failed here, so the zone hears that.
assert.deepEqual(inventory.failingKinds, ['loan']);

// Of these two texts, one is cut inside a character.
for (const padding of ['', ' ']) {
  start(`wordy${padding}`, 1);
  answer(await next(requests), 'INVALID', padding + '😀'.repeat(1024));
  const { problem } = await next(reports);
  assert.doesNotMatch(problem, /\p{Surrogate}/u);
}

// A late write is sent again only on a new stream.
start('sound', 1);
let request = await next(requests);
for (let second = 0; second < 3; second++) await sleep(1000);
assert.deepEqual(requests, []);
sink.onConnected();
assert.equal((await next(requests)).id, request.id);

// The pauses after NOT_YET grow: these come to 1.2 s.
const beganMs = performance.now();
for (let round = 0; round < 6; round++) {
  answer(request, 'NOT_YET');
  request = await next(requests);
}
assert.ok(performance.now() - beganMs > 1000, 'the worker asked too often');

// A step that is only early shows that the kind runs here.
answer(request, 'EARLY');
await next(requests);
assert.deepEqual([inventory.failingKinds, inventory.kindsToProve], [[], []]);

// However many jobs have failed, no message lists more than fit.
for (let number = 0; number < 5000; number++) start(`flawed-${number}`, '12');
await next(reports);
zone.onConnected();
assert.deepEqual([inventory.complete, inventory.jobs.length], [false, 0]);
assert.deepEqual(inventory.kindsToProve, ['loan']);
for (const sendPages of [false, true]) {
  const asking = { marks: [], orders: [], sendInventory: true, sendPages };
  zone.onMessage({ term: 1, sequence: ++sequence, ...asking });
  const lists = [inventory.jobs, ...pages];
  assert.ok(inventory.complete && lists.every((list) => list.length <= 1000));
  const listed = new Set(lists.flat().map((it) => it.job));
  assert.deepEqual([listed.size, listed.has('sound')], sendPages ? [5004, true] : [1000, false]);
}

// A Peek gets the state of a job that will sleep for long enough, unless the zone has that state.
await sleep(5);
requests.length = reports.length = 0;
start('sleeper', 60_000);
const paid = { result: 'PAID', waitMs: 60_000, receipt: Buffer.alloc(1) };
sink.onMessage({ replies: [{ id: (await next(requests)).id, write: { results: [paid] } }] });
await sleep(5);
assert.equal(inventory.answersPeeks, true);
for (const { peek, says } of [
  { peek: { epoch: 1, withinMs: 500, knownStep: 0 }, says: [undefined, 1] },
  { peek: { epoch: 1, withinMs: 500, knownStep: 1 }, says: [undefined, undefined] },
  { peek: { epoch: 1, withinMs: 90_000, knownStep: 0 }, says: [true, undefined] },
  { peek: { epoch: 2, withinMs: 500, knownStep: 0 }, says: [true, undefined] },
]) {
  const orders = [{ peek: { job: 'sleeper', ...peek } }];
  reports.length = 0;
  zone.onMessage({ term: 1, sequence: ++sequence, marks: [], orders });
  const { event, mayChange, step } = await next(reports);
  assert.deepEqual([event, mayChange, step], ['PEEKED', ...says]);
}

// A step may throw what cannot be printed. Only its own job fails.
for (const thrown of [Object.create(null), Symbol(), { name: Symbol() }]) {
  await sleep(5);
  reports.length = 0;
  const parse = mock.method(JSON, 'parse', () => {
    throw thrown;
  });
  start(`odd-${sequence}`, 1);
  parse.mock.restore();
  const { job, event } = await next(reports);
  assert.deepEqual([job, event], [`odd-${sequence - 1}`, 'FAILED']);
}

// Half of a character in what it throws would make the zone refuse each list of jobs.
for (const name of ['\ud83d', '😀'.repeat(1024), ` ${'😀'.repeat(1024)}`]) {
  reports.length = 0;
  const parse = mock.method(JSON, 'parse', () => {
    throw { name };
  });
  start(`odd-${sequence}`, 1);
  parse.mock.restore();
  const { publicProblem } = await next(reports);
  assert.ok(!/\p{Surrogate}/u.test(publicProblem) && publicProblem.length <= 1024);
}

process.exit(0); // A worker never ends.
