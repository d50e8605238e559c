import { randomInt } from 'node:crypto';
import { stintsOf } from '../checks/time.js';
import { type Cluster, ZONES } from '../cluster/cluster.js';
import type { History, Plan, Question } from '../history.js';
import { restoredSink } from '../scenes/restore.js';
import { playScene, playScenes } from '../scenes/scenes.js';
import { takeover } from '../scenes/takeover.js';
import { rollingUpgrade } from '../scenes/upgrade.js';
import { writeOff } from '../scenes/write-off.js';
import { pick, range, say, shuffled, sleep, steadily, within } from '../util.js';
import { collect, settle } from './evidence.js';
import type { Action } from './faults.js';
import { recentQuestionsAbout } from './inquirer.js';
import type { Jobs } from './jobs.js';
import { Stage } from './stage.js';

/** Runs the scenes, then the traffic and the faults. Whatever goes wrong, it returns the record. */
export async function play(cluster: Cluster, plan: Plan): Promise<History> {
  const stage = new Stage(cluster);
  const { client, jobs, faults, stalls } = stage;
  process.on('unhandledRejection', (error) => stalls.push(String(error)));
  let peakHandoffsMs: number[] | undefined;
  try {
    await populate(stage, plan);
    if (plan.peakSeconds) {
      const limit = 2 * plan.peakSeconds + 150;
      peakHandoffsMs = await within(limit, 'the moves at peak', peak(jobs, plan.peakSeconds));
    }
    // The scenes and the faults meet a federation that is half upgraded.
    if (plan.upgradeTo) await playScene(stage, rollingUpgrade(plan, 0.5));
    await stage.unlessDisputed(playScenes(stage, plan));
    await storm(stage, plan);
    if (plan.upgradeTo) await playScene(stage, rollingUpgrade(plan, 1));
  } catch (error) {
    say(`the run ends early: ${(error as Error).message}`);
    stalls.push(`the run ended early: ${(error as Error).message}`);
    cluster.network.cuts.clear();
    client.halt();
  }
  const evidence = await collect(stage, !plan.borrowed);
  const judged = { ...evidence, calls: [...client.calls], faults: [...faults.record] };
  await within(30, 'the sink to show what had ended', client.awaitFollowUps()).catch(
    (error: Error) => stalls.push(error.message),
  );
  // A scene that throws has recorded that itself.
  if (stalls.length === 0 && !plan.borrowed) {
    await playScene(stage, restoredSink)
      .then(() => playScene(stage, writeOff))
      .then(() => playScene(stage, takeover))
      .catch(() => {});
  }
  return {
    ...judged,
    plan,
    trials: client.trials,
    inquiries: stage.inquirer.record,
    stints: stintsOf(cluster.clocks.readings),
    skewsMs: cluster.clocks.skewsMs,
    mishaps: [...cluster.everyProcess.flatMap((process) => process.crashes), ...stalls],
    logLines: cluster.everyProcess.flatMap((process) => process.logLines()),
    peakHandoffsMs,
  };
}

async function populate({ client, jobs }: Stage, plan: Plan): Promise<void> {
  const stateBytes = (n: number) =>
    n === plan.jobs >> 2 ? 4 << 20 : n % 100 === 9 ? 100_000 : 256;
  const creates = range(plan.jobs).map((n) => jobs.create([pick(ZONES)], stateBytes(n)));
  await within(180, 'the jobs to be created', Promise.all(creates));
  await settle(client);
  say(`${plan.jobs} jobs are paying`);
}

/** Random traffic, operations and faults, all at once. */
async function storm(stage: Stage, plan: Plan): Promise<void> {
  const { cluster, jobs, operator, faults, stalls } = stage;
  if (!plan.borrowed) await faults.backUp();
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
    offer(3, () => jobs.askWrongShard()),
    offer(1, () => jobs.createTwice()),
    offer(4, () => operator.readLedger()),
    offer(0.5, () => jobs.retire()),
    offer(1, () => operator.witness(pick(ZONES))),
  ]);
  const operations = Promise.all([
    inTurn(2000, [() => inquire(stage)]),
    inTurn(20_000, [() => operator.listJobs(jobs.ids.slice(0, plan.jobs >> 1))], true),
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
  ]);
  const faultMs = plan.faultSeconds * 1000;
  const calm = sleep(faultMs).then(() => {
    harming = false;
  });
  let upkeep: Promise<unknown> | undefined;
  try {
    if (plan.borrowed) {
      say(`harm the cluster now, and heal it within ${plan.faultSeconds} s`);
      await faults.fromElsewhere(() => calm);
    } else {
      upkeep = Promise.all([
        operator.changeSites().catch(stalled),
        inTurn(8000, [() => operator.archive()], true),
      ]);
      await Promise.all([
        inTurn(4000, faults.ofReplicas(ZONES)),
        inTurn(12_000, faults.ofReplicas(cluster.shards)),
        inTurn(12_000, faults.ofWorkers()),
        inTurn(10_000, faults.ofLinks()),
        inTurn(3000, faults.ofDatagrams()),
        sleep(faultMs / 4).then(() =>
          faults.cutLink(shuffled(ZONES), true, () => sleep(Math.min(faultMs / 2, 60_000))),
        ),
        calm,
      ]);
      await faults.killEverything();
    }
  } finally {
    loading = false;
  }

  say('every fault has healed');
  const ended = Promise.all([traffic, operations, upkeep]).then(
    () => upkeep && operator.tryRevokedHolder(),
  );
  await stage.unlessDisputed(within(150, 'the calls and operations to end', ended));
}

/** Asks one thing about the jobs that move most, or about a drain that has finished. */
function inquire({ inquirer, jobs, operator }: Stage): Promise<number> {
  const began = Date.now();
  const undos = operator.finished.slice(-1).map((it): Question => ({ command: 'undo', ...it }));
  const question = pick([...recentQuestionsAbout(jobs.ids.slice(0, 10)), ...undos]);
  return inquirer.ask(question, ['--timeout=10s'], () => operator.revokingUntil >= began);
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
