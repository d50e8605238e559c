import { cp, rename, rm } from 'node:fs/promises';
import { isDeepStrictEqual } from 'node:util';
import { pick, sleep, until } from '../util.js';
import type { Scene } from './scenes.js';

/**
 * Every replica of a shard gets an old copy of its disk, while the workers go on writing. Then the
 * newer data is put back, as the runbook says. It is played after the evidence is read.
 */
export const restoredSink: Scene = {
  check: 'RESTORED_SINK_HALTS',
  async play(stage, expect) {
    const { client, cluster, faults } = stage;
    const shard = pick(cluster.shards);
    const jobs = await stage.castAtEachShard('z01', 'restored', [shard]);
    const info = () => client.read(shard, 'getSink', {});
    const withEachDisk = (change: (data: string) => Promise<void>) =>
      faults.whileDead(shard, () =>
        Promise.all(cluster.replicasOf(shard).map(({ dir }) => change(`${dir}/data`))),
      );

    await withEachDisk((data) => cp(data, `${data}.old`, { recursive: true }));
    await stage.awaitPayments(jobs);
    const paid = () => client.read(shard, 'listPayments', { job: jobs[0] });
    const before = (await paid()).payments;
    await withEachDisk(async (data) => {
      await rename(data, `${data}.new`);
      await rename(`${data}.old`, data);
    });
    await until(`${shard} to halt`, async () => (await info()).halted, 60);
    const { payments: count } = await info();
    await sleep(3000);
    expect('payments since the halt', 0, (await info()).payments - count);
    const { payments: kept } = await client.read(shard, 'listPayments', {
      job: jobs[0],
      allowIncomplete: true,
    });
    expect('the restore lost payments', true, kept.length < before.length);
    expect('none was made again', true, isDeepStrictEqual(kept, before.slice(0, kept.length)));
    await client.expectExit(this.check, 1, 'status');

    await withEachDisk(async (data) => {
      await rm(data, { recursive: true });
      await rename(`${data}.new`, data);
    });
    await stage.awaitPayments(jobs);
    expect(
      'the lost payments, once the data is back',
      before,
      (await paid()).payments.slice(0, before.length),
    );
  },
};
