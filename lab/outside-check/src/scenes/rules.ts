import { randomBytes } from 'node:crypto';
import { stateHashes } from '../hash-chain.js';
import { ruleAgainst } from '../load/operator.js';
import { until } from '../util.js';
import type { Scene } from './scenes.js';

/** No worker has this job's kind, so the check pays its steps itself, well and badly. */
export const clumsyWorker: Scene = {
  check: 'ONLY_THE_NEXT_STEP_PAYS',
  async play(stage, expect) {
    const { client, cluster } = stage;
    const zone = 'z02';
    const state = randomBytes(256);
    const job = await stage.create(zone, 'clumsy', 'clumsy', 'paid-by-the-check', state);
    const head = await until(
      `the sink to hear of ${job}`,
      async () => (await client.head(job)).head,
    );
    const hashes = stateHashes(state, 3);
    const write = async (step: number, amount: number) => {
      const effects = [
        {
          payer: 'a',
          payee: 'b',
          amount,
          currency: 'EUR',
          reference: hashes[step - 1].toString('hex'),
        },
      ];
      const writes = [{ job, epoch: 1, opening: head.hash, step, effects }];
      const asked = { writes, worker: 'clumsy' };
      const { results } = await client.read(cluster.homeOf(job), 'write', asked, `${zone}/worker`);
      return results[0].result;
    };
    // A change of leader makes the client repeat a write that may have been paid.
    const pays = async (step: number) => ['PAID', 'REPEATED'].includes(await write(step, step));

    expect('step 2 before step 1', 'OUT_OF_ORDER', await write(2, 2));
    expect('step 1 is paid', true, await pays(1));
    expect('step 1 again', 'REPEATED', await write(1, 1));
    expect('step 1 with another amount', 'CONFLICT', await write(1, 100));
    expect('step 3 before step 2', 'OUT_OF_ORDER', await write(3, 3));
    expect('step 2 is paid', true, await pays(2));
    await client.call(zone, 'retireJob', { job });
    expect('step 3 after "retired"', 'STALE', await write(3, 3));
    const { payments } = await client.read(cluster.homeOf(job), 'listPayments', { job });
    const amounts = payments.flatMap(({ effects }) => effects.map(({ amount }) => amount));
    expect('the amounts in the ledger', [1, 2], amounts);
  },
};

/** Its calls are not recorded, since the other checks take a recorded policy to be in force. */
export const rehearsedPolicy: Scene = {
  check: 'DRY_RUN_CHANGES_NOTHING',
  async play(stage, expect) {
    const { client } = stage;
    const [zone, colour] = ['z03', 'rehearsed'];
    const jobs = await stage.cast(zone, colour, 3);
    const rules = async () => {
      const { policy, drains } = await client.read(zone, 'getZone', {});
      return { policy, drains: drains.length };
    };
    const before = await rules();
    const policy = { stay: ruleAgainst(colour) };

    const { preview } = await client.read(zone, 'setPolicy', { policy, dryRun: true });
    expect('the jobs that the rule would evict', jobs, preview?.movableJobs.sort());
    expect('the zone after a dry run', before, await rules());

    const ifVersion = (before.policy?.version ?? 0) + 1;
    await client.read(zone, 'setPolicy', { policy, ifVersion }).catch(() => {});
    expect('the zone after a change to another version', before, await rules());
  },
};
