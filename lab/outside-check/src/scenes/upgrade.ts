import type { Plan } from '../history.js';
import { settle } from '../load/evidence.js';
import { must, shuffled, sleep, steadily } from '../util.js';
import type { Scene } from './scenes.js';

/** This share of the old processes get the other build, one at a time and in any order, while jobs move and pay. */
export const rollingUpgrade = ({ upgradeTo, movesPerSecond }: Plan, share: number): Scene => ({
  check: 'UPGRADE_NEEDS_NO_STOP',
  seconds: 600,
  async play({ client, cluster, faults, jobs }, expect) {
    const program = must(upgradeTo);
    const old = shuffled(cluster.processes.filter((process) => process.program !== program));
    expect('some processes have the old build', true, old.length > 0);
    let rolling = true;
    const traffic = steadily(
      movesPerSecond,
      () => rolling,
      () => jobs.move(),
    );
    cluster.program = program;
    try {
      for (const process of old.slice(0, old.length * share)) {
        const began = Date.now();
        const isReplica = cluster.replicas.includes(process);
        process.program = program;
        await faults.during(`upgrade ${process.name}`, [process.name], () =>
          faults.restart([process], 'SIGTERM'),
        );
        if (isReplica) await cluster.ready(cluster.replicasOf(process.site));
        await sleep(3000);
        const served = client.calls.filter(
          ({ sentAt, answer }) =>
            sentAt > began && answer && 'outcome' in answer && answer.outcome === 'DONE',
        );
        const zones = new Set(served.map(({ site }) => site));
        expect(`zones that moved jobs around the upgrade of ${process.name}`, 3, zones.size);
      }
    } finally {
      rolling = false;
    }
    await traffic;
    expect('all is settled', true, await settle(client));
  },
});
