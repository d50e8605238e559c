import { randomInt } from 'node:crypto';
import { Client } from '../cluster/client.js';
import { type Cluster, SITES, ZONES } from '../cluster/cluster.js';
import type { History } from '../history.js';
import { must, pick, range, say, shuffled, sleep } from '../util.js';
import { collect, settle } from './evidence.js';
import { type Action, Faults } from './faults.js';
import { Jobs } from './jobs.js';
import { Operator } from './operator.js';

export interface Plan {
  jobs: number;
  movesPerSecond: number;
  faultSeconds: number;
  /** How long to hold 30,000 moves a minute on healthy links first. */
  peakSeconds: number;
}

/** Runs the traffic and the faults, and returns the record. */
export async function play(cluster: Cluster, plan: Plan): Promise<History> {
  const client = new Client(cluster);
  const jobs = new Jobs(cluster, client);
  const operator = new Operator(cluster, client);
  const faults = new Faults(cluster);

  const stateBytes = (n: number) =>
    n === plan.jobs >> 2 ? 4 << 20 : n % 100 === 9 ? 100_000 : 256;
  await Promise.all(range(plan.jobs).map((n) => jobs.create([pick(ZONES)], stateBytes(n))));
  await settle(client);
  say(`${plan.jobs} jobs are paying`);
  const peakHandoffsMs = plan.peakSeconds ? await peak(jobs, plan.peakSeconds) : undefined;
  await Promise.all([faults.backUp(), operator.blunder(jobs.any())]);

  const stalls: string[] = [];
  const stalled = (error: Error) => stalls.push(error.message);
  let harming = true;
  let loading = true;
  const offer = (perSecond: number, action: Action) => steadily(perSecond, () => loading, action);
  const inTurn = async (gapMs: number, actions: Action[], atLeastOnce = false) => {
    for (let forced = atLeastOnce; harming || forced; forced = false) {
      for (const action of shuffled(actions)) {
        if (harming || forced) await sleep(randomInt(gapMs)).then(action).catch(stalled);
      }
    }
  };
  const amidCreates = (change: (zone: string) => Promise<void>) => () => {
    const zone = pick(ZONES);
    return Promise.all([...range(6).map(() => jobs.createTwice(zone)), change(zone)]);
  };
  const rules = ['enter', 'leave', 'stay'] as const;
  const traffic = Promise.all([
    offer(plan.movesPerSecond, () => jobs.move()),
    offer(plan.movesPerSecond / 10, () => jobs.repeatOldMove()),
    offer(plan.movesPerSecond / 2, () => jobs.readAnyReplica()),
    offer(2, () => jobs.writeFromElsewhere()),
    offer(1, () => jobs.createTwice()),
    offer(4, () => operator.readLedger()),
    offer(0.5, () => jobs.retire()),
    offer(1, () => operator.witness(pick(ZONES))),
  ]);
  const operations = Promise.all([
    inTurn(
      3000,
      rules.map((rule) => amidCreates((zone) => operator.restrict(zone, rule))),
      true,
    ),
    inTurn(
      6000,
      [true, false].map((whole) => amidCreates((zone) => operator.drain(zone, whole))),
      true,
    ),
    operator
      .rotateKeys(pick(ZONES))
      .then(() => operator.grow(pick(SITES)))
      .catch(stalled),
  ]);
  const faultMs = plan.faultSeconds * 1000;
  await Promise.all([
    inTurn(4000, faults.ofReplicas(ZONES)),
    inTurn(12_000, faults.ofReplicas(['sink'])),
    inTurn(12_000, faults.ofWorkers()),
    inTurn(10_000, faults.ofLinks()),
    sleep(faultMs / 4).then(() =>
      faults.cutLink(shuffled(ZONES), true, () => sleep(Math.min(faultMs / 2, 60_000))),
    ),
    sleep(faultMs).then(() => {
      harming = false;
    }),
  ]);
  await faults.killEverything();
  loading = false;

  say('every fault has healed');
  await Promise.race([Promise.all([traffic, operations]), sleep(150_000)]);
  const evidence = must(
    await Promise.race([collect(cluster, client, jobs.ids), sleep(600_000, undefined)]),
    'evidence, since a site did not answer for ten minutes',
  );
  const mishaps = [...cluster.processes.flatMap((process) => process.mishaps()), ...stalls];
  return { ...evidence, calls: client.calls, faults: faults.record, mishaps, peakHandoffsMs };
}

/** Starts the action at a fixed rate, whether or not earlier ones have ended. */
async function steadily(
  perSecond: number,
  going: () => boolean,
  action: (slot: number) => Promise<unknown>,
): Promise<void> {
  const started = [];
  for (let slot = Date.now(); going(); slot += 1000 / perSecond) {
    if (slot > Date.now()) await sleep(slot - Date.now());
    started.push(action(slot));
  }
  await Promise.all(started);
}

/** Moves the jobs in rotation, and times each from its slot, after a warm-up of the same length. */
async function peak(jobs: Jobs, seconds: number): Promise<number[]> {
  const handoffs: number[] = [];
  const warm = Date.now() + seconds * 1000;
  let turn = 0;
  await steadily(
    500,
    () => Date.now() < warm + seconds * 1000,
    async (slot) => {
      const done = await jobs.moveQuietly(jobs.ids[turn++ % jobs.ids.length]);
      if (slot >= warm) handoffs.push(done ? Date.now() - slot : Number.MAX_SAFE_INTEGER);
    },
  );
  return handoffs;
}
