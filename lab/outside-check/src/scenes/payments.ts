import { randomBytes } from 'node:crypto';
import type { Asked } from '../api.js';
import { stateHashes } from '../hash-chain.js';
import type { Stage } from '../load/stage.js';
import { must, sleep, until } from '../util.js';
import type { Scene } from './scenes.js';

type Write = NonNullable<Asked<'write'>['writes']>[0];

const ZONE = 'z02';

/** Its amounts differ from one worker's process to the next. */
export const FICKLE = 'failing-fickle';

/** No worker has this job's kind, so the check pays its steps itself. */
async function byHand(stage: Stage, job: string) {
  const { client, cluster } = stage;
  const state = randomBytes(256);
  await stage.create(ZONE, job, job, 'paid-by-the-check', state);
  const head = await until(`the sink to hear of ${job}`, async () => (await client.head(job)).head);
  const hashes = stateHashes(state, 3);
  const write = async (step: number, amount: number, more: Write = {}) => {
    const reference = hashes[step - 1].toString('hex');
    const effects = [{ payer: 'a', payee: 'b', amount, currency: 'EUR', reference }];
    const stateHash = hashes[step - 1];
    const writes = [{ job, epoch: 1, opening: head.hash, step, effects, stateHash, ...more }];
    const asked = { writes, worker: job };
    const { results } = await client.read(cluster.homeOf(job), 'write', asked, `${ZONE}/worker`);
    return results[0].result;
  };
  return {
    write,
    // A change of leader makes the client repeat a write that may have been paid.
    pays: async (step: number, more?: Write) =>
      ['PAID', 'REPEATED'].includes(await write(step, step, more)),
    retire: () => client.call(ZONE, 'retireJob', { job }),
    async amounts() {
      const { payments } = await client.read(cluster.homeOf(job), 'listPayments', { job });
      return payments.flatMap(({ effects }) => effects.map(({ amount }) => amount));
    },
  };
}

/** A worker writes well and badly. */
export const clumsyWorker: Scene = {
  check: 'ONLY_THE_NEXT_STEP_PAYS',
  async play(stage, expect) {
    const { write, pays, retire, amounts } = await byHand(stage, 'clumsy');
    expect('step 1 with no hash', 'INVALID', await write(1, 1, { stateHash: Buffer.alloc(0) }));
    expect('step 2 before step 1', 'OUT_OF_ORDER', await write(2, 2));
    expect('step 1 is paid', true, await pays(1));
    expect('step 1 again', 'REPEATED', await write(1, 1));
    expect('step 1 with another amount', 'CONFLICT', await write(1, 100));
    expect('step 3 before step 2', 'OUT_OF_ORDER', await write(3, 3));
    // It falls due with the first, by a clock that may be a second ahead of the calendar.
    await sleep(1000);
    expect('step 2 is paid', true, await pays(2));
    await retire();
    expect('step 3 after "retired"', 'STALE', await write(3, 3));
    expect('the amounts in the ledger', [1, 2], await amounts());
  },
};

/** A worker that sends hashes writes too soon, from another state, and in an epoch to come. */
export const hastyWorker: Scene = {
  check: 'SINK_JUDGES_EACH_WRITE',
  async play(stage, expect) {
    const { write, pays, retire, amounts } = await byHand(stage, 'hasty');
    const hashed = () => ({ stateHash: randomBytes(32), delayMs: 3_600_000 });
    const first = hashed();
    const unopened = { ...first, epoch: 2, opening: randomBytes(32) };

    expect('a negative amount', 'INVALID', await write(1, -1, first));
    expect('an epoch that nobody opened', 'NOT_YET', await write(1, 1, unopened));
    expect('another opening', 'STALE', await write(1, 1, { ...unopened, epoch: 1 }));
    expect('step 1 is paid', true, await pays(1, first));
    expect('step 1 again, with no delay', 'REPEATED', await write(1, 1, { ...first, delayMs: 0 }));
    expect('step 1 with another state', 'CONFLICT', await write(1, 1, hashed()));
    expect('step 1 as the last', 'CONFLICT', await write(1, 1, { ...first, finishes: true }));
    expect('step 2, an hour early', 'EARLY', await write(2, 2, hashed()));
    expect(
      'that step with no delay before it',
      'EARLY',
      await write(2, 2, { ...hashed(), previousDelayMs: 0 }),
    );
    await retire();
    expect('the amounts in the ledger', [1], await amounts());
  },
};

/** Its worker is killed, so the next must replay it, and gets other amounts than were paid. */
export const differingReplay: Scene = {
  check: 'DIFFERING_REPLAY_PAYS_NOTHING',
  async play(stage, expect) {
    const { client, cluster, faults } = stage;
    const state = Buffer.concat([randomBytes(32), Buffer.from('fickle')]);
    await stage.awaitPayments([await stage.create(ZONE, FICKLE, 'failing', 'misbehaving', state)]);
    const worker = must(cluster.workers.find(({ site }) => site === ZONE));
    await faults.during(`kill ${worker.name}`, [worker.name], () => faults.restart([worker]));
    const { problem } = await stage.awaitStatus(ZONE, FICKLE, 'FAILED');
    expect(`"${problem}" names step 1`, true, /step 1\b/i.test(problem));
    expect('a retry', true, (await client.call(ZONE, 'retryJob', { job: FICKLE }))?.retried);
    await sleep(500);
    await stage.awaitStatus(ZONE, FICKLE, 'FAILED');
    await client.call(ZONE, 'retireJob', { job: FICKLE });
    const { payments } = await client.read(cluster.homeOf(FICKLE), 'listPayments', { job: FICKLE });
    expect(
      'the workers that paid it',
      1,
      new Set(payments.map(({ effects }) => effects[0].amount)).size,
    );
  },
};
