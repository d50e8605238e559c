import { must, sleep, until } from '../util.js';
import type { Scene } from './scenes.js';

export const failingJobs: Scene = {
  check: 'FAILING_JOB_IS_CONTAINED',
  async play(stage, expect) {
    const zone = 'z02';
    const failing = await Promise.all(
      ['throw', 'hang', 'random', 'too many effects'].map((how, n) =>
        stage.create(zone, `failing-${n}`, 'failing', 'misbehaving', Buffer.from(how)),
      ),
    );
    const orphan = await stage.create(zone, 'orphan', 'failing', 'no-worker-has-this');
    await stage.awaitPayments([await stage.create(zone, 'sound', 'failing', 'misbehaving')]);
    for (const job of failing) {
      const { problem } = await stage.awaitStatus(zone, job, 'FAILED');
      expect(`${job} has a reason`, true, problem !== '');
    }
    expect('a job that no worker can run', 'WAITING', (await stage.info(zone, orphan)).status);
    expect('the move of a failed job', 'DONE', await stage.move(zone, failing[0], 'z03'));
    await stage.awaitStatus('z03', failing[0], 'FAILED');
    const idle = [...failing, orphan];
    for (const job of idle) {
      const reply = await stage.client.call(job === failing[0] ? 'z03' : zone, 'retireJob', {
        job,
      });
      expect(`${job} is retired`, true, reply?.retired);
    }
    expect('their payments', [0, 0, 0, 0, 0], await stage.lastSteps(idle));
  },
};

/** z01 has two workers. While one is paused, the other takes its jobs. */
export const pausedWorker: Scene = {
  check: 'WORKER_IS_REPLACED',
  async play(stage, expect) {
    const { client, cluster, faults } = stage;
    const { jobs } = await client.read('z01', 'listJobs', {});
    expect('workers with jobs', 2, new Set(jobs.map(({ worker }) => worker)).size);
    const worker = must(cluster.workers.find(({ site }) => site === 'z01'));
    await faults.during(`pause ${worker.name}`, [worker.name], async () => {
      worker.signal('SIGSTOP');
      await stage.awaitPayments(jobs.map(({ job }) => job)).finally(() => worker.signal('SIGCONT'));
    });
  },
};

/** Gives `NO_ANSWER_WITHOUT_MAJORITY` a move to judge, into a split zone and with its shard split. */
export const noMajority: Scene = {
  check: 'HEAL_ALONE_SETTLES',
  async play(stage, expect) {
    for (const site of ['z02', 'sink']) {
      const [job] = await stage.cast('z01', `past-split-${site}`, 1);
      let moved: Promise<unknown> | undefined;
      await stage.faults.split(site === 'sink' ? stage.cluster.homeOf(job) : site, async () => {
        moved = stage.move('z01', job, 'z02');
        await sleep(1500);
      });
      const outcome = String(await moved);
      expect(`the move was settled (${outcome})`, true, ['DONE', 'RETURNED'].includes(outcome));
    }
  },
};

/** The runbook's way back when a whole site goes down, and one machine never returns. */
export const lostReplica: Scene = {
  check: 'LOST_REPLICA_IS_REPLACED',
  async play(stage, expect) {
    const { client, cluster, faults } = stage;
    const zone = 'z03';
    const jobs = await stage.cast(zone, 'survivor', 2);
    const [lost, ...others] = cluster.replicasOf(zone);
    await faults.during(`kill the site, and lose ${lost.name}`, [zone], async () => {
      await Promise.all([cluster.lose(lost), faults.restart(others)]);
      await stage.awaitPayments(jobs);
      for (const replica of others) {
        const ready = await until('an answer', () => cluster.send(replica, '/readyz'));
        expect(`/readyz of ${replica.name}, before anyone vouches`, 503, ready.status);
      }
      const vouch = (number: string) =>
        client.expectExit(this.check, 0, 'replica', 'vouch', zone, number, '--accept-risk');
      await Promise.all(['2', '3'].map(vouch));
      await cluster.ready(others);
    });
    await cluster.addReplicas(zone, 1);
    await stage.operator.insist('replica', 'remove', zone, '1');
    await cluster.ready(cluster.replicasOf(zone));
    expect('a move out of the mended zone', 'DONE', await stage.move(zone, jobs[0], 'z01'));
  },
};

/** One machine has been dead for over two minutes when the other two restart together. */
export const suspension: Scene = {
  check: 'SUSPENDED_IS_NOT_AWAITED',
  seconds: 400,
  async play(stage, expect) {
    const { cluster, faults } = stage;
    const zone = 'z03';
    const [job] = await stage.cast(zone, 'past-suspension', 1);
    const [dead, ...others] = cluster.replicasOf(zone);
    await faults.during(`kill the site, long after ${dead.name}`, [zone], () =>
      faults.restart([dead], 'SIGKILL', async () => {
        await sleep(135_000);
        await faults.restart(others);
        await cluster.ready(others);
        expect('a move, with nobody vouching', 'DONE', await stage.move(zone, job, 'z02'));
      }),
    );
    await cluster.ready([dead]);
  },
};

/** The commands may refuse while a replica is cut off, but it must come back without a restart. */
export const missedAuthority: Scene = {
  check: 'NO_REPLICA_IS_LOCKED_OUT',
  async play({ cluster, faults, operator }, expect) {
    const zone = 'z02';
    const leader = await cluster.leader(zone);
    const follower = must(cluster.replicasOf(zone).find((replica) => replica !== leader));
    const isReady = async () => (await cluster.http(follower, '/readyz')) !== undefined;
    const steps = ['rotate-tls', 'revoke-old-tls'];
    const done: string[] = [];
    await faults.isolate(follower, async () => {
      await until(`${follower.name} to miss its leader`, async () => !(await isReady()));
      for (const step of steps) {
        if ((await cluster.command('keys', step, zone, '--timeout=5s')).code !== 0) break;
        done.push(step);
      }
      // A dial that began with an old certificate would otherwise get through at the heal.
      await sleep(10_000);
    });
    const rejoined = await until('it to rejoin', isReady, 30).catch(() => false);
    expect(`${follower.name} rejoins within 30 s, having missed [${done}]`, true, rejoined);
    if (!rejoined) {
      await faults.during(`kill ${follower.name}`, [zone], () => faults.restart([follower]));
    }
    for (const step of steps.slice(done.length)) await operator.insist('keys', step, zone);
    await cluster.ready(cluster.replicasOf(zone));
  },
};
