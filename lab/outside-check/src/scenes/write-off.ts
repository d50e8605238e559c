import { copyFile } from 'node:fs/promises';
import { heads, jobsOf } from '../load/evidence.js';
import { jsonLines, pick, sleep } from '../util.js';
import type { Scene } from './scenes.js';

/**
 * z02 goes down with transfers on their way in and out, and its worker paying. It is written off,
 * at first with a shard down. It will not start with the new federation file, so it comes back to life
 * with the old, knowing nothing. This cannot be undone, so it is played after the evidence is read.
 */
export const writeOff: Scene = {
  check: 'WRITTEN_OFF_JOB_NEVER_PAYS',
  async play(stage, expect) {
    const { client, cluster, faults } = stage;
    const [[inbound], bystanders, [outbound]] = await Promise.all([
      stage.cast('z01', 'inbound', 1),
      stage.castAtEachShard('z01', 'outlives'),
      stage.castAtEachShard('z02', 'doomed', cluster.shards, 2),
    ]);
    const held = (await jobsOf(client, 'z02')).map(({ job }) => job);
    const replicas = cluster.replicasOf('z02');
    const oldFederation = `${cluster.dir}/old-federation.json`;
    await copyFile(replicas[0].federation, oldFederation);
    let stranded: { job: string; last_step: number }[] = [];
    const sealed: string[] = [];
    await faults.cutLink(['z01', 'z02'], true, async () => {
      void stage.move('z01', inbound, 'z02');
      void stage.move('z02', outbound, 'z01');
      await sleep(1500);
      await Promise.all(replicas.map((replica) => replica.stop()));
      const args = ['federation', 'write-off', 'z02', '--accept-risk', '--force', '--json'];
      if (cluster.shards.length > 1) {
        const missed = pick(cluster.shards);
        await faults.whileDead(missed, async () => {
          const { code, errors } = await cluster.command(...args, '--timeout=5s');
          const got = [code, errors.includes(missed)];
          expect(
            `a write-off that misses ${missed}: its code, and whether it says so`,
            [3, true],
            got,
          );
        });
      }
      stranded = jsonLines(await client.expectExit(this.check, 0, ...args));
      // On a starved machine a move may have been too late to seal before the link fell silent.
      if ((await client.head(inbound)).head?.type === 'SEAL') sealed.push(inbound);
    });
    const listed = stranded.map(({ job }) => job);
    expect('the stranded jobs', [...held, ...sealed].sort(), [...listed].sort());

    const [{ dir, federation }] = replicas;
    const { code, errors } = await cluster.command(
      'node',
      '--dir',
      dir,
      '--federation',
      federation,
    );
    const got = [code, errors.includes('written off')];
    expect('a replica with the new file: its code, and whether it says why', [2, true], got);

    for (const replica of replicas) {
      replica.federation = oldFederation;
      replica.start();
    }
    await cluster.ready(replicas);
    await stage.awaitPayments(bystanders);
    const now = new Map((await heads(stage)).map(({ job, lastStep }) => [job, lastStep]));
    const paidSince = stranded.filter(({ job, last_step }) => now.get(job) !== Number(last_step));
    expect('stranded jobs that paid past their listed step', [], paidSince);
  },
};
