// A Custody worker that uses nothing but the .proto files: see docs/worker-protocol.md.
import { createHash, randomBytes, X509Certificate } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { loadSync } from '@grpc/proto-loader';
import crc32 from 'crc-32';
import { checked, wellFormed } from './checked.js';
import { doze } from './doze.js';
import { decrypt } from './inputs.js';
import * as job from './job.js';
import { KindRecord } from './kind-record.js';
import { LeaderStream } from './leader-stream.js';
import * as netting from './netting.js';
import { Writes } from './writes.js';

/** @import * as T from './types.js' */

const INVENTORY_MS = 500;
const REPEAT_MS = 1000;
const CHECKPOINT_STEPS = 100;
const LONGEST_SLEEP_MS = 600_000;
// A Start's wait is too long if the zone has yet to hear that the sink's date has jumped.
const LONGEST_FIRST_SLEEP_MS = 10_000;
const SHORTEST_DELAY_MS = 100;
/** So many fit in a message, even if each has the longest problem. */
const PAGE_JOBS = 1000;

if (process.argv.length !== 5) {
  console.error('usage: node worker.js PROTO_DIR WORKER_DIR FEDERATION_FILE');
  process.exit(2);
}
const [protoDirectory, directory, federationFile] = process.argv.slice(2);

const kinds = [job.kind, netting.kind];
const worker = randomBytes(8).toString('hex');
/** @type {LeaderStream<T.WorkerReport, T.WorkerOrders>} */
const zone = new LeaderStream();
/** @type {LeaderStream<T.Requests, T.Replies>[]} One for each of the sink's shards, in order. */
const shards = [];
/** @type {Map<string, T.Run>} By job id. */
const runs = new Map();
/** @type {Writes[]} */
const unanswered = [];
let newest = { term: 0, sequence: 0 };
/** @type {T.Mark[]} The newest from each shard. */
const marks = [];
const loans = new KindRecord();
const nettings = new KindRecord();

/** The sink's objection to a step. Its text holds nothing of the state. */
class Refused extends Error {}

/**
 * @param {number} shard
 * @param {T.Mark} mark
 */
function keep(shard, mark) {
  if (mark.position > (marks[shard]?.position ?? 0)) marks[shard] = mark;
}

/** @param {T.WorkerOrders} orders */
function obey({ term, sequence, orders, sendInventory, sendPages, marks: ofZone }) {
  if (term < newest.term || (term === newest.term && sequence <= newest.sequence)) return;
  newest = { term, sequence };
  for (const [shard, mark] of ofZone.entries()) keep(shard, mark);
  for (const order of orders) {
    if (order.start) start(order.start);
    if (order.stop) stop(order.stop);
    if (order.peek) peek(order.peek);
    if (order.wake) runs.get(order.wake.job)?.alarm?.abort();
  }
  if (sendInventory) reportInventory(true, sendPages);
}

/** @param {T.Run} run */
function start(run) {
  if ((runs.get(run.job)?.epoch ?? 0) >= run.epoch) return;
  runs.set(run.job, run);
  execute(run).catch((error) => {
    if (!isHeld(run)) return;
    const record = recordOf(run);
    record.isProven = false;
    run.failure = failureOf(`step ${run.computing} failed: `, error);
    const wasFailing = record.isFailing;
    record.failedAtMs = performance.now();
    if (record.isFailing && !wasFailing) reportInventory(false);
    report(run, 'FAILED', run.failure);
  });
}

/**
 * An error's text may quote the state, so other sites hear only its name.
 * @param {string} failed
 * @param {any} error
 */
function failureOf(failed, error) {
  // The zone refuses a whole message that has half of a character, or is too long.
  const text = (/** @type {unknown} */ cause) => wellFormed(`${failed}${cause}`.slice(0, 1024));
  try {
    return {
      problem: text(error),
      publicProblem: text(error instanceof Refused ? error.message : error?.name),
    };
  } catch {
    const problem = `${failed}it threw a value that cannot be printed`;
    return { problem, publicProblem: problem };
  }
}

