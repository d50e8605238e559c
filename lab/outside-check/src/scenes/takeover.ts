import { randomBytes } from 'node:crypto';
import { openExport } from '../checks/exports.js';
import { STEP_MS, stateHashes } from '../hash-chain.js';
import type { Stage } from '../load/stage.js';
import { must, until } from '../util.js';
import type { Scene } from './scenes.js';

const JOB = 'taken-over';

/** z03 is cut off while it runs on, and its standby z01 takes over. */
export const takeover: Scene = {
  check: 'STANDBY_TAKES_OVER',
  seconds: 300,
  async play(stage, expect) {
    const { client, cluster, faults } = stage;
    const state = randomBytes(256);
    await stage.create('z03', JOB, 'protected', 'hash-chain', state);
    await nameStandby(stage);
    const old = must((await client.head(JOB)).head);

    await faults.cutLink(['z03', 'z01'], true, () =>
      faults.cutFromSink('z03', async () => {
        await client.expectExit(this.check, 0, 'takeover', 'z03', '--patience=2m');
        const [{ records }] = await Promise.all([
          confirmedExport(stage),
          stage.awaitPayments([JOB]),
        ]);
        const takeovers = records.filter(({ type }) => type === 'TAKEOVER');
        expect(
          'the Takeovers in its export',
          [['z01', 'z03', 2 ** 32]],
          takeovers.map(({ zone, peer, epoch }) => [zone, peer, epoch]),
        );
      }),
    );

    const step = (await client.head(JOB)).lastStep + 1;
    const writes = [{ job: JOB, epoch: old.epoch, opening: old.hash, step }];
    const shard = cluster.homeOf(JOB);
    const stale = await client.call(
      shard,
      'write',
      { writes, worker: 'zombie' },
      { as: 'z03/worker' },
    );
    expect("a write in z03's epoch", 'STALE', stale?.results[0].result);
    await until('z03 to let go', async () => (await client.read('z03', 'getZone', {})).held === 0);

    const { payments } = await client.read(shard, 'listPayments', { job: JOB });
    const hashes = stateHashes(state, payments.length);
    expect(
      "each step, the state that it saw, and the next one's due time",
      payments.map((_, n) => [
        n + 1,
        hashes[n].toString('hex'),
        payments[0].nextDueMs + n * STEP_MS,
      ]),
      payments.map(({ step, effects, nextDueMs }) => [step, effects[0].reference, nextDueMs]),
    );
    expect('who paid last', 'z01', payments.at(-1)?.zone);
  },
};

async function nameStandby({ cluster }: Stage): Promise<void> {
  await cluster.succeed('standby', 'set', 'z03', '--in=z01', '--timeout=2m');
  await cluster.succeed('standby', 'show', 'z03', '--wait', '--timeout=2m');
}

/** An export is unconfirmed if the shard took over 2 s to ship. */
const confirmedExport = ({ cluster }: Stage) =>
  until('a confirmed export', async () => {
    const [lineage] = openExport(
      await cluster.succeed('lineage', 'export', JOB),
      cluster.federation(),
    );
    return lineage.confirmed && lineage;
  });
