import { randomBytes } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { readdir, readFile, stat } from 'node:fs/promises';
import type { RequestOptions } from 'node:https';
import { httpUrl } from '../cluster/cluster.js';
import { must, say, sleep, until } from '../util.js';
import type { Scene } from './scenes.js';

const GET_JOB = '/custody.v1.Zone/GetJob';
const EXCEPTION = 'on purpose';
const JOB = '{"job": "job-1"}';

export const httpStatuses: Scene = {
  check: 'HTTP_STATUS_IS_AS_LISTED',
  async play({ cluster }, expect) {
    const auditor = cluster.tls('z01', 'z01/auditor');
    const cases: [string, number, string, string?, RequestOptions?][] = [
      ['a read', 200, GET_JOB, JOB, auditor],
      ['metrics', 200, '/metrics', undefined, auditor],
      ['an unknown field', 400, GET_JOB, '{"job": "job-1", "jbo": 1}'],
      ['a repeated field', 400, GET_JOB, '{"job": "job-1", "job": "job-2"}'],
      ['broken JSON', 400, GET_JOB, '{"job": '],
      ['the wrong role', 403, '/custody.v1.Zone/RetireJob', JOB, auditor],
      ['no such drain', 404, '/custody.v1.Zone/GetDrain', '{"id": "none"}'],
      ['no such call', 404, '/custody.v1.Zone/Nothing', '{}'],
      ['the wrong method', 405, GET_JOB],
      ['the wrong type', 415, GET_JOB, JOB, { headers: { 'content-type': 'text/plain' } }],
    ];
    for (const [what, status, ...request] of cases) {
      // A starved site may change its leader, and then the manual says to follow or to repeat.
      const reply = await until(what, async () => {
        const reply = await cluster.send(await cluster.leader('z01'), ...request);
        return ![307, 503].includes(reply?.status ?? 503) && reply;
      });
      expect(what, status, reply.status);
      if (status === 200) continue;
      expect(`the body for ${what}`, ['code', 'message'], Object.keys(JSON.parse(reply.body)));
    }
    await until('a follower to name its leader', async () => {
      const leader = await cluster.leader('z01');
      const follower = must(cluster.replicasOf('z01').find((replica) => replica !== leader));
      const reply = await cluster.send(follower, GET_JOB, JOB);
      return reply?.status === 307 && reply.location === httpUrl(leader, GET_JOB);
    });
  },
};

export const strangers: Scene = {
  check: 'STRANGER_GETS_NOTHING',
  async play({ cluster }, expect) {
    const home = `${cluster.dir}/stranger`;
    await cluster.succeed('init', 'z01', ...cluster.addresses('z01'), '--home', home);
    const [key, cert] = ['key', 'crt'].map((end) =>
      readFileSync(`${home}/z01/operator/tls.${end}`),
    );
    const callers: [string, boolean, RequestOptions][] = [
      ['its own operator', true, {}],
      ['no certificate', false, { key: undefined, cert: undefined }],
      ["the operator's name, from another authority", false, { key, cert }],
      ['TLS 1.2', false, { maxVersion: 'TLSv1.2' }],
    ];
    for (const [who, served, options] of callers) {
      const reply = await cluster.send(
        cluster.replicasOf('z01')[0],
        '/healthz',
        undefined,
        options,
      );
      expect(`a caller with ${who} is served`, served, reply?.status === 200);
    }
  },
};

/** A job moves from z01 to z02, and then every site's files are searched for its state. */
export const stateStaysHome: Scene = {
  check: 'STATE_GOES_NOWHERE_ELSE',
  async play(stage, expect) {
    const { home, dir, sites } = stage.cluster;
    const state = randomBytes(256);
    const job = await stage.create('z01', 'secret', 'secret', 'hash-chain', state);
    await stage.awaitStatus('z01', job, 'RUNNING');
    expect('the move', 'DONE', await stage.move('z01', job, 'z02'));
    await stage.awaitStatus('z02', job, 'RUNNING');
    // A step changes only the first 32 bytes.
    const secret = state.subarray(32);
    for (const site of sites.slice(1)) {
      expect(`${site} has the state`, site === 'z02', await holds(`${home}/${site}`, secret));
    }
    expect('the logs have the state', false, await holds(`${dir}/logs`, secret));
  },
};

/** An exception may quote the state, so only the holder's own callers may read its text. */
export const secretException: Scene = {
  check: 'STATE_GOES_NOWHERE_ELSE',
  async play(stage, expect) {
    const job = await stage.create(
      'z01',
      'failing-aloud',
      'failing',
      'misbehaving',
      Buffer.from('throw'),
    );
    await stage.awaitStatus('z01', job, 'FAILED');
    for (const site of ['z01', 'z02']) {
      const as = `${site}/auditor`;
      // The job runs again for a moment if the zone tries it on another worker.
      const answers = await until(`${as} to see ${job} failed`, async () => {
        const listing = { labels: { colour: 'failing' } };
        const texts = [
          await stage.client.read('z01', 'getJob', { job }, as),
          await stage.client.read('z01', 'listJobs', listing, as),
        ].map((answer) => JSON.stringify(answer));
        return texts.every((text) => text.includes('"FAILED"')) && texts;
      });
      const told = answers.map((answer) => answer.includes(EXCEPTION));
      expect(`${as} is shown the text, and has it listed`, [site === 'z01', site === 'z01'], told);
    }
    await stage.client.call('z01', 'retireJob', { job });
  },
};

/** The sender's files are searched until the state has gone from all of them. */
export const erasure: Scene = {
  check: 'STATE_IS_ERASED',
  seconds: 400,
  async play(stage, expect) {
    const state = randomBytes(256);
    const isKept = () => holds(`${stage.cluster.home}/z01`, state.subarray(32));
    const job = await stage.create('z01', 'erased', 'erased', 'hash-chain', state);
    await stage.awaitPayments([job]);
    expect('z01 has the state at first', true, await isKept());
    expect('the move', 'DONE', await stage.move('z01', job, 'z02'));
    const done = Date.now();
    await until('z01 to erase the state', async () => !(await isKept()) || sleep(2000, false), 300);
    say(`the state was erased after ${Date.now() - done} ms`);
  },
};

async function holds(path: string, secret: Buffer): Promise<boolean> {
  try {
    if (!(await stat(path)).isDirectory()) return (await readFile(path)).includes(secret);
    for (const name of await readdir(path)) if (await holds(`${path}/${name}`, secret)) return true;
  } catch (error) {
    // A running replica deletes files.
    if ((error as NodeJS.ErrnoException).code !== 'ENOENT') throw error;
  }
  return false;
}
