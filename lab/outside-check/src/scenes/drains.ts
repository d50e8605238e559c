import { sleep } from '../util.js';
import type { Scene } from './scenes.js';

/** A slow drain of a whole zone is paused, loses its leader and that one's disk, goes on, and is cancelled. */
export const drainByOrders: Scene = {
  check: 'DRAIN_TAKES_ORDERS',
  async play(stage, expect) {
    const { client, cluster, faults } = stage;
    const [zone, id] = ['z02', 'ordered'];
    const plan = { id, reason: id, perMinute: 120 };
    const drain = async () => (await client.call(zone, 'getDrain', { id }))?.drain;
    const [[outsider]] = await Promise.all([
      stage.cast('z01', 'outsider', 1),
      stage.cast(zone, id, 30),
    ]);

    const preview = await client.call(zone, 'previewDrain', { plan });
    const { held, closed } = await client.read(zone, 'getZone', {});
    expect(
      'the jobs in a dry run, and whether it closed the zone',
      [held, false],
      [preview?.matching, closed],
    );

    await client.call(zone, 'startDrain', { plan });
    await sleep(1000);
    await client.call(zone, 'updateDrain', { id, state: 'PAUSED' });
    await client.call(zone, 'reopen', {}, { expect: 'FAILED_PRECONDITION' });
    const leader = await cluster.leader(zone);
    await faults.during(`corrupt leader ${leader.name}`, [zone], () => faults.corrupt(leader));
    expect(
      'the same drain, started again',
      'PAUSED',
      (await client.call(zone, 'startDrain', { plan }))?.state,
    );

    await client.call(zone, 'updateDrain', { id, state: 'RUNNING' });
    const { moved = 0 } = (await drain()) ?? {};
    while ((await drain())?.moved === moved) await sleep(200);
    await client.call(zone, 'updateDrain', { id, state: 'CANCELLED' });
    await sleep(1500);
    expect('the drain', 'CANCELLED', (await drain())?.state);
    expect('a move into the zone', 'DESTINATION_CLOSED', await stage.move('z01', outsider, zone));
    await client.call(zone, 'reopen', {});
    expect('a move into the reopened zone', 'DONE', await stage.move('z01', outsider, zone));
    await cluster.ready(cluster.replicasOf(zone));
  },
};

export const drainThroughPeers: Scene = {
  check: 'DRAIN_NEEDS_NO_SINK_LINK',
  async play(stage, expect) {
    const jobs = await stage.castAtEachShard('z03', 'relayed', stage.cluster.shards, 3);
    await stage.faults.cutFromSink('z03', async () => {
      const { moved } = await stage.drain('z03', 'relayed', { to: ['z02'] });
      expect('jobs moved', jobs.length, moved);
      await stage.awaitPayments(jobs);
    });
  },
};
