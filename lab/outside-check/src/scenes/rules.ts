import { ruleAgainst } from '../load/operator.js';
import { until } from '../util.js';
import type { Scene } from './scenes.js';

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
    expect('what blocks the eviction', {}, preview?.blocked);
    expect('the zone after a dry run', before, await rules());

    const ifVersion = (before.policy?.version ?? 0) + 1;
    await client.read(zone, 'setPolicy', { policy, ifVersion }).catch(() => {});
    expect('the zone after a change to another version', before, await rules());
  },
};

/** Nothing is sealed to a zone that is closed, or that lacks the job's kind. */
export const unfitZone: Scene = {
  check: 'NO_SEAL_TO_AN_UNFIT_ZONE',
  async play(stage, expect) {
    const { client } = stage;
    const [job] = await stage.cast('z02', 'shut-out', 1);
    const odd = await stage.create('z02', 'odd', 'shut-out', 'only-in-z02');
    await stage.awaitStatus('z02', odd, 'RUNNING');
    const move = { job: odd, epoch: 1, to: 'z03', requestId: odd };
    // Not recorded, since the other checks know no cause but a rule or a closure.
    const { outcome } = await client.read('z02', 'move', move);
    expect('a move to a zone that lacks the kind', 'DESTINATION_CLOSED', outcome);
    expect('that job', 'RUNNING', (await stage.info('z02', odd)).status);
    await client.call('z02', 'retireJob', { job: odd });

    await client.call('z01', 'close', {});
    await until('z02 to hear that z01 is closed', async () => {
      const { links } = await client.read('z02', 'getZone', {});
      return links.some(({ zone, closed }) => zone === 'z01' && closed);
    });
    expect('a move to a closed zone', 'DESTINATION_CLOSED', await stage.move('z02', job, 'z01'));
    const create = { job: 'unborn', kind: 'hash-chain', requestId: 'unborn' };
    await client.call('z01', 'createJob', create, { expect: 'FAILED_PRECONDITION' });
    await client.call('z01', 'reopen', {});
    expect('a move to the reopened zone', 'DONE', await stage.move('z02', job, 'z01'));
  },
};
