import { existsSync, readFileSync, writeFileSync } from 'node:fs';
import { leafHash } from '../checks/formats.js';
import { ZONES } from '../cluster/cluster.js';
import { bytes, jsonLines, pick } from '../util.js';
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

function verify(stage: Stage, name: string, expected: number, text?: string, ...options: string[]) {
  if (text !== undefined) writeFileSync(fileOf(stage, name), text);
  return stage.client.expectExit(CHECK, expected, 'verify', fileOf(stage, name), ...options);
}

/** The first lineage, as if its Create were all that there is. A confirmation gives that away. */
function cutShort(exported: string, keepsConfirmation = false): string {
  const [header, ...lines] = jsonLines<Record<string, string>>(exported);
  const create = lines.findIndex(({ record }) => record);
  const hash = leafHash(bytes(lines[create]?.record ?? '')).toString('base64');
  const mended = { ...header, head_position: 0, head_hash: hash };
  return [mended, ...lines.slice(0, create + 1)]
    .filter((line) => keepsConfirmation || !('sink_signature' in line))
    .map((line) => `${JSON.stringify(line)}\n`)
    .join('');
}

/** Runs an auditor's commands, on the cluster and on exports that are old, whole, altered and cut. */
export async function audit(stage: Stage) {
  const { client, faults } = stage;
  const ask = (...args: string[]) => client.expectExit(CHECK, 0, 'lineage', ...args, '--json');
  const [zone, jobs, at] = [pick(ZONES), busiest(stage), pick([...faults.record, { to: 0 }]).to];
  const exported = await exportAs(stage, 'whole');
  // The period's ends are the very times of two Seals, by the zone's own clock.
  const all = await ask('departures', zone);
  // A drain writes many in one millisecond, and an empty period is an error.
  const dates = jsonLines<{ time: string }>(all).map(({ time }) => Date.parse(time));
  const times = [...new Set(dates)].sort((a, b) => a - b);
  const [from = 0, end = 0] = [1, 2].map((third) => times[Math.floor((third * times.length) / 3)]);
  const until = Math.max(end, from + 1);
  const iso = (ms: number) => new Date(ms).toISOString();
  const [some, where, visits] = await Promise.all([
    ask('departures', zone, '--from', iso(from), '--until', iso(until)),
    stage.cluster.command('lineage', 'where', ...jobs, '--at', iso(at), '--json'),
    ask('visits', ...jobs),
    client.expectExit(CHECK, 0, 'audit'),
  ]);
  const confirmedCut = cutShort(exported, true);
  const [askedSink] = await Promise.all([
    stage.cluster.command('verify', fileOf(stage, 'whole'), '--ask-sink'),
    existsSync(fileOf(stage, 'early')) && verify(stage, 'early', 0),
    verify(stage, 'cut', 0, cutShort(exported)),
    confirmedCut.includes('"sink_signature"') && verify(stage, 'cut-confirmed', 1, confirmedCut),
    verify(stage, 'cut-and-asked', 1, cutShort(exported), '--ask-sink'),
    verify(
      stage,
      'misplaced',
      1,
      exported.replace(/^(\{"record".*"index":)(\d+)/m, (_, start, index) => start + (+index + 1)),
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
    departures: [
      { zone, from: 0, until: Number.MAX_SAFE_INTEGER, lines: all },
      { zone, from, until, lines: some },
    ],
    whereabouts: { at, jobs, lines: where.out, code: where.code },
    visits,
    askedSink,
  };
}

/** A record that is written after an export, as when a worker is late, rightly outdates it. */
export function judgeAskedSink(
  { client }: Stage,
  { code, out, errors }: Awaited<ReturnType<typeof audit>>['askedSink'],
  wasRecordWritten: boolean,
): void {
  const isOutdated = wasRecordWritten && errors.includes("which is not the sink's head");
  const detail = (out + errors).slice(-500);
  client.expect(CHECK, 'custody verify --ask-sink', isOutdated ? 1 : 0, code, detail);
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