/** @param {Pick<T.Run, 'kind'>} run */
function recordOf({ kind }) {
  return kind === netting.kind ? nettings : loans;
}

/** @param {T.Stop} order */
function stop(order) {
  const run = runs.get(order.job);
  report(order, 'STOPPED', { ...newerState(order), token: order.token });
  if (run && run.epoch <= order.epoch) runs.delete(order.job);
}

/**
 * A drain sends the state ahead while the job runs on, unless the job is about to step.
 * @param {T.Peek} order
 */
function peek(order) {
  const run = runs.get(order.job);
  const sleeps =
    run?.epoch === order.epoch && (run.dueAtMs ?? 0) > performance.now() + order.withinMs;
  report(order, 'PEEKED', sleeps ? newerState(order) : { mayChange: true });
}

/**
 * The last state that the sink has confirmed, unless the zone has it already.
 * @param {T.Stop | T.Peek} order
 */
function newerState({ job, epoch, knownStep }) {
  const run = runs.get(job);
  return run?.epoch === epoch && run.confirmed?.step !== knownStep ? run.confirmed : {};
}

/**
 * A replayed step is written like a new one. The sink pays nothing for it, and says if it differs.
 * @param {T.Run} run
 */
async function execute(run) {
  let { state, step } = run;
  const record = recordOf(run);
  const takesInput = run.kind === netting.kind;
  /** @type {T.StepInput | undefined} */
  let input;
  let waitMs = takesInput ? 0 : Math.min(run.waitMs, LONGEST_FIRST_SLEEP_MS);
  /** @type {number | undefined} */
  let previousDelayMs;
  let notYetMs = 0;
  run.dueAtMs = performance.now();
  for (;;) {
    if (waitMs > 0) run.dueAtMs = performance.now() + waitMs;
    // If a sleep is cut short, the sink says how long is left.
    const isWoken =
      waitMs > 0 && (await doze(Math.min(waitMs, LONGEST_SLEEP_MS), run.alarm?.signal));
    if (!isHeld(run)) return;
    // Instructions may have come meanwhile, and a step that lacks them might fail.
    if (waitMs > 0) input = undefined;
    if (isWoken || !run.alarm) run.alarm = new AbortController();
    run.computing = step + 1;
    const next = takesInput
      ? input && checked(netting.step, state, decrypt(input, run.salt))
      : checked(job.step, state, step + 1);
    // With no step in it, the write asks for the input.
    const written = await write(run, {
      step: step + 1,
      input: takesInput ? { ...input, instructions: [] } : undefined,
      previousDelayMs,
      dueMs: previousDelayMs === undefined ? run.dueMs : 0,
      ...(next && fieldsOf(next, run.salt)),
    });
    if (!written) return;
    const { result, dueMs, receipt } = written;
    if (next && ['PAID', 'REPEATED', 'EARLY'].includes(result) && !record.isProven) {
      record.isProven = record.isConfirmed = true;
      reportInventory(false);
    }
    waitMs = written.waitMs;
    const isNotDue = waitMs > 0 && result !== 'NOT_YET';
    if (run.reportPayment && (result === 'PAID' || isNotDue)) {
      run.reportPayment = false;
      report(run, 'PAID');
    }
    if (takesInput) [input] = written.inputs;
    notYetMs = result === 'NOT_YET' ? Math.min(2 * notYetMs + 10, REPEAT_MS) : 0;
    if (result === 'OTHER_INPUT') continue;
    if (result === 'EARLY' || result === 'NOT_YET') {
      waitMs = Math.max(waitMs, notYetMs, 10);
    } else if (result === 'STALE') {
      report(run, 'FENCED');
      runs.delete(run.job);
    } else if (!next || (result !== 'PAID' && result !== 'REPEATED')) {
      throw new Refused(`the sink answered ${result} ${written.problem}`.trim());
    } else if (!next.state) {
      if (written.lastStep > step + 1) throw new Refused('it ends the job, but later steps paid');
      return finish(run);
    } else {
      state = next.state;
      step++;
      previousDelayMs = Math.ceil(next.delayMs);
      // A job with no delay to speak of runs as fast as it can, so its lateness does not add up.
      const delayMs = previousDelayMs < SHORTEST_DELAY_MS ? Infinity : previousDelayMs;
      run.dueAtMs = Math.min(run.dueAtMs + delayMs, performance.now());
      if (receipt.length === 0) continue;
      run.confirmed = { state, step, dueMs, receipt, position: marks[shardOf(run)]?.position };
      if (step % CHECKPOINT_STEPS === 0) report(run, 'CHECKPOINT', run.confirmed);
    }
  }
}

