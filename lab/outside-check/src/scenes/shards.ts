import { jsonLines } from '../util.js';
import type { Scene } from './scenes.js';

/** Every replica of one shard is dead, while jobs of each shard pay, move, drain and are created. */
export const deadShard: Scene = {
  check: 'DEAD_SHARD_STOPS_ONLY_ITS_OWN',
  async play(stage, expect) {
    const { cluster, faults } = stage;
    const [dead, ...alive] = cluster.shards;
    const [[stuck, ...moving], [, ...drained]] = await Promise.all([
      stage.castAtEachShard('z01', 'moves-past-dead'),
      stage.castAtEachShard('z01', 'drains-past-dead'),
    ]);
    const reports = async (code: number, ...args: string[]) => {
      const { out, errors, ...ended } = await cluster.command(...args, '--timeout=10s');
      const got = [ended.code, (out + errors).includes(dead)];
      expect(`custody ${args[0]}: its code, and whether it names ${dead}`, [code, true], got);
      return out;
    };
    let stuckMove: Promise<unknown> | undefined;
    let drain: ReturnType<typeof stage.drain> | undefined;
    await faults.whileDead(dead, async () => {
      let outcome: unknown = 'none yet';
      stuckMove = stage.move('z01', stuck, 'z02').then((end) => (outcome = end));
      drain = stage.drain('z01', 'drains-past-dead', { to: ['z02'] });
      const work = async () => {
        for (const job of moving) expect(job, 'DONE', await stage.move('z01', job, 'z02'));
        for (const job of drained) await stage.awaitStatus('z02', job, 'RUNNING');
        const born = await stage.castAtEachShard('z02', 'born-past-dead', alive);
        await stage.awaitPayments([...moving, ...drained, ...born]);
      };
      const [payments] = await Promise.all([
        reports(3, 'payments', '--json'),
        reports(3, 'audit'),
        reports(1, 'status', 'sink'),
        work(),
      ]);
      const payers = jsonLines<{ job: string }>(payments).map(({ job }) => cluster.homeOf(job));
      expect('the shards whose payments are listed', alive, [...new Set(payers)].sort());
      expect("the answer to the move of the dead shard's job", 'none yet', outcome);
    });
    expect('that move, once its shard is back', 'DONE', await stuckMove);
    expect('jobs left by the drain', 0, (await drain)?.left);
    await stage.awaitPayments([stuck]);
  },
};

export const oneParty: Scene = {
  check: 'SHARDS_ARE_ONE_PARTY',
  async play({ client, cluster: { shards } }, expect) {
    for (const as of [`${shards[0]}/operator`, `${shards[1]}/auditor`]) {
      for (const shard of shards) {
        const reply = await client.call(shard, 'listPayments', { limit: 1 }, { as });
        expect(`${as} reads the payments of ${shard}`, true, reply !== undefined);
      }
    }
  },
};
