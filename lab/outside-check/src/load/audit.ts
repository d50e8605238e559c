import { existsSync, readFileSync, writeFileSync } from 'node:fs';
import { ZONES } from '../cluster/cluster.js';
import { jsonLines, pick } from '../util.js';
import type { Stage } from './stage.js';

const CHECK = 'AUDIT_AND_VERIFY_AGREE';

/** The first jobs are those that move most. */
const busiest = ({ jobs }: Stage) => jobs.ids.slice(0, 20);
const fileOf = ({ cluster }: Stage, name: string) => `${cluster.dir}/${name}.jsonl`;

export async function exportAs(stage: Stage, name: string, jobs = busiest(stage)): Promise<string> {
  const file = fileOf(stage, name);
  await stage.client.expectExit(CHECK, 0, 'lineage', 'export', ...jobs, '--out', file);
  return existsSync(file) ? readFileSync(file, 'utf8') : '';
}

function verify(stage: Stage, name: string, expected: number, text?: string) {
  if (text !== undefined) writeFileSync(fileOf(stage, name), text);
  return stage.client.expectExit(CHECK, expected, 'verify', fileOf(stage, name));
}

/** Runs an auditor's commands, on the cluster and on exports that are old, whole, altered and cut. */
export async function audit(stage: Stage) {
  const { client, faults } = stage;
  const ask = (...args: string[]) => client.expectExit(CHECK, 0, 'lineage', ...args, '--json');
  const [zone, jobs, at] = [pick(ZONES), busiest(stage), pick([...faults.record, { to: 0 }]).to];
  const exported = await exportAs(stage, 'whole');
  const [departed, where] = await Promise.all([
    ask('departures', zone),
    ask('where', ...jobs, '--at', new Date(at).toISOString()),
    client.expectExit(CHECK, 0, 'audit'),
  ]);
  await Promise.all([
    existsSync(fileOf(stage, 'early')) && verify(stage, 'early', 0),
    verify(stage, 'whole', 0),
    verify(
      stage,
      'misplaced',
      1,
      exported.replace(/"index":(\d+)/, (_, index) => `"index":${+index + 1}`),
    ),
    verify(stage, 'beheaded', 1, exported.replace(/^\{"record".*\n/m, '')),
    verify(
      stage,
      'undersigned',
      1,
      exported.replace(/(\\n\\n— z\d+\/[^\\]*\\n)(— [^\\]*\\n)+/, '$1'),
    ),
  ]);
  return {
    exported,
    departures: { zone, lines: departed },
    whereabouts: { at, jobs, lines: where },
  };
}

/** After this an export that the keys signed is rejected, and a new one verifies. */
export async function revokeSigningKeys(stage: Stage): Promise<void> {
  const { cluster, operator } = stage;
  const [, zone] = /custody\/(z\d+)/.exec(readFileSync(fileOf(stage, 'whole'), 'utf8')) ?? [];
  const listed = await cluster.succeed('keys', 'list', zone, '--json');
  const keys = jsonLines<{ use: string; key: string }>(listed).filter(
    ({ use }) => use === 'signing',
  );
  await operator.rotateKeys(zone, ...keys.map(({ key }) => `--revoke=${key}`));
  await Promise.all([verify(stage, 'whole', 1), exportAs(stage, 'renewed')]);
  await verify(stage, 'renewed', 0);
}