/**
 * @param {T.Step} step
 * @param {Buffer} salt
 * @returns {T.Write}
 */
function fieldsOf({ effects, state, delayMs = 0, untilMs, wakes }, salt) {
  const stateHash = createHash('sha256')
    .update(salt)
    .update(state ?? '')
    .digest();
  return { effects, stateHash, finishes: !state, delayMs: Math.ceil(delayMs), untilMs, wakes };
}

/**
 * Returns the sink's answer, or nothing if the run ends first.
 * @param {T.Run} run
 * @param {T.Write} step
 */
function write(run, step) {
  const writes = [{ job: run.job, epoch: run.epoch, opening: run.opening, ...step }];
  const arrivals = step.step === run.step + 1 && run.waitMs === 0;
  const shard = shardOf(run);
  const write = { worker, arrivals, writes };
  return unanswered[shard].write(
    (id) => shards[shard].send({ requests: [{ id, mark: marks[shard], write }] }),
    () => isHeld(run),
  );
}

/** @param {T.Run} run */
function shardOf({ job }) {
  return (crc32.buf(Buffer.from(job)) >>> 0) % shards.length;
}

/**
 * @param {number} shard
 * @param {T.Replies} replies
 */
function takeReplies(shard, { replies }) {
  for (const { id, mark, write, refusal } of replies) {
    if (mark) keep(shard, mark);
    unanswered[shard].onReply(id, write?.results[0]);
    if (refusal) console.error(`the sink refused a payment, which will wait: ${refusal.message}`);
  }
}

/** @param {T.Run} run */
async function finish(run) {
  run.dueAtMs = undefined;
  while (isHeld(run)) {
    report(run, 'FINISHED');
    await sleep(REPEAT_MS);
  }
}

/**
 * By identity, since the same epoch may be stopped and started again.
 * @param {T.Run} run
 */
function isHeld(run) {
  return runs.get(run.job) === run;
}

/**
 * @param {Pick<T.Stop, 'job' | 'epoch'>} subject
 * @param {T.JobReport['event']} event
 * @param {T.JobReport} details
 */
function report({ job, epoch }, event, details = {}) {
  zone.send({ jobs: [{ job, epoch, event, ...details }], marks: details.state ? allMarks() : [] });
}

function allMarks() {
  return Array.from(marks, (mark) => mark ?? {});
}

/**
 * Without pages it lists what fits, failed jobs first. The zone starts the others again.
 * @param {boolean} complete
 */
