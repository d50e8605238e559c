import { copyFile } from 'node:fs/promises';
import { heads, jobsOf } from '../load/evidence.js';
import { jsonLines, sleep } from '../util.js';
import type { Scene } from './scenes.js';

/**
 * z02 goes down with transfers on their way in and out, and its worker paying. It is written off,
 * and then comes back to life, knowing nothing. This cannot be undone, so it is played after the
 * evidence is read.
 */
export const writeOff: Scene = {
  check: 'WRITTEN_OFF_JOB_NEVER_PAYS',
  async play(stage, expect) {
    const { client, cluster, faults } = stage;
    const [[inbound, bystander], [outbound]] = await Promise.all([
      stage.cast('z01', 'outlives', 2),
      stage.cast('z02', 'doomed', 2),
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
      const args = ['federation', 'write-off', 'z02', '--accept-risk', '--json'];
      stranded = jsonLines(await client.expectExit(this.check, 0, ...args));
      // On a starved machine a move may have been too late to seal before the link fell silent.
      const { jobs } = await client.read('sink', 'getHeads', { jobs: [inbound] });
      if (jobs[0].head?.type === 'SEAL') sealed.push(inbound);
    });
    const listed = stranded.map(({ job }) => job);
    expect('the stranded jobs', [...held, ...sealed].sort(), [...listed].sort());

    for (const replica of replicas) {
      replica.federation = oldFederation;
      replica.start();
    }
    await cluster.ready(replicas);
    await stage.awaitPayments([bystander]);
    const now = new Map((await heads(client)).map(({ job, lastStep }) => [job, lastStep]));
    const paidSince = stranded.filter(({ job, last_step }) => now.get(job) !== Number(last_step));
    expect('stranded jobs that paid past their listed step', [], paidSince);
  },
};
