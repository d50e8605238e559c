// A Custody worker that uses nothing but the .proto files: see docs/worker-protocol.md.
import { randomBytes, X509Certificate } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { loadSync } from '@grpc/proto-loader';
import crc32 from 'crc-32';
import * as job from './job.js';
import { LeaderStream } from './leader-stream.js';

/** @import * as T from './types.js' */

const INVENTORY_MS = 500;
const REPEAT_MS = 1000;
const CHECKPOINT_STEPS = 100;

if (process.argv.length !== 5) {
  console.error('usage: node worker.js PROTO_DIR WORKER_DIR FEDERATION_FILE');
  process.exit(2);
}
const [protoDirectory, directory, federationFile] = process.argv.slice(2);

const worker = randomBytes(8).toString('hex');
/** @type {LeaderStream<T.WorkerReport, T.WorkerOrders>} */
const zone = new LeaderStream();
/** @type {LeaderStream<T.Requests, T.Replies>[]} One for each of the sink's shards, in order. */
const shards = [];
/** @type {Map<string, T.Run>} By job id. */
const runs = new Map();
/** @type {Map<number, (written: T.Written) => void>} By request id. */
const awaitingReply = new Map();
let newest = { term: 0, sequence: 0 };
let lastRequestId = 0;

/** @param {T.WorkerOrders} orders */
function obey({ term, sequence, orders, sendInventory }) {
  if (term < newest.term || (term === newest.term && sequence <= newest.sequence)) return;
  newest = { term, sequence };
  for (const order of orders) {
    if (order.start) start(order.start);
    if (order.stop) stop(order.stop);
  }
  if (sendInventory) reportInventory(true);
}

/** @param {T.Run} run */
function start(run) {
  if ((runs.get(run.job)?.epoch ?? 0) >= run.epoch) return;
  runs.set(run.job, run);
  execute(run).catch((error) => {
    if (!isLive(run)) return;
    run.problem = `step ${run.step + 1} failed: ${error}`.slice(0, 1024);
    report(run, 'FAILED', { problem: run.problem });
  });
}

/** @param {T.Stop} order */
function stop(order) {
  const run = runs.get(order.job);
  report(order, 'STOPPED', run?.epoch === order.epoch ? { state: run.state, step: run.step } : {});
  if (run && run.epoch <= order.epoch) runs.delete(order.job);
}

/** @param {T.Run} run */
async function execute(run) {
  while (isLive(run)) {
    const number = run.step + 1;
    const next = job.step(run.state, number);
    const replaying = number <= run.lastStep;
    if (!replaying && !(await pay(run, number, next.effects))) return;
    if (!next.state) return finish(run);
    run.state = next.state;
    run.step = number;
    if (number % CHECKPOINT_STEPS === 0)
      report(run, 'CHECKPOINT', { state: run.state, step: number });
    if (!replaying && number === run.lastStep) await sleep(next.delayMs);
  }
}

/**
 * Returns true once the sink has the step, and false if the run ends first.
 * @param {T.Run} run
 * @param {number} step
 * @param {T.Effect[]} effects
 */
async function pay(run, step, effects) {
  const id = ++lastRequestId;
  const writes = [{ job: run.job, epoch: run.epoch, opening: run.opening, step, effects }];
  const shard = shards[(crc32.buf(Buffer.from(run.job)) >>> 0) % shards.length];
  /** @type {Promise<T.Written>} */
  const reply = new Promise((resolve) => awaitingReply.set(id, resolve));
  /** @type {T.Written | undefined} */
  let written;
  while (!written && isLive(run)) {
    shard.send({ requests: [{ id, write: { worker, writes } }] });
    written = await Promise.race([reply, sleep(REPEAT_MS, undefined)]);
  }
  awaitingReply.delete(id);
  if (!written || !isLive(run)) return false;
  if (written.result === 'STALE') {
    report(run, 'FENCED');
    runs.delete(run.job);
    return false;
  }
  if (written.result === 'CONFLICT' || written.lastStep < step) {
    throw new Error(`the sink answered ${written.result}`);
  }
  run.lastStep = written.lastStep;
  return true;
}

/** @param {T.Replies} replies */
function takeReplies({ replies }) {
  for (const { id, write, refusal } of replies) {
    if (write) awaitingReply.get(id)?.(write.results[0]);
    if (refusal) console.error(`the sink refused a payment, which will wait: ${refusal.message}`);
  }
}

/** @param {T.Run} run */
async function finish(run) {
  while (isLive(run)) {
    report(run, 'FINISHED');
    await sleep(REPEAT_MS);
  }
}

/**
 * By identity, since the same epoch may be stopped and started again.
 * @param {T.Run} run
 */
function isLive(run) {
  return runs.get(run.job) === run;
}

/**
 * @param {T.Stop} subject
 * @param {T.JobReport['event']} event
 * @param {T.JobReport} details
 */
function report({ job, epoch }, event, details = {}) {
  zone.send({ jobs: [{ job, epoch, event, ...details }] });
}

/** @param {boolean} complete */
function reportInventory(complete) {
  const jobs = complete
    ? [...runs.values()].map(({ job, epoch, problem }) => ({ job, epoch, problem }))
    : [];
  zone.send({
    inventory: { worker, kinds: [job.kind], ...newest, count: runs.size, complete, jobs },
  });
}

const options = { includeDirs: [protoDirectory], longs: Number, enums: String, defaults: true };
/** @type {unknown} */
const definitions = loadSync('custody/v1/services.proto', options);
const api = /** @type {T.Api} */ (definitions);
/** @type {{ zones: T.Site[], sink?: T.Site, sinkShards: T.Site[] }} */
const federation = JSON.parse(readFileSync(federationFile, 'utf8'));
const { subject } = new X509Certificate(readFileSync(join(directory, 'tls.crt'))).toLegacyObject();
const home = federation.zones.find((site) => site.name === subject.O);
if (!home) {
  console.error(`${federationFile} does not list ${subject.O}: add its site.json`);
  process.exit(2);
}

console.log(`worker ${worker} of ${home.name} runs ${job.kind}`);
zone.onConnected = () => reportInventory(true);
zone.onMessage = obey;
zone.keepOpen(directory, home, api['custody.v1.Workers'].Attach);
// The file may list the shards in any order, and sink-10-of-12 comes after sink-9-of-12.
const sinks = federation.sink ? [federation.sink] : federation.sinkShards;
for (const site of sinks.sort((a, b) => a.name.localeCompare(b.name, 'en', { numeric: true }))) {
  const shard = new LeaderStream();
  shards.push(shard);
  shard.onMessage = takeReplies;
  shard.keepOpen(directory, site, api['custody.v1.Session'].Open);
}
setInterval(() => reportInventory(false), INVENTORY_MS);