function reportInventory(complete, inPages = false) {
  const all = (complete ? [...runs.values()] : [])
    .sort((a, b) => Number(!a.failure) - Number(!b.failure))
    .map(({ job, epoch, failure }) => ({ job, epoch, ...failure }));
  const jobs = all.slice(0, PAGE_JOBS);
  for (let first = PAGE_JOBS; inPages && first < all.length; first += PAGE_JOBS) {
    zone.send({ page: all.slice(first, first + PAGE_JOBS) });
  }
  const nowMs = performance.now();
  let overdueMs = 0;
  for (const { kind, dueAtMs = nowMs, failure } of runs.values()) {
    if (failure) recordOf({ kind }).failedAtMs = nowMs;
    else overdueMs = Math.max(overdueMs, Math.floor(nowMs - dueAtMs));
  }
  const silent = shards.flatMap((shard, index) => (shard.isConnected ? [] : [1n << BigInt(index)]));
  const unreachable = {
    unreachableShards: silent.length,
    unreachableShardBits: String(silent.reduce((bits, bit) => bits | bit, 0n)),
  };
  const self = { worker, protocol: 1, kinds, overdueMs, ...unreachable };
  const held = { count: runs.size, complete, jobs, marks: allMarks() };
  // A live job cannot step before it is due, so its kind cannot be proved on demand.
  const kindsToProve = loans.isProven ? [] : [job.kind];
  const failingKinds = kinds.filter((kind) => recordOf({ kind }).isFailing);
  const abilities = { kindsToProve, failingKinds, reportsPayments: true, answersPeeks: true };
  const sinkAuthorities = newestSinkAuthorities();
  zone.send({ inventory: { ...self, ...newest, ...held, ...abilities, sinkAuthorities } });
}

/** For each shard, the generation of the newest authority that a new stream would trust. */
function newestSinkAuthorities() {
  try {
    return readFederation().sinks.map(({ tlsAuthority }) => {
      // Lines of other text come before the first certificate.
      const pems = tlsAuthority.match(/-----BEGIN.+?END CERTIFICATE-----/gs) ?? [];
      const names = pems.map((pem) => new X509Certificate(pem).subject);
      return Math.max(
        0,
        ...names.map((name) => Number(name.match(/CN=authority (\d+)/)?.[1] ?? 0)),
      );
    });
  } catch {
    return []; // The file is being replaced.
  }
}

/** @returns {{ zones: T.Site[], sinks: T.Site[] }} */
function readFederation() {
  const { zones, sink, sinkShards } = JSON.parse(readFileSync(federationFile, 'utf8'));
  /** @type {T.Site[]} */
  const sinks = sink ? [sink] : sinkShards;
  // The file may list the shards in any order, and sink-10-of-12 comes after sink-9-of-12.
  return {
    zones,
    sinks: sinks.sort((a, b) => a.name.localeCompare(b.name, 'en', { numeric: true })),
  };
}

/** @param {string} name */
function describe(name) {
  const { zones, sinks } = readFederation();
  const site = [...zones, ...sinks].find((each) => each.name === name);
  if (!site) throw new Error(`${federationFile} does not list ${name}`);
  return site;
}

const options = { includeDirs: [protoDirectory], longs: Number, enums: String, defaults: true };
/** @type {unknown} */
const definitions = loadSync('custody/v1/services.proto', options);
const api = /** @type {T.Api} */ (definitions);
const { zones, sinks } = readFederation();
const { subject } = new X509Certificate(readFileSync(join(directory, 'tls.crt'))).toLegacyObject();
const home = zones.find((site) => site.name === subject.O);
if (!home) {
  console.error(`${federationFile} does not list ${subject.O}: add its site.json`);
  process.exit(2);
}

console.log(`worker ${worker} of ${home.name} runs ${kinds.join(' and ')}`);
zone.onConnected = () => reportInventory(runs.size <= PAGE_JOBS);
zone.onMessage = obey;
zone.keepOpen(directory, () => describe(home.name), api['custody.v1.Workers'].Attach);
for (const site of sinks) {
  const shard = new LeaderStream();
  const index = shards.push(shard) - 1;
  unanswered.push(new Writes());
  shard.onConnected = () => unanswered[index].onConnected();
  shard.onMessage = (replies) => takeReplies(index, replies);
  shard.keepOpen(directory, () => describe(site.name), api['custody.v1.Session'].Open);
}
setInterval(() => reportInventory(false), INVENTORY_MS);
